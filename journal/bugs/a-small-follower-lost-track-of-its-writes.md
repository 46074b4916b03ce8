# A follower with small buffers lost track of its writes when the leader was lost

**Found by** [a run at scale](../runs/starved-leader-loss-and-restart.md#the-loss-of-a-leader) before version 0.1, which guessed the cause. A developer repeated it.

**How it showed.** In seed 850103 of `tidemark-faults run --scenario leader-loss --rate 1000 --sizes churn`, a paused leader made 96 writes at the other nodes end as `UNKNOWN`. No answer was wrong.

**Cause.** A follower searches the committed entries in its memory for the receipts of its writes. It dropped written entries from there whether or not they had committed, and a leader's backlog can be larger than that memory.
After one such entry, no open write could be traced. That went unnoticed for as long as the leader answered.

**Fix.** Entries stay until the core has been given them as committed, for up to twice a leader's backlog more. Beyond that, `UNKNOWN` remains, as the manual says.

**Test.** `a_follower_finds_its_receipt_although_it_keeps_no_committed_entry_in_memory` was written first, and failed with the same words. The seeds 850103 to 850105 then passed 43 losses, in one run each, on a machine that was at least as busy.
We did not repeat the earlier runs on one and two cores.

**Cost.** Up to 1/32 of `--memory-limit` more, while commits lag.
