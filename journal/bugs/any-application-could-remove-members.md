# Any application's certificate could remove four members of five

**Cases.** `application-removes-members`.

**How it showed.** With client certificates required, an ordinary one shrank five members to one.

**Cause.** Whoever could connect could call every method.

**Fix.** Where client certificates are required, changing members, moving the leader, `init` and backups need one that carries the name `tidemark-operator`.

**Tests.** `tls::only_an_operators_certificate_changes_the_cluster_or_takes_a_backup` fails without the fix.

**Cost.** An operator of such a cluster must [issue that certificate](../../docs/operating.md#the-operators-certificate) before the upgrade, or scheduled backups fail.
