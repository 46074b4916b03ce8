# 521. The zeroes outlast an overload

## The problem

After one overload on fast disks, 100,000 writes/s took 30 to 230 ms at the median for the remaining 30 s of a run, where a fresh cluster took 7. We found two causes, and have not told their shares in that run apart.

**The emulated disk slowed down.** A thread supplies it with fresh memory, and yielded before each 64 KiB. When every core is busy, each yield costs a time slice.
Beside four busy loops on four cores, a disk of 2 GB/s took 337 MB in 3 s, of which 256 MiB were its stock. That is about 25 MB/s. The thread now yields only while half of the stock is left, and the same test gives 633 MB/s.
On idle cores it gave 950 before and 901 after. **This changes the instrument.** Earlier runs that filled all cores on emulated disks may be too slow, for the floor and PostgreSQL as well.

**The zeroes took a lack of cores for a lack of bandwidth.** Their pieces could grow only while the mean piece took under 1.5 ms, and only to 512 KiB. Otherwise three lost laps began a rest, which grows to 64 s.
In unfilled segments each fsync takes three trips, so the cluster stays overloaded, and the next try fails too. The policy's model of a disk shows this. A lone log that was starved of cores recovered by itself in most runs.

## The options

| Option | Verdict |
|---|---|
| End a rest when the load has fallen | Reasoned only. A backlog hides the fall, and bursts on a narrow disk would cause tries |
| Fill a stock of segments while the log is quiet | Not built. It helps only for as long as it lasts, and would flatter short runs |
| Pieces of 2 MiB always | One run at 100,000/s took 7.0 / 13 ms, against 9.3 / 20 with stolen time. Each piece delays an fsync by a millisecond, which is half of the target at 40,000/s |
| Judge the disk by a lap's quickest piece | Chosen |

A busy machine delays most pieces, and a saturated disk all of them. Entries that outrun the zeroes on a saturated disk have over half of its bandwidth. So a lost lap does not count if the quickest piece moved twice as fast as the entries.
Pieces grow, up to 2 MiB, while the quickest takes under 1.5 ms, and shrink again when they win a lap twice over.

**A wrong guess** was to use the quickest piece only once it had shown the bandwidth. A piece of 128 KiB is mostly latency, so it never shows it.

**Another** was that zeroes may go on for as long as the disk has the bandwidth. At 300,000 entries/s, a first run took 7 to 12 ms against 10 to 59. But in three of the next four, the zeroes starved the entries, and the median rose to between 270 and 550 ms.
Batches of 4 MiB gain little from a filled segment. So no zeroes are written while 8 MiB of entries wait, and that costs no rest.

## What it gains

One log on one emulated network volume, on Intel cores of a disturbed machine. A cell has the medians in ms until durable, of three runs in turn. "After" includes [decision 520](520-the-ack-mark-goes-ahead.md).

| Entries a second | Before | After |
|---|---|---|
| 100,000, in the second half second | 13.6 unfilled, 2.9, 3.1 | 3.8, 3.1, 3.3 |
| 300,000 for 2 s, in the worst half second | 14, 86, 36 | 148, 19, 13 |
| 100,000 again, in the second half second | 8.8 and unfilled, 2.9, 60 and unfilled | 7.6 and unfilled, 3.0, 4.2 |

**These runs show no gain beyond their noise.** Only the policy's model shows one: with three pieces in four delayed by 3 ms, it now fills every segment at 175 MB/s, also half a second after an overload.
At 40,000/s on a volume of 125 MB/s, the half seconds' medians were 6.9 to 7.6 ms with a p99 of up to 28 before, and 6.9 to 8.8 with up to 31 after.
