# 532. A pool has many threads only for jobs that sleep

## The problem

A reader took any job of over 100 µs for one that had waited for the disk, and woke two more threads. But a short scan takes 220 µs in memory, and so does a batch of writes.
Each pool so grew to 32 threads, which took turns on the cores with the driver and the client threads. On a crowded machine that made more jobs slow.

## The decision

A job wakes two more threads only if the kernel has counted a sleep during it. That costs one system call for each job. Other slow jobs add one thread while jobs wait, up to a quarter of the cores.
A new job still gets a thread if none has been taken for 2 ms, since all may hang on the disk.

Trying each scan without waiting, and passing misses to a second pool, would also bound the threads. But [most such scans are begun twice](430-reads-leave-the-driver.md).

A search of a blob file's slots also decoded its whole window, which was 12% of a scan. It now decodes the slots that it looks at.

## What it gains

It was timed only together with [decision 530](530-a-barrier-names-its-keys.md). Those runs lacked the fix below. **It was not timed at 2 TB,** where most jobs sleep.

## A wrong guess

A count of zero sleeps was taken for a kernel that does not count. A new thread has that count too, so new threads went on starting each other. The test often failed on a busy machine, and we first blamed sleeps on the pool's lock. A thread now sleeps once when it starts.
