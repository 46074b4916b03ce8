# 210. Refuse the keys of missing spans

**Problem** A rescue named the spans in which it had lost rows, and left it to the operator to keep the application away. A tester bought a sold ticket there.

| Option | Verdict |
|---|---|
| Fail the store's scans in a span | Deletes, sweeps and the ends of leases read those rows too. They would stop, and the operator could not enter the keys again |
| A file on each node | It would not reach new disks or backups, and a release would have to visit every node |
| Release with `etcdctl alarm disarm` | Scripts run that for full disks |
| One row in the policy, by which every request is already judged | **Chosen.** Transfers, backups and the sequencer need nothing new |

Only the last was built. Its cost on other requests is one test for an empty list, which was not measured.

The seed writes the row with the new cluster's first membership. Version 0.1 would ignore the row and sell, so such a seed always makes a cluster of version 11.

A status needs no right, and promises to show no keys. So it only counts the spans, and `release-spans` names them to the operator.

**Limit** If a second rescue cannot read that very row, the spans of the first are forgotten.
