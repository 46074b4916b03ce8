# Deletes filled a nearly full disk with their history

**Cases** `deleting-short-values-frees-a-full-disk`, `deleting-long-keys-frees-a-full-disk`.

**How it showed** A node with the default memory filled a disk of 150 to 400 MiB with random keys and short values. The operator deleted all keys, as the alarm advises.
The disk then got fuller, and puts stayed refused. With the longest keys the node also restarted in place every two seconds, since each snapshot ran out of space.

**Cause** Rows go only in a compaction, after a snapshot of their deletions. Two additions took the room for both.

- Each deletion wrote an undo record, which is a second copy of its row. That could expire only after a snapshot, which no longer fitted.
- Each snapshot wrote the keys that it created or deleted once more, in the list for [past counts](../decisions/114-counts-with-the-tables.md). For random keys of 1,000 bytes
  a table was about 2.5 times as large as its memtable, which is the room that a snapshot waits for. Such a disk held little more than half as many keys.

The tests of full disks have small memtables, and had passed.

**Fix** While the disk is short of space, applying writes no undo records, if the tables are over a quarter of the state and less than three times their size is free.
A read before such an entry is refused at once, and the recorded floor says so with the same rows. Watchers keep their grace, since they need only the old values.
A snapshot writes no list while the disk is short of space, nor one that is over half as large as its memtable.

| Runs that recovered | 6aff338, without history | 5f80f5fb, with undo records | 62d89a7b, with lists too | With the fix |
|---|---|---|---|---|
| 150 MiB, keys of 29 bytes | 1 of 1 | 1 of 3 | 1 of 1 | 3 of 3 |
| 300 MiB, keys of 205 bytes | 1 of 1 | 0 of 3 | 3 of 3, with 36% fewer keys | 5 of 5 |
| 200 and 400 MiB, keys of 1,005 bytes | 4 of 4 | Not run | 0 of 4 | 1 of 4 |

**Tests** The two cases fail at 5f80f5fb. In the store, `deletes_on_a_nearly_full_disk_write_no_history_and_no_read_misses_it` and
`long_random_keys_get_no_list_and_their_past_is_not_counted_without_one` were written with the fix. The new rule has no mutant.

**Cost** On such a disk a past revision cannot be read at all once a key has been replaced or deleted, where it could for a second or two. That includes the pieces of a very long range.
A past count scans if the keys are long and share no prefix.

## Rows that are nearly all key

Their deletions take as much room as they do, in the log and then in the tables. So deleting 170 MB of such keys in three seconds could still fill a disk of 400 MiB for good.
Such deletes now [hide their keys](../decisions/158-hide-and-sweep.md), and the sweep removes at most 25 MB of keys a second. `deleting-huge-keys-frees-a-full-disk` then passed in each of six runs on a busy machine.
That is a pace and no feedback: nothing waits for the compaction, and deletes of under about 800 such keys each are not held back at all.
[The reserve now covers those](deletes-and-expiries-took-the-compactions-room.md).
