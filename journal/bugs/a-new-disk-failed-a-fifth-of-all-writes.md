# A node on a new disk failed a fifth of all writes

**How it showed.** While one of five disks was replaced, 239 of Vault's 1,196 writes failed. None did on etcd.

**Cause.** The node accepted connections and refused every call until it had caught up. etcd's Go client takes turns among the nodes that accept its connection, and never resends a write.

**Fix.** The node [passes calls to the leader](../decisions/086-a-new-disk-passes-calls-on.md) once a committed membership names it. Before that it does not complete a balancer's handshake.

**Tests.** `a_new_disk_passes_calls_to_the_leader_while_it_fetches_the_state` and `the_go_client_avoids_a_new_disk_that_its_cluster_has_not_admitted`. The simulator has the scenarios in
`new_disks.rs`, and the mutants `ReadNewDisksState` and `ResendUntraceableWrite`.

**Cost.** If the leader dies, the writes under way through that node are `UNKNOWN`. `etcdctl` times out on a node that has not been admitted, where it used to print the reason.
