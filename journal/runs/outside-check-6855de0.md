# The outside check at `6855de0`

No run lost an acknowledged write beyond a relaxed cluster's `possible_loss`, or gave a wrong answer. **`make faults` failed:** four of its
eight runs broke a promise of availability. The 35 cases of the open bugs still fail.

The three commands were started together, on 32 cores that also ran builds and other tests. The load average was 150 to 240 for the first nine
minutes, and 70 to 140 after that. So no time or rate here says anything about speed.

| Command | Result | What was checked |
|---|---|---|
| `make outside` | 102 passed, and 35 failed as expected. No case was skipped, and no open case passed. | The recorder's 27 runs judged 445,443 writes, 243,403 reads, 2.3 million watch events and 51 backups, under 604 faults. |
| `make faults SEED=7329000` | **4 of 8 runs failed.** Three strict runs and one relaxed run played every scenario. | 4,583,596 writes, 3,394,141 reads and 4,861,388 watch events, under 1,149 faults. |
| `tidemark-sim --seed 417329000 --seeds 30000` | No seed failed. | 271 million steps. 85 runs were cut short because a majority's states had diverged, and 19 were left out for unwitnessed rollbacks. |

## The failures

| Seed | Scenario | What broke | Cause |
|---|---|---|---|
| 7329001, relaxed | `leader-loss` | 806 writes failed at the other nodes (D24, D29). | **The server.** The scenario before had left n4 without a majority. The election took 0.35 s, and n4 went on refusing up to 90% of its writes at once, while it answered the rest in milliseconds. That is how the open bug `shedding-refuses-in-failover` shows. |
| 7329005, relaxed | `leader-loss` | 2,248 writes failed at the other nodes (D24). | Probably starvation. The load average was about 200, and the cluster held 12 elections a minute throughout. The same bug may have had a part. |
| 7329000, strict | `minority-cut-off` | Not healed in 120 s (D17). | Probably starvation. Each leader lost its majority within seconds. |
| 7329003, relaxed | `kill-all` | Not healed in 120 s (D17). | The same. |

During the last two, none of the runner's four clusters finished a scenario for a minute. The kernel shared the processors between groups of processes, and
the runner, its 20 nodes and the simulator were all in one. To test that cause, each of the last three seeds played only its failing scenario for 45 s,
in a group of its own, at a load average of about 100. They passed it 29, 30 and 35 times. Those runs do not replace the failed ones, and
`make faults` has yet to pass on a quiet machine.

## The promises

The numbers are those of [the saved list](promises-before-version-0.1.md).

| Verdict | Promises |
|---|---|
| Judged, and held | B1, B2, B4, B5, B6, B7, B8, B9, B13, B14, B15, D1, D2, D4, D5, D6, D7, D8, D10, D11, D13, D15, D21, D22, D23, D25, D31, D32, D33, D34, D38, D41, D42, D47, D48, D52, D55, D57, D66 |
| Judged in part, and held | B16, D9, D14, D39, D40, D49, D50, D51, D53, D61, D64, D65, D67, D70 |
| Given up for B14 and B15 | D3. Three rebooted nodes of five waited, and served with a fourth or after `recover --adopt`. |
| Not judged | B3, B10, B11, B12, B17, B18, D28, D36, D37, D43, D45, D54, D59, D62, D69, D71, D72, D73, D75, D77, D78, D79 to D95 |

The Rust suites test most of what was not judged, but they were not part of this check. These promises are broken:

| Promise | Shown by |
|---|---|
| D12 | `lost-in-other-branch`, `rebuild-past-lost-value` |
| D16 | `hung-donor` |
| D17 | The seeds 7329000 and 7329003 above |
| D18 | `refused-thread-panics`, `refused-thread-aborts-recover` |
| D19 | `etcdctl-by-url`, `status-size-is-zero` |
| D20, D26 | `unused-values-refuse-a-write`. The comparisons with etcd found no difference. |
| D24 | `shedding-refuses-in-failover`, and the seeds 7329001 and 7329005 above |
| D27 | `long-deadline-is-late`. In `record-minority`, all 5,236 calls that reached their deadline ended in time. |
| D29 | `shedding-never-ends`, `overload-sticks-beside-costly`, `overload-sticks-on-slow-disks`, `no-leader-looks-like-load` |
| D30 | `small-memory-limit-is-not-kept`, `unread-watch-requests`, `outsider-swells-request` |
| D35 | `hung-log-silences-watches` |
| D44 | `frozen-node-blocks-successor`, `removal-known-to-one` |
| D46, D68 | `squatter-halts-members`, `newcomer-trusts-removed` |
| D56 | `init-beside-live-cluster` |
| D58 | `rehearsal-volume-halts-all`, `reused-address-halts-all`, `rehearsal-halts-absentee`, `rehearsal-unseats-original` |
| D60, D63 | `collector-wedges`, `collector-overfills`, `default-reserve-wedges`, `inherited-pin`, `trash-removed` |
| D74 | `ready-while-logs-hang`, `ready-while-mute` |
| D76 | `rot-at-start-uncounted` |

## What the recorder covered for the first time

| What | In this run | How the check was shown to fail |
|---|---|---|
| Block-level rollbacks of one disk | 21 rollbacks, and 3 adoptions after a power cut on all nodes | Before `53b1eab`, committed entries are overwritten and their holders halt. |
| etcd's Go client | 249,753 writes, 30 exits for a failed fsync, and 10 restarts in place | At `e089171`, it applied 15 writes twice. |
| Terms and votes on disk | 101 disks were read after a power cut in an election. | Planted violations only |
| Delayed links | Up to a second for each packet, on 3 and 5 nodes | It adds a fault, and no check. |
| Deadlines | 5,236 calls, with 0.25 s allowed beyond five ticks | Planted violations only |
| 40,000 writes/s | 39,992 were offered, and 15,127 acknowledged. | It adds load, and no check. |
| A node never shows an older state | 39,728 serializable reads | At `e089171`, 32 reads went back in two runs. |
| A watch from "now" shows no earlier write | Every such watch, however long its start took | At `e089171`, 25 watches did. |
| Requiring a leader | 666 calls and 12 watches at nodes that were cut off | At `e089171`, it failed 100 times. |

While these cases were written, five of their runs failed or were void through mistakes in the cases. One stamped a node's term with a later time, and
one took the disks away before it had killed the nodes. Two injected `ENOSPC` where a node rightly exits, and one miscounted the offered load. A sixth
never made a node restart in place. The exits showed a bug: after a failed fsync, a node gave no advice. `7a5b116` fixed that.

## Still not covered

- A cluster that keeps up with 40,000 writes/s, and states beyond a few hundred MB.
- Rollbacks of two disks at once under load, or of one together with other faults.
- Reordered packets, and the Go client's watches.
- `make faults-peak`, `make fleet`, the restart behind 50 GB of log, and data that `e089171` wrote.

## The recorder's seeds

`record-moves` 261552, `record-peak` 368267, `record-1-strict` 108163, `record-3-strict` 957058, `record-5-strict` 746537, `record-busy-strict` 72198,
`record-costly-strict` 170696, `record-overload-strict` 582575, `record-tight-strict` 226582, `record-1-relaxed` 604809, `record-3-relaxed` 863509,
`record-5-relaxed` 764915, `record-busy-relaxed` 626401, `record-costly-relaxed` 287298, `record-overload-relaxed` 928136,
`record-tight-relaxed` 191885, `record-go-3` 993422, `record-go-5` 596844, `record-delayed-5-strict` 184585, `record-delayed-3-relaxed` 30947,
`record-minority` 40165, `record-full-rate` 274141, `record-rollback-3-strict` 334741, `record-rollback-5-strict` 280320,
`record-rollback-5-relaxed` 187508, `record-votes-5-strict` 729329, `record-votes-3-relaxed` 178987.
