# A third set of testers

All verdicts are model-labelled. The testers wrote none of the code, and shared one machine whose load was 60 to 260 on 32 cores. [The second set](a-second-set-of-testers.md) has its own file.

| Tester of | Found | What held |
|---|---|---|
| The core, at 49a78895 | A lease's time ran while nothing committed. A removal was acknowledged before it was saved. Setting the clock deposed the leader | 45 recorded runs on up to seven nodes, with 334,000 writes and 1,854 faults |
| Stock clients, at 49a78895 | Others' writes kept a large lease alive. An unrelated lease stopped a mirror. Two silent watches | 70,000 reads and 5 million events |
| The tools, at 49a78895 | Wrong counts outlasted the upgrade. A backup with missing spans was called whole. Two smaller faults | The manual under TLS and users, and mixed versions |
| The leads of version 0.1 | Eight bugs, three of which sold a slot twice | [The accounts](../accounts-of-version-0.1.md) |
| The safety rules, and tails | Five gaps and two regressions | 132 rounds of damage, with 63,000 writes |
| The store and the rescue | A slow member stalled returns. A leader resends a corrupt entry | 94 returns without a false alarm, and 1,620 counts |
| Leases, locks and watches | Two regressions and two gaps | 270 resumed watchers, and 29,000 statuses |
| The gate for openraft | Two losses, a deadlock and a wait | 51 random rollbacks |
| Late fixes | Three leads, in a shortened run | 129 rounds of damage, with 82,000 writes |

## Undone, and regressions that stay

[The change to campaigns](../decisions/290-a-guest-writes-only-to-win.md) was undone. Attempts on an unread last copy, and on a raft-rs disk from before any learner, failed other tests.

These regressions stay: `staging-volume-same-term`, which was found too late to trace, `a-leader-is-removed-beside-slow-disks`, and `missing-span-ends-a-clients-other-watches`.
A watch with both `prev_kv` and `progress_notify` that loses its right is now told "compacted", which misleads. Kubernetes sets both, and was not run.

## Tests that their readers called weaker

| Test | Why |
|---|---|
| The simulator's `serve_without_a_minority` | It excuses an open bug that seed 1315 met, and does not check that the promotion is recent |
| The simulator's seeds | A quarter have no commits in their marks. Three scenarios no longer meet late or reordered messages |
| `is_time_after_a_loss` | It accepts either time, for any loss |
| `make faults-peak` | It replaces a cluster after 4 million writes |
| The sort in `costly.rs`, and two tests of unmounted volumes | Their waits excuse starvation that the nodes cause themselves |
| `tools-members*` | Its operator does not check that the awaited node is down |
| `many-keys-through-faults` | A repeated set-up can hide a panic |
| `etcd-differential`, `copy-of-new-member-sells-twice` | One leaves out a request in 3,000, and the other vouches unasked |

`restored-cluster-shrinks-and-never-serves` takes a timeout for a refusal, so it proves nothing.

### What has been restored since

| Test | What it requires now | How that was checked |
|---|---|---|
| `many-keys-through-faults`, and every other case | A panic or differing rows fail the case, even in a set-up that ends in an error | A planted panic in a first set-up passed before, and fails now |
| `tools-members*` | The operator helps only if every awaited node is down | The seeds 453420874 and 480655278 pass, with three such waits |
| `is_time_after_a_loss`, now `is_time_to_live` | The time must follow from the losses that the node knew of during the call. For a forwarded call, any node's count | 4,000 seeds pass. With reads that ignore losses, seed 75980 fails |
| `copy-of-new-member-sells-twice` | The operator vouches only once a node's status asks for it | Its disguised twin, which reaches that step, passes |
| `etcd-differential` | Tidemark gets every request. One that could crash etcd is kept from etcd only if Tidemark refuses it with "key not found" | A run had five such requests, and compared three |

`serve_without_a_minority` is as weak as before. A narrower excuse, for only the last change of the voters, did not hold at the end of the open bug's own scenario. That was not traced, and the change was withdrawn.

`staging-volume-stops-production` showed its bug in 11 runs of 12, and for a tester in one of three. It has moved to `lists/timing`.
The other 29 expected failures of CI each failed for their reason at the first set-up. The 25 that were still open did so in a second run too.

## What has not been checked

- `make faults-peak` passed in both modes only on the server of 49a78895. No tester's threads polled for long.
- The model has only the rules on extensions and on a sole voter. Neither it nor the simulator has the return of a cut-off tail, or the gate for openraft.
- No tester has seen d9f0d3ed, 7dcbc69e, the undoing of the campaigns, or the sidecar for Kubernetes.
- A return now reads both sets of rows again. That was not measured on a large state.

Of 20,000 mixed seeds from 10000100000, two met [one bug](../bugs/a-sole-voter-waited-for-an-empty-outsider.md). Both pass since its fix.

## The outside check

`make outside` ran on f540ef04, beside `make test`. It **failed**: 790 cases passed, 44 failed as expected, `record-all-features-full-rate` was stopped for lack of time, and these seven remained.

| Case | What happened |
|---|---|
| `staging-volume-same-term` | [A regression](../bugs/a-clones-volume-halts-a-sound-member.md) |
| `small-segments-through-power-cuts` | A node ran out of room. Repeated side by side, it failed three times of four, and twice of four on 49a78895 |
| `full-disk-last-stretch` | A node ran out of room. It then passed three times on each build. Not traced |
| `heavy-renewals-on-taken-disks`, `staging-volume-live-5-disguised` | Known issues, whose words did not match their patterns. Not traced |
| `soak-suspended-relaxed` | With the seed 520519, a node's clock was a month behind its peers' certificates. Not traced |
| `full-btrfs` | `mkfs.btrfs` was not installed, so it gave no verdict |

`record-rolling-upgrade`, `finish-while-one-goes-back` and `go-back-after-a-recovery` passed from the real e78b4e9b.

## What the fixes cost

The method is [that of last time](a-second-set-of-testers.md#what-the-fixes-cost), so it shows no cost of fsyncs. No run had a wrong answer or an election. Each cell has the p99 of writes, in ms.

| Commit | `harbor` | `whole-job`, first part | `whole-job`, second part |
|---|---|---|---|
| e78b4e9b | 2.16, 2.17, 1.96 | 3.77, 3.41, 3.01 | 8.38, 4.09, 3.89 |
| f540ef04 | 2.03, 2.02, 1.75 | 3.18, 2.83, 2.91 | 4.00, 4.19, 4.16 |

## Leads

- A rebooted sole voter waits for removed members that have founded another cluster.
- A relaxed cluster that has healed its tails reports a possible loss.
- Drift may stay excused across a one-way link.
- `conflicts.rs` keeps long values without their hashes. `is_as_far` trusts a list that may be ahead of its rows.
- The gate for openraft hashes its path as spelled. A caller that dies, or a founder that reboots early, may block it.
- At 256 MiB, 40 paused JSON watchers delayed prompt ones by 50 s.
- Under load the scrub can fall to 2 MiB/s, at which 12 hours cover only 90 GB.
- `soak/check.go` overlooks `ignore_lease`, and raised a false alarm.
- `data-dir = "~/x"` creates a folder named `~`.
