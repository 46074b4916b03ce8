# The outside check at `62d89a7b`

This checks decisions 105 to 134: three hops, batches, memtables and counts, returns by rows, the disk's scheduler, overload and watches. Somebody who wrote none of them
[listed what they promise](promises-before-version-0.1.md#since-6aff338), and ran every case. **It found two bugs, and both are fixed.** No recorded run lost an acknowledged write beyond a relaxed cluster's
`possible_loss`, gave a wrong answer, or applied a refused write. The verdicts on causes are model-labelled.

    OLD_BINARY=build-of-e089171 testing/outside/run --binary build --known-issues --jobs 10

The 355 cases took 19 minutes, on 32 cores that also ran other work, at load averages of 110 to 370. No time or rate here says anything about speed.
A first start was stopped after 21 cases, because [the rig could no longer see a trim](tests-that-were-wrong.md#two-premises-of-the-outside-check-at-62d89a7b).

| Result | Cases | What it means |
|---|---|---|
| 347 passed | One was set up twice | 36 passing runs of the recorder judged 298,092 writes, 171,753 reads, 1.6 million events and 66 backups, under 635 faults. The slowest healing took 54 s. `record-can-fail` named all 41 planted violations |
| 4 failed as expected | `far-elections-160`, `wipe-after-all-others-moved`, `full-disk-last-stretch`, `sole-voter-restored` | The README's known issues |
| Failed | `resume-drops-last-copy` | B15: [a resumed backup deleted its unfinished files](../bugs/a-resumed-backup-deleted-its-unfinished-files.md) |
| Failed | `bulk-deletes-pass-memory-limit-full-caches` | D30: [a node took 260 MiB of 256](../bugs/a-small-memory-limit-lost-its-margin.md) |
| Failed | `record-minority`, seed 677473 | D27: 5 of 2,167 calls that reached their deadline ended 0.39 to 1.02 s after it, where 0.375 s is allowed. See below |
| Error | `etcd-differential` | etcd 3.4.23 itself panicked, with "unexpected error during txn: key not found". No node did. Another seed then compared about 6,000 calls, and found no difference |

**`record-minority` failed twice, and neither it nor the system was changed.** Its clients measure the time, and they were starved of CPU: the load's own sender, which waits for no answer, was seconds late.
Linux's autogroups give each node a share of its own, but the clients of all ten cases have one between them. To test that, each seed also ran as the only recorder of its runner, on the same busy machine.

| Seed | Build | Runner | The sender was late by, p99 | Late answers |
|---|---|---|---:|---:|
| 677473 | 62d89a7b | Ten cases | 3,277 ms | 5 |
| 677473 | 62d89a7b | Its own | 6 ms | 0 |
| 198006 | a736a0a8 | Ten cases | 6,160 ms | 22 |
| 198006 | a736a0a8 | Its own | 4 ms | 0 |
| 198006 | 5f80f5fb | Its own | 4 ms | 0 |

So the two failures say nothing about the nodes. For the same reason, the other recorders' clients sent less than on a quiet machine. A session for each case would end that sharing.

## Again at `a736a0a8`

That commit has both fixes. All 365 cases took 20 minutes: **360 passed, the same 4 failed as expected, and `record-minority` failed** as described above. The recorder's 36 passing runs judged 326,157 writes, 218,500 reads,
2.3 million events and 67 backups, under 651 faults. The slowest healing took 64 s. The busiest node of `bulk-deletes-*` took 229 MiB of 256. No later commit was checked.

## New cases

The recorder has at most 2,600 keys in a range, and a count uses its buckets only beyond 2,048. No case had a range of over 32 MiB either. These four passed. All but the upgrade also ran disarmed, and passed. None has been seen to fail on a broken build.

| Case | What it showed |
|---|---|
| `many-keys-through-faults` | 7,063 counts among 100,000 keys were exact, 3,475 of them of the past, through kills, three returns and a wipe. No return copied tables |
| `many-keys-through-an-upgrade` | The same for 6,724 counts, on keys that 6aff338 had written |
| `long-range-is-of-one-revision` | 27 ranges of 80 MB each showed one revision, beside writes and killed leaders |
| `watch-behind-the-log` | A node that remembered the trimmed keys served the watch of other keys whole. The other three watches ended as compacted |

## The upgrade from `6aff338`

With that build in `OLD_BINARY`, all 11 cases that use it passed: `'*upgrade*' recovery-of-an-old-disk foreign-state-of-an-old-build '*-takes-a-wrong-value'`, beside the new one above.

## Not checked

No case judges how long a count takes, the bounds of a fragment, the turns of waiting writes, 100,000 watches, or the scrub's place after a restart. `record-full-rate` offered 40,004 writes/s under faults, of which 12,653 were acknowledged.
