# 60. A write takes three hops

[Decision 68](068-one-way-to-commit.md) has undone this, and [decision 117](117-followers-count-commits.md) has built it again without early commits.

## The problem

A write that arrived at a follower crossed the network four times: the forward, the append, the report that the entry is synced,
and the leader's answer. With members 1 ms apart its median latency was about 6 ms, three times the floor's. The last hop tells
the follower only what the third hop could have told it too, since [the entry holds the reply](../../docs/design.md#one-write).

## What we chose

In strict mode each voter *announces* to the followers how far it has synced. A follower counts an [early commit](027-last-write.md)
itself, and answers its client from the receipt. Rule 11
lists what it must check first.

A follower can now acknowledge a write before the leader knows that it has committed, so the leader's commit index is no longer a
safe read index. We considered three replacements.

| The read index | Verdict |
|---|---|
| The leader's last entry | Rejected by reasoning, and not built. Under load, every read would wait for an fsync |
| The leader's last synced entry | Rejected by reasoning, and not built. Reads would stop when the followers' disks hang |
| The *ceiling*: the most that a follower can have counted, given what the voters that confirm the read have announced | Chosen. It takes no further message, and a read waits only for entries that enough voters may have synced already |

## The measurements

These are runs of `harbor` at 40,000 writes/s, for 10 s each and in turn, on a quiet AMD VM with 32 cores. Each cell has one figure
for each run. Latencies are p50/p99 in ms. "Four hops" is the build just before this change.

With members 1 ms apart, the floor had a p50 of 1.86 to 1.96 ms and a p99 of 2.38 to 2.55 ms.

| Members 1 ms apart | Writes | Reads | CPU for each write, in µs |
|---|---|---|---|
| `84ff2b0` | 6.05/9.60, 6.17/9.54, 6.85/12.48 | 2.64/4.99, 2.67/5.02, 2.94/6.78 | |
| Four hops | 5.92/9.54, 5.79/8.89, 6.08/9.54 | 2.37/5.38, 2.33/4.89, 2.45/5.38 | 216, 215, 217 |
| Three hops | 4.96/7.87, 5.12/8.19, 5.34/8.57 | 2.51/5.15, 2.56/5.25, 2.64/5.44 | 218, 219, 219 |

| Loopback | Writes | Reads | CPU for each write, in µs |
|---|---|---|---|
| Four hops | 4.03/12.10 (a disturbed run), 3.33/7.39, 3.17/7.20 | 1.24/5.18, 1.03/4.16, 0.97/3.98 | 206, 201, 200 |
| Three hops | 3.28/6.62, 3.15/6.78, 3.12/6.75 | 1.27/4.35, 1.18/4.38, 1.20/4.25 | 205, 203, 201 |

Across zones, the median write is about 0.8 ms faster and its p99 about 1.1 ms faster. The median read is about 0.2 ms slower, on
loopback too. We kept the rule for that gain. It does not reach the aim of a median within twice the floor's and a p99 of 5 ms:
the median is 2.7 times the floor's, and the p99 is about 8 ms.

## What it costs while nodes are down

With only a bare majority up, the absent voters may have synced anything, so the ceiling includes entries that can commit only
after their second fsync. If a disk of that majority hangs between the two fsyncs, reads wait as writes do, and fail at their
deadline. That did not arise before.

## When a follower cannot count a commit

A follower that hears too few announcements learns of a commit only from the leader, with the next append or heartbeat. At first, if no
write followed, a read that arrived during the commit could wait for that heartbeat, which is up to 50 ms away by default. In the
simulator, 8 of 24 such reads did. Relaxed mode never had this wait, since its read index is the commit index that the leader has just sent.

These remedies were compared by reasoning, and only the last was built.

| When the leader sends a commit in a message of its own | Verdict |
|---|---|
| Whenever too few voters are up for early commits | It misses two disks that hang on nodes that are up, and a follower that cannot hear the others. It also adds messages under load, just when two nodes are down |
| Whenever a commit was not early | It misses the follower that cannot hear the others. Under load, it adds messages whenever three second fsyncs beat the fourth first one |
| When the whole log has committed, to each follower that asked for a read index while it had not | Chosen. The leader need not guess who can count. While writes flow the log is never wholly committed, so nothing is added |

On a quiet cluster, a follower's read that overlaps a write now costs one more empty append and its acknowledgement. The simulator's
`three_hops.rs` withholds heartbeats in each of those three situations and requires the read's answer. Another of its scenarios
requires that no empty append is sent while writes flow.

## How it was checked

| The wrong rule | In the [simulator](../../docs/testing.md#mutants) | In the model |
|---|---|---|
| A read goes by the leader's commit index | `ReadAtLeadersCommit`: random seeds, and a scenario with 3 to 7 voters | `ReadAtLeadersCommit` |
| A restart lowers a voter's answer to a reader | `ForgetAnnouncements`: a scenario | `AnswerWithWhatIsHeld` |
| A silent voter is taken to have announced nothing | | `SilenceIsNoAnnouncement` |
| A bare majority of announcements commits | | `CountMajority` |
| Earlier terms are counted | `CountEarlierTerms`: random seeds, and a scenario | `CountEarlierTerms`, in one given history |
| Old announcements are counted with later voters | `CountWithLaterVoters`: a scenario | `CountWithLaterVoters`, in one given history |
| A count goes past a membership that is not adopted | `CountPastMembership`: a scenario | |
| A voter announces under a membership that is not on its disk | `AnnounceBeforeSave`: a scenario | |

So each guard is needed. Backups, watches' progress reports and linearizable member lists all begin with a linearizable read, so they needed no change.

## What we got wrong

- The first draft let a voter answer a reader with what it holds now. We saw only while writing it that a restart can lower that.
  A restarted voter now answers with its catch-up target, and says that it does not know until it has one. Random seeds do not
  catch this mistake, so it has a scenario.
- That rule at first held in every term. After a restart of the whole cluster, a follower's first reads therefore had no ceiling, and
  went to the leader 75 ms later. Two tests of repair on real processes failed, because their reads no longer met the damaged value.
  No earlier process can have announced anything in a term that began after the restart, so no target is needed there.
- A read on the leader had no deadline, because a round that failed used to end the term. A round now also waits for a commit, and
  a read behind a hung disk was never answered. We found that by reading, after 8,000 random seeds had passed. A scenario now shows it.
- The first example for `knows_the_voters` had learners announce entries, which they never do. The real one takes seven voters, or
  five and a damaged disk.
