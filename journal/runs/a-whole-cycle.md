# A whole cycle at 2 TB

A lone node at `34339442` ran `steady` at 40,000 writes/s for 23 minutes with the default history, on an otherwise idle Intel VM of 32 cores. It is one run.

```sh
tidemark-perf scenario steady --keys 1.2e9 --seconds 1380 --unjudged-minutes 10 --disks fast --store-rows --serve '--memory-limit 4GiB'
```

**Nothing was refused, no answer was wrong, and space, memory and debt stayed level. But only three of the 13 judged minutes met the budget.**

| Minute | p50 / p99 / p99.9, ms | Reads' p99 | State, GB | Debt, MB | Cores | Written, MB/s | Stolen, s |
|---|---|---|---|---|---|---|---|
| 1 | 1.4 / 3.7 / 9 | 2.9 | 2768.2 | 0 | 7.2 | 184 | 117.1 |
| 2 | 0.9 / 3.3 / 5 | 2.4 | 2772.5 | 0 | 7.7 | 210 | 47.8 |
| 3 | 0.7 / 2.2 / 4 | 1.8 | 2777.1 | 0 | 7.4 | 236 | 4.0 |
| 4 | 0.7 / 2.2 / 22 | 1.9 | 2781.7 | 0 | 7.5 | 235 | 2.8 |
| 5 | 0.9 / 3.8 / 6 | 2.6 | 2786.2 | 0 | 8.1 | 238 | 35.0 |
| 6 | 1.7 / 4.6 / 10 | 3.1 | 2790.3 | 0 | 10.2 | 244 | 118.0 |
| 7 | 1.0 / 3.1 / 5 | 2.0 | 2794.7 | 0 | 8.8 | 252 | 18.3 |
| 8 | 0.7 / 2.2 / 6 | 1.5 | 2799.1 | 0 | 7.9 | 270 | 0.4 |
| 9 | 0.7 / 2.2 / 4 | 1.4 | 2803.7 | 0 | 7.4 | 266 | 2.1 |
| 10 | 0.7 / 2.6 / 7 | 1.5 | 2808.4 | 0 | 7.9 | 273 | 1.4 |
| 11 | 0.9 / 3.3 / 11 | 1.7 | 2801.5 | 9 | 9.1 | 509 | 0.7 |
| 12 | 1.0 / 4.3 / 23 | 1.9 | 2794.8 | 100 | 9.3 | 515 | 0.5 |
| 13 | 0.9 / 5.3 / 10 | 2.1 | 2782.1 | 0 | 8.5 | 601 | 0.5 |
| 14 | 0.7 / 5.6 / 25 | 1.9 | 2780.5 | 100 | 8.0 | 381 | 0.7 |
| 15 | 0.7 / 6.1 / 10 | 1.8 | 2780.5 | 472 | 7.7 | 325 | 1.4 |
| 16 | 0.7 / 6.1 / 11 | 1.8 | 2781.1 | 0 | 7.2 | 323 | 0.5 |
| 17 | 0.7 / 6.1 / 11 | 1.9 | 2781.8 | 0 | 7.3 | 333 | 0.5 |
| 18 | 0.7 / 4.7 / 8 | 1.7 | 2782.0 | 0 | 7.2 | 331 | 1.7 |
| 19 | 0.8 / 6.3 / 11 | 2.0 | 2782.2 | 0 | 7.8 | 335 | 0.5 |
| 20 | 0.7 / 5.4 / 15 | 2.1 | 2782.4 | 697 | 7.5 | 327 | 1.0 |
| 21 | 0.8 / 8.3 / 20 | 2.7 | 2782.3 | 100 | 7.9 | 348 | 0.6 |
| 22 | 0.8 / 9.2 / 20 | 3.0 | 2782.1 | 0 | 8.3 | 339 | 0.7 |
| 23 | 0.8 / 9.6 / 71 | 3.3 | 2782.2 | 324 | 7.8 | 342 | 0.8 |

The median stays under 1 ms, and the reads' p99 near 2. Only the writes' tail grows, from when the history is full and collection begins, and it is still growing at the end.
So we suspect the log's syncs behind the collector's and the compactions' writes, and not a lack of cores. That has not been traced. The emulated disk also compresses all that is written, and may be part of it.

## Five nodes, at the same commit

These ran on a quiet AMD VM, beside `a0420f22`, three times each in turn, as p50 / p99 of writes in ms. Neither build refused a request. The sender was late in all runs with reads, by up to 35 ms at p99 with eight.

| Load | `a0420f22` | `34339442` |
|---|---|---|
| Five reads a write | 5.8 / 11, 5.1 / 10, 5.0 / 10 | 4.8 / 9.9, 4.7 / 10, 4.6 / 10 |
| Eight reads a write | 7.8 / 49, 8.6 / 70, 7.5 / 35 | 6.6 / 74, 6.7 / 45, 6.7 / 28 |
| A surge of 120,000/s for 2 s | 6.7 / 17, 6.2 / 13, 6.8 / 18 | 5.5 / 19, 5.9 / 13, 5.3 / 11 |

One run at 2 TB killed the leader after 40 s. It took 4.2 / 13.6, refused nothing and had no wrong answer. 3,189 calls ended with their connections to the killed node.

## Again, at `66dd7627`

The same command ran on 18 cores of an AMD VM, with [a bed whose disk has eight threads](../decisions/610-the-tail-under-collection.md), and with the scrub [keeping its rate](../bugs/the-scrub-falls-behind-its-rate.md). It is one run.
Fault tests ran on the other cores during the first ten minutes, which are not judged. Those made the sender late, so the scenario itself gives no verdict on latency.

**Eight of the 13 judged minutes met the budget, and so did the last seven. The worst had a p99 of 6.0 ms.** The tail no longer grows. Nothing was refused, no answer was wrong, and space, memory and debt stayed level.
The machine and the bed both differ from the run above, and no change to the product was meant to shorten this tail. So this is a better measurement, and no gain.

| Minute | p50 / p99 / p99.9, ms | Reads' p99 | State, GB | Debt, MB | Cores | Written, MB/s | Stolen, s |
|---|---|---|---|---|---|---|---|
| 10 | 1.2 / 4.1 / 6 | 3.6 | 2803.8 | 0 | 7.2 | 234 | 0.5 |
| 11 | 1.5 / 5.5 / 11 | 5.1 | 2797.8 | 100 | 7.5 | 451 | 0.4 |
| 12 | 1.9 / 6.0 / 9 | 5.6 | 2787.6 | 0 | 7.8 | 510 | 0.4 |
| 13 | 1.7 / 5.5 / 10 | 5.1 | 2775.9 | 0 | 7.4 | 556 | 0.5 |
| 14 | 1.6 / 5.1 / 7 | 4.6 | 2775.8 | 0 | 7.6 | 318 | 0.7 |
| 15 | 1.5 / 4.6 / 8 | 4.1 | 2776.2 | 0 | 7.3 | 283 | 0.9 |
| 16 | 1.7 / 5.4 / 8 | 4.9 | 2776.9 | 100 | 7.4 | 287 | 1.3 |
| 17 | 1.6 / 4.6 / 8 | 4.1 | 2777.1 | 0 | 7.3 | 287 | 1.0 |
| 18 | 1.3 / 4.0 / 6 | 3.5 | 2777.6 | 0 | 7.0 | 289 | 0.4 |
| 19 | 1.3 / 4.1 / 9 | 3.6 | 2777.9 | 100 | 7.0 | 299 | 0.7 |
| 20 | 1.3 / 4.0 / 6 | 3.5 | 2778.0 | 0 | 7.0 | 300 | 0.6 |
| 21 | 1.4 / 4.3 / 7 | 3.9 | 2778.1 | 0 | 7.2 | 310 | 0.6 |
| 22 | 1.3 / 4.1 / 6 | 3.6 | 2777.6 | 0 | 7.0 | 300 | 0.4 |
| 23 | 1.5 / 4.9 / 11 | 4.2 | 2778.0 | 0 | 7.1 | 280 | 1.6 |
