# 22. The memory limit did not hold

**The problem.** The `memory` scenario had a node at 630 MiB of 2 GiB under overload, and we took the limit as kept. But
it began with empty caches, and the long trimming run had reached 1.5 GiB with no overload at all. So we did both, on nodes
of `--memory-limit 512MiB`: small writes at 80,000/s for 90 s, and then 240,000 `harbor` writes a second on 2,000
connections. **The leader reached 744 MiB, and every follower was over the limit too.**

**How we knew where.** Our guess was a queue without a bound. A scratch build that counted live bytes by size showed none:
a follower's Rust side held 45 to 60 MB throughout, while its resident size grew by 20 MB a second. `smaps` gave two causes.

- mimalloc had been told [to keep freed memory](020-speed-tail.md) for a day, and under overload it kept taking new pages
  where it had freed ones. It stood at five times what was live.
- RocksDB used glibc's allocator, which gives each reading thread an arena. Some forty held about 7 MB each, and none of
  that was of use to the other allocator.

## Options

Small writes at 110,000/s for 40 s, then 10 s of that overload. The peak resident size in MiB, one run each:

| | The leader | The followers |
|---|---|---|
| As it was (`69ddd2c`), three runs | 660, 661, 720 | 483 to 514 |
| `MALLOC_ARENA_MAX=2` | 587 | 454 to 493 |
| Purge mimalloc above 4/5 of the limit, looking every 100 ms | 569 | 436 to 455 |
| That, with mimalloc as RocksDB's `malloc` too | 502 | 418 to 432 |
| The same for 70 s and 20 s | 517 | 433 to 442 |
| **That, above 3/4 and every 25 ms while busy** (`15d1cc7`), for 60 s and 20 s | 487 | 395 to 415 |

The last is kept. The others are a constant, a feature or a variable away from it, and have no commits. We did not make the
door refuse above the limit: a node whose program alone is near a small limit would never serve again.

## What it costs

Nothing that we could see, far from the limit. Runs of 6 s with the default limit, in turn, p99 in ms:

| | `8973bf6` | `15d1cc7` |
|---|---|---|
| `harbor` at 40,000/s | 3.74, 3.38, 3.49 | 3.50, 3.69, 3.49 |
| `small` at 150,000/s | 7.39, 9.60, 10.5 | 8.96, 12.5, 10.1 |

Above three quarters of its limit a node pays the page faults that keeping memory was meant to spare it. The `memory`
scenario now fills the caches first, and runs at 2 GiB and at 512 MiB.

The limit is kept by budgets and by this purge. It is not enforced. Each busy connection takes some 60 KB that no budget
counts, so a node with all the connections that it admits, every one busy, could still pass it. That was not run.

## Two things found on the way

- `--memory-limit 512MiB` with the default segment of 64 MiB wrote every value twice: 710 MB/s against 430, and a p99 of 33
  to 50 ms against 4. The documents said so, and we walked into it ourselves. The default segment now follows a small
  limit (`69ddd2c`).
- Calls that a client had cancelled were counted as malformed. They are now `cause="abandoned"`.
