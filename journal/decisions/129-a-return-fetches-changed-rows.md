# A return fetches the rows that changed

## The problem

A node behind the log fetched only the values that it lacked, but listed every slot, copied all tables and checked them on one thread.
With 220 million rows it fetched 11.2 GB for 0.17 GB that it had missed. At 1.2 billion keys that would be 62 GB and 24 minutes.

## The design

[The ledger's page](../../docs/ledger.md#state-transfer) describes it.
