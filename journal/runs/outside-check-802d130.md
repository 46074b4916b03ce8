# The outside check at `802d130`

This repeats [the check at `6855de0`](outside-check-6855de0.md), after changes to the safety rules, the log's repair and the store. Outside the cases of
the open bugs, no run that was judged lost an acknowledged write beyond a relaxed cluster's `possible_loss`, or gave a wrong answer.
**`make faults` failed again:** one run met an open bug, and in another the runner itself panicked. Of four new seeds, none passed, for the same two reasons.

This time the commands ran one after another, on 32 cores that also ran other tests. Later changes, such as `075d572`, were not checked.

| Command | Load average | Result | What was checked |
|---|---|---|---|
| `make outside` | 10 to 105 | 108 passed, and 34 failed as expected. The open case `shedding-never-ends`, which is in `lists/timing`, passed by luck. | The recorder's 27 runs judged 684,894 writes, 410,621 reads, 3.6 million watch events and 52 backups, under 729 faults. |
| `tidemark-sim --seed 518250000 --seeds 20000 --threads 12` | About 20 | No seed failed. | 180 million steps. 59 runs were cut short because a majority's states had diverged, and 16 were left out for unwitnessed rollbacks. |
| `make faults SEED=7329000` | 14 to 64 | **6 of 8 runs passed, one failed, and one was not judged.** | In seven runs, 3,579,544 writes, 2,183,357 reads and 3,724,411 watch events, under 1,524 faults. |
| `tidemark-faults run --seed 8451000 --runs 4 --jobs 4` | 14 to 39 | **One run failed, and three were not judged.** | In that one, 443,575 writes and 269,662 reads, under 193 faults. |

## The failures

**Seed 7329001, relaxed, `leader-loss`: 363 writes failed at the other nodes (D24, D29).** The load average was about 32, and the election took 0.3 s, so
this is not starvation. It is the open bug `shedding-refuses-in-failover`. In both checks the scenario before was `old-majority-returns`, which leaves two
nodes without a majority for over 3 s. The run's evidence begins after the refusals, so the seed was played three more times to find the cause:

| Scenarios | Result |
|---|---|
| `leader-loss` alone | It passed 16 times. |
| `leader-loss` and `no-majority`, whose outages are shorter | It passed 11 times. |
| `leader-loss` and `old-majority-returns` | **It failed the second time.** n5 had been without a majority. It refused 22 writes, each within a millisecond, during a change of leader that took 20 ms. Of the run's errors, only "too many requests" fits a node that is ready. |

**Seed 8451002, strict, `leader-loss`: 10 writes failed at the other nodes.** It shows the same signs. `majority-loses-power` had just left n5 without a leader for
4.5 s, and n5 refused writes within a millisecond, before and during the change of leader.

**Seeds 7329007, 8451000, 8451001 and 8451003, `rot-everywhere`: the runner panicked,** so their histories were never judged. This is a bug of the test,
which is not fixed at this commit. `listed_size` in `testing/faults/src/runner/damage.rs` reads nine numbers for each blob file in `VALUES`, but since `71550b1` there are ten.
From the second file on it reads the wrong fields, and here it took 0 for a size. It also means that the runner picks the blob files to damage from only those
whose numbers it finds by chance. So its scenarios with bad values were weaker than they should be, in this check and in the earlier one.

The seeds 7329000, 7329003 and 7329005, which failed at a load average of over 150, passed every scenario. That fits starvation, but does not prove it:
the code has changed too.

## The promises

The verdicts on [the saved list](promises-before-version-0.1.md) are those of the earlier check, and so is what was not covered, except for these:

| Promise | Now |
|---|---|
| B15, D11 | **Broken,** by the new case `no-room-for-last-copy`. They held in every other run. |
| D49 | **Broken,** by the new cases `local-backup-of-bad-table` and `local-backup-of-bad-slot`. |
| D52, D53 | **Broken,** by the new cases `recover-ignores-kept-values` and `cut-tail-needs-no-consent`. |
| B14, D4 | They held here, but the expected failure `one_machine_that_is_restored_with_its_memory_loses_no_write` breaks them, and B15, in the simulator. |
| D17 | It held in every run that was judged. [The known issues](../../docs/known-issues.md) have cases in which it does not. |
| D12 | `rebuild-past-lost-value` passes. `lost-in-other-branch` still fails. |
| D60, D63 | `collector-wedges`, `collector-overfills`, `inherited-pin` and `trash-removed` pass. `default-reserve-wedges` still fails. |
| D30 | Still broken. The two `record-tight` runs pass although a node took up to 206% of its 64 MiB, because the recorder only reports that figure. |

The expected failures in the Rust suites were not run as part of this check.

## The recorder's seeds

`record-moves` 404431, `record-peak` 99405, `record-1-strict` 120086, `record-3-strict` 565113, `record-5-strict` 729648, `record-busy-strict` 345748,
`record-costly-strict` 510767, `record-overload-strict` 540348, `record-tight-strict` 800924, `record-1-relaxed` 266376, `record-3-relaxed` 162947,
`record-5-relaxed` 783496, `record-busy-relaxed` 973762, `record-costly-relaxed` 268022, `record-overload-relaxed` 999773,
`record-tight-relaxed` 278163, `record-go-3` 897062, `record-go-5` 205538, `record-delayed-5-strict` 689357, `record-delayed-3-relaxed` 711697,
`record-minority` 376736, `record-full-rate` 406898, `record-rollback-3-strict` 806175, `record-rollback-5-strict` 486834,
`record-rollback-5-relaxed` 613828, `record-votes-5-strict` 543451, `record-votes-3-relaxed` 89696.

## The repeat at `ab10dd1`

A developer ran these, after [the runner's parser was fixed](../bugs/the-fault-runner-misread-the-list-of-blob-files.md) and
[one fix was undone](../bugs/a-replaced-disk-was-awaited-for-a-lost-value.md), which reopened `rebuild-past-lost-value`. Someone else read both changes, and found the runner as strict as at `e089171`.

| Runs | Result |
|---|---|
| The fault runner's seeds 7329007, 8451000, 8451001 and 8451003, which had not been judged | Every promise was kept. |
| Seed 8451002 | **It failed `leader-loss` again,** with 13 writes. |
| `record-3-strict`, `record-5-strict`, `record-5-relaxed`, `record-moves`, and 31 cases of repair and transfer | All passed. The rest of `make outside` was not repeated. |
