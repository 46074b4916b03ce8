# With every voter's disk lost and a removed member still up, no node named a remedy

**Cases.** The simulator's seeds 4272 and 9464, once a reviewer had taken an excuse out of its check.

**How it showed.** The empty disks told the operator to see the caller's status. The caller had been removed, and advised `etcdctl member add`, which nobody could serve.

**Cause.** An empty disk left all advice to the member that had called it.

**Fix.** It also names the runbook's "After a disaster", for the case that the voters' disks are all lost.

**Test.** `random_runs_…` has seed 4272, and its check of a stuck cluster now requires that remedy.

**Cost.** None.
