# 451. A cold value opens no file, but still takes three reads

## The problem

A read of an old value reads its row, its slot and the value, in turn. At 2 TB it nearly always opened two files too, because only 1,024 of 40,000 blob files stayed open. Opening and closing took about 30 µs for each read, a tenth of its CPU time. The target was two reads and no open.

## No open

Blob files were counted like tables, at 256 KiB of memory each. An open one holds about 3 KB, all of it in the kernel. They now have a limit of their own: one for each 64 KiB of `--memory-limit`, within the quarter of the descriptors that the state may take.
So 2 TB need a limit of 2.5 GiB and 340,000 descriptors, and `deploy/` now asks for 524,288. The kernel's table of descriptors is grown at the start to match, since growing it later stalls every thread.

**This was not run at 2 TB,** because our machine allows a process 20,000 descriptors. A test reads every value of a file while no file can be opened.
Mapping the files would need no descriptors, but a read error would then be a signal, and Linux allows 65,530 mappings by default.

## A fourth read

A slot is found by guessing its place from its index. The bed's slots are evenly spaced, so the first guess always hit. A real rewrite keeps values at random, and a guess is then off by 46 slots on average, in a window of 140.
That window nearly always spans two pages, so the search now uses all of both. In a simulation of such files, **second reads of slots fell from 9.3% to 1.3%,** for the same pages read.

## Why not two reads

The row has a value's id, length and hash, but not its place, so that values can move. Saving the slot's read means knowing the place of 1.2 billion live values, or 1.6 billion with the garbage. None of these was built.

| Design | Memory at 2 TB | What stands in the way |
|---|---|---|
| Every offset in memory, in Elias-Fano codes | 15 bits a value: 2.3 to 3 GB | The filters already take half of the 4 GiB. Each start would read 34 GB of slots |
| Offsets to within 512 bytes, and the row's hash is tried at each byte | 5.6 bits: 0.8 GB | About 20 µs of hashing for each read, and a third of a millisecond for a large value. The bed's zeroes would match anywhere, and flatter it |
| Those codes in a third file, left to the page cache | 2.6 GB of page cache | It competes with 100 MB/s of rows, and takes minutes to warm. A third descriptor for each file |
| The offset in the row | None | Wrong after the first rewrite, and different on each member |
| The slot and a guessed 48 KB of values are read at once | 150 MB | Two waits, but still three reads, and of four times the bytes |
| **The first id in each 16 KiB, and values that name themselves** | 330 MB | A rewrite would put each value's hash before it, which older programs take for padding. A shared segment would be searched for the entry's header and parsed. So it has two ways to find a value, the same 34 GB at each start, and a new bed |

Only the last fits the memory. It would save 5,100 of the 36,000 reads a second in `steady`, and about 0.1 ms of a cold read on a local disk. No write waits for a slot, so the main job would gain only that share of the disk.
We judged that too little for a second way to read the only copy of a value. **The target of two reads is missed.** It is worth building for loads that mostly read old values from network volumes.

## HashKV

It reads each value with two random reads, in the order of the keys, and would take eight days at 2 TB. Hashing the rows' stored hashes would need no value, but would give other numbers than earlier programs do, and still outlast the history.
The members' own comparison of rows already does that job. So it is refused above 64 GiB, with a message that says so.
