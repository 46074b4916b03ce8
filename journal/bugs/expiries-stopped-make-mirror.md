# Leases that expired together stopped `make-mirror`

**Found by** the tester of clients, in `expiries-stop-make-mirror`.

**How it showed** Forty leases of ten keys ended at one revision. `etcdctl make-mirror` copies a revision as one transaction, and exited with "too many operations".

**Cause** One entry ended up to 100 leases, whatever their keys.

**Fix** Leases share an entry only up to 128 keys and 1 MiB. The second bound is for a find of the tester of the API: 100 holds of 64 KB made one message of `prev_kv`s, which a client with gRPC's default limit could never read. A revision for each lease, as in etcd, would make a hundred times as many entries.

**Test** `leases_end_together_only_if_one_transaction_could_delete_their_keys`.

**Cost** Leases with several keys each take more entries to end.
