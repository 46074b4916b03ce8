# Attack on late mounts, shared logs and standbys' seeds

A tester ran 3252baea as separate processes for about 20 minutes, on four cores of a busy machine. All disks were in memory, so no power cut dropped a write.

## Finds

| Find | Kind | In 5ba7ec97 |
|---|---|---|
| A restore that is run again deletes a log that was mounted meanwhile, and serves that volume's later state as the backup | Loss, and a wrong answer | Yes |
| `recover` still gives up a restarted standby's tail without `--after`, if no sound record follows the damage | Loss without consent | Yes |
| A shared log refuses every entry on a small volume that is half empty, also right after an upgrade | Hang | No |
| Nodes serve without their state's volume and say nothing, and its mount then hides acknowledged sales | Hang | Yes |

Each has cases that fail, and that pass when disarmed.

## What held

| What was run | Result |
|---|---|
| Three members and a standby under load, with 52 late mounts of the data directory, the log or the state, 14 kills, 15 pauses and 9 cut links. The tester's own checker judged it | All 37,792 acknowledged writes stayed, in rising revisions. None of 37,705 reads was stale |
| The log's or the state's volume was mounted late on all nodes of one and of three, 32 times, with whole and trimmed logs and no writes meanwhile | Every sale stood |
| A mount during `recover --accept-loss`, at 27 moments, and a second run | Every sale stood |
| A mount of the log, the state or both during a restore, 5 times | No volume was harmed. But the second run that it asks for is refused |
| Old volumes were mounted over a majority that had joined as new disks, 6 times | No wrong answer. The cluster stopped |
| Twelve layouts: a linked directory, linked log and state, two relative paths, an unprivileged user, root's commands for that user, root in a user's folder, a parent that cannot be listed, two kinds of process namespace, an overlay, and the default runtime directory | Each served, was killed, verified and recovered, and restored a backup, a snapshot and an archive. No message showed a descriptor's path, and no node restarted without cause |
| A shared log against a model: 461,000 random batches and 4,314 opens after kills and stops. 1,186 of those were by 5ba7ec97, in turns with this build | Every open gave all that was durable, in whole batches |
| Among those: 606 losses of the stream, the vote log or their meta records, and 406 full disks with small segments | Terms were kept and verdicts were true. Each full log took entries again after a trim |
| A standby with a damaged table and value, whose recovery was killed 20 times. Ten of those had an old cut tail that had healed | Every row and value was kept |
| A planned and a forced promotion with TLS and admitted standbys. In the forced one, a named standby was behind the logs | All sales stayed. The fourth standby followed at once after the first, and only after `release-spans` after the second |
| Log and state as two mounts of one volume, filled 12 times across restarts, in four sizes | Reads and deletes went on, and no node restarted by itself |
| 23 existing cases of these fixes, and three runs of the recorder | All passed |

A node does not start without `/proc`, since it cannot find its own program. That check is older than these fixes.

A shared log that 5ba7ec97 has filled has no ballast. This build did not free it by a trim of the busy group (5 of 5 runs), and nor did 5ba7ec97 (one run). That is the old limit.

## Leads

- A node that starts again for a mount never says that the covered directory has its latest data. It advises `--adopt` for the old volumes, which was not tried.
- A standby forgets a "possibly lost" verdict at its start, so a forced promotion probably cannot name that loss either.
- Read: with a full shared log, openraft applies up to its saved commit if that is at most its last durable id. Ids compare by term first, so after `AcceptLoss` an old commit may pass that test.
- Read: a raft-rs member with a full log does not campaign, but nothing seems to hold an openraft member back. If it wins, its first entry stops it.
- Read: a raft-rs member with a full log answers appends as if they were empty. Its leader may send them again without a pause.
- Read: a relaxed log with a sync interval of over a minute would count as waiting for its disk, and lose its lease.
- Not tried: real power cuts, network file systems, raft-rs on real processes, and late mounts during a promotion or a standby's start from an archive.
