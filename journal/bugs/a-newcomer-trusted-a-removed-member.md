# A new member took a removed one for a present one

**Cases.** `newcomer-trusts-removed`.

**How it showed.** With wildcard certificates that carry their members' names, the removed n3 called the new n4 as n1, and read a value that was written after its removal.

**Cause.** Each disk knew only the names that it had seen itself, so n4 did not know that the certificate was issued to another member.

**Fix.** The membership carries the former names. [What remains](../../docs/operating.md#a-removed-members-certificate) is documented, with the way to revoke a certificate.

**Tests.** `a_new_member_knows_the_name_of_one_that_was_removed_before_it_came`, which was not run without the fix. The case failed before it.

**Cost.** A membership, and so each status, grows by the former names, up to 8 KiB. Earlier builds ignore the stored field.
