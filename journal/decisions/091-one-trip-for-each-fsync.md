# 91. Each fsync is one trip

## The problem

A reserved extent is unwritten, so each fsync into it also commits ext4's journal. That is three or four trips to the disk, and a write waits for 2.5 fsyncs
([the roofline](090-the-roofline.md)). The server filled segments with zeroes only while its log grew by under 32 MiB/s, and the peak is 75 MB/s.
[Decision 50](050-segment-reservation.md) saw no gain from filling, because its five logs shared one disk whose ext4 has no journal.

## The options

Prototypes ran at 40,000 writes/s with a disk for each node, on a busy machine. Each figure is the median write against the unchanged build's.

| Design | Fast disks | Network volumes | Verdict |
|---|---|---|---|
| Fill every segment | 0.41 to 0.65 | 0.41 to 0.44 | Chosen |
| The ack mark gets its own fsync at once | 0.9 | 0.92 to 0.99 | Chosen for segments that are not filled |
| A small pre-written ring, with segments synced lazily | 5 to 10% better than filling | The same | Needs a format, with its own salvage |
| The ack mark in another file, by a second thread | 0.92 | 0.78 | Gains less |
| One fsync, or a ring with parity and one flush | 0.90 and 0.66 | 0.68 and 0.48 | [Loses a dropped write in silence](075-log-faults-of-whole-flushes.md) |

## What was built

The zeroes follow the entries' pace, one piece of 128 KiB at a time. They are compared with the entries over laps of 2 MiB. If they lose three in a row, the disk
cannot take both, and they rest: for 0.25 s, and four times as long after each failure, up to 64 s. That replaces a rule that stopped them within each segment and tried again in the next.

Comparing single pieces would not work: entries arrive in batches, so the zeroes win most steps even on a saturated disk. A rest counted in segments would last an hour once the load fell. Both were reasoned, and not built.

## Each part alone

`tidemark-perf scenario harbor --seconds 7`, on 32 cores that ran nothing else, three times in turn. A cell is p50 / p99 in ms. A star marks a run in which the host stole over 5 s of CPU time.
All answers were right. "Neither" has the new formats, and so also shows that they cost nothing that we can measure.

| Disks | `6aff338` | Neither | The mark at once | And filling |
|---|---|---|---|---|
| Fast | 6.3 / 15.3, 24 / 74\*, 5.7 / 10.3 | 153 / 2040, 170 / 2007\*, 5.9 / 12.6 | 7.8 / 21, 22 / 142\*, 5.3 / 11.6 | 4.1 / 8.1, 3.8 / 8.0, 4.1 / 8.3 |
| Network | 10.9 / 18.9, 14.7 / 56\*, 10.4 / 17.7 | 11.5 / 21, 13.0 / 26, 10.7 / 18.3 | 9.7 / 16.6, 19 / 75\*, 8.6 / 16.1 | 4.4 / 8.2, 18 / 39\*, 4.8 / 8.8 |
| Network, 125 MB/s | 34 / 1343, 24 / 63, 26 / 47 | 26 / 61, 24 / 56, 24 / 54 | 19 / 41, 20 / 49, 24 / 44\* | 20 / 37, 23 / 51, 19 / 42 |
| One shared | 10.3 / 475, 5.0 / 8.7, 5.7 / 13.0 | 20 / 116\*, 4.6 / 7.2, 4.6 / 7.2 | 6.6 / 16\*, 4.6 / 7.1, 4.5 / 6.7 | 4.5 / 8.5, 4.3 / 7.9, 4.4 / 9.3 |

- Filling takes the median to 0.68 on fast disks and 0.43 on network volumes. The mark at once gains 10 to 20% without it.
- On a capped disk the rests work: filling is no worse there than not filling.
- **On one shared disk without a journal, filling costs about 1.5 ms of p99,** and gains 0.2 ms of the median. Five logs then write 750 MB/s to one disk. No real cluster shares a disk, so we accept that. [Later runs](../runs/main-job-against-6aff338.md) of 5 s were level with `6aff338` there.
- The first run of "neither" on fast disks failed 11,000 requests with a late sender and little stolen time. It is unexplained.

## Not done

The state still offers the log at most eight freed files. With ten minutes of history, a short run frees none, so a larger pool was not measured.
