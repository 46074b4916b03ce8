# Trying to break large deletes, users, locks and the JSON gateway

Real processes, built at opt-level 1, on a machine whose load was two to fourteen times its cores. So the times say little. etcd 3.4.23 was the reference.

## What broke

- [A client with a token or a certificate could not make a large delete](../bugs/a-user-could-not-make-a-large-delete.md).
- [Large replies](../bugs/large-replies-piled-up-before-the-driver.md) and [a JSON watcher](../bugs/a-json-watcher-gathered-a-whole-large-delete.md) each took a node beyond its memory limit.
- [A rescue could undo a large delete without a word](../bugs/a-rescue-undid-a-large-delete-without-saying-so.md).
- [The past of a swept range](../bugs/the-past-of-a-swept-range-took-quadratic-time.md) and [a user's lease](../bugs/a-users-put-stepped-over-its-leases-former-keys.md) stepped over tombstones again and again.
- [Base64 with line breaks was refused](../bugs/base64-with-line-breaks-was-refused.md).
- `record-3-strict`, with seed 239846, met a panic in the leader's task that invites vacant seats.

## What held

| Tried | Outcome |
|---|---|
| `contended-large-deletes`, five times, once as a user | 2,901 writes, 2,419 pages, 290 comparisons of hashes and 1.16 million events agreed with the replay |
| `locks-under-faults` | 943 turns in two runs, and never two holders |
| `record-leases-3-strict`, `record-past-kept` and three other cases, with every client as a user who is not root | All passed. No saved case does this |
| 46 JSON requests, each as six kinds of client | None was allowed without its right. No log or metric had a password, a hash or a token |
| A backup, and a recovery, just after a large delete | The same keys, counts and hashes on every node |
| All nodes killed just after `auth enable`, and started one at a time | No anonymous read, watch or local backup |
| The manual's way back without the root password | It works, and ends the old token |
| 150 overlapping deletes of 600,000 keys at once | Their counts add up exactly. A page of that range took 4 s until the sweep had passed |
| A delete of 150 MB with 25 MB free | Puts were taken again after 3 s |
| `Compact` straight after a delete of up to 200,000 keys | Open watchers got every event |
| Watchers that sleep in the middle of a delete until its history is gone | `etcdctl` is told "compacted". A JSON response is cut off |
| 3,000 keys of 16 KiB with a lease, deletes of 10 to 3,000 of them, and a rebuilt node | Exact, within 89 MiB |
| 1,500 waiters for one lock; a JSON waiter that hangs up; a holder that a large delete removes | Each waiter that stayed got the lock |
| 400 JSON watchers that never read, on 256 MiB | At most 97 MiB. Puts of 1 MiB were refused meanwhile, and the watchers were closed after about 20 s |
| JSON renewals beside 64 clients with large requests | The slowest took 0.64 s |

## Left as it is

- Beside other transactions of thousands of puts in its range, about one large transaction in 70 was refused as contended, with "not applied".
- etcd's gateway also takes text after the object, bytes as an array of numbers, and transactions nested 45 deep. Ours refuses those in words.
- A watcher that resumed across a delete of 400,000 keys with `--log-retain 16MiB` was told "compacted". The sweep's entries count towards that retention.

Not tried: 256 unswept deletes on real processes, `vouch --user`, a flood of wrong passwords, and the whole matrix of rights by gRPC.
