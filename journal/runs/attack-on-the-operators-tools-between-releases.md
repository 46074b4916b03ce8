# An attack on the operator's tools, at 3465bfca

On real processes, on four cores of a busy machine. "The last release" is 5ba7ec97, and version 11 is a build of 5eeee02e.

## What broke

Each repeated at least twice, and passes with `--disarm`.

| Find | Kind | Takes | Cases |
|---|---|---|---|
| `standby add` of a key that the members share stops the cluster, even with `--shared-key`, if a follower of the last release passes it on. The remedy cannot be run | Hang | Plain use during an upgrade | `shared-key-is-*` |
| A restore or a recovery admits a removed standby again, with no quarantine and no warning | Security | Plain use | `*-readmits-a-removed-standby` |
| `recover` on a standby's disk mends nothing from its log. It lost 70 sales, or a value, that the log had | Loss, named in the preview | One bit on the last disk | `recover-of-a-standby-ignores-its-log-*` |
| Once a standby has restarted, `recover` gives up its cut tail without `--after` | Loss without consent | One bad record on the last disk | `recover-of-a-restarted-standby-needs-no-consent` |
| `recover` reads only one of two emptied logs. It lost 50 of 50 sales that the disk had | Loss with consent | Several faults | `recover-beside-two-emptied-logs-*` |
| A planned promotion cannot finish while the two releases are mixed, and no message says why | Broken promise | Plain use during an upgrade | `move-between-releases-*` |
| A restore into the directory of a standby without a state makes a seed that starts neither way | Broken promise | Leaving out `--rejoin` | `restore-into-an-empty-standby` |

The two about upgrades matter only if 5ba7ec97 counts as a release. It has the same version numbers as this program.
The known case `interrupted-recover-forgets-a-log-that-it-moves` still failed, in its one run.

## What held

| Attempt | Count | Outcome |
|---|---|---|
| Three members and three standbys change between the two releases, with users, leases and an archive, and either release's tools | 3 walks, one relaxed. 11 rounds of swaps, 15 killed returns, 5 moves, 6 restores of the archive, 7 exports, 11 backups or bases, 5 rehearsals | Every node and export matched the model. A fourth walk failed for my own mistake: an emptied voter still had `--standby-of` |
| Kills of one, two or all nodes around `upgrade finish` from version 11, under load, with an archive and a waiting standby. They started with either program | 26 rounds | No loss, and no finish was undone |
| Power cuts on ext4 at a random sync, rename, link or unlink of `recover`, with and without a commit of the journal. The disks were sound, or had a bad table, value, record, `MANIFEST` or identity, no state, emptied logs, a log on its own volume, or were a standby's | About 1,070 cuts, each a sample of 84 to 238 steps | The second run took the same flags, and kept at least what an undisturbed one does. A start of the node in between did no harm |
| `recover` on a disk with 4 KiB to 16 MiB free, and again with room | 117 | The same |
| Power cuts in `restore` of a backup, a snapshot and an archive | 81 | The same |
| Power cuts in `backup --resume`, with and without a base | 205 | Each named backup and its base were whole |
| `recover --rejoin`, killed at each rename | 22 | What it set aside gave every sale |
| Returns of a member and a standby after the rescue of a table, a value or a `MANIFEST`, before and after the release. Then a new standby, exports, and restores of the archive, a snapshot and a based backup | 6 runs | All had the leader's rows and refusals, in a sample of 308 keys |
| A return after an import of 20,000 keys and 29 leases, in which that member was killed | 1 | It had etcd's rows |
| A restore of each revision around a large delete, a revocation, changes of members and two planned moves | 66 revisions | Each had that revision's keys, took a write and restarted |
| Backups, deletes and changes of members on full disks | 2 runs, 475 deletes | On disks that the ledger had filled, each `backup` had every delete. `snapshot save` was refused. On disks that another program kept at zero, no backup succeeded, not even `--local` |
| L11: a value's last copy is on a removed member, on one that comes back at another address, or on a replaced disk | 3 runs | Every member served it once that disk was back |

L12 was only read. Every seed now takes the newest version, and a local backup of differing rows is marked, so those two leads seem closed. `has_donor_all_rows` no longer exists under that name. I did not look at the recheck of an emptied log.

## Leads

- A `recover` that loses power after it has written the seed's identity, and before it has rescued a bad table, leaves a seed that `init --from-seed` accepts. That cluster then waits for a state. Seen once. The runbook does say to run the command again.
- `promote --accept-loss` of one standby with a damaged log gave up 500 and 1,000 sales that `recover` keeps, within `possible_loss`. With a bad table it succeeded, and the new cluster then waited for a state. One run each.
- `standby add` was refused once just after `upgrade finish` had succeeded, since it goes by a follower's status.
- One `backup` from a disk at zero gave no error for 25 s, and was then stopped. Its other tries failed at once.
- Read: `recover` takes any state on a standby's disk for its own, and `--rejoin` says that such a disk "belongs to no cluster".
- Read: the last release neither writes nor keeps the reserved keys of standbys. Another tester seemed to have that subject, so I left it.
- Not tried: the walk between releases with TLS or S3, power cuts on XFS or btrfs or with torn direct writes, a forced promotion between releases, and anything that needs version 0.1.

The recorders of these attempts were not kept, since they had never run with `--disarm`.
