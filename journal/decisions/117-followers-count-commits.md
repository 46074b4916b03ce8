# 117. Followers count commits again

## The problem

A write at a follower crossed the network four times. With members 1 ms apart its median was 6.3 ms, against a target of 3.
[Decision 60](060-three-hops.md) had removed the last hop, and [decision 68](068-one-way-to-commit.md) put it back along with the second fsync.
Three hops do not need an early commit: followers can count the same durable acknowledgements as the leader.

The hard part is reads. Once a follower can answer first, the leader's commit index is no safe read index.

## The options

All three were built, and ran the simulator's scenarios for three hops. The patches apply to `5f80f5fb`.

| Design | A read waits for | Verdict |
|---|---|---|
| [The leader sends a *permit*](117-leader-counts.patch), which is also its own acknowledgement. A follower counts the leader, itself and one more | The leader's last permit | Unsafe, see below |
| [Permits](117-permits.patch), without counting the leader | The same | Reads take three hops, and wait for every stall of the followers' disks |
| Followers share, and each voter that confirms a read says how far it has shared | The most that a majority of followers may have shared | Chosen |

**Why the leader's copy must not count.** A leader that has lost time removes its uncommitted proposals, since they may be second entries.
That rests on nobody having counted its copy. With three voters, a suspended leader and one rolled-back follower then destroy an acknowledged write.
Putting that leader in doubt made the loss loud, but it was still a loss, from faults that lose nothing today. To keep the entries instead would let a restored leader keep a fork.
So a follower needs three of the four followers. With a bare majority up, a write takes four hops, and nothing is shared.

**Why not permits.** They need no rule for restarted voters, which was their appeal. But a read then waits for an entry that no follower may have synced yet.
In single runs on a noisy machine, the p99 of reads on fast disks was 9.2 to 11.3 ms in four runs with permits, against 6.3 before. It equalled that of writes in all of them.

**Lost claims.** The leader sends the answer with the position and hash of the next entry that it proposes. The follower releases it when that very entry commits.
A position alone would not do: the follower of a restored leader may have committed that position already. If no entry follows, the usual answer comes after a round of questions.

## The measurements

Whole runs differed by more than the effect, as the host stole from 0 to 9 s in each. So a build that changed its variant every 100 ms, in shuffled order, timed each call from admission to answer
inside the nodes. That leaves out the client and HTTP/2. Each row has about 64,000 writes of one 10 s run of `harbor` at 40,000 writes/s, with clients at all five nodes.
Figures are p50 / p90 / p99 in ms. **A merge had switched the early answers off in this build,** so lost claims took four hops in every row.

| Variant | 1 ms apart, writes | Reads | Fast disks, writes | Reads | tmpfs, writes | Reads |
|---|---|---|---|---|---|---|
| Four hops | 3.75 / 5.27 / 7.8 | 1.65 / 2.85 / 5.6 | 1.07 / 2.00 / 5.7 | 0.29 / 0.65 / 2.2 | 0.64 / 0.98 / 1.7 | 0.26 / 0.44 / 0.8 |
| **Shared with all three** | 3.64 / 5.59 / 12.9 | 1.93 / 3.52 / 11.6 | 1.07 / 1.60 / 2.6 | 0.35 / 0.70 / 1.6 | 0.64 / 0.92 / 1.3 | 0.33 / 0.56 / 0.9 |
| Shared with two | 3.80 / 5.51 / 12.5 | 2.04 / 3.47 / 12.6 | 1.10 / 1.66 / 2.5 | 0.36 / 0.70 / 1.4 | 0.62 / 0.90 / 1.5 | 0.30 / 0.50 / 0.9 |
| Four hops, and a read asks no spare voter | 3.64 / 4.95 / 7.9 | 1.77 / 2.99 / 5.6 | 1.11 / 2.11 / 4.5 | 0.35 / 0.92 / 2.0 | 0.59 / 0.87 / 1.3 | 0.26 / 0.42 / 0.7 |
| All three, and no spare | 3.49 / 5.52 / 9.5 | 2.14 / 3.85 / 8.3 | 1.15 / 1.89 / 3.1 | 0.45 / 1.12 / 2.6 | 0.58 / 0.84 / 1.1 | 0.33 / 0.56 / 0.9 |
| Two, and no spare | 3.52 / 5.00 / 11.5 | 2.14 / 3.71 / 12.8 | 1.10 / 2.03 / 4.6 | 0.45 / 1.14 / 2.7 | 0.61 / 0.88 / 1.3 | 0.32 / 0.53 / 0.9 |

The p99s follow a few stalls of the host, and show little. **This misses 3 / 5 ms, and the median gains far less than the hop's 0.55 ms.**
At 1 ms, the quickest writes at a follower gained 0.35 to 0.4 ms, but writes at the leader, whose path has not changed, lost 0.25 ms. So the extra messages cost most of the gain.
Each of them also wakes a thread of our relay twice, on the same 20 cores, which a real network does not. We expect more of the gain on separate machines, and have not shown it.
On loopback, the median write is unchanged, and the median read is 0.06 ms slower.

Sharing with only two followers saves messages, and waits for the slower of the two. To share only with followers that have a write in the acknowledged range was not built:
with about ten entries in a flush, nine flushes in ten have one from each. Nothing is shared while no call has been forwarded for 2.5 s.

The leader's answer is not dead code. It serves learners, new disks, a bare majority, replies too large for a receipt, and changes of members.

## How it was checked

| The wrong rule | In the simulator | In the model |
|---|---|---|
| A read goes by the leader's commit index | `ReadAtLeadersCommit` | `ReadAtLeadersCommit` |
| A restart lowers what a voter says it has shared | `ForgetSharesAtRestart` | `ForgetShares` |
| So does a damaged tail | `ForgetSharesInDoubt` | `TrustSharesInDoubt` |
| The leader's copy counts | `CountLeadersCopy` | `CountLeadersCopy` |
| A count goes past a change of members | `CountPastMembership` | `CountPastMembership` |
| Old acknowledgements count with later voters | `CountWithLaterVoters`, with seven voters | |
| An early answer is released at once | `ReleaseEarlyAnswer` | |

That a follower compares hashes, and needs one voter more beside an unconfirmed one, has unit tests only.

## What we got wrong

- The first scenario for lost claims passed without any early answer, because an idle leader confirms the usual one in a round trip. Only the soak's list of variants that were never exercised
  showed that a merge had switched them off. The scenario now drops the usual answer.
- A shared acknowledgement can overtake its entry, mostly in relaxed mode. The first draft dropped it then. It is now kept until the entry arrives.

## On a quiet machine

[Later runs](../runs/batches-hops-and-the-scheduler-alone.md) time this change alone, in three alternating rounds.
