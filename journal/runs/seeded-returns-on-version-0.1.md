# The seeded test of returns, on version 0.1

The verdicts are model-labelled. `all_rows_are_the_donors` must catch [the rows that a return missed](../bugs/a-return-missed-changed-rows.md).
We copied `tests/transfer/returns.rs` into a checkout of e78b4e9b, made `shared_records_in` visible to it, and ran its eight seeds at a load of 50 to 95 on 32 cores.

| The test | Runs that caught it | Seeds that did |
|---|---|---|
| As it was | 7 of 10 | Only seed 0 |
| It begins with overwrites under open views, and rehearses a return after each such step. Flushes start no compactions after a merge | 10 of 10 | Two to five, by chance |
| Those first overwrites cover 2,000 keys instead of 400 | 30 of 30 | Three to six, by chance |
| The donor's old tables are 3.5 times as large as the receiver's | 30 of 30 | Always 0, 1, 3, 4, 5 and 6 |

The old test returned only at its end, when most histories had compacted the two versions away. We first blamed background compactions for the rest, but the tables had the same levels in runs that passed and failed.
What differed was whether the first table had 183 or 185 rows. The likely cause is the database's random id, which each waypoint held as a varint. Where the two nodes' tables end just apart, version 0.1 compares nearly all rows.

Each seed still draws its earlier steps, and ends with the same checks. Seeds 2 and 7 have forked histories, and never catch it.
