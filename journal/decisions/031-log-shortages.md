# 31. The log on a full disk, and without file descriptors

**Problem.** Every error in the background thread stopped the log, even one from filling a segment with zeroes, which is
only there for speed. A trim shared its step with making a new segment, so on a full disk the step failed before the trim
that would have freed space. A process that had no free descriptor for 200 ms also lost its log.

**Options.**

| Option | Why not, or why |
|---|---|
| Retry inside the `Disk` | The background thread would sleep while it holds its lock, and block the trim |
| Refuse the append and carry on | Appends are accepted before they are written. Taking one back would break the order of tickets |
| Postpone what is optional, and let the writer wait (chosen) | The host sees a slow disk, which it must handle anyway |

These were judged by reasoning and by the tests in `crates/log/tests/promises/shortages.rs`. Nothing was timed.

**What we learned on the way.**

- Stopping the zeroes is not enough. They can take the last free block while the segment in use still has to grow, so
  they must be given back.
- A save of the two copies cannot be repeated after a failure: the second copy may be torn while the first is written
  again. So space is reserved first, by a step that can be repeated.
- A segment whose creation failed halfway may have a name that is not durable. A retry that finds the file would skip
  the directory's fsync. The retry therefore deletes it and takes a new number.
- An fsync that fails with ENOSPC may have dropped pages. It stays fatal.
