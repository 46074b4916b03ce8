# 492. Catch-up reads run three pieces ahead

**Problem.** Cold reads of old entries ran at 410 to 480 MB/s, and raft-engine's at 900 to 1,250. The target is 1,800 MB/s without harm to appends.

**A wrong guess** was that direct reads of 256 KiB are too small. `dd` gave 1.5 GB/s with that size, 1.4 with 1 MiB and 1.5 to 2.0 with 4 MiB, which is this disk's limit.
A profile showed the reader waiting for 52% of the time. The rest was spread over allocation and page faults, the benchmark's own comparison (21% of its CPU) and checksums (11%). Neither half overlapped the other.

So short-lived threads read the next pieces of 1 MiB with the unchanged code, which overlaps both. The same type serves a plain log and a group.
These are three runs each on a shared, busy machine, beside 40,000 appends/s with one log:

| Pieces ahead | Reads, MB/s | Appends' p50, ms |
|---|---|---|
| No reader | | 0.34 to 0.42 |
| None | 477, 480, 531 | 0.73 to 0.94 |
| 2 | 837, 886, 910 | 1.3 to 1.4 |
| **3** | 1,055, 1,070, 1,115 | 1.7 to 2.0 |
| 4 | 1,149, 1,191, 1,230 | 3.1 to 4.2 |
| raft-engine, by the kernel's read-ahead, in two other runs | 1,233, 1,246 | 1.7, 3.8 |

**The target is missed.** This disk has one queue and gives about 1,600 MB/s, so a reader near that rate delays every fsync. At 200 MB/s, reading ahead changed the appends' median by under 0.1 ms. A host must still limit the rate.

Not built: the kernel's read-ahead, which is 8 MiB here and fills the page cache; and entries that share the read buffer, where one kept payload would hold 256 KiB.
The ledger does not read ahead. It paces its own reads, and its simulator allows no threads.

**Among 1,000 groups,** the plain log's index has a point only every 128 KiB, so a quiet group pays that much for each scattered entry. Exact offsets would cost four more bytes for each run, and a way for the writer to report them.
