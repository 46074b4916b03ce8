# A rescue undid a large delete without saying so

**How it showed** In a test, the block with the row of an unswept [large delete](../decisions/158-hide-and-sweep.md) was damaged, and there was no log. All 300 deleted keys were back, and the rescue named no missing span.
Only the new cluster's `possible_loss` showed that anything could be wrong.

**Cause** A missing span was made only for a gap among the clients' keys. The row that hides keys lies elsewhere, and is all that says which they are.

**Fix** A first fix only made `tidemark recover` warn. Now the row is taken from whatever still has it, and otherwise its loss needs consent.

- Each table repeats its own records of large deletes in a property (`store/src/rocks/label.rs`), which a rescue reads in place of a bad block. The log fills the gap as before.
- If the table's copy is unreadable too, and the log does not go back to the first entry, the rescue names one more missing span. It has all keys, and says that only deleted ones can be wrong.
  `KeySpan::all_of` makes the spans for `recover`, `backup`, `verify` and `restore`.
- `restore` now needs `--missing-spans`, as `recover` does. `backup --local` needs no consent, since it gives nothing up and its node may not last. It names the spans and that flag, and says when the users were dropped.
- If the record of the progress is lost, the rows of all tables now bound it. The row of a delete from beyond that bound could have hidden a new cluster's first writes.

We did not give each table a list of all open deletes, which would survive the loss of a whole older table. A table that is written during a flush or a transfer could then list those of a state that never became durable.

**Tests** `no_bad_block_brings_back_hidden_keys_or_leaves_a_clear_that_hides_later_writes`, `hidden_keys_that_are_back_with_a_lost_table_are_named_by_the_rescue_and_by_its_backup`, `a_rescue_keeps_all_users_or_admits_only_the_operator`
