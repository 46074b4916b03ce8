# The outside check at `0cb1d87d`

Somebody who wrote none of the code ran every case once, with new seeds, and listed [what is newly promised](promises-before-version-0.1.md#since-91c1c157).
No recorded run lost an acknowledged write beyond a relaxed cluster's `possible_loss`, or gave a wrong answer. **The check met two bugs, which have since been fixed, and one case that was wrong.** The verdicts on causes are model-labelled.

**This was not the last commit.** More than ten fixes followed it, and the whole check was [repeated on them](outside-check-9d264df.md).

    OLD_BINARY=build-of-e089171 testing/outside/run --binary build --known-issues --jobs 8

The 376 cases took 27 minutes, and the runner exited with 2. The 32 cores also ran builds and tests, at load averages of about 90 to 500. For some minutes, all of that had only 12 cores. No time or rate here says anything about speed.

| Result | Cases | What it means |
|---|---|---|
| 369 passed | `stateless-witness-in-repeated-term` was set up twice | 33 runs of the recorder judged 428,379 writes, 242,746 reads, 2.7 million events and 62 backups, under 633 faults. The slowest healing took 43 s. **Eleven other cases passed beside the panic below** |
| Failed as expected | `sole-voter-restored` | [A known issue](../../docs/known-issues.md) |
| 3 failed | `record-busy-relaxed` with seed 928693, `record-leases-3-strict` with 606788, `record-leases-5-strict` with 356101 | A panic on the leader |
| Failed | `leader-cuts-only-copies-passing-eio` | [The case was wrong](tests-that-were-wrong.md#a-trim-that-was-taken-for-a-cut). No sale was lost |
| Error | `record-full-rate`, seed 640779 | Its load never printed its totals. It needs 16 cores, and ran at the highest load. Its record broke no promise |
| Error | `bulk-deletes-pass-memory-limit-full-caches` | It was still being served when its 300 s ended. Its two siblings passed after about 260 s |

Relaxed runs lost 205 writes, all within `possible_loss`. 962 answers could not be judged. With `6aff338` in `OLD_BINARY`, all 13 cases that use it passed.

Four new cases ran once on the same build. `json-locks-under-faults`, `locks-under-faults` and `contended-large-deletes` passed. **`long-keys-and-hashes-through-faults` failed,** with seed 737039311. It and the first passed disarmed.

## The two bugs

Other testers found both at the same time, and fixed them.

- **The task that invites vacant seats panicked at its first call,** on an empty name. The node went on without it. `9a0c274a` [fixes that](../bugs/a-new-node-calls-only-removed-members.md).
  The recorder noticed it in the logs. A logged panic now fails any case. `wipe-after-all-others-moved` passed without that task, so its rejoining does not show that invitations are sent.
- **A node with keys of 16 KiB [never got its state](../bugs/long-keys-kept-a-node-from-returning.md)** when it returned from behind the log. Each donor hung up on its request. `cfcc4a34` fixes that.

## After those fixes

Each of these ran once, on `9a0c274a` with the fix of `cfcc4a34`, at load averages of about 100 to 330.

| Cases | Result |
|---|---|
| The three runs of the recorder, and `long-keys-and-hashes-through-faults`, each with the seed that had failed | Passed |
| The eleven that had passed beside the panic | Passed without one |
| The new `leader-cuts-only-copies-passing-eio` | Passed, before any trim |
| `record-full-rate`, seed 952118 | Passed. Of 39,989 writes/s, 16,208 were acknowledged |
| `bulk-deletes-pass-memory-limit-full-caches` | Passed in 147 s, with a peak of 183 MiB |

Neither fix concerns the last two, which had a less busy machine. Their errors above stand. Beside the last, `91c1c157` took 109 s and 231 MiB for the same case.
**So that workload may have become slower.** One pair on a busy machine, of which the newer was an incremental build, cannot tell.

## Not checked

No outside case judges the shedding of reads, elections, the audit log, users through a restore or a rescue, or the GOAWAY of a removed member. The list of promises names the authors' own tests of those.
[What no case judged before](outside-check-62d89a7.md#not-checked) was not looked at again.
