# What the fixes after `5ba7ec97` cost

**No cost was shown, but the evidence is weak: only one round of four was quiet.** A difference counts only if the median of `574cadd0` is outside the range of `5ba7ec97`, and none is.
In rounds 1 to 3 the host stole 74 to 148 s of CPU time from each measurement at 40,000 writes/s. The sender was late, and the scenario printed `MEASURED NOTHING` for both builds. Those rounds make the ranges so wide that even a large loss could hide in them.

In round 4 the host stole at most 0.1 s. Both builds kept the p99 of writes and reads under 5 ms at 40,000 writes/s, with CPU times about 1% apart, and both served about 160,000 writes/s.
The writes' p99 went from 1.85 to 1.95 ms on tmpfs, and from 2.65 to 2.88 ms on fast disks. At 160,000 writes/s it went from 40 to 21 ms. One pair cannot tell any of these from noise, so repeat this on a quiet host.

## Method

The machine was a 32-core AMD EPYC VM with 128 GiB and nothing else running, on a host with other tenants. The two builds ran in turn, the older first, for four rounds with no warm-up round.
Each commit was built with `scripts/setup build && cargo build --release`, and used its own load generator and emulated disks, whose code also changed a little. A run was these three measurements of five strict nodes, each with a fresh `d=$(mktemp -d -p /dev/shm)`:

```sh
harbor() {
  XDG_STATE_HOME=$d/state target/release/tidemark-perf scenario harbor --floor-seconds 1 \
    --load '--read-back 10000' --data-dir $d/data --out $d/out "$@"
}
harbor --rate 40000 --seconds 15
harbor --rate 40000 --seconds 8 --disks fast
harbor --rate 160000 --seconds 4
```

Latencies are in ms, and the CPU is that of all five nodes. Faults, catching up, garbage collection and real disks were not measured.

## 40,000 writes/s

Every run served 39,800 writes/s or more, with no error, wrong answer or election. On tmpfs:

| Round | Build | Writes, p50 | Writes, p99 | Reads, p50 | Reads, p99 | Nodes' cores | CPU a write, µs | Stolen, s |
|---|---|---|---|---|---|---|---|---|
| 1 | `5ba7ec97` | 4.54 | 15.81 | 3.38 | 13.89 | 13.5 | 339 | 117.1 |
| 1 | `574cadd0` | 3.94 | 14.27 | 2.70 | 11.78 | 14.6 | 365 | 94.8 |
| 2 | `5ba7ec97` | 5.92 | 26.62 | 4.19 | 21.12 | 12.9 | 323 | 129.2 |
| 2 | `574cadd0` | 8.10 | 34.05 | 5.86 | 26.37 | 11.3 | 283 | 147.6 |
| 3 | `5ba7ec97` | 6.56 | 21.50 | 4.54 | 17.92 | 11.6 | 289 | 125.2 |
| 3 | `574cadd0` | 6.97 | 23.68 | 5.02 | 19.58 | 10.6 | 265 | 138.1 |
| 4 | `5ba7ec97` | 1.04 | 1.85 | 0.78 | 1.72 | 18.8 | 471 | 0.1 |
| 4 | `574cadd0` | 1.01 | 1.95 | 0.76 | 1.70 | 19.0 | 474 | 0.1 |
| Median (range) | `5ba7ec97` | 5.23 (1.04 to 6.56) | 18.66 (1.85 to 26.62) | 3.79 (0.78 to 4.54) | 15.91 (1.72 to 21.12) | 13.2 (11.6 to 18.8) | 331 (289 to 471) | 121.1 (0.1 to 129.2) |
| Median (range) | `574cadd0` | 5.46 (1.01 to 8.10) | 18.98 (1.95 to 34.05) | 3.86 (0.76 to 5.86) | 15.68 (1.70 to 26.37) | 12.9 (10.6 to 19.0) | 324 (265 to 474) | 116.4 (0.1 to 147.6) |

On emulated fast disks:

| Round | Build | Writes, p50 | Writes, p99 | Reads, p50 | Reads, p99 | Nodes' cores | CPU a write, µs | Stolen, s |
|---|---|---|---|---|---|---|---|---|
| 1 | `5ba7ec97` | 10.62 | 24.96 | 3.89 | 15.10 | 12.2 | 305 | 76.2 |
| 1 | `574cadd0` | 10.75 | 27.26 | 3.87 | 15.81 | 12.2 | 305 | 74.2 |
| 2 | `5ba7ec97` | 21.12 | 42.75 | 7.93 | 25.34 | 10.1 | 253 | 101.9 |
| 2 | `574cadd0` | 14.46 | 29.57 | 5.31 | 17.54 | 11.2 | 280 | 88.1 |
| 3 | `5ba7ec97` | 20.35 | 43.77 | 7.74 | 26.11 | 10.3 | 259 | 100.2 |
| 3 | `574cadd0` | 9.92 | 22.91 | 3.81 | 13.25 | 12.1 | 303 | 74.1 |
| 4 | `5ba7ec97` | 1.81 | 2.65 | 0.79 | 1.77 | 14.9 | 373 | 0.1 |
| 4 | `574cadd0` | 1.85 | 2.88 | 0.83 | 1.89 | 14.7 | 369 | 0.1 |
| Median (range) | `5ba7ec97` | 15.48 (1.81 to 21.12) | 33.86 (2.65 to 43.77) | 5.82 (0.79 to 7.93) | 20.22 (1.77 to 26.11) | 11.2 (10.1 to 14.9) | 282 (253 to 373) | 88.2 (0.1 to 101.9) |
| Median (range) | `574cadd0` | 10.34 (1.85 to 14.46) | 25.09 (2.88 to 29.57) | 3.84 (0.83 to 5.31) | 14.53 (1.89 to 17.54) | 12.1 (11.2 to 14.7) | 304 (280 to 369) | 74.2 (0.1 to 88.1) |

## 160,000 writes/s offered, on tmpfs

| Round | Build | Writes served a second | Refused | Answered writes, p50 | Answered writes, p99 | Reads, p50 | Reads, p99 |
|---|---|---|---|---|---|---|---|
| 1 | `5ba7ec97` | 100,574 | 203,934 | 238.6 | 598.0 | 44.8 | 188.4 |
| 1 | `574cadd0` | 95,448 | 237,353 | 152.6 | 942.1 | 46.9 | 675.8 |
| 2 | `5ba7ec97` | 77,760 | 327,405 | 69.6 | 610.3 | 34.3 | 491.5 |
| 2 | `574cadd0` | 84,255 | 301,068 | 41.2 | 115.2 | 25.7 | 95.7 |
| 3 | `5ba7ec97` | 77,891 | 307,491 | 272.4 | 745.5 | 56.8 | 227.3 |
| 3 | `574cadd0` | 119,119 | 140,898 | 290.8 | 643.1 | 35.3 | 178.2 |
| 4 | `5ba7ec97` | 158,520 | 0 | 6.8 | 39.9 | 4.2 | 42.8 |
| 4 | `574cadd0` | 159,695 | 0 | 4.9 | 20.6 | 3.3 | 10.4 |
| Median (range) | `5ba7ec97` | 89,232 (77,760 to 158,520) | 255,712 (0 to 327,405) | 154.1 (6.8 to 272.4) | 604.2 (39.9 to 745.5) | 39.5 (4.2 to 56.8) | 207.9 (42.8 to 491.5) |
| Median (range) | `574cadd0` | 107,284 (84,255 to 159,695) | 189,126 (0 to 301,068) | 96.9 (4.9 to 290.8) | 379.1 (20.6 to 942.1) | 30.5 (3.3 to 46.9) | 137.0 (10.4 to 675.8) |

Each run offered about 640,000 writes. The refusals were `ResourceExhausted`, and no write's outcome was unknown. In round 4 the nodes of both builds took 124 µs of CPU a write.
All runs exited with 0, which a wrong answer prevents. The CPU and stolen time of rounds 1 to 3 were not kept at this rate.
