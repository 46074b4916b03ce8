# An attack on the last room of a disk

The subjects were decisions [660](../decisions/660-one-account-of-the-last-room.md) and [661](../decisions/661-a-ballast-for-the-shared-log.md). No write was lost, and no answer was wrong. The machine had two to six times as many busy threads as cores.

## What broke

| Bug | Before the fix | After |
|---|---|---|
| [Unsealed values kept a delete from freeing a full disk](../bugs/unsealed-values-kept-a-delete-from-freeing-a-disk.md) | Three nodes took no put again in 4 of 5 runs, and in 1 of 5 with 5eeee02e | 0 of 4. One of three nodes stayed full in one of them |
| [Btrfs at its quota kept the ballast](../bugs/btrfs-at-its-quota-kept-the-ballast.md) | One node took no delete again in 6 of 10 runs, and in its one run with 5eeee02e | 0 of 4 |
| [A killed trial kept its room](../bugs/a-killed-trial-kept-its-room.md) | 425 MiB stayed taken | None |

**Not fixed.**

- A quota that is raised after the alarm has ended goes unnoticed until the next alarm or start. A trial beside puts would make those fail. The manual now says so.
- Deletes of keys of 4,000 bytes, in transactions of 480 KB, use up disks that another program has filled. Three nodes took 22 and 30 of 80 and then stopped, where 5eeee02e took 16 and 29. One node took 29 and 59, against 24 and 26.
- A standby on a disk that another program has filled waited for room, also after its cluster had deleted most rows. It served 2 s after it got room, and the members refused no write.

## What held

- Sales and deletes on ext4 and XFS, while disks filled and emptied, through 84 power cuts of nodes.
- One full disk under load, as the leader or a follower. None of 64,000 writes failed, and the slowest took 70 ms.
- A delete of 400,000 short rows on full disks, with reads and deletes after it.
- A passing `ENOSPC` in the log on a disk with 1.7 GiB free raised no alarm. While it lasted, trials held up to 385 MiB for half of the time. Each writes 1 MiB, and only allocates the rest.
- A shared log was crashed at 2,100 points of its open and trim on a full disk, and kept every entry. It could trim again unless another program took all freed room, as its manual says,
  or its segments had only one block for each group. With the default settings, 1,500 groups opened and trimmed in the ballast alone.

## The changed tests

- The simulator's room of 1 MiB had made its random runs weaker, since they no longer ran out of it. The seeds from 9,000,000,000 on now draw a room of 0 to 16 KiB, and a scenario exhausts it. All of 18,000 passed. An append becomes overdue in about one of 500.
- `a_full_node_refuses_a_backlog_only_if_that_cannot_fit` is as strict for the new rule. That rule also refuses a backlog above the old floor if only its own deletes would make it fit, which was not tried.
- The test of a fetch's room is as strict, but no unit test now covers the ballast's share for a damaged state. `group_can_trim_on_a_full_disk` lost only its expected failure.

## Not tried

Quotas of ext4 and XFS, which the kernel lacked. A log on a disk of its own. A state of over 400 MB. The shared log's bound on space was checked only by reading.
