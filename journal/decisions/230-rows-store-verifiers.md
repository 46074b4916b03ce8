# 230. A user's row stores a verifier

**Problem.** Tokens were signed with the stored hash of the password, so [a backup logged in](../bugs/a-backup-held-the-key-of-tokens.md).
A login must still write nothing, work at every node and without a majority, and survive a restore.

| Option | Verdict |
|---|---|
| A secret of the cluster | In the state it is in every backup. Outside it, operators must hand it to each node |
| A key pair derived from bcrypt's output | The strongest. But tokens are checked wherever requests are evaluated, so it needs a cache, and forged tokens would each cost a signature check there |
| SCRAM's proof (RFC 5802): the token hides a secret, and the row has its digest | Chosen. It adds one round of SHA-256, needs no cache, and keeps the token's layout |

Only the last was built, and none was measured.

**What it leaves.** As with SCRAM, the row together with any token of the same password reveals the secret. Neither does alone.

**Existing passwords.** A verifier follows from the hash, so the leader converts the rows without the passwords. For the same reason an
earlier backup still logs in until the password is set again.
