# 371. A successor's revisions count from its lineage's creation

**Problem.** After a restore, revisions began at the time of day in microseconds, which has 16 digits. Lua's cjson writes 14, so a gateway such as APISIX could never name a revision again. The jump must still exceed every revision of the lost cluster, and a later successor must begin higher than an earlier one.

| Option | Outcome |
|---|---|
| Count from the seed's last write | A later restore of an older backup begins lower, so the fence would halt the wrong cluster |
| Count from a constant, such as 2026 | It has 15 digits from March 2029, for every cluster |
| Keep the creation in a row that the first leader writes | A seed from before that row would jump further than later ones |
| **Keep it in the first membership** | Every state and every identity of the lineage has it. Chosen |

The *epoch* lies 10^12 µs, or 11.6 days, before the creation. Without that head start, a clock that was an hour ahead at the creation would put a restore on the first day among the old revisions. If the clock was over 5.8 days ahead, a first cluster's successors count from 1970 until the time has caught up.

We first kept comparing first indexes in the fence. A seed that has lost its membership has no epoch, and would then have prevailed over every later successor. So a lineage carries its epoch, and the fence compares the sums.

**Limits.** Revisions have 15 digits again if the restore comes over 3.1 years after the creation. A lineage from before cluster version 12 has no epoch, and keeps the old jump. A successor with an epoch begins below an earlier one without, and its `possible_loss` misses that one's writes. So the epoch is dropped if the creating machine's record is of such a one. On a new machine nothing shows it, which is the price of small revisions: counting from 1970 had no such case.
A first cluster that was created under a clock months ahead could also have reached 5 × 10^11 writes by the time at which its successors begin there.

**Tests.** `revisions_rise_from_seed_to_seed_and_keep_to_14_digits`, and those of `replica/src/saved/seed.rs`.
