# An attack on ordered batches and shared reads

The subjects were decisions 420 to 422, and [430](../decisions/430-reads-leave-the-driver.md). The machine was crowded, so no latency here means much.

## What broke

- **A flood of scans was not shed,** and writes on the same connections timed out. That is [fixed](../bugs/a-flood-of-scans-waited-in-the-sockets.md). A flood of reads of single keys still acts so, and is a known issue.
- **No test that we ran noticed a leader that orders a batch while it hands over.** The unit test of that rule had gone with the redesign. With the check removed, 67 scenarios about batches, outcomes, old disks and regressions passed.
  `a_leader_that_is_handing_over_proposes_no_write_that_it_had_begun` now fails without it. The rule itself was intact.

## What held

The cases `hot-keys-*` send bursts of puts, leased puts, claims, deletes, ends of leases, deletes of 700 keys and reads to six keys, beside `bench`. One watch with `prev_kv` gives the history.
Each answer must agree with it in value, `version`, `create_revision` and count, at present and past revisions, and must show all that was answered before it was sent. A run checks 50,000 to 145,000 answers.
As a control, we sent the reads as serializable ones, and the case failed.

| Attack | Result |
|---|---|
| Hand-overs, and pauses and kills of the leader | Two runs, and no wrong answer |
| A state that hangs for up to 2 s, with 64 MiB of buffers. In two of three runs, some writes read keys that had left the page cache | No wrong answer, and no write done twice. We could not see whether a batch was recalled |
| A state that hangs for 10 s, on a follower and on the leader | Hot keys were answered within 0.1 s. Four reads of cold keys and two writes timed out, and two reads were refused |
| A follower that is paused until it must fetch a state | Two runs, and no wrong answer. In a third, the case's own watcher fell behind the log, so the case now trims more slowly |
| Five nodes roll from `5eeee02e`, back, on again and to `upgrade finish`, with kills and hand-overs | Two runs, no wrong answer, and equal hashes |
| 148 grants and revocations, with a follower paused across each, under bursts on one key | None of 12,900 calls was judged by an old right |
| Bursts on a key in a rescue's missing span | Every read, count, compare and claim was refused, also right behind a put |
| Bursts of puts of up to the largest request on one key | Its version equalled the number of successes |
| `--memory-limit 256MiB`: 60,000 writes/s offered while both followers stutter, then floods of reads of up to 250 KB | The leader's peak was 198 MiB, and 214 after the fix |

## Not tried

Power cuts, partitions, relaxed mode, TLS, JSON and full disks. Reads of a key whose rows differ between members, for which we only read the code. A full window of 16,384 writes, since we did not see how full it got.
