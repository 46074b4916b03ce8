# 75. Test the last write with faults of whole flushes

**Problem.** The tests of the last write damaged a bit or a few bytes. A prototype with one flush and a parity block repaired those, and passed, although it lost an
acknowledged write in silence when the disk dropped that write whole.

**Options.** More cases at fixed offsets would have to be rewritten with the format, just when they are needed. So `whole_flushes.rs` finds the blocks of each flush by comparing
what a power cut would leave before and after it. It then drops, zeroes or garbles all of them.

| Design | An acknowledged flush is dropped: seeds with a silent loss | Noise in every block in flight: seeds with a needless doubt |
|---|---|---|
| Two flushes, the default | 0 of 200 | 0 of 200 |
| One flush (`wait_for_ack_mark = false`) | 200 of 200 | not run |
| One flush, and any trace of an unfinished write counts as a loss | 200 of 200 | 200 of 200 |

The last design notices a flipped bit in all 200 seeds. Both unsafe designs stay in the test as controls, so it fails if it ever stops catching them. The prototype with parity was not run against it.

With one flush, an acknowledged write that was dropped and a write that never began leave the same bytes, so no such design can pass the first column without doubting after every power cut.
