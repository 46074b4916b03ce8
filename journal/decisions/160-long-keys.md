# 160. Blocks grow with what their keys share

## The problem

Keys were limited to 1 KiB, because [longer ones broke the memory limit](../bugs/long-keys-broke-the-memory-limit.md). An index has a separator for each block, which is as long as the prefix that two keys share.
Once that filled a block of 4 KiB, every key was in the data, the index, and the top levels of both the index and the filter. Those top levels were pinned.

## The options

| Option | Why it lost, or won |
|---|---|
| Store a prefix and a hash as the key, and the rest in the value | Keys with one prefix lose their order, so a scan must sort any number of them. Every reader of records would change. Not built |
| Larger blocks for all | Each cold lookup of the main job would read more. Not built |
| **End a block only once it is 32 times its separator, and unpin the top levels** | No format changes, and tables of keys up to 128 bytes are the same as before |

A table also ends after 256 MiB of long keys, since shared prefixes compress so well that its index would otherwise grow far beyond its size.

## The figures

`keys_of_16_kibibytes_stay_within_the_memory_limit` puts 24,000 keys that share all but 8 of their 16,384 bytes on one node with a limit of 256 MiB. Each row is one run. The two changes were not measured apart.

| Peak memory, MiB | While they are put | After a restart, reads and their deletion |
|---|---:|---:|
| Blocks of 4 KiB, and pinned top levels | 851 | 542 |
| Now | 77 | 60 |

## What it costs

A lookup among such keys reads up to 512 KiB. Every lookup makes one or two more probes of the block cache for each table, which was not timed.
The bounds of the buckets for counts are as long as the shared prefix too: by arithmetic 32 MB for a million such keys, growing with the root of their number.
