# An attack on resident tables, faster returns and the new hash

A tester read [decision 500](../decisions/500-resident-tables.md), decisions 510 to 512 and their code, and ran three-node clusters on one overloaded machine. All four bugs are fixed, and no release had any.

## What broke

| Bug | Harm | Found by |
|---|---|---|
| [An old view missed a row in the next table](../bugs/an-old-view-missed-a-row-in-the-next-table.md) | A sold slot read as free | Reading, and then a test of the store |
| [No checkpoint opened without direct I/O](../bugs/no-checkpoint-opened-without-direct-io.md) | No backup and no transfer on such a file system | Reading, and then real nodes |
| [A base was added without an object](../bugs/a-base-was-added-without-an-object-that-had-gone.md) | A base that cannot be restored | Reading, and then a test of the archive |
| [A base waited for ever in an emptied archive](../bugs/a-base-waited-for-ever-after-the-archive-was-emptied.md) | A backup that never ends | A real backup |

Two of them came from believing another layer: that RocksDB keeps a key in one table of a level, and that our own disk reports a refused flag. The random runs below passed with the first bug in place.

## What held

| Subject | Run | Outcome |
|---|---|---|
| Resident tables | `rows-through-{returns,mends,crashes}`, which now also look single keys up. With 32 MiB of buffers, 59% of the samples in the first two showed a node with resident tables. | 32,000 lookups and 278 listings equalled the model |
| Edges of ranges | 80,000 and 96,000 keys of up to ten bytes from `00 01 61 fe ff`, so that many begin with others, a fifth of them after a prefix of 200 bytes. Five returns each, after deletes of up to 9,000 neighbours, with one kill during a return and one flipped table. | Every row, `HashKV` and 144,000 lookups were right. Only the flipped table made a node copy all tables. |
| Direct reads | The second of those, on ext4 with sectors of 4 KiB, on XFS, and on ext4 with `inline_data` and `data=journal` | The same |
| The hash | One member of `5eeee02e`, one of this build, and one of this build under `qemu-x86_64 -cpu Westmere`, which has no AVX. Each led in turn, and wrote values of every length below 2,400 bytes, and some up to 1 MiB. Each then fetched a state. | Equal hashes throughout. The old and the emulated program both verified a backup. |
| Shared segments | A bit of an applied value was flipped in the open segment, four times | All values were right after a restart. The log's own checksum may have noticed first. |
| A base that goes on | 1.7 GiB to an encrypted directory, whose node was killed after 1.1 GiB | It went on, and was restored whole. With one object deleted meanwhile, it now fails and names that. |

## Noted, and left

- `tidemark backup` prints nothing when its base goes on, and can then show more bytes copied than its total.
- A base goes on only once for each GiB that it has sent.

## Not tried

- Resident tables that earlier builds wrote, or that were ingested. Both were only read about in the code. Nor a large state, or 40,000 writes/s.
- A sweep between two tries of a base, or such a base in S3.
- The pace of the first comparison, and the scheduler's new class.
- A real file system without direct I/O: the case refuses the flag through a preloaded library.
