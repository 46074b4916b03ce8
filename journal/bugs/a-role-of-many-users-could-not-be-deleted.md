# A role of many users could not be deleted

**Found by** the check of [the accounts of version 0.1](../accounts-of-version-0.1.md).

**How it showed** `RoleDelete` failed with "changes too much for one log entry" (`role-of-many-users-cannot-be-deleted`).

**Cause** Its entry rewrites the row of each of the role's users, or they would have any later role of that name.

**Fix** After that refusal, the node revokes the role from 64 users at a time, as the caller, until the deletion fits. Every step is an ordinary change, so no format changes.
Leaving the name in the users' rows would have kept the deletion atomic, but would only move the large write to the next `RoleAdd` of that name.

**Tests** The case, and `a_role_is_deleted_although_the_rows_of_its_users_exceed_an_entry`.

**Cost** Such a deletion is not atomic. If it fails midway, it ends as `UNKNOWN`, and can be repeated.

## The steps went on without their client

**Found by** a reader of that fix, and reproduced by a developer. Version 0.1 does not have it.

**How it showed** A client cancelled the deletion, deleted the role with a second call, and created it again. The first call then deleted the new role (`given-up-deletion-takes-the-new-role`).

**Cause** A handler runs on after its call is cancelled, which does no harm to one that makes a single write.

**Fix** No step begins once the client has gone. A call that is still open can delete the new role, and so can a last step that is under way. Both are true of an atomic deletion that arrives late.
We did not make each step conditional on the count of changes, because any unrelated change of a user would then end the deletion.

**Tests** The case, and `a_role_is_neither_revoked_nor_deleted_once_the_client_has_gone`.

**Cost** A client with a short deadline has to repeat the deletion until it succeeds.

A tester of that fix found that the steps ignored the call's deadline, if its cancellation was lost. They now end there too. `timed-out-deletion-takes-the-new-role` failed 3 of 3 runs before, and passes. No lower test shows it.
