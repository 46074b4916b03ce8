# A backup was taken from a rehearsal

**Found by** a tester of the operator's tools.

**How it showed** `--endpoints` listed production and one node of a rehearsal. `tidemark backup` called its result verified, and that held 50 of 80 sales.

**Cause** It chose the follower with the highest applied index, and compared no cluster ids. A recovered cluster's indexes come from the time of day, so it always won.
`upgrade finish` and `import` chose their nodes as blindly, and `vouch` listed the processes of both. `status` took the rehearsal's leader for production's.

**Fix** One check refuses endpoints that show more than one ledger. A seed counts as one, although it reports no cluster id. `status` judges each cluster by itself. `init` already refused any node that has a cluster.
A backup names its node and its cluster. Each of its requests carries the cluster's id too, since a balancer may pass it to a rehearsal's node of the same name.

**Cost** A backup job fails while it lists a node of another cluster, even a halted one. If only the rehearsal answers, nothing shows that another cluster was meant.

**Tests** `no_command_takes_a_rehearsal_among_its_endpoints_for_the_cluster`, `backup-takes-a-rehearsal`
