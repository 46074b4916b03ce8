# Readiness, stopping, and the catch-up that writes wait for

## The problem

At 40,000 writes/s, a rolling restart that waited for `/readyz` paused writes for up to 2.9 s, because each node was ready while over 100,000 entries behind.
When the majority came to need such a node, its catch-up stayed throttled, and writes once stopped for 5.6 s.

## When a node is ready

Only the last option was built. The others lost by argument.

| Option | Verdict |
|---|---|
| Within 10,000 entries of the leader | That is 0.27 s of the main workload, but 15 GB of the largest entries. A node at entry 9 of 404 would be ready |
| It has reached what the leader had when it returned | At peak, a node that gains a sixth on the writes is then still six sevenths as far behind as it was |
| Within so many bytes | A follower does not know the sizes of the entries that it lacks |
| **It has applied within 150 ms what the leader had committed** | Chosen. It is the rule by which Raft's dissertation admits a new server, and needs no new message |

A node stays ready until it is 10,000 entries or 4.8 s behind. With one limit for both directions, a slow flush would take it out of its load balancer.

Our first version also required the node to have reached its catch-up target. A follower with a tenth of its leader's election timeout then stayed unready
in 6 starts of 8, although it was level. The laps alone need no target.

## When the throttle is lifted

| Option | Verdict |
|---|---|
| While the voters that answer and are level are no quorum | A dead voter seems to answer for 0.5 s |
| While nothing commits | A slow fsync would lift it just when the disk has least to spare. And a voter that is catching up commits a few entries at a time, so it would flap |
| **Once nothing has committed for 150 ms and no quorum has received the next entry, until all that was then waiting has committed** | Chosen |

Every member judges that from the statuses, since any of them may be sending the state. While the throttle is lifted the leader reads 1 MiB at a time, and not 128 KiB.
An earlier run had shown 118,600 entries/s with 1 MiB and 43,100 with 128 KiB. It also raised a second's p99 from 22 to 33 ms, so the small reads stay while writes go on.

## How long a stopping leader stays

Our first version stayed for three ticks after its successor's first commit, so that forwarded calls could be sent back. An idle leader then took longer to stop than an existing
test allows. It now stays until its proposals are decided and no call has been forwarded to it for 100 ms.

We had guessed that the node did not drain its clients. It already sent GOAWAY. [Our own client](../bugs/a-stopping-node-failed-calls.md) did not act on it as gRPC's clients do.

## Runs

Each is one run on tmpfs, on 32 cores with a load average of 55 to 95 from other work. The target at 40,000 writes/s has not been shown.

| Scenario | Writes/s | Longest pause | Failed requests |
|---|---|---|---|
| `rolling-restart` | 10,000 | 5 ms | 0 |
| `lagging-quorum` | 10,000 | 394 ms | 213, all by broken connections |
| `replaced-disk`, with a late sender | 10,000 | 17 ms | 0 |
| `rolling-restart` | 40,000 | We ended it after 300 s | Not counted |

In the last run, a returning follower got about 4,000 entries/s, until it had fallen behind the log. Readiness now shows that a catch-up is too slow, but does not make it faster.
