# An attack on late calls, etcd's proxy and old hashes

Someone who wrote none of decisions [380](../decisions/380-asking-the-client.md), [381](../decisions/381-the-proxy-omits-a-header.md) and [382](../decisions/382-old-hashes-admit-nobody.md) tested them on real processes, at a load of about 200.
The clients were `etcdctl`, Go's client and the proxy of etcd 3.4.23, Python's and Node's `etcd3`, Rust's `etcd-client`, and Patroni.

## Found and fixed

Each test failed before its fix.

| Bug | Fix | Test |
|---|---|---|
| Go's client with an interceptor of its own, `prev_kv` and `progress_notify` was told "compacted" while users were on, although it had the right. | No denial is disguised. The node cancels the proxy's own watch, at which the proxy ends all others. | `intercepted-watch-is-told-compacted`, `a_direct_watch_that_looks_like_a_proxys_is_served_if_it_has_the_right` |
| A `Lock` or `Campaign` that arrived after its retry had won and left won again, for nobody. | A ping follows each win, and precedes each `Campaign`. | `a_call_that_arrives_after_its_retry_has_won_and_left_does_not_stay_the_winner` |
| A token from an old backup wrote as root after `upgrade finish` had returned, and as a cluster left version 10. | The barring is part of both steps. | `old-hash-admits-nobody`, and its twin |

By reading, we also found that a node which could not read its users refused the proxy's count although users might be off. That is fixed, and has no test.

## What held

- Of 96 proxies, half of them after an outage of 15 s, all ended their watches at `auth enable`. With users off, eight kept theirs through a rolling upgrade.
- Patroni and Node's client kept their leases through a rolling upgrade and its finish, with a password that had been set again as the last changelog asked. So renewals stay barred for other passwords, and the changelog says so for that upgrade too.
- About 75 outside cases on locks, elections, users, rights and the proxy ended as expected. `worn-lease-keeps-its-lock` did not: it was still writing its 3.6 million keys after its 300 s, so it says nothing.

## What remains

- With users on, seven of eight proxies ended their watches during a rolling upgrade. The eighth went on, probably because its probes had stopped under the earlier build. It shares its watches until it is restarted, as the changelog now asks.
  A node could refuse that stream only by refusing the direct client above too.
- A `Lock` or `Campaign` over JSON, or behind a proxy that answers pings, can still win late.

## Not tried

Proxies of etcd 3.5 and 3.6, of which we only read the source. A first login on a full disk. The manifest and `make-certificates` were read, and only the script's cases were run. The pings' cost was not timed.
