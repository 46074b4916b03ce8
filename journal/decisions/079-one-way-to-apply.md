# 79. One function says what an entry writes, and a row belongs to a table

## The problem

The store, a mend, a rescue and the state in memory each applied entries with code of their own, and [they had drifted](../bugs/a-rescue-dropped-a-record.md).
Leases, users, compaction and large deletes each need new records. Each would have had to be added in five places, and nothing would have shown a missed one until a disaster.

## The options

| For the new records | For | Against |
|---|---|---|
| Reserved keys among the clients' | No new type | etcd allows any key, so a stored one may collide. Every range and watch must filter them out |
| A column family for each | Its own options | Snapshots, transfers and our reader of damaged tables know only one. They must all be flushed atomically |
| A prefix for each table, in the one map | Whatever copies records needs no change | The tables share blocks and options |

| For a row of another table | For | Against |
|---|---|---|
| Its bare value | About 8 bytes less | A rescue whose log has a bad entry cannot tell whether the row or the log is later |
| A key's encoding, with the value always inline | One decoder. The row has its entry's index, which a large delete and a password need anyway | Two of its numbers are always 0 |

None of the losers was built.

## What we chose

A prefix, and a key's encoding. The clients' keys keep the prefix `k`, so no stored row changes. `writes_of` gives four kinds of blind write: a row, a blob that is now garbage, a membership and
a term's opening. Every user matches all four by name, so a fifth does not compile until each has decided what to do with it. The running hash advances only by those writes.

A rescue copies every record unless it has a reason not to. It fills gaps in any table from the log. It does not fill in the membership or the opening, because those help to show whose state it is.

## What is left

A rescue names missing spans only for the clients' keys. It records the gaps in other tables, and reports every revision as possibly lost. What a lost lease or user means is for those features to decide.
