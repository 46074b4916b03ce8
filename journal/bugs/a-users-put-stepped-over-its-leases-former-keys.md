# A user's put stepped over every key that its lease once had

**How it showed.** A user put 200,000 keys with one lease, and deleted them. Each later put with that lease, and each renewal, took 70 ms or more.

**Cause.** Those calls need the right to all of the lease's keys. The search for the first attachment stepped over the tombstones of all earlier ones, although the user had the right to those anyway.

**Fix.** The first four scans cover only the gaps between the user's permissions. The quickest of eight such puts now took 1.5 ms, on a busy machine.

**Tests.** `the_keys_that_a_user_may_attach_are_not_scanned_for_its_rights`, and `a_lease_may_be_used_only_if_all_its_keys_may_however_many_permissions_lie_between`.

**Cost.** Up to four more seeks for a user with several permissions. Tombstones under its fifth and later ranges are still stepped over.
