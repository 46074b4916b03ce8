# 501. The bed can store its rows, and stops getting in the way

Nothing here makes a node faster. It makes the [computed state](410-a-computed-state.md) behave more like the disk that it stands for, and leaves the nodes more cores.

## The problem

The bed took 132 µs of CPU time for each write, more than all of the leader's readers: 64 to make up rows, 30 for LZ4, and 15 in FUSE. So a read that should take 80 µs took at least twice that.
It also woke three threads for each read, where a real disk wakes one.

## What was built

| Change | Why in this form |
|---|---|
| `--store-rows` keeps the tables whole | No faster way to compute a block would come near a copy, since it must equal RocksDB's LZ4 byte for byte. It takes 48 GB at 2 TB, so it is off by default |
| With it, one thread polls for short reads and answers each after 75 µs. Up to three more join while requests queue | A sleeping thread for each read costs a wake-up to start it, and a timer to end it |

The bed now takes 37 µs for each write, polling and the emulated disk included. On a 32-core AMD VM, all but the node took 4.6 cores instead of 8 to 10.
A read is held for 75 µs, where it was held for 50 and computed for longer, so it is nearer to the 80 that the bed has always claimed, but quicker than it was. **Figures from the two beds cannot be compared.**

## What went wrong

- **Storing the rows alone gained nothing on the AMD machine.** All else still took 10 cores. A read no longer outlasted its due time, so each thread now slept, and a timer there cost as much as the computing had.
  The host also stole 17 to 138 s from each of those runs, so their latencies say nothing.
- **One polling thread was too few.** In the first three runs on a fresh VM it served only 15,000 to 21,000 reads a second, a thousand waited, and writes took 200 ms or were refused. Later runs on that VM were served 38,000.
  We suppose that the host had to fault in each page of the page cache that a reply first touched. So touch a fresh VM's memory before you measure.
  The threads that join under a backlog were added afterwards, and have not run on such a VM.
- **Compressing the emulated disk's writes on another thread gained nothing,** although they share one thread with the log's. It is kept as [a patch](501-staged-writes.patch).
  In three pairs of runs, a write's p99 was 3.8, 5.0 and 4.7 ms with it, and 3.5, 4.5 and 4.1 without. The runs with it also had the further polling threads. A fourth refused 9%, while its sender was late by 83 ms, for a cause that we did not find.
