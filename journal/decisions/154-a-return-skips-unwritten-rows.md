# 154. A return compares only the keys that were written

## The problem

A return [sent only what was missed](129-a-return-fetches-changed-rows.md), but both ends read all their rows. That took 29 s for 118 million.

## The options

Each figure is one run of `sparse-state --sizes 200GB --disks memory --cases return,scattered --rate 10000`, in which the node missed 60 MB. The second is with writes to old keys.

| Option | Level after, s | Verdict |
|---|---|---|
| A hash of all rows that each entry updates | | Applying would need every replaced row, and each mend and rescue a recount. Not built |
| A hash for each table | | A row hides those in lower levels, so the sums do not add up. Not built |
| Skip ranges in which neither end has written | 29.1, 28.5 | We had guessed that the load's keys lie together. They are hashed, so 20,000 of them touched every range |
| **List the written keys from the newer tables, and look up only those** | 5.3, 5.6 | Chosen |
| Also leave the old `.slots` files unread | | The random transfers then installed a state with a bad slot. Not timed |

[The ledger's page](../../docs/design.md#catching-up) has the design. With 180 million rows and 40,000 blob files, a return took 10.8 s on a busy host.

## What is left

- The `.slots` files are most of the remaining time. With 1.2 billion values they take 29 GB, or 36 s at the default rate.
- A return no longer notices a bad block, or a row that went wrong in memory, among the rows that it skips.
- Where compaction has replaced the old tables, all rows are still read. No run was long enough for that, or had millions of missed keys.
