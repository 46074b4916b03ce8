# Full buffers added up to more than `--memory-limit`

**Found by** a developer. That the limit was [only a margin](a-small-memory-limit-lost-its-margin.md) was known.

**How it showed.** The case `all-buffers-at-once` fills the caches and every pool of the clients, beside large deletes and scans. With the pools already in place, a leader of 256 MiB took 279, and one of 512 MiB took 543.

**Cause.** Each part kept its bound, but the bounds add up to about a quarter more than the limit. These are the leader's peaks in MiB at a limit of 256, from one short run each:

| Beside full caches, which took 71 | Peak |
|---|---:|
| As many watches as it takes, which all other rows have too | 79 |
| 365 stalled connections of all kinds | 155 |
| A delete that returns 128,000 keys | 146 |
| Ranges of 28 MiB | 158 |
| Deletes, ranges and puts together | 200 |

**Fix.** Two parts go by the process's resident memory. Above four fifths of the limit, the cache of blocks halves every 25 ms, down to an eighth. A costly call begins once 64 MiB are free for it, and for each other that has just begun.
After a second, a read is refused, and a write goes on. A running read ends at 31/32 of the limit, which lets go of the memtables that it keeps. The three parts were not measured apart.

| Limit, MiB | Before | After |
|---|---:|---:|
| 256 | 279 | 237 |
| 512 | 543 | 473 |
| 2,048 | 1,645 | 1,659 |

Two other fixes were weighed and not built. A smaller cache at all times would cost every node for a rare load. One large call at a time would let a long scan hold up writes.

**Tests.** That case, which failed first, and the unit tests of `workers/headroom.rs`, which were written with it. The figures are peak resident memory. No cgroup of our own was to be had, and one would also count the sockets' buffers.

**Cost.** Near the limit, reads miss the cache more often, and costly calls wait or are refused. The main job stays far below that.

**What has no bound of its own,** from reading. Each is now met by the shrinking cache, and by nothing else:

- The memtables that a costly *write* keeps while it scans.
- The bounds of the buckets for counts, at 32 MB for a million keys that share 16 KiB.
- The list of lost values, which has up to a million entries beyond those that a state was opened with.
- A member's messages that wait for the driver. They are bounded at 16 reads for each connection, and not in bytes.
