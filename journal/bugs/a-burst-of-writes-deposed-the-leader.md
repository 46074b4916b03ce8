# A burst of writes deposed the leader, or took it over its memory limit

**Found by** the testers of load and of the core, after version 0.1.

**How it showed.** 2,048 transactions that each put a key and sorted 700 rows caused three elections. Bursts of short writes that name values of 400 KB took a node of 256 MiB to between 403 and 874 MiB.

**Cause.** One round of the driver ordered every write that was ready, and answered every read that needed no disk. The window counted the bytes of requests, and not what they read or became.

**Fix.** [A round counts its work](../decisions/260-a-round-counts-its-work.md), and prefetches share a bound on memory.

**Tests.** The four in `crates/core/src/node/tests/bursts.rs` were written first, and failed. `each_write_of_an_interrupted_batch_takes_effect_once` now also runs with one write in each round.
The cases are `contended-txns-depose-leaders`, `burst-of-guarded-writes`, `burst-of-kept-values` and `burst-of-puts-that-keep-their-values`.

**Cost.** See [the run](../runs/bounded-rounds.md).
