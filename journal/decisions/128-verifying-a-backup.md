# 128. Verifying a backup

## The problem

A backup with its verification [missed 560 MB/s](130-the-rate-of-a-copy.md). The verification read each table twice, one at a time. It then added up all rows on one thread, before it read the first value.

## The decision

Each table is read once, six at a time. The rows are added up on other threads while the values are read. `tidemark verify` and `tidemark recover` share that code.
A table that only the listing names is still read. After a failure the tables are read again, so that a bad one is named as the cause. Such a failure is now reported only after the values have been read.

## Measurements

One idle cluster on emulated fast disks, with default settings, gave six backups of 1,109 MB in turn. The parts of the change were not timed apart.

| Build | Seconds | MB/s | The verification alone, GiB/s |
|---|---|---|---|
| Before | 3.41, 2.98 | 325, 372 | 1.1, 1.1 |
| **After** | 2.65, 2.68 | 418, 414 | 1.6, 1.7 |
| After, with three threads for the network. Not kept | 2.64, 3.10 | 420, 357 | 1.6, 1.4 |

The first backup's copy was slower than the next ones, so the gain is about 12%. A rebuild in the same run made 513 MB/s.

## What is left

**560 MB/s is still missed.** These are the steps of the 2.65 s.

| Step | Seconds | Its limit |
|---|---|---|
| Copying the values | 1.36 | `--background-rate`, at 768 MiB/s |
| Listing the values again at the checkpoint | 0.22 | One list at a time |
| Copying the tables | 0.07 | |
| Checking that each row has its value | 0.30 | One thread for each table's range of keys |
| Verifying | 0.64 | The disk's 2 GB/s allow 0.55 |

The cap and the disk alone allow 574 MB/s, so trimming the other steps cannot close the gap. Each blob file would have to be verified while later ones are copied.
A rebuild has the first four steps, and its rate did not change.
