# A blob file could outlast all of its values

**How it showed** `every_state_is_the_model_at_some_index_whatever_happens` failed with "garbage has leaked": once in a run of all tests, and then in one of 1,208 further seeds, at a load average near 200.
In the second case a file of six values had an estimate of no garbage, although they had been replaced. No value was lost and no answer was wrong. Such a file takes space until a merge includes it.

**Cause** The collector chooses files by an estimate of their garbage. It corrects one that is too high, but may never look at a file whose estimate is too low. Two things lowered it, and both are old.

1. A correction stored what the tombstones showed, and so overwrote what a flush had added since they were read. After a crash many estimates are too high, so corrections meet the replay's flushes.
   The second case fits this: its file had been rewritten just before a crash, and all six values were replaced within one batch. That is inferred from its tombstones, and was not traced.
2. A start that cut a file back to its snapshot guessed the lost part from the number of entries. One large value among small ones made the guess far too low. This was found by reading.

**Fix** A correction adds the difference. A file that is cut back counts as empty, so the collector reads its slots and tombstones once.

**Tests** `correcting_an_estimate_forgets_no_blob_that_is_replaced_meanwhile` and `a_file_that_a_crash_has_cut_back_goes_once_its_blobs_are_replaced`. Both failed before the fix. After it, 2,000 seeds passed at a lower load, which is too few to show much. The random histories now print the list and the tombstones of a leak.

**A third cause** Applying hands over a batch's blobs before it writes its tombstones. If a flush of that batch and a reading of the collector both fell in between, that batch's garbage in the file was not counted.
The collector now waits for the batch in progress, between reading its estimate and reading the tombstones. `the_garbage_of_a_batch_counts_although_its_blobs_are_flushed_before_its_tombstones_exist` kept a file of 100 dead values without that wait.
