# `init` overlooked a live cluster whose names it reused

**Cases.** `init-beside-live-cluster`.

**How it showed.** A backup was restored on n1, beside new machines called n2 and n3. The real n2 and n3 were serving. `init` succeeded, and they halted.

**Cause.** n1 refused their calls as those of copies, so the replica never heard that their cluster had a leader.

**Fix.** A hello says whether its sender's cluster has a leader. A node without a cluster that refuses such a caller says so in its status, and holds up `init` for as long as the calls go on.

**Tests.** `no_cluster_is_made_from_a_seed_beside_a_live_one_whose_calls_it_refuses`, which was seen to fail with its mutant. The case failed before the fix.

**Cost.** The hello has a new field.
