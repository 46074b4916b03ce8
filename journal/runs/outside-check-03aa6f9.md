# The outside check at `03aa6f9`

A reviewer who wrote none of the code ran it on 32 cores, beside a full CI. The verdicts are model-labelled. No run lost a write that its mode promises to keep, or gave a wrong answer, outside the cases of open bugs.
Two cases failed. Neither was changed or run again: their causes were sought with scratch copies.

| What ran | Result |
|---|---|
| All of `make outside`, with upgrades from e089171 | 349 `PASS`, 1 `FAIL` and 5 `XFAIL`. All 38 `record-*` cases passed |
| The 11 cases about upgrades, from 6aff338 | 10 `PASS` and 1 `FAIL` |
| Both commands of `make faults`, seeds 0 to 7 | No violation in 16 runs, with 7,382,464 writes and 2,220 faults. Relaxed clusters lost 97 writes above the tidemark in blackouts, as they may |

## The failures

**`torn-four-of-five`: four nodes waited for the fifth.** All three damaged logs had the claim in their ack marks, so it might have been acknowledged, and waiting was right.
The case must kill each node in the 200 ms between the write of its intent and that of its ack mark, and never checks that it has.
In a copy that timed those writes, four runs with prompt kills served. One with kills 200 ms later had the same three doubts, and waited. 6aff338 did the same in all five.
So the kills probably came late. The failed run did not record its own times, but it reached its first kill about 0.5 s later than the prompt runs.
The case should report a missed premise if it kills a node after the second write.
Since `65023f5e` it does. [An independent check](tests-that-were-wrong.md#a-power-cut-that-came-after-the-first-fsync), model-labelled, found the old case wrong and the new one as strict, except that a second write that came early only at times would be taken for a late kill.
Both torn cases passed once armed and once disarmed. With kills 200 ms late, both missed the premise in all four set-ups.

**`upgrade-with-rotten-values`, from 6aff338 only: "n1 has not finished its backfill".** The case waits for a line that a node logs only if its backfill takes over 100 ms.
The rows of 6aff338 already have their hashes, so there is nothing to add. A copy without that wait showed all 80,000 seats on each member, and passed `verify`. The case was written for e089171, and passes from there.

## Leaders on a starved machine

For five minutes the load average was up to 188. In the first four fault runs, leaders stepped down for lack of answers 24 to 42 times a minute in all. From then on it was at most 9.
Those runs took about twice as long as the next. The slowest healing took 67 s of the 120 s that are allowed, and 5.4 million calls went unanswered in the eight long runs. We did not try 6aff338 under that load.

## Changed tests

Each change was compared with its diff.

| Test | Verdict |
|---|---|
| `a_read_that_only_waits_for_the_throttle_does_not_hang` | **A little weaker.** It now tests the stream alone. It no longer checks that `Leadership` passes the notice on, or what `longest_read_ticks` then says |
| The random test of recent rows | Stricter. A new draw changes what each seed does, but about 200 of its 300 seeds keep the old lag, and every assertion remains |
| `Node::signal` in the end-to-end tests | As strict. It waits for the stop that the tests had assumed. The fault runner's limit is still 1 s |
| `serving_copies` | Stricter: the refusal must give its reason |
| `go-client-through-upkeep`, and an import in `kept_ids.py` | The steps and requirements are the same |
| Clients that leave, in the simulator and the core's tests | As strict. They wake only a node that has asked, and a new test shows that h2 wakes it too |
| Boxed replies, forwarded records, the `Serial` model and the weight of a message | As strict. The simulator makes a record only of a forward that goes through its codec, which is one in eight |
| The throttle's default | It expects 512 for 200, with the same tolerance |
| The simulator's reads of the log, and `log_outweighs_state` | As strict. No draw has changed. Every other block of 110,000 seeds now prefers a checkpoint |
