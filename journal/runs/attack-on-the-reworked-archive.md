# Testing the reworked archive (fa62bb53)

A new tester read the commit, and tried it for half an hour on real processes, on a busy machine. No export gave a wrong ledger for a revision, and no cluster lost a confirmed write.

## Finds

Each has a case that failed at least twice, and passes when disarmed.

| Find | Kind | In 5ba7ec97 |
|---|---|---|
| One object that gives EIO, as rot does on btrfs, stops every later base and backup. An export does not fall back, and had not ended after 400 s. | No backups, no restore | The stopped bases are new |
| A later leader whose clock is 15 s slow makes `--until TIME` include a delete from after that time. | Wrong answer | Yes |
| What a member once wrote under its mount point hides the next loss of that mount. The alarm also ends once the new archive there is pruned. | No alarm | It had no such alarm |
| A backup that has seen its archive vanish writes under the mount point, and exits with 0. | False success | Yes |
| A leader whose clock is fast makes the writer take bases without end: 66 in 35 s, where 3 are due. | Runaway load | No, it is new |
| Pruning trusts a base that has rotted since its successor was taken. | Young revisions lost | It had no fall-back |
| A sole member whose clock jumps ahead prunes up to two days too much at once. | Young revisions lost | Worse |
| `put-back` takes a cut export beside a whole one of the same length. | False success | Yes |

## What held

- **The last release.** Two clusters, with and without a key, began on 5ba7ec97, went forward node by node, back, and partly forward again, under sales and kills. Both releases added backups (16 in all). Both verified each archive, and 120 exports by revision and time agreed with the clients' record of 8,167 sales. A time lacked at most 0.07 s. Neither archive had been pruned yet.
- **Random faults.** Five runs of two minutes, with three members and a keep of 24 s: kills, pauses, blocked addresses, mounts that flapped, and backups. In three, one member's clock was a year off. Four runs passed, with 53,926 sales and 319 exports taken meanwhile, all exact. Nothing young was pruned. The fifth also had exact exports. It showed the endless bases, and three pending gaps that closed.
- **Lost and rotten objects.** One to three objects were deleted or damaged in copies of an archive, and 631 exports were tried. Each that succeeded was exact. For deleted objects, the status and the exports agreed on every revision tried, including each edge of a gap. Each `--until` that an error advised worked.
- **A hung, then narrow, bucket** beside a mixed cluster: all 1,422 writes succeeded, all three members raised the alarm, and a restart took 0.4 s. A backup from 300 ms away succeeded, and both releases read the result.
- Three deleted runs were stored again. Four copies of a live archive, listed up to 15 s before they were read, exported exactly.
- Times were right on a full disk (6 of 6). Exports were right around the end of a lease with 20,000 keys. Five odd forms of path worked.
- Eight of the project's own archive cases were run again, and passed.

## Limits that were seen

- A rotten run shows in no status and raises no alarm, though the present cannot be restored and the log still has its entries. Only `archive verify` names it. The manual promises no more.
- If a page is lost, a time that the status still shows can be refused. The revision works.

## Are the changed tests as strict as before?

No existing outside case was changed.

| Test | Verdict |
|---|---|
| The archive crate's tests | As strict. Only their set-up has moved. |
| The core's tests of a gap, and of an archive that is emptied | As strict. |
| The test of time marks, which was replaced | Stricter about the 100 ms. **Weaker about their number:** the old one allowed one mark an interval, and the new one would pass with a mark for each write. |
| The simulator's check of retention | Stricter where it runs, since it judges every revision by the objects and the true time. **But it runs less often.** It ran at each new manifest. Now it needs a dropped base, an archive with runs, and no harm in the last 60 s. Runs with losses are harmed about every 5 s, so there it hardly runs before the healing. |
| Its check that nothing is missing | As strict, apart from objects that the run has destroyed. A base whose files are gone now fails by itself, as in the product, so it no longer reaches this check. |
| Its check that a gap was needed | It now excuses members on another mount or a narrow link. That is fair for the first, and hides a needless gap behind the second. |
| Its check of coming to rest | About as many seeds, and judged by the objects. Stricter. |
| Its check of healing | Stricter: it counts the gaps too. |
| Its tests of lag and of promotion | The same demands. |

## Leads without time

- When a mount comes, a run that was meant for the folder under it can reach the true archive's first folder. By reading, the sweep then stops at that folder for a whole `archive-keep`, so the store doubles with no alarm. Two runs of 16 minutes passed, but they prove little: they looked only at runs that may have been swept before. Look at those that are pruned afterwards.
- A survey learns nothing from a listing's sizes, so an object that was cut to nothing counts as whole.
- An idle archive is surveyed once an hour, so a loss may raise no alarm for that long.
- If only the newest manifests vanish, members go on from an old one. Readers could have followed the later runs until then.
- A backup ignores `--archive-keep` if its node has any archive, even at another URL. An old archive that gets only backups may then never be pruned.
- A backup ignores its node's clock if the two differ by under 30 s, although the manual says that the later one counts.
- Not tried: NFS, a full store, a real S3 server, states over 50 MB, standbys, and a mixed cluster that prunes.
