# An attempt to break three hops, batches, overload and watches

Someone who wrote none of them read decisions 109, 117, 122, 133 and 134 with their code, and tested `62d89a7b` and its next commits. The machine had 32 cores and a load average of 130 to 330.
**No write was lost, and no answer or event was wrong.** Two lesser bugs were fixed, and one blind spot of the simulator was closed.

## What was found

- [The large answer to a lost claim was sent twice](../bugs/large-answers-were-sent-twice.md).
- [A pause of every node passed for a surge](../bugs/a-pause-of-every-node-passes-for-a-surge.md).
- **Only scenarios were relied on to catch a wrong read index.** So a soak said little about rule 14 among other faults. In the seeds from 1,000,000 to 1,999,999, acknowledgements now
  reach the leader up to six ticks late. `ReadAtLeadersCommit` and `CountLeadersCopy` each fail several of the first 20. Of the first 150, `ForgetSharesAtRestart` fails 1,
  `ForgetSharesInDoubt` 2 and `CountPastMembership` 1.

## What was run

| Test | Amount | Result |
|---|---|---|
| The simulator, from seeds 300,000 and 120,000 | 4,000 and 5,000 seeds | None failed |
| The same with late acknowledgements, from 1,000,000, 1,050,000 and 1,100,000 | 3,000, 3,000 and 15,000 seeds | None failed |
| The fault runner at 5,000 writes/s: power cuts, rollbacks, damaged tails, partitions, changes of members | Seeds 82000 to 82003, 534 faults, 1.27 million writes | Every promise kept |
| The same at 12,000 writes/s: kills, pauses, hand-overs, loss of the leader | Seeds 81000 to 81003, 147 faults, 1.30 million writes | **81001 and 81003 failed**, see below |
| `counted-writes-*`: 13 ways to ask after a write that was just acknowledged, under changing delays | 4,287 questions | All right. A build that reads at the leader's commit index fails both cases with five nodes, and passes that with three |
| `replayed-*`: bursts with repeated writes and `prev_kv`, past revisions 2^7 and 2^14, with hand-overs and watchers that stall | 36,022 replies, 139,472 events | All agree with a replay |
| `long-range-under-writes`: limits, filters and keys of 1 KiB, beside four frozen readers | 8 ranges | Each was whole, at one revision |

**The two failed runs** were relaxed, and broke the same promise: after the leader was killed, the other nodes refused 7 and 2,356 writes as too many. Both were at a load average of about 150.
Writes then took 2 s, which is more than the runner's nodes of 128 MiB have room for, and the refusals in 81003 began 1.9 s after the election. We take that for a real overload.
As a diagnosis, `leader-loss` alone was played at the same rate on 20 cores of its own: 15 times on this build and 11 times on `5f80f5fb`, without a failed write. The two seeds were not played again whole.

## Stalls under a steady load

Each cell is one run of 4 s with small writes, and counts the refused ones. The runs at 40,000 writes/s had 20 cores of their own.

| Event | 10,000/s | 40,000/s |
|---|---|---|
| Every log hangs for 0.3 s, or for 1 s. Three followers' logs hang for 2 s, or the leader's for 1 s | 0 | 0 |
| The leader is frozen for 1 s, or a follower for 2 s. Three hand-overs | 0 | 0 |
| Every node is frozen for 1 s | 0 | 11,456, which is the bug above |
| Each write and fsync of every log takes 0.1 s, for 1.5 s | 5,049 | 46,503 |

The last is a real overload, since the leader's window of 2,048 writes then turns over twice a second. When it lasted for 1, 1.5 and 2.5 s at 10,000/s, this build refused 813, 1,876 and 13,319, and `5f80f5fb` 0, 4,375 and 14,262.

## Not tested

- Revision 2^21 on real processes. It takes the same comparison of lengths as the two that were crossed.
- One hung read among the quick ones of a batch. By the code, up to 31 other writes wait for it. Only a state that hangs as a whole was played.
- Memory under a lasting overload.
- By the code, a renewal of a lease waits behind its own connection's writes while those wait for room on the node.
