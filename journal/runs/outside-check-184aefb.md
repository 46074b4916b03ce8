# The outside check at `184aefb`

This repeats [the check at `318923d`](outside-check-318923d.md), with new seeds. Each command ran once, and each passed. **`make faults` passed as one command for the first time.**
No run lost an acknowledged write beyond a relaxed cluster's `possible_loss`, gave a wrong answer, or applied a refused write. **A review found one bug,** which has since been fixed.
The 32 cores also ran `make test`, so no time or rate here says anything about speed.

| Command | Load average | Result | What was checked |
|---|---|---|---|
| `tidemark-sim --seed 704034000 --seeds 20000 --threads 5` | 12 to 42 | No seed failed. | 182 million steps. 55 runs were cut short because a majority's states had diverged, and 11 were left out for unwitnessed rollbacks. |
| `make outside` | 12 to 137 | 151 passed, and `etcdctl-by-url` failed as expected. | The recorder's 27 runs judged 555,480 writes, 296,423 reads, 2.9 million watch events and 53 backups, under 665 faults. Seven answers fell in a gap of the watches, and could not be judged. |
| `make faults SEED=17531000` | 19 to 63 | All eight runs kept every promise, in 11 minutes. | Every scenario, four times in each mode: 6.3 million writes, 4.0 million reads and 6.5 million watch events, under 1,919 faults. The slowest healing took 16 s. |

`record-full-rate` offered 39,985 writes/s this time. The two `record-delayed` runs healed within 12 and 17 s.
The earlier failures of `make faults` were with other seeds, and the last at a load average of 110 to 340. This pass says nothing about a machine that is starved in that way.

## A read error passes for a missing value

We found this by reading `cbf855d`. An emptied log may hold the last copy of a value, behind corrupt bytes, where only a salvage finds it. If the disk fails a read during that salvage,
or no file descriptor is free, `KeptLog::entries_at` reports no entry instead of an error. The bug is older than that commit, which widened it by remembering the failure for the whole request.

On a `FaultDisk`, we emptied a log of 2,000 entries in one segment, overwrote 64 bytes at offset 40,960, and asked one `KeptLog` for the 1,923 entries that only a salvage finds.

| Fault | Entries reported absent before `cbf855d` | At `184aefb` | At `a8023ca` |
|---|---|---|---|
| One read fails | 0 | 0 | 0 |
| Two reads in a row fail | 1 | 1,923 | 0 |
| 100,000 reads in a row fail | 265 | 1,923 | 0 |

From reading the code, the node then tells its peers that it lacks the value. If their copies are bad, they call it lost, and the node deletes the emptied log once it has installed their state.
We did not run that part. `a8023ca` [fixes the bug](../bugs/a-value-that-was-set-aside-was-called-lost.md), and the same reads now give errors.

We then tried to break that fix with 5,040 mixes of damage and failing reads. None reported an entry as absent that was there, against 264 at `184aefb`.
The 22 outside cases about last copies and damaged values also passed on it. The three commands above have not been run on that commit.

## The promises

The numbers are those of [the saved list](promises-before-version-0.1.md).

| Verdict | Promises |
|---|---|
| Judged, and held | B1, B2, B7 to B9, D1, D2, D5 to D8, D10, D13, D15, D20 to D23, D25, D27, D31 to D34, D38, D41, D42, D47, D48, D52, D55, D56, D58, D66 |
| Judged in part, and held | B16, D9, D14, D26, D30, D35, D39, D40, D44, D46, D49 to D51, D53, D60, D61, D63 to D65, D67, D68, D70, D74, D76 |
| **Broken here** | D19, by `etcdctl-by-url`. D11 and B15, by the bug above, as far as it was run. |
| Held here, but **broken by a [known issue](../../docs/known-issues.md)** of this commit | B4 to B6, B13, B14 and D4 (machines restored with their memory), D12 (a slot that is damaged on all others), D16 (a hung member, while a state is mended), D17 (a fault in a promotion), D18 (a refused thread), D24 and D29 (starved nodes, and fsyncs of 1 s), D57 (a successor with other names and addresses) |
| Given up for B14 and B15 | D3 |
| Not judged | B3, B10 to B12, B17, B18, D28, D36, D37, D43, D45, D54, D59, D62, D69, D71 to D73, D75, D77 to D95 |

The Rust suites and their expected failures were not a part of this check. What [the first check](outside-check-6855de0.md#still-not-covered) left out is still not covered.

## The recorder's seeds

`record-moves` 448063, `record-peak` 412434, `record-1-strict` 39356, `record-3-strict` 333436, `record-5-strict` 260330, `record-busy-strict` 236833,
`record-costly-strict` 479508, `record-overload-strict` 535650, `record-tight-strict` 844457, `record-1-relaxed` 751830, `record-3-relaxed` 83877,
`record-5-relaxed` 125392, `record-busy-relaxed` 680930, `record-costly-relaxed` 733739, `record-overload-relaxed` 398465,
`record-tight-relaxed` 288373, `record-go-3` 409708, `record-go-5` 495113, `record-delayed-5-strict` 842724, `record-delayed-3-relaxed` 868657,
`record-minority` 490696, `record-full-rate` 551713, `record-rollback-3-strict` 744725, `record-rollback-5-strict` 519123,
`record-rollback-5-relaxed` 83806, `record-votes-5-strict` 328594, `record-votes-3-relaxed` 86078.

## The fleet at `a8023ca`

A developer ran `make fleet SEED=6012027` once, on an otherwise idle machine. Its thousand nodes fitted in 32,768 thread ids: the machine had at most 31,217 threads, in samples 2 s apart.
It judged 78,627 writes under 8,956 faults, and found no wrong answer. **One cluster of 200 failed,** because of [a bug that has since been fixed](../bugs/writes-that-hang-on-a-disk-count-as-a-backlog.md).
