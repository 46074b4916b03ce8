# A role of many users could not be deleted

**Found by** the check of [the accounts of version 0.1](../accounts-of-version-0.1.md).

**How it showed** `RoleDelete` failed with "changes too much for one log entry" (`role-of-many-users-cannot-be-deleted`).

**Cause** Its entry rewrites the row of each of the role's users, or they would have any later role of that name.

**Fix** After that refusal, the node revokes the role from 64 users at a time, as the caller, until the deletion fits. Every step is an ordinary change, so no format changes.
Leaving the name in the users' rows would have kept the deletion atomic, but would only move the large write to the next `RoleAdd` of that name.

**Tests** The case, and `a_role_is_deleted_although_the_rows_of_its_users_exceed_an_entry`.

**Cost** Such a deletion is not atomic. If it fails midway, it ends as `UNKNOWN`, and can be repeated.
