# The Rust client stopped logging in, or never stopped

**Cases** `rust-client-never-logs-in-after-auth-enable`, `rust-client-never-logs-in-at-a-new-disk`

**Found by** a tester of the clients.

**How it showed** With a certificate and a password, it was denied until it restarted, or ran as the certificate's user. With an old password, 20 idle clients kept `etcdctl` from logging in 5 times of 6.

**Cause** It remembered "authentication is not enabled" until a node said "user name is empty", which no client with a certificate hears. A node without a state said that users are off. A failed login was repeated twice a second at every node.

**Fix** While users are off, its stream shows a placeholder token, which is refused once they are on. Logging in again at a denial would not have done, since the certificate's user may have the right.
A node without a state answers `UNAVAILABLE`. The pause after a failed login doubles from 0.5 to 30 s, and an idle client tries no refused password again.

**Tests** `the_client_acts_as_the_user_of_its_password_once_users_are_turned_on`, `an_empty_node_sends_every_call_elsewhere`, `a_stream_repeats_a_login_that_was_refused_or_ignored_ever_more_rarely`

**Cost** A client notices up to 30 s late that its password has become right. At a node of an earlier release, the placeholder makes serializable reads linearizable.
