# A revocation deleted a row that was known to differ

**Found by** the tester of the fixes of rows, as a lead.

**How it showed** A follower knew that a key's row differs, and its leader did not. It refused a delete of that key, but passed on the revocation of the key's lease.

**Cause** The follower checks the keys that a request names, and a revocation names none.

**Fix** While any row differs, it first reads the lease's keys. If they cannot be listed, it refuses until `upgrade finish`, after which every leader hears of a difference itself.

**Test** `a_follower_passes_on_no_revocation_of_a_lease_whose_key_it_knows_to_differ`, which failed before the fix.

**Cost** Two reads for each revocation during the alarm. A leader of version 0.1 still lets such a lease expire.
