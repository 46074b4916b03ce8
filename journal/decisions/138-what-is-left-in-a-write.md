# 138. What is left in a write once no thread sleeps

[Decision 169](169-what-a-slow-fsync-waits-for.md) has since traced that tail to waits for a core, and timed overlapping flushes.

## The problem

After [decision 137](137-no-thread-of-a-write-sleeps.md) the budget is still missed on network volumes, on a shared disk and between zones. These are writes of three hops in one quiet run each, on the same AMD VM.
A cell is a stage's mean in ms, and then its mean in the slowest 2%.

| Stage | Fast disks | Network | Shared | 1 ms apart |
|---|---|---|---|---|
| To the leader, through it and back | 0.58, 0.97 | 0.65, 0.91 | 0.61, 0.94 | 1.78, 2.28 |
| The origin's log, until written | 0.40, 2.05 | 0.65, 1.77 | 0.46, 1.01 | 0.38, 1.41 |
| Until durable | 0.71, 1.42 | 1.69, 2.88 | 1.12, 3.35 | 0.74, 1.44 |
| The others' acknowledgements | 0.24, 0.67 | 0.26, 0.39 | 0.23, 0.46 | 0.75, 1.22 |

A write waits for about 2.7 fsyncs on network volumes: the rest of the one under way, its own and the ack mark's. Each takes 0.85 ms under load. **Where members are near, three quarters of what the slowest writes add is in the log.**
Since any three logs commit, several must be slow at once. All five rolled their segments together in these builds.

## The options, each by itself

The method is that of decision 137, and the switches are [a patch](138-switches.patch) on `a55c0cd3`. A cell has the median write in ms, in two quiet runs. The p99s differed more between runs than between variants.

| Variant | Fast disks | Network | Shared | 1 ms apart |
|---|---|---|---|---|
| Unchanged | 1.95, 2.04 | 3.46, 3.20 | 2.25, 3.13 | 3.54, 3.68 |
| (n) Followers share no acknowledgements | 2.00, 2.09 | 3.68, 3.24 | | |
| (A) The sender makes all of the leader's writes | 1.83, 1.99 | | | |
| (k) TCP delays its own acknowledgements | 1.90, 1.98 | | | |
| (M) A polling thread that shares its core moves to any other | 1.86, 2.12 | 3.51, 3.21 | | |
| (I) It moves to one that was idle | 2.01, 2.10 | 3.43, 3.20 | | |
| A, n and k, without n between zones | 2.07, 2.11 | 3.47, 3.12 | 2.42, 2.84 | 3.52, 3.59 |
| Those, and the entries go to the disk before the ack mark, to save a wake-up | | 3.40, 3.19 | 2.21, 3.03 | |
| Those, and entries are written ahead during the fsync, in pieces of 12 KiB | | 3.73, 3.46 | | |
| Those, and zeroes in pieces of 128 KiB | 1.91, 2.15 | 3.35, 3.17 | | |
| Those, and 20 appends for each round trip in place of 8 | | | | 3.50, 3.52 |

## The decision

None is kept. **Followers go on sharing when they are near.** It costs writes nothing, and the median read 0.06 ms on fast disks.

## Not built

- **Overlapping flushes.** An entry's own write can begin at once, but it then waits for the ack mark that is in flight, so 2.5 trips remain. Writing ahead tried that much, and lost to its hand-offs.
  Two trips need several marks in flight, and so more than two blocks for them, which is a new format. By arithmetic that saves 0.4 ms at the median on network volumes, and up to 0.85.
- **Direct writes.** On the Intel VM the writer's `pwrite` calls and its own work took under 0.1 ms of a cycle of 0.8 on network volumes. The state would then have to read each sealed segment from the disk.

## Noticed

In a trace of 4 s on network volumes, 45 `pwrite` calls of five logs waited for ext4's journal, some for 0.8 ms. We suppose that they were updating the file's time. Mounting with `lazytime` was not tried.
