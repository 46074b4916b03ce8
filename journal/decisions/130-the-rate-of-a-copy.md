# The rate of a rebuild and of a backup

## The problem

To copy 2 TB in an hour takes 560 MB/s. On emulated fast disks, a rebuild ran at 229 MB/s and a backup with its verification at 206.

We had guessed that the receiver's one network thread, or its one writer, was the limit. A profile showed no thread above 40% of a core. The receiver waited in turn for
a file's list, its first values, its last values, its fsync and the saving of `VALUES`.

## Options

Each figure is one run of `tidemark-perf scenario copy --disks fast`, with no load. All but the first and the last have `--background-rate 0`. A rebuild is timed from its first byte to its installation,
so its tables, its check and about half a second of fixed steps count too.

| Option | Copied, GB | Rebuild, MB/s | Backup and verification, MB/s |
|---|---|---|---|
| As it was | 1.2 | 229 | 206 |
| Rows checked on six threads, and no cap | 1.2 and 0.9 | 267 and 277 | 220 and 209 |
| Also direct reads of 1 MiB on the donor, and six files verified at once | 0.8 | 268 | 307 |
| Also three files fetched at once | 0.8 | 464 | 357 |
| The same | 1.5 | 516 | 402 |
| **Six files at once** | 1.5 | 642 | 436 |
| The same with default settings and the disk's scheduler, while the host stole 3 s | 1.25 | 504 | 323 |

The direct reads gained no rate by themselves. They stay because they replace the eviction of a whole file from the page cache after each request, which also dropped values that clients read.

Six files have up to 36 requests under way. A donor that is held to 1 MiB/s would take over half a minute for each, and be given up as hung. So there are only six until a reply has come within 250 ms.

## What is left

A rebuild has met the target in one short run without a cap, and missed it in one with the defaults. A backup misses the target if its verification counts, which reads all of it once more after the copy. It also has one donor, which serves twelve requests at a time.
[Decision 128](128-verifying-a-backup.md) has later figures.
