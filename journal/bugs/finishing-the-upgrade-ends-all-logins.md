# Finishing the upgrade from version 0.1 ends all logins

**Found by** a tester of the fixes.

**How it showed.** After `upgrade finish`, a new token was refused, and so was a waiting `Lock`. `etcdctl lock` and `etcdctl watch` went on.

**Cause.** The stored hashes are [replaced by verifiers](a-backup-held-the-key-of-tokens.md), and were the keys of the tokens.

**Fix.** None; it is open. Accepting the old tokens would also accept those made from a backup, which is worse. The steps of the upgrade say to restart clients that never log in again.

**Test.** `finished-upgrade-logs-clients-out`, which fails. It needs version 0.1 in `RELEASED_BINARY`.

**Cost.** It happens once for each cluster.
