# A node that replayed its log took users for off

**Found by** a tester of rights and certificates.

**Cases.** `rebuild-shows-keys-to-anybody`, `learner-shows-keys-to-anybody`, `new-disk-refuses-serializable-read`.

**How it showed.** A client without a user watched old keys on a new learner, and on a node that rebuilt its state. A new disk refused a user's serializable reads.

**Cause.** Each caller asked the store's policy, which is empty until the replay reaches `auth enable`.

**Fix.** `Backend::users` answers off, on or unknown. Unless it says off, a new watch waits for the present policy, and a user's serializable read is confirmed.

**Test.** The cases, and `an_empty_policy_means_off_only_without_a_mark_or_a_leader_that_is_ahead`.

**Cost.** Even without users, a new watch needs a majority on a node that has a leader and has not replayed its log.
