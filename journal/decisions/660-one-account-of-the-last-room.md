# 660. One account of the last room on a disk

**Problem.** The log, snapshots and fetches each guessed their room, and failed afterwards. A log that waits for space saves no vote, and a state that is refused
a write must be reopened. Four known issues came from that. [A floor](275-a-floor-for-catching-up.md) had been tried and undone, because it stopped deletes that would have fitted.

**Options.**

| Option | Outcome |
|---|---|
| Let the log wait for ever instead of failing | Not built. Votes queue behind the append, and so does the snapshot that would make room, at its barrier |
| A floor that always includes a snapshot | Decision 275. A snapshot that cannot fit anyway then stops all deletes |
| Reserve a snapshot's blocks with `fallocate` | Not built. RocksDB creates its own files |
| Entries wait outside the log, and get what the other claims leave (chosen) | Below |

**Decision.** `space/account.rs` shares out each measurement: the last MiB of the ballast, a floor of 512 KiB, one snapshot, one fetch, and then entries.
**A claim that cannot be met holds nothing back,** which is what the first floor lacked. The replica spends the entries' share (`serving/log_room.rs`), as a leader too. After 2.4 s of waiting it counts as stalled, so it hands over and asks for room.
Without the alarm there is no limit, and a write costs one addition more. This replaces the ration of a backlog, the floor's listing of the log's directory, and the release of the ballast by halves. The code has grown all the same.

| Part | Why |
|---|---|
| The ballast goes by need, at most once a second | A program that took all room for 3 s got seven eighths of it. It now gets about a quarter |
| The state trusts no room for 0.5 s after the disk was at zero | That program would take it in the middle of a snapshot |
| An unreserved segment ends at a quarter of the room | The log frees only whole segments. This brings back 6783ed67 |
| A full leader keeps no log for a follower once its own writes wait, or once its log no longer reaches that follower | It would otherwise stop for one that is stuck |
| A refused write starts a trial, which measures a quota (`space/quota.rs`) | `quotactl` knows only some file systems. Probing beforehand would itself make writes fail |

The parts were not tried one by one, so we cannot say that each is needed.

**Results,** on a machine with five times as many busy threads as cores.

| Case | Before | After |
|---|---|---|
| `heavy-renewals-on-taken-disks` | Failed: 3, 4 and 3 starts, and 51,000 renewals | 9 of 9 passed, with 215,000 to 466,000 renewals, and one restart in all |
| `hidden-quota-raises-the-alarm` | Failed | 9 of 9 |
| `hidden-quota-refuses-puts`, new | Failed: 3 starts, and no alarm | 9 of 9 |
| `backlog-takes-the-room-for-a-vote` | Passed its one run | 9 of 9 |
| `overwrites-take-the-room-for-a-vote`, new | Failed its one run, by a restart | 12 of 14. The other two had a restart, and an election as required |
| `small-segments-through-power-cuts` | Passed both runs, so we never saw its bug | 8 of 8, after the first wrong guess below |
| The two `floor-*` cases | Not run | 9 of 9 each. With seven eighths of the ballast gone, a delete can wait for eight election timeouts |

**Wrong guesses.**

- The first form left fetches out of the account, and ended segments at a quarter of the free space alone. `small-segments-through-power-cuts` then failed: small segments left a restarted node behind the log,
  and it refused a state of 0.6 MB while it held 22 MB of ballast.
- The ballast was refilled during the alarm, from room that the state had just been promised. It now waits for the alarm's end. That did not end the restarts in the case with overwrites.
- We took a quota for a constant offset from what `statvfs` shows. Where that figure does not move, the node released half its ballast for nothing. It now measures again after each release.

**Costs and limits.**

- **Still open:** the collector, a compaction and a flush of values count on the same free space, and a flush that is refused still costs a restart. They would have to reserve their bytes inside the store.
- A node takes no delete in its last 1.5 MiB.
- With less than four segments of room, a follower falls behind the log sooner, and needs a fetch.
- A leader learns an entry's size too late to refuse it, so one batch can still overdraw the account. Its log then waits as before.
- A quota is found only by a refused write, which may cost one restart. A trial takes all the room for a moment, every 5 s during the alarm, and can fail a snapshot. No real quota was tried: the cases inject errors, or change what `statfs` answers.
- A standby's log does not ask the account. The simulator's disks have no size, so it runs the limit but never exhausts it.
