# The outside check at `d6a16e46`

This repeats [the check at `62d89a7b`](outside-check-62d89a7.md) after the last fixes. Somebody who wrote none of the code ran every case once, with new seeds.
No recorded run lost an acknowledged write beyond a relaxed cluster's `possible_loss`, or gave a wrong answer. **One case failed, through a fault of the case that has since been mended.** The verdicts on causes are model-labelled.

    OLD_BINARY=build-of-e089171 testing/outside/run --binary build --known-issues --jobs 12

The 374 cases took 15 minutes, and the runner exited with 1. Its 32 cores also ran CI, at load averages of about 15 to 120. No time or rate here says anything about speed.

| Result | Cases | What it means |
|---|---|---|
| 368 passed | `staging-volume-same-term` was set up twice | 37 runs of the recorder judged 673,595 writes, 461,557 reads, 4.0 million events and 72 backups, under 822 faults. The slowest healing took 25 s. `record-can-fail` named all 41 planted violations |
| 5 failed as expected | `far-elections-160`, `wipe-after-all-others-moved`, `full-disk-last-stretch`, `sole-voter-restored`, `deleting-huge-keys-frees-a-full-disk` | [The README's known issues](../../docs/known-issues.md) |
| Failed | `replayed-small`, seed 578279216 | Two of six watch streams had not read their last report of progress after 90 s. See below |

Three relaxed runs of the recorder lost 324 writes between them, all within `possible_loss`. In four runs, 963 answers in all could not be judged.
The four cases that did not pass at `62d89a7b` passed: `resume-drops-last-copy`, `bulk-deletes-pass-memory-limit-full-caches`, `record-minority` and `etcd-differential`.
`record-full-rate` offered 40,026 writes/s under faults, of which 27,748 were acknowledged.

## `replayed-small` outruns its own clients

Each of [the case's](../../testing/outside/cases/replayed.py) streams is slow with a chance of one half. A slow one sleeps for 1 s after one reply in a hundred, so it reads about 100 replies a second.
It keeps sleeping after the last write, while the case allows 90 s for the last report. That report comes after every event before it.

As a diagnosis, a copy of the case played the same seed three times. It printed each stream's count of replies every 5 s, and stopped the sleeping once the 90 s had passed.

| What was seen | In all three runs |
|---|---|
| Which streams were late | The first and the fifth, as in the failure. They are this seed's only slow ones |
| The four other streams, two of them on the same nodes | Had their last report within 5 s |
| The slow streams at 90 s | Were still reading, and had read 9,007 to 11,299 of about 12,400 replies |
| Once they stopped sleeping | Both had their last report after about 1.5 s |
| The comparison with the replay | All 29,862 replies and about 150,000 events agreed |

So the nodes were not what the streams waited for. These runs are no pass of the case, and the failed run ended before its own comparison with the replay.

`851e25a3` stops the sleeping after the last write, and keeps the 90 s. Somebody who did not write it checked it. **The case was wrong, and the new one is as strict about every reply, event and report.** It is [milder in two small things](tests-that-were-wrong.md#slow-clients-that-used-up-the-nodes-time).
Each of these ran once, at load averages of about 20 to 60. The third had its seed set, and its counts printed, by an edit that was not committed.

| Case | Seed | Result | Replies | Events |
|---|---:|---|---:|---:|
| `replayed-small` | 731141663 | Passed | 30,029 | 90,894 |
| `replayed-large` | 2115778425 | Passed | 5,970 | 19,265 |
| `replayed-small` | 578279216, which had failed | Passed | 29,862 | 150,561 |

In the third, the slow streams had 11,150 and 10,802 replies left after the last write. The old case would have slept through about 110 s on each. All six streams had their last report after 2.3 s.

## Seeds 81001 and 81003 of the fault runner

On a starved machine, [these two relaxed runs had refused writes](attack-on-three-hops-and-batches.md#what-was-run) after the loss of the leader. Each was played whole, once, side by side, after the cases above had ended.

    tidemark-faults run --seed SEED --runs 1 --rate 12000 --seconds 120 --scenario \
        bad-disk,changed-disk,chaos,damaged-tail,hand-over,kill,leader-loss,minority-loses-power,one-way,partial-partition,pause,remove-and-add,rolling-restart

The first command had not been recorded, so this one was rebuilt from the failed runs' reports, and its 120 s are a guess. Both seeds played the same scenarios in the same order as before, up to and past the one that had failed.

| Seed | Writes | Faults | Plays of `leader-loss` | Median write, now and in the failed run | Result |
|---|---:|---:|---:|---|---|
| 81001 | 1,027,051 | 201 | 4 | 4.2 ms, 1,802 ms | Every promise kept |
| 81003 | 1,046,539 | 173 | 4 | 4.1 ms, 565 ms | Every promise kept |

The load average was 18 to 74, against about 150 then. That fits the view that the refusals were an overload. It does not show that this build would pass on a starved machine, and the two failures stand.

## Not checked

The upgrade from `6aff338` was not part of this run: `OLD_BINARY` was e089171. [What no case judges](outside-check-62d89a7.md#not-checked) is as before.

## The upgrade from `6aff338`

A later run of the same build, with `6aff338` in `OLD_BINARY`, passed all 13 cases that use it.
