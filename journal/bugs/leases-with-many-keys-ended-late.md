# Leases with many keys ended late if they expired together

**Found by** the tester of the fixes of leases, as a lead: about three times as late as in version 0.1.

**Cause** Since leases [share an entry only up to 128 keys](expiries-stopped-make-mirror.md), a larger batch is refused and split. But each success made the next batch one longer, so most attempts were wasted.

**Fix** Each answer says how many such leases would have fitted, and batches grow no further.

**Test** `batches_do_not_outgrow_what_may_share_an_entry`, written with the fix. In single runs on a busy machine, the last of 1,000 leases of 100 keys ended 0.61 s after its TTL in version 0.1, and 0.78 s before the fix. After it, the last of 2,500 ended after 0.40 s.
That did not repeat the factor of three. Leases of 500 keys are closed first and end one by one, which the fix does not change: 200 of them took 0.89 s, against 0.64 s in version 0.1.

**Cost** None.
