# A node recognises etcd's proxy by its probe

**This was undone,** because [the probes stop](../bugs/the-proxys-probes-stop.md).

The proxy's clients see no error of a watch but "compacted", which is false if the watch has lost its right. We told that to every watcher with the proxy's two options and a start after revision 1.
That was [false for direct clients, and still missed some of the proxy's](../bugs/a-direct-watch-was-told-compacted.md).

No sequence of responses suits both. The proxy is an ordinary Go client, and its `watcher.send` passes on only events, progress, the first creation and "compacted". The library's `Err` prefers "compacted" to `cancel_reason`, and the first error ends the channel.
So whatever reaches the proxy's clients reads as "compacted" in a direct Go client. The node has to know which of the two it serves.

| Option | Verdict |
|---|---|
| Go on sending events, as etcd 3.4.23 does | Breaks the promise that a revocation binds |
| Always end the stream with `UNAVAILABLE` | Truthful, but Go clients resume for ever and report nothing |
| Go by the metadata | It separates Go from other clients. The proxy adds nothing of its own |
| A setting that lists the proxies | Silent unless somebody sets it |
| **Go by the connection's watch from revision 2^63 − 3** | Chosen |

The options that lost were reasoned about from etcd's source, and not built.

`leader.recvLoop` makes that watch, the *probe*, without a token. While users are on it is refused, and repeated ten times a second over all connections in turn. A client that imitates it only changes the form of its own refusals.

A new connection may carry a resumed watcher before a probe. So a Go stream with both options waits for up to 5 s before its first refusal. If each of 50 probes chose among five nodes at random, all would miss one node once in 70,000 times.

**What is left.** A probe that is stuck at a hung or cut-off node is repeated late or never, so a connection that is made meanwhile can count as direct. A balancer that merges connections makes its direct Go clients with both options count as the proxy.
We read and ran only the proxy of etcd 3.4.23.
