# Whoever read a backup could make a token for root

**Found by** a tester of the known issues.

**How it showed.** A token that was computed from the files of a backup wrote as root (`backup-holds-the-token-key`).

**Cause.** The stored hash of the password was the key of the token's MAC.

**Fix.** From cluster version 11 a row stores only a verifier, and the leader replaces the earlier hashes. See [decision 230](../decisions/230-rows-store-verifiers.md).

**Test.** `no_file_holds_the_hash_of_a_password` and `a_verifier_checks_a_token_and_makes_none`.

**Cost.** One more round of SHA-256 for each check. All tokens end once, just after `upgrade finish`. Earlier backups, and files that have not been compacted or trimmed since, log in until the password is set again.

**Second fix.** Old files and backups kept the hashes. From cluster version 12 [those admit nobody](../decisions/382-old-hashes-admit-nobody.md), as `old-hash-admits-nobody` and the tests in `upgrade/passwords.rs` show.
