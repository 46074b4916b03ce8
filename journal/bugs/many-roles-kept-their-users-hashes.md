# Users with many roles kept their hashes after an upgrade

**Found by** a tester of the operator's tools, as a lead, and then shown by `many-roles-keep-their-users-hashes`.

**How it showed.** 128 users had 17 KB of role names each. After `upgrade finish`, no hash was replaced, so every backup still logged in.

**Cause.** One entry rewrote 128 rows whatever their size, and the leader repeated that refused write for ever.

**Fix.** It rewrites at most 256 KiB.

**Test.** `hashes_are_replaced_although_their_users_have_more_roles_than_one_entry_holds`, and the case above, which fails without the fix.
