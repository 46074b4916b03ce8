# The main job before and after the restructure

The restructure was to change no behaviour, so the main job should be no slower. We ran `tidemark-perf scenario harbor
--seconds 10` at 40,000 writes/s on a fresh 32-core AMD VM, alternately on `5b279f3` (before) and `5710a1f` (after).

The VM's host was busy. The last column is how long the VM's cores waited for the host during each run.

| Run | Build | p50 ms | p99 ms | Floor's p99 ms | CPU for each write, µs | Waiting for the host, s |
|---|---|---|---|---|---|---|
| 1 | before | 4.03 | 10.5 | 1.99 | 280 | 5.0 |
| 2 | after | 5.02 | 18.4, with a late sender | 1.35 | 268 | 24.8 |
| 3 | before | 4.54 | 15.2 | 1.58 | 269 | 21.7 |
| 4 | after | 4.61 | 16.8 | 1.72 | 268 | 20.6 |
| 5 | before | 3.87 | 9.5 | 1.58 | 276 | 6.9 |
| 6 | after | 3.92 | 7.7 | 1.96 | 278 | 6.2 |
| 7 | before | 3.94 | 8.6 | 1.60 | 279 | 5.3 |
| 8 | after | 4.13 | 11.4 | 1.63 | 275 | 12.2 |

The CPU for each write did not change. The median p99 was 10.0 ms before and 14.1 ms after, which is inside the earlier
build's range. The p99 follows the host's load in both builds, and the later build happened to meet more of it. Runs 3 and
4, and runs 5 and 6, met about the same load, and there the two builds are level. So we see no slowdown, but this
measurement could not show one smaller than about 2 ms in the p99. Neither build met the target of 5 ms on this host.
