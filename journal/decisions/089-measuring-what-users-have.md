# 89. Measuring what users have

## The problem

The benchmarks differed from production in four ways.

- Five logs shared one virtual disk, whose ext4 has no journal. That hid the largest cost: pre-writing segments made no sure difference there, and more than halved the median on network volumes.
- The floor sent one batch each millisecond and timed the batch, so almost nothing in it waited for an fsync in progress.
- A relay that was set to a round trip of 1 ms had been measured at 1.52 ms.
- The only peer was etcd, though PostgreSQL with a batching client was as fast as Tidemark: 3.6 / 6.3 ms against 4.0 / 8.4 at 40,000 writes/s.

All figures below are from a 32-core VM with a load average of 70 to 130. They show that the tools work, and say nothing of any system's speed.

## Disks

Each node gets a real ext4 on a loop device, over a FUSE file that answers after 30 or 500 µs. The alternative was the fault tests' FUSE file system with a delay in each fsync.
It was not tried, because it would charge the same for an fsync of one trip and of three.

| Median of a direct write of 32 KiB, µs | A single-threaded prototype in C | `--disks` |
|---|---|---|
| Fast, one writer / eight | 61 / 114 | 69 / 129 |
| Network, one writer / eight | 570 / 683 | 586 / 722 |

On a quieter machine the prototype had taken 140 to 210 and 660 to 740 µs. We had expected a busy machine to be the slower one. Probably a thread wakes sooner on a core that is not idle.
So each run prints the time that it found. Unlike the prototype, the disks delay reads too, and reuse discarded memory: writing and deleting 600 MiB three times left a device at 0.9 GB each time.

Nothing relies on a handler to clean up. The mounts are in a private namespace, and go with its last process. In a first trial that was a `tidemark init`, which went on waiting for its dead nodes. It now dies with its launcher.

## The floor

Each write now has its own size and arrival, and is timed from that arrival. Floors in earlier results are not comparable with new ones. The floor still makes one buffered fsync, where a strict node makes two.

## The round trip

`tc netem` is still missing from our kernel, so [the proxies](036-emulated-links.md) stay. We could not reproduce 1.52 ms on an idle link: a ping over 1 ms took 1,035 µs, against 8 µs directly.
The links now count the time from the kernel's timestamp of each chunk to its delivery. Twice the mean was 1.07 ms at 2,000 writes/s, 1.20 ms at 10,000, and 2.24 ms at 40,000,
when the load generator was itself starved of CPU. We take the excess to be the proxies' wait for a core. No fixed correction would be right for that, so the delay is unchanged, and each run prints the round trip that it really had.

## PostgreSQL

The load generator takes another system's client through a trait, so both systems get one schedule and one checker, and the PostgreSQL driver stays out of `tidemark`.
A gateway from etcd's API to SQL would have needed no trait, but would have charged PostgreSQL for a hop that its users do not have.

A sequence gives each write a revision, so that every check applies. A batch is one statement over arrays, and so one round trip. WAL files are made beforehand, since without proper ones a prototype's p99 was 60 ms.
PostgreSQL 15 served 40,000 writes/s on both kinds of emulated disk, with 118 to 128 µs of CPU a write and no wrong answer.
