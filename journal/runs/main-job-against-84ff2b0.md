# The main job at `7bcb26fd`, against `84ff2b0`

These runs compare the rebuilt hot path ([decisions 57](../decisions/057-recent-rows.md) to
[61](../decisions/061-smaller-changes-to-the-hot-path.md)) with the last build before it. A write now takes a fifth less CPU, and is
faster across zones. Most of the targets of the rebuild are missed. No run gave a wrong answer.

## The machine and the commands

Each group of runs had a fresh VM that ran nothing else, with 32 cores of an AMD EPYC (family 25, model 1), 125 GB of memory, Linux 6.18
and one virtual disk with ext4. The five nodes and the load generator shared it. The two builds ran in turn, three times each, for 10 s
a measurement, and both faced the load generator of `7bcb26fd`.

    tidemark-perf compare OLD NEW TRIAL
    tidemark-perf scenario harbor --seconds 10 --floor-seconds 2 --clients leader --binary BUILD

[Benchmarks](../../docs/benchmarks.md#comparing-two-commits) describes each trial. In the tables below, latencies are in ms, and a cell gives the
three runs in order. A † marks a run in which the load generator itself was late, so that its latencies may be too high.

## The targets

| Target | `84ff2b0`, median | `7bcb26fd`, median | Outcome |
|---|---|---|---|
| `harbor`: at most 55% of the old CPU time for each write | 269 µs | 214 µs, or 80% | **Missed** |
| `harbor`: writes no slower, p50 / p99 | 3.36 / 5.18 | 3.12 / 4.64 | Met |
| `harbor`: reads no slower, p50 / p99 | 1.19 / 2.27 | 1.19 / 2.45 | Met for the p50. **Missed** for the p99, though the ranges overlap |
| Twice the rate of small writes inside the budget, without reads | 42,044/s | 54,525/s, or 1.3 times | **Missed** |
| The same with reads | 50,000/s | 45,850 and 50,000/s in two runs | **Missed** |
| Members 1 ms apart: a p50 within twice the floor's 1.93 ms | 6.17 | 5.15, or 2.7 times | **Missed** |
| Members 1 ms apart: a p99 of 5 ms, where the floor has 2.5 | 9.73 | 7.10, with a floor of 2.79 | **Missed** |
| The whole budget in ten `main` runs of ten | p99 9.28 | p99 7.46 | **Missed** in three runs of three. Ten were not run |
| The whole budget for 30 minutes | | | Not run |
| The whole budget under each untuned load, or 1.25 times the prototype's p99 | | | Not measured |
| Beside each of eight hostile clients, a p99 within 1.5 times the undisturbed one | 6.4 to 21 | 5.7 to 12.6 | **Missed.** Three attacks met it in every run, three in some, and the two floods in none |
| Twice the CPU's capacity: throughput within 10% | 8% lost † | 11% lost † | **Missed** in two runs of three |
| Twice the CPU's capacity: admitted writes have a p99 under 25 ms | 1,090 † | 745 † | **Missed** |
| Twice the links' capacity: throughput within 10% | 15% lost | 17% lost | **Missed** |
| Twice the links' capacity: admitted writes have a p99 under 25 ms | 1,679 | 1,638 | **Missed** |
| Twice either capacity: no unknown outcome | 0 | 0 | Met |
| Leader lost: no write fails at the other nodes | 0 | 0 | Met |
| Leader killed: a pause of at most 30 ms | 29.7 | 38.5 | **Missed** in two runs of three |
| Leader silent: a pause of at most 350 ms | 318 | 311 | Met |
| A quiet cluster is no slower, p50 / p99 | 1.57 / 2.45 | 1.61 / 2.43 | Met, within the noise |
| An idle node takes under 1% of a core | 1.5% | 1.4% | **Missed** |

The old build misses most of these targets too. The clearest regression is in reads on full links,
under [Overload](#overload).

## What was not measured

- **A third group of runs was lost.** It ran `tls`, `untuned`, the prototype, the steps of the rebuild, the rival with a thread for clients,
  and `harbor` at `17df01cb`. A mistake in the script that collected the output discarded all of it, and it was not repeated. So nothing
  here compares the rival designs, or says how the prototype does on this machine.
- The rival beside a hostile client, ten runs of `main`, and the run of 30 minutes were not made.
- **Commits after `7bcb26fd` have changed the hot path,** among them the end of an overload, the commit that a follower's reads wait for,
  the thread that serves a connection, and the rate of background I/O. Only [the last section](#repeated-at-34989172) is about them.

## Every run

### `harbor` at 40,000 writes/s

| | `84ff2b0` | `7bcb26fd` |
|---|---|---|
| **On loopback** (the floor's p50 was 0.83 to 0.91, and its p99 1.4 to 2.2) | | |
| Write p50 | 3.55, 3.36, 3.29 | 3.20, 3.12, 2.94 |
| Write p99 | 5.50, 5.02, 5.18 | 4.89, 4.64, 4.32 |
| Read p50 | 1.24, 1.19, 1.18 | 1.22, 1.19, 1.12 |
| Read p99 | 2.48, 2.24, 2.27 | 2.59, 2.45, 2.32 |
| CPU for each write, µs | 272, 269, 269 | 216, 214, 212 |
| **Members 1 ms apart** (floor 1.90 to 1.94, and 2.6 to 3.0) | | |
| Write p50 | 6.27, 6.17, 6.05 | 5.15, 5.02, 5.15 |
| Write p99 | 9.73, 11.0, 9.54 | 7.10, 7.01, 7.17 |
| Read p50 | 2.67, 2.69, 2.62 | 2.61, 2.54, 2.59 |
| Read p99 | 5.15, 5.76, 5.21 | 4.06, 4.05, 4.13 |
| CPU for each write, µs | 290, 290, 289 | 232, 230, 232 |
| **All clients at the leader** (floor 0.87 to 1.03, and 1.5 to 2.7) | | |
| Write p50 | 4.42, 3.39, 3.04 | 3.98, 3.31, 3.18 |
| Write p99 | 10.7, 6.50, 4.48 | 10.4, 5.18, 5.18 |
| Read p99 | 4.74, 2.83, 2.13 | 6.27, 2.94, 2.77 |
| CPU for each write, µs | 224, 232, 233 | 206, 210, 208 |

The host was busy during the runs with clients at the leader. The VM's cores waited 30 s in all for the host's, against 2 s on loopback.

### Losing the leader, and a quiet cluster

Where the runs are joined by "to", they are sorted, because their order was not recorded.

| | `84ff2b0` | `7bcb26fd` |
|---|---|---|
| Pause after a kill | 22.5 to 29.7 to 39.2 | 27.2 to 38.5 to 46.6 |
| Pause after silence | 316 to 318 to 326 | 308 to 311 to 317 |
| Failed writes at the other nodes, after either | 0, 0, 0 | 0, 0, 0 |
| Failed writes of the killed leader's own clients | 16 to 31 to 32 | 28 to 29 to 53 |
| Failed writes of the silent leader's own clients | 16 to 21 to 21 | 23 to 25 to 31 |
| Write p50 at 100 writes/s (floor 0.92 to 1.13) | 1.42, 1.72, 1.57 | 1.57, 1.62, 1.61 |
| Write p99 at 100 writes/s (floor 1.2 to 1.6) | 1.99, 2.46, 2.45 | 2.43, 2.67, 2.40 |
| The busiest idle node, % of a core | 1.5, 1.5, 1.5 | 1.4 to 1.4 to 1.6 |

### Overload

The steps that find the capacity last 4 s each. No write had an unknown outcome, and there was no election.

| | `84ff2b0` | `7bcb26fd` |
|---|---|---|
| **The CPU** | | |
| Write p99 at 40,000 writes/s | 4.64, 4.99, 5.18 | 4.32, 4.48, 4.67 |
| Write p99 at 50,000 | 5.98, 6.01, 5.76 | 5.09, 5.95, 5.73 |
| Write p99 at 62,500 | 7.78, 8.64, 9.47 | 6.78, 7.36, 6.62 |
| Write p99 at 78,125 | 12.4, 12.8, 13.2 | 12.5, 8.57, 9.02 |
| Write p99 at 97,656 | 22.0, 24.1, 28.0 | 35.3, 22.0, 16.2 |
| Served at 122,070, which is the capacity, writes/s | 106,629; 103,547; 109,430 | 103,597; 101,140; 106,944 |
| p99 of admitted writes there | 157, 174, 151 | 158, 163, 140 |
| Served at twice the capacity, writes/s † | 98,444; 99,049; 98,132 | 90,873; 92,074; 93,771 |
| p99 of admitted writes there † | 1,090; 578; 1,352 | 766, 295, 745 |
| p99 of the load generator's lateness there | 930; 428; 1,204 | 655, 217, 725 |
| **Links of 500 Mbit/s** | | |
| Capacity, writes/s | 8,737 to 8,908 to 9,127 | 8,846 to 8,892 to 8,904 |
| Write p99 at 6,000 writes/s | 11.0, 11.1, 10.9 | 10.2, 9.41, 12.5 |
| Write p99 at 7,500 | 20.1, 24.3, 15.1 | 18.7, 16.1, 19.5 |
| Write p99 at 9,375 | 190, 125, 295 | 252, 215, 238 |
| Served at twice the capacity, writes/s | 7,350; 7,587; 7,577 | 7,405; 7,417; 7,371 |
| p99 of admitted writes there | 1,753; 1,679; 1,679 | 1,655; 1,630; 1,638 |
| Read p99 at 7,500 writes/s | 5.66, 5.47, 4.58 | 9.98, 8.03, 9.66 |
| Read p99 at 9,375 | 57.6, 56.3, 58.4 | 207, 184, 236 |
| Read p99 at twice the capacity | 58.9, 58.6, 58.9 | 187, 164, 215 |

At twice the CPU's capacity, most of the latency is the load generator's own lateness. The step before shows the miss without it: admitted
writes had a p99 of 140 to 163 ms there. **On full links, reads have become three times slower.** These runs do not show why.

### `main`

A follower is killed under load, and returns after 10 s. There was no election.

| | `84ff2b0` | `7bcb26fd` |
|---|---|---|
| Write p50 (floor 0.82 to 0.87) | 5.05, 4.32, 4.03 | 3.81, 5.44, 3.57 |
| Write p99 (floor 1.3 to 1.7) | 46.1, 9.28, 7.68 | 7.46, 110, 6.91 |
| Write p99.9 | 111, 17.4, 12.0 | 11.6, 221, 11.7 |
| p99 of the worst second | 2,007; 28.0; 17.0 | 16.0, 241, 15.0 |
| Read p99 | 6.43, 4.00, 3.23 | 3.97, 27.0, 3.66 |
| Longest gap between acknowledgements | 63.2, 22.3, 9.69 | 9.50, 108, 11.1 |
| Failed writes, which include those that were on the killed node | 409, 329, 353 | 356, 385, 384 |
| CPU for each write, µs | 286, 298, 290 | 236, 255, 229 |

Each build had one very bad run, and we do not know why. In its other two runs, the new build missed only the write p99.

### Hostile clients

The cells give the p99 of the main job's writes. The attacks ran in two groups, each with its own undisturbed measurement. No write of the
main job failed. The host was busy: the VM's cores waited 167 s for the host's in the first group, and 112 s in the second. That probably
explains the old build's second and third runs of the first group, so that group does not show a gain.

| | `84ff2b0` | `7bcb26fd` | New runs within 1.5 times |
|---|---|---|---|
| **No attack** (floor 1.8 to 2.9) | 5.31, 9.86, 10.5 | 5.54, 4.89, 5.50 | |
| Sorts | 5.82, 11.1, 13.7 | 6.59, 5.76, 7.84 | 3 |
| Refused deletes | 9.60, 11.8, 12.2 | 6.72, 4.96, 5.66 | 3 |
| Tombstones | 5.70, 12.9, 6.37 | 5.09, 9.60, 5.79 | 2 |
| Deep nesting | 6.37, 8.06, 5.98 | 9.47, 6.53, 5.95 | 2 |
| **No attack** (floor 1.3 to 2.3) | 6.62, 4.70, 4.96 | 4.86, 5.09, 4.29 | |
| Large replies | 19.2, 12.7, 13.2 | 6.33, 5.79, 6.01 | 3 |
| Abandoned counts | 18.6 †, 9.41, 9.73 † | 9.28, 7.23, 8.89 | 1 |
| Flood of small puts | 28.0, 20.5, 21.0 | 10.8, 8.96, 10.2 | 0 |
| Flood of large puts | 12.5, 12.0, 11.8 | 12.6, 13.0, 10.6 | 0 |

Beside the flood of large puts, the p99 of reads rose from 3.8 to 4.2 ms in the old build to 5.6 to 6.5 ms in the new one.

### Small writes

The highest rate is found by bisection. The p99 rises slowly with the rate, so a little noise moves the result by a step or two. The third
run of the new build with reads was stopped because the time for these runs had ended.

| | `84ff2b0` | `7bcb26fd` |
|---|---|---|
| **Without reads** (the floor's p99 at 100,000/s was 1.7 to 4.2) | | |
| Highest rate inside the budget, writes/s | 42,044; 50,000; 42,044 | 54,525; 54,525; 54,525 |
| Write p99 at 50,000/s | 5.05, 4.96, 5.57 | 4.67, 3.89, 4.25 |
| Write p99 at 100,000/s | 9.54, 9.41, 8.83 | 8.38, 7.23, 6.66 |
| CPU for each write at 100,000/s, µs | 136, 140, 137 | 136, 135, 136 |
| **With reads** (1.9 to 2.8) | | |
| Highest rate inside the budget, writes/s | 45,850; 50,000; 50,000 | 50,000; 45,850 |
| Write p99 at 50,000/s | 5.28, 4.86, 4.93 | 4.70, 5.05 |
| Write p99 at 100,000/s | 10.9, 10.6, 11.0 | 7.87, 10.8 |
| CPU for each write at 100,000/s, µs | 163, 162, 163 | 152, 153 |

At 100,000 small writes/s, the new build saves little CPU or none. The targets of 200,000 and 150,000 writes/s were set for an Intel VM, which we did not have.

## Repeated at `34989172`

This is the round's last change to the hot path. The machine was of the same kind. `harbor` and the members 1 ms apart ran three times in turn with
`84ff2b0`, and the table gives medians with their ranges. Nothing has changed beyond the noise since `7bcb26fd`.

| | `84ff2b0` | `34989172` |
|---|---|---|
| `harbor`: CPU for each write, µs | 273 (272 to 275) | 216 (214 to 218), or 79% |
| Writes, p50 | 3.57 (3.55 to 3.74) | 3.29 (3.21 to 3.36) |
| Writes, p99 (floor 1.63) | 5.70 (5.66 to 6.59) | 5.18 (4.74 to 5.38) |
| Reads, p99 | 2.53 (2.32 to 3.10) | 2.64 (2.51 to 2.65) |
| Members 1 ms apart: writes, p50 (floor 1.90) | 5.95 (5.82 to 6.11) | 5.25 (5.18 to 5.25) |
| Writes, p99 (floor 2.67) | 9.41 (8.89 to 9.47) | 7.20 (7.10 to 7.46) |
| Reads, p99 | 4.83 (4.67 to 4.99) | 4.09 (4.08 to 4.22) |

The rest are single runs of the new build, as p50 / p99. No answer was wrong.

| The load | Result |
|---|---|
| Contended claims; 4 connections; 2,000 connections | 2.81 / 4.32; 2.70 / 4.05; 3.23 / 4.89 |
| Large entries ahead of small ones | 3.39 / 5.50, a miss |
| Bursts †; many reads † | 3.77 / 34.3; 8.26 / 24.1, both misses |
| Plain text, and then TLS | 3.10 / 4.67 at 212 µs a write; 3.82 / 5.92 at 222 µs |
| Twice the capacity of links of 500 Mbit/s, from the second second on | Admitted writes 20.0 / 1,647, and 15% of the throughput lost |
| The same from the eighth second on, when the nodes are refusing writes | Admitted writes 14.1 / 23.7, and 8,860 served a second, against a capacity of 8,522 |
| `main` | Three tries gave no usable figure. The VM's cores waited 971 s for the host's, one run had a late load generator, and two ran out of time |

So an overload of the links meets its targets once it has lasted, and misses them in [the first seconds](../decisions/059-one-point-of-admission.md#what-it-does-not-do).
The slow reads on full links came from [a mechanism that has been removed](../decisions/061-smaller-changes-to-the-hot-path.md#small-messages-rode-along-and-no-longer-do).
