# 740. A forced promotion does nothing final before its successor serves

## The problem

Testers found seven ways in which a promotion and an old region that had only seemed lost went wrong together. The code, the model and the simulator all
assumed that the operator's word is true, and that the old cluster never returns. So a hold, a fresh start and a claim had no way back. Each report came
with a guard, and two of those guards together (no planned run after a fresh start, no forced run beside a leader) leave no run possible.

## The rule

**Until a forced successor serves, all that its run has done can be undone by a later run.** The rest follows from that.

| What a forced run leaves | How it is undone |
|---|---|
| A hold | Any run that does not force lifts it, straight after its pledges and before any check that a held standby would fail. So does the sight of a successor that serves |
| A claim in the archive, which halted the old cluster | It is now a reservation, which halts nobody. The successor's own archiver makes the claim |
| One voter of three | It is left out. It tells nobody its lineage, and feeds no standby, until it has had a leader |
| A pledge | One whose run never told that standby to follow is dropped at the next. As in Paxos, only what was accepted binds. A forced one is dropped, from the archive too, once all standbys of a later run have started afresh |

One gate stands before each step towards a forced successor: `--accept-loss`, and no recent sign of the old cluster. The standby checks the signs too,
since an order can be late, and anybody can send one to a standby that has never heard of users.

## Options

### The archive

| Option | Verdict |
|---|---|
| Keep the claim, and refuse a planned run once there is one | The code before this. A claim that had timed out could still land and halt a live cluster, and the only way on was a forced promotion with its loss |
| Claim before the hand-over too, and rank claims by ballot | A claim has a lineage, which is not known before the last entry, and passes the archive away from a cluster that still writes to it |
| A field in the manifest | Earlier releases take all extra bytes for a claim, and would drop a new field of that at their next write |
| **Objects of their own, created conditionally, under the standbys' rule for rivals** | No release minds them. Planned and forced runs make the same kind, and a late one is harmless |

The cost is a window of a few hundred milliseconds between a forced successor's first sale and its claim. An old cluster that reads the archive just then
halts at its next look, which its own next write causes.

### A sign of life

| Option | Verdict |
|---|---|
| The standby follows a leader now | The code before this. It is blind while the standby is held or refused, has just started, or the cluster holds an election |
| A sign counts for 3 s | Two silent members in a row take 4 s to dial, so a live cluster falls through the gap |
| It counts for 20 s | Every forced promotion would wait for that long |
| **3 s, and until every source has been tried since, for at most 20 s** | A region that refuses connections costs 3 s, and five silent members about 10 s |
| A refusal counts for ever | A lagging source's last refusal would keep a standby from being promoted after a real loss |

### An order names its cluster

The change to hand over had been given a new field under its old tag, so no move worked between two releases. It has its old bytes again. The id travels in
a field of a standby's call that earlier releases send as zero and ignore, and the first member checks it. For their senders, a cluster also refuses a successor with its own id or disks.

## Wrong guesses

- The model's mutant `FollowWhilePledged` went unnoticed once the model checked, as the command does, that no standby has joined another successor. The hold at the pledge
  is not what keeps a rival out, but the hold from the order to follow on.
- The first simulated standbys found a hang that no tester had. A standby had chosen a fellow that was behind it, and kept that link when the leader was lost. The fellow could
  not take its later entry, since the route named the fellow itself. Such a source is now given up.
- Seed 1,226 had three sets of standbys, whose idle pledges kept each other from finishing. That is why an idle pledge is dropped.
- The simulator passed a refusal on as a message, and the real dial as an error. So the case of the refused standby still failed on real processes, and has an end-to-end test.
- A standby first guessed from a source's log whether its forced successor had ever served. That also fitted a planned successor with a trimmed log and no leader. Only the voter knows, so it now refuses to feed.
- A sign was first let grow old by the clock alone, which runs while a process is suspended.
- Seed 27,938 left held standbys that no run could move. That was first put down to a planned run's pledge, and taken for unfixable. The test that was to show it passed. The pledge was that of a run which only finished a forced successor, and such a one now binds nobody.

## What was checked

The model's search of two commands has up to 1.4 million states. That of three was stopped after 400 s on a busy machine, unfinished and without a violation.

With `MOVED=1`, 55 of 62 outside cases of crashes, lost logs and `recover` passed on a cluster that had just been moved. One needs another build. Six need a log that begins at the first
entry or lies in one segment, which a former standby's does not: five fail in their set-up, and in `recover-refuses-a-whole-log` the preview names a missing span, which the case does not expect.

The model was changed first. The simulator was written beside the new code, and each bug was then put back as a mutant.
