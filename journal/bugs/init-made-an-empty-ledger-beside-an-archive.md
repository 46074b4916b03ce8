# `init` made an empty ledger beside the first cluster's archive

**Found by** a tester of the claims that no fix is possible. The guarantees listed it as undetectable.

**How it showed.** Three new machines started without their volumes, and a script ran `init`. The new cluster sold an archived slot again, while its own alarm said that the archive belonged to another cluster.

**Cause.** Nothing looked at the archive before a cluster was created.

**Fix.** The member that `init` asks first reads its archive's newest manifest. If that is some cluster's, the request counts as `--from-seed`, so an empty cluster is refused and a restore goes on.
It looks again four times a second while `init` waits. Our first version looked once, and the tester of this fix mounted the archive afterwards (`init-looks-at-the-archive-only-once`).

**Tests.** `init_makes_no_empty_cluster_beside_the_archive_of_another`, and the case `evidence-archive-beside-a-second-init`.

**Cost.** One read of the archive, or 5 s if it does not answer. An archive that cannot be read within that time, or not with this key, stops nothing. To start afresh, an operator must give another URL or empty the archive.
