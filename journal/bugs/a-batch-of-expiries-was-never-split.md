# A batch of expiries that did not fit an entry was sent for ever

## How it showed

In seed 20,000,005,879 of the simulator, 53 leases never ended. A loss had restarted them all, so they fell due together.

## The cause

The leader split a batch only if it was refused as too costly. This one was refused as too large for an entry, which counted as a passing failure, so every round sent the same batch again.

We could not make a server do that. A batch may have 1 MiB of keys, and its entry has each twice, which can exceed the 1.94 MiB of an entry. But the limit of 512 KiB on a write's reads refuses it first, as too costly:
300 leases with keys of 10,300 bytes all ended on a real node. The simulator's entries have 1,500 bytes in some seeds.

## The fix

Both refusals split the batch, so no lease depends on how those two limits compare. The sweep of hidden rows bounds its batches to 32 KiB, and needs no such rule.

## The test

`a_batch_that_does_not_fit_an_entry_is_split_until_each_lease_is_closed_alone`, and that seed now heals.
