# A rescue locked a cluster that never had users

**How it showed** A state without users was rescued from one bad block, and then refused every read for lack of a user's name. Only an operator's certificate would have got in, which such a cluster need not have.

**Cause** If a gap may hold users, the rescue looks for the row that turns them on. It did so with `Records::find`, which was written for keys of one byte, and compared no more. Any lease, attachment or setting passed for that row.

**Fix** `find` compares the whole key.

**Test** `a_rescue_does_not_take_the_rows_of_leases_for_a_sign_of_users`
