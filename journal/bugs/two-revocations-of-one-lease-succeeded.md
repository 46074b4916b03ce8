# Two revocations of one lease succeeded

**Found by** the tester of the fixes of leases.

**How it showed** Two racing calls of `LeaseRevoke` for one large lease were both answered with success.

**Cause** A large lease is closed first if its end is contended, or does not fit an entry. A call that found it closed helped to delete its keys, and took that for its own success.

**Fix** `Close` and `Revoke` say whether they found the lease closed. Such a call still waits until the keys are gone, and then gets "lease not found".
A leader of version 0.1 does not say that, so under it both can still succeed.

**Tests** `of_racing_revocations_of_a_busy_lease_only_one_succeeds`, which failed before the fix, and `only_one_command_finds_a_lease_open_and_ends_it`.

**Cost** None.

**Closed since.** [Version 0.1 no longer runs beside this one](../decisions/330-version-0-1-no-longer-runs-beside-us.md), so every leader says whether it found the lease closed.
