# Finishing the upgrade from version 0.1 ends all logins

**Found by** a tester of the fixes.

**How it showed.** After `upgrade finish`, a new token was refused, and so was a waiting `Lock`. `etcdctl lock` and `etcdctl watch` went on.

**Cause.** The stored hashes are [replaced by verifiers](a-backup-held-the-key-of-tokens.md), and were the keys of the tokens.

**Fix.** All of a user's tokens of one hour are equal, so only 27 can be valid. The entry that replaces a hash stores their fingerprints, which recognise a token and do not reveal it. To keep the old key for a day would have left it in that day's backups.

**Test.** `a_replaced_hash_keeps_its_password_and_its_live_tokens_but_makes_no_others`, and `finished-upgrade-logs-clients-out`, which needs version 0.1 in `RELEASED_BINARY`.

**Undone at cluster version 12.** The reader of an old backup can make those tokens too, so [they now end](../decisions/382-old-hashes-admit-nobody.md) when that version begins. `etcdctl-outlasts-its-old-password` requires that `etcdctl` goes on.

**Cost.** 432 bytes for each user, until its password changes. A login that only its own connection has kept alive beyond a day still ends.
