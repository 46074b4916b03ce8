# A test cluster captured a replaced disk

**Found by** the developer who restored the later steps of the cases about test clusters: `staging-captures-an-empty-disk`.

**How it showed.** Copies of three disks ran as a test cluster, and added a member that could reach production. A replaced disk of production joined that member, and served the test cluster's rows to its clients.

**Cause.** An empty disk joined the first caller that had admitted it. The nodes in its settings were serving, and knew no such member.

**Fix.** It joins a caller that its settings do not name only after 1.5 s, and not while those that they do name have a leader or a majority without the caller.
The first fix needed a leader, and a tester got past it with a power cut. If fewer answer, the disk sees what it would if they had been removed, and still joins.

**Test.** `an_empty_disk_joins_no_caller_that_its_own_cluster_does_not_know`, which fails with the mutant `JoinAnyCaller`. The model has no settings.

## During an outage

With the real members down, nobody objected: `staging-captures-a-disk-in-an-outage`. A caller must now be [known to the settings, the machine's record or one of their members](../decisions/350-a-machine-remembers-its-cluster.md).
`an_empty_disk_joins_no_test_cluster_while_its_own_is_down` fails with the mutant `JoinUnopposedCaller`.
