# A rescue turned users off

**Found by** a tester of the known issues.

**How it showed** The `MANIFEST` and the table with the users were zeroed. After `recover`, a client without a login read and wrote every key.

**Cause** The sign that users had been on was written once for each start, into the very table that had the users. A rescue that found no sign took them for off.

**Fix** Every batch of writes carries the sign while users are on. A rescue also locks the cluster if the log's tail changes users, or if it cannot learn some table's first key, which is where the sign would be. That covers tables of version 0.1, unless the file is gone altogether.

**Cost** One empty record for each batch. With users on, a table that cannot be read at all gives a span that begins at the first key. A cluster without users is locked too if it loses both its `MANIFEST` and the start of a table.

**Tests** `users_stay_on_although_their_table_is_lost_with_the_manifest`, `rescue-opens-the-cluster`
