# 69. Rescue what can be read

## The problem

After a disaster, the last disk may itself be damaged. `recover` [refused such a disk, or deleted its state](../bugs/recover-refused-or-destroyed-the-last-copy.md).
A bad value costs one key, and a read of it fails. A bad block of a table is worse, because nothing says which keys it put or deleted.

## The options

| For reading the tables | For | Against |
|---|---|---|
| RocksDB's iterator, seeking past each error | No knowledge of the format | It cannot say where a bad block ends. A bad filter, which holds no rows, costs a whole table |
| RocksDB's `RepairDB` | One call | It changes the directory, and does not say which keys it has dropped |
| A reader of our own | It names each gap by its neighbours, and needs no MANIFEST | About 400 lines, which know RocksDB's format |

| For the rows in a gap | For | Against |
|---|---|---|
| Drop them all | No old version comes back | A block of a new table spans most keys, so nearly every sold slot would look free |
| Keep them, and name the span | Only the rows of the bad block are wrong | An operator must check the span |
| Refuse reads in the span | Nobody is misled | A new kind of record, and a new command to lift it |

## What we chose

Our own reader, and keeping the rows. The log supplies the writes that it still has. A span needs a flag of its own, so that no script which
passes `--accept-loss` accepts one unseen.

A state whose MANIFEST is unreadable is merged from every table in its directory. That is right unless a table is gone, or a compaction was
interrupted. Neither can be ruled out, so all keys are named.
