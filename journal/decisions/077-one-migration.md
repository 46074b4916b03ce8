# 77. One migration knows the older formats

## The problem

A slot's check was a hash, a CRC or absent, and a slot had 24 or 28 bytes. Repair, transfer, backup and rescue each had branches for that. Three fixes added rules for
when a CRC was enough, and one of those [restored another buyer's record](../bugs/a-backup-took-another-buyers-record-from-its-base.md). Four tests were expected failures.

## The options

None of these was timed.

| Option | Why it lost, or won |
|---|---|
| Convert everything when the state opens, and know only the new format | `verify`, a preview and a backup's base must read old data without changing it. A state of version 4 may hide a CRC in any file, and finding those reads 56 GB of slots at 2 TB before the node serves |
| Record each value that the conversion cannot read as lost | One failed read would lose a value that is intact, on this disk or on another member |
| **Translate where slots are decoded** | A slot with a CRC becomes one with the hash of the bytes beside it, or one with no check if they fail the CRC. No other code sees a CRC, and none is sent |

The conversion is then only "read the slots, and write them again". If a value cannot be read, its file counts as damaged and stays as it is, so the ordinary repair takes over.

Rows without a hash get one from a backfill on the collector's thread. A compaction filter would need no lock, but it reaches a row only when its table is compacted, and would cost a call for every row for ever.
The backfill hashes the verified value, because a slot alone may be damaged. It replaces a row only if that is unchanged, under a mutex that applying takes too.

## A wrong guess

We expected "no check" to be the safe state into which a CRC could simply be mapped. It had a hole of its own: a backup believed its base for any value that was listed with no check.

## What it costs

- A value without a hash is repaired once two members agree on it, or all have answered. With its CRC, one member was enough.
- A tool that reads an unconverted state of version 2 reads its values more than once.
- The backfill makes two random reads for each old row, for a sixth of the time. In `upgrade-with-rotten-values`, on a busy machine, it took 12 s for 80,000 cached rows, half of which were overwritten meanwhile. We calculate weeks for two billion. Nothing waits for it.
- A value that was damaged on every member before the upgrade has no hash, and no rule could then recognise a copy from outside the cluster. That is why the manual says to run `verify` first.
