# One flipped bit made a salvage skip the rest of its batch

**How it showed.** A reviewer flipped a bit in entry 12 of three synced batches of ten. The salvage gave entries 1 to 11 and 21 to 30, although 12 could be corrected and 13 to 20 were intact.

**Cause.** Behind a bad record, the search first tried the start of the next block, where the next batch begins.

**Fix.** It takes the record at the next block only if none begins before it.

**Tests.** `one_flipped_bit_hides_no_entry_of_its_batch` fails without the fix.

**Cost.** None.
