# A state that had not opened was given up too soon

**Cases** None in the repository. A review of [the fix for passing errors](a-passing-read-error-stopped-the-cluster.md) found these.

**How it showed**
1. A value had rotted on A and B, and C got `EIO` on its list of blob files as it started. C said that it lacked the value, installed a state
   without it, and deleted `state/damaged`, which had the last copy.
2. Once the log had rebuilt a few entries, an intact `state/damaged` was never tried again. A second error moved it to where `recover` does not look.
3. `recover --rejoin` left `state/damaged` in place if there was no other database, and the next start brought it back.

**Cause** Each of these steps assumed that `state/damaged` held nothing more than the state that followed it.

**Fix** A kept value or list that gives an I/O error is answered as unreadable. `state/damaged` is tried at each start, and is used if it is
ahead. It is deleted only if the state has reached it, and, should its list be corrupt, lacks no value. Otherwise it is set aside once the
node has caught up. `--rejoin` sets it aside too.

**Tests** All were seen to fail without the fix: `a_kept_value_that_cannot_be_read_for_now_is_not_lost`,
`a_damaged_state_that_may_have_a_lost_value_is_set_aside_and_not_deleted`,
`a_state_that_did_not_open_is_tried_again_while_it_is_ahead_of_its_replacement` and `a_damaged_state_is_set_aside_although_no_state_has_taken_its_place`.

**Cost** None.
