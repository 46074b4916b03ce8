# An attack on the changed write path

Somebody who wrote none of it tried to break what changed on the path of a write or read between `d7a400b7` and `f457fda2`. That found [one bug](../bugs/a-lagging-follower-gave-way-on-a-busy-machine.md), and no wrong answer, loss or panic.

| What was tried | Result |
|---|---|
| 31,000 random requests, one at a time, at the leader and the followers, with users on and off. They had every option, nesting, leases, shuffled, repeated and unknown fields and long varints, and some were damaged | Every answer and error was that of `d7a400b7`. For 29,000 of them, so were those of new followers under a leader of that build |
| 38,000 such requests, 60 at a time on 7 or 300 keys, most of them beside a load of 70,000 calls a second | The 34,000 that succeeded were replayed on `d7a400b7` in the order of their revisions, with the same answers |
| 4,000 against etcd 3.4.23 | 20 differed, as they did before in the half that we also sent to `d7a400b7`. etcd refuses very negative revisions, takes an explicit empty `range_end` for an open one, and allowed 12 requests that we deny |
| 119 requests at the limits of keys, values and transactions | The same outcomes as before |
| Data and backups of `6aff338` and `d7a400b7`, and then followers killed under load so that commits needed the lagging one | Everything verified and restored, and the members' hashes agreed. `d7a400b7` verifies the new tables' checksums |
| Eight fault scenarios at 14,000 writes/s, in each mode | No violation in 310,000 writes and 58 faults |

A put of 1.5 MB that repeats one field 780,000 times is now forwarded whole and parsed again. It took 83 ms against 25, but the newer build was less optimised.

## Clients that wait for each answer

[Naps and the rule for a rush](../decisions/178-a-rush-of-calls.md) might slow those. Callers of etcd's Go client put 200 B at the leader of three nodes on tmpfs, on 20 cores, for a second at each count. These are thousands of writes a second, in alternating runs.

| Callers | As it is | Without naps | Without either |
|---|---|---|---|
| 16 | 30, 41, 43 | 39, 40, 44 | 42, 42 |
| 32 | 59, 63, 63 | 63, 59, 66 | 66, 64 |
| 64 | 79, 83, 86 | 85, 82, 89 | 79, 83 |
| 128 | 101, 93, 118 | 108, 107, 113 | 105, 106 |

The means are 2 to 7% lower with naps, which is within the noise.
