# Reading the past of a swept range took quadratic time

**How it showed.** A watcher that resumed across a delete of 400,000 keys had not got its events after a minute. The first pieces came slowly, and the last ones quickly.

**Cause.** A scan of the past merges the present rows with the undo records, and showed none of those until the scan of the present had found a row or had ended. After a sweep, that is beyond every tombstone.
Each piece of events begins a new scan, as does each page of a past range.

**Fix.** The present is scanned in windows, each of which ends after the next 8 to 128 undo records.

One run each, side by side on a busy machine, with a build at opt-level 1 and values of 200 bytes:

| Events | Before | After |
|---|---:|---:|
| 100,000 | 0.6 s | 0.3 s |
| 100,000 with `prev_kv` | 5.1 s | 2.9 s |
| 400,000 with `prev_kv` | 72% after 60 s, in an earlier run | 10.7 s |

**Test.** `a_page_from_before_a_delete_does_not_step_over_the_later_keys_that_were_swept`.

**Cost.** A scan that ends early has read up to one window of undo records in vain. Each window opens a cursor.
