# The deepest delete and a connection's second backup were not audited

**Cases** `nested-delete-is-not-audited`, `second-snapshot-is-not-audited`

**Found by** a tester of the clients.

**How it showed** 1,200 keys went without a line, in a transaction of 49 levels. Of two users who took snapshots on one connection, only the first was named.

**Cause** That reply was too deep for the decoder, and a failure counted as no keys. Backups were logged once for each connection.

**Fix** Each level is decoded by itself, and a reply that cannot be read is logged. So is every snapshot, every checkpoint, and each user's first call of a backup on a connection.
The Rust client could not decode a reply of over 47 levels either, and lost all its open writes with it. It now refuses such a transaction.

**Tests** `the_keys_of_the_deepest_transaction_are_counted`, `each_user_of_a_shared_connection_is_new_to_its_backups_once`, `the_reply_to_the_deepest_transaction_that_is_sent_can_be_decoded`

**Cost** A backup may have several lines.
