# Patroni and Node's client lost their locks after a day

**Found by** a tester of stock clients.

**How it showed.** With a password, Patroni 3.0 shut its primary down once its login was a day old, without any fault (`patroni-stops-after-a-day`).
Node's `etcd3` lost its election, if it had reconnected before (`node-client-loses-its-lease-after-a-day`).

**Cause.** A renewal needed an unexpired token. etcd 3.4 asks for none, so neither client logs in again when a renewal is refused.

Both cases pass with version 0.1, so this was a regression of [the fix that made tokens expire](a-token-never-expired-on-its-connection.md).
By its source, version 0.1 refused the same token on a new connection, so there it took a reconnection after the first day.

**Fix.** `LeaseKeepAlive` ignores the expiry, and its stream no longer ends with it. The state still checks the token and the right at each renewal. So a deleted user, a changed password and a revoked right renew nothing.

We did not bring back the rule of version 0.1, which fails at the first reconnection. Nor did we follow etcd, since a renewal is promised to need the right to the lease's keys.

**Test.** The two cases, `expired-token-only-renews`, and `an_expired_token_counts_for_renewals_and_for_no_call_beside_them`.

**Cost.** A stolen token can keep its user's leases alive, and hold connections, until the password changes. It can read and write no key.
Renewals share an entry only if their tokens are equal, and a user can now have more than a day's tokens in use.

**What is left.** These clients do not log in again when their token ends for another reason. One is a new password, which must end it.
The other is `upgrade finish` from version 0.1, which [keeps only the unexpired tokens](finishing-the-upgrade-ends-all-logins.md). We have read that in the source, and have not run it with these clients.

A tester of this fix found one more trigger, which version 0.1 has too. Turning users off and on ends every token, so Node's client loses its lease (`node-client-loses-its-lease-when-users-return`). It is told so. We tried no fix.
