# An empty new password let anybody log in

**Found by** a tester of rights and certificates.

**Cases.** `empty-new-password-opens-user`.

**How it showed.** A script passed an unset variable to `etcdctl user passwd root`, and anybody could then log in as root.

**Cause.** The empty string was hashed like any other.

**Fix.** `UserAdd` and `UserChangePassword` refuse an empty password. One that was set earlier no longer logs in.

**Test.** The case, and `an_empty_password_cannot_be_set`.

**Cost.** Unlike etcd, `UserAdd` needs either a password or `no_password`.
