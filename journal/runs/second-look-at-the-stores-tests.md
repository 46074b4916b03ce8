# A second look at the store's tests

These notes are model-labelled.

| Doubt | What we did | Result |
|---|---|---|
| The transfer model's narrowed excuse for files in `aside` might still hide a leak | Planted the leak again: a repair keeps the file of every lost value | Eight seeds caught it, after which the test had no thread left |
| The check of the MANIFEST has no mutant | Skipped that check by hand | `a_manifest_that_is_cut_short_or_has_bad_bytes_costs_no_snapshot_or_table_unnoticed` caught it. We added no mutant, since the random histories do not catch it |
| `store_crcs` took any unreadable value for corrupt | It now accepts only a failed checksum | Its tests pass |
| Every history of `all_rows_are_the_donors` begins with 2,000 overwrites | Added `a_few_differing_rows_are_found` beside it | It passes, and requires a copy exactly if one row is of another history |
| A value of state format 2 that was damaged everywhere had no test | Added one that is expected to fail | It fails as expected |

We did not look at the throttle's test, a fetch of 400,000 files, or a donor that hangs up on a silent receiver.

**A raw `backup --local` at 650 KiB/s** was not reproduced, and we only read the code. It copies one file at a time, and syncs each before it asks for the next. Many small files on a busy disk could explain the rate.
