# An attack on the shared log, the lease and the last losses

## What broke

[Four ways to lose an entry](../bugs/leases-and-marks-of-a-shared-log.md) are fixed. The example could not go on from an interrupted first start, and now creates the groups that it lacks.

A full disk still blocks a shared log's trims, and is a known issue. A reserve that the log gives back would only postpone that, since Raft appends again at once. A fix must refuse appends earlier than other records.

The crash search failed in two of about thirty runs. The one failure that we captured was an unreported loss under a harm to the stream.
A probe then lost an entry unreported in 3 of 1,840 power cuts: each time the disk had dropped the segments' flushes, and the cut had also torn the copy of the ack mark. It never did with a readable copy.
That leaves no evidence, and the log does not promise to notice it. So the search now spares the copy once flushes are dropped. The old search then failed twice more, each time with a torn copy, and the new one passed 188,000 crashes.

## What held

| Test | Outcome |
|---|---|
| The example, with three processes and 200 groups: eight rounds of kills under load, `votes/` deleted, a cut tail, `stream/` deleted, pauses of 33 s, all runtime directories lost, a wiped member | No counter lost or doubled a step, and each error named its cause |
| The same on a disk that another file had filled | It went on in its reserved segments, so this did not reach the known issue |
| 120 new random histories of raft-rs on a shared log | None hung or failed |
| The fuzz target, for 300 s, before the fixes | No failure, but only 10,286 runs, of at most two changes each |

These were only read:

| Change | Why it looks safe |
|---|---|
| Carrying against cuts | Every truncation, reset and creation changes the last cut's stamp, which is compared under the lock that appends the copy |
| Shortening at an open | It passes over a file with a second name, or one that it cannot examine, and cuts only behind the listed end. The host has no handle yet with which to link one |
| Quicker zeroes | The writer takes a spare under the lock that each piece holds. A hasty piece is at most 512 KiB, which is the buffer's size |
| Reading ahead | The epoch or the last cut is compared again after the read. The ledger does not turn it on |

**Not tried:** real power cuts, openraft or the removal of groups on real processes, and the outside cases of the lease.

## Decision 412

| Claim | Finding |
|---|---|
| The restored relaxed leader is fixed, except after a restart or a lost disk | No. A follower that was shut down in good order counts as having lost nothing, so only the write's other holders need lose power. `a_restored_relaxed_leader_reuses_no_revision_beside_a_follower_that_was_stopped` shows it, and the guarantees now list it |
| A follower in doubt needs a second follower | That also holds up one that has not rebooted, and still has its clock. With one of three away, and the other killed with a damaged last write, 0 of 24 seeds served. With `FollowAlone` all did. The guarantees now list the wait |
| Giving up proposals does not unseat a new leader whose followers are still in doubt | It held. After a power cut on all under load, 48 runs had the same terms with and without the rule |
| The restarted leader is undetectable | The two cases do look alike after a crash. But both end in an election in doubt, which could report a loss from the leader's last known commit, so the error need not be silent. A leader that stops in good order could also give its proposals up first. Neither was tried |
| Round samples raise no false alarm | We found none by reading. A wipe clears them, and an older build ignores them |

| Changed check | Is it as strict as the guarantees? |
|---|---|
| The author of a lost entry is excused | Nearly. It should also require a majority of holders without the author. A later leader can count the author's copy, and the check would then pass a loss after a power cut on a minority. We see no way for the code to do that |
| A halt after fetching a diverged state is accepted | It matches a guarantee that was weakened with it. It excuses any later contradiction in that process until its next fetch, and in relaxed mode too |
| The write that only the followers knew is kept *or reported* | Yes, since two of three lose power. It is weaker than the test that it replaced, and adds little to the general check |
