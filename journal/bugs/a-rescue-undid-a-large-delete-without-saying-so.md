# A rescue undid a large delete without saying so

**How it showed** In a test, the block with the row of an unswept [large delete](../decisions/158-hide-and-sweep.md) was damaged, and there was no log. All 300 deleted keys were back, and the rescue named no missing span.
Only the new cluster's `possible_loss` showed that anything could be wrong.

**Cause** A missing span was made only for a gap among the clients' keys. The row that hides keys lies elsewhere, and is all that says which they are.

**Fix** `tidemark recover` warns of this whenever a gap may hold such a row (`may_undo_a_delete` in `store/src/readable.rs`).

**Test** `a_rescue_says_so_whenever_it_brings_back_hidden_keys`

**Still open** The keys still come back, unless the log has the delete or a step of its sweep. `backup --local` does not warn.
