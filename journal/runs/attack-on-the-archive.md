# An attack on the archive

A tester who had not written [the archive](../decisions/480-the-archive-as-built.md) followed its manual on real processes. The loads were small: about 100 sales a second, and states of up to 40 MB.
The cases that were kept are in `testing/outside/cases/archives.py`. Each scenario ran once or twice.

## What held

| Tried | Result |
|---|---|
| Kills, pauses and reboots of the uploader and the leader, strict and relaxed, beside deletes of 5,000 keys | Each export of a revision was exact. No time had a later sale. A time lacked at most 0.07 s in five runs, and 0.50 s in one. |
| A relaxed cluster whose drives stopped flushing before a power cut | The archive lacked exactly the 275 and the 267 sales that the cluster lost, and had no gap. |
| Pruning after 6 s in SeaweedFS, with a key, shared files, a backup, and a server paused for 8 s | `archive verify` passed, and the first and the last revision were exact. A restore that was killed four times ended whole. |
| A directory that was full, or hung | Writes went on, and a hung node stopped in 0.1 s. Its disk held as much as without an archive. The gap was named and refused, and both its edges were exact. |
| A roll from cluster version 11 | The alarm asked for `upgrade finish`, and the archive then began with a base. |
| Users and a lease through a restore, and that cluster with the old URL | All were restored. It raised its alarm. |
| The role `tidemark-backup`, with 19 other commands | Each was refused, but for a disarm without an alarm and a `vouch` without a rebooted member, which changed nothing. |
| Encrypted objects, and logs at the level `trace` | No ledger's key was readable, and no secret was logged. |

## What broke

- [One wrong clock pruned an archive, or moved `--until`](../bugs/one-wrong-clock-pruned-an-archive.md).
- [An emptied archive raised no alarm](../bugs/an-emptied-archive-raised-no-alarm.md).
- [Errors repeated secrets, and one large value stopped `put-back`](../bugs/the-archives-commands-mishandled-input.md).
- While the leader lacks `--archive`, nothing marks the time. Such a time was refused with a message that listed it as covered. The message and the manual now name the cause.

## Read in the code, and not tried

- After a first base, a time without marks gave that base, however much it lacked. It is now refused.
- Pruning needs a new manifest, so a lower `archive-keep` does not free a store that is quite full.
- If an archive is emptied during a base, that member takes no other until it restarts. Any other member does.
- Amazon's S3, TLS to a store, high rates and large states were not tried. Nor were a member whose own clock is wrong, or swapped and damaged runs, which the Rust tests have.
