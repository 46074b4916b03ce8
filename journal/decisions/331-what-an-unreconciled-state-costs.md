# What an unreconciled state costs

[A state of version 11 is not trusted](330-version-0-1-no-longer-runs-beside-us.md) until it has been compared with every member's. Its author had not measured that, and it made an ordinary roll harmful in two ways.
We rolled five nodes with three million keys from `5eeee02e`, on 32 cores under a load average of about 150.

## Every page of a list scanned to the end

| A page of 500 keys | Time |
|---|---|
| Before the roll | 9 ms |
| During the comparison, which took 35 s | 3.5 to 4.9 s |
| With one member down, which had no end | 1.8 to 3.0 s |

A whole list has 6,000 such pages, so it would outlast its revision.

| Option | Verdict |
|---|---|
| Believe the counts at version 11, as the earlier build does | It is the simplest, and costs no time. But it brings back a wrong count that a scan can see, on a cluster that version 0.1 has damaged |
| Believe the earlier build's record of its comparisons | That does not say whether a pass began after version 0.1 had left |
| Look each key up while applying, and so trust no effect | The counts would be exact. But followers would read cold rows one at a time, and might fall behind in the middle of an upgrade |
| Believe the effects of leaders that have been compared | It helps only with a member that is down, needs a recount at each election, and fails if that leader's state was replaced |
| **Remember the count that a scan has found** | Chosen. A count at a revision never changes, so this trusts nothing new. It also helps during any other recount |

Only the last was built. Our first sketch remembered the count for the very key at which the next page would begin. etcd's client sends each call to another node, so that would never have been used.
A node now takes the nearest earlier count, and scans the keys in between.

With one member down, 200 pages went to the four others in turn while keys were added. Each node's first took 6 to 9 s, under a load average of about 190. The others took 11 ms at the median and 75 ms at most, and every count was exact.

The first page on each node still scans, as does a range at the newest revision while writes go on. That is under [what safety costs](../../docs/guarantees.md#what-safety-costs).

## Every return left another state on the disk

No history accounts for the row of a lease that has ended. So with one member down, three returns from behind the log left `aside`, `aside.2` and `aside.3`. The status named none until the next start, since it assumed that nothing is set aside later.

A state is now set aside for such a row only if it has yet to be compared with the donor's, and with enough others for a majority. Both conditions are needed:

- Without the donor's, the absent member could come back without a row, and give its state to all the others in turn.
- Without a majority's, the donor could be the only other holder, and lose its state.

A row that the donor's history proves dropped still sets the state aside. So does a return before those comparisons have ended, as a node's first start with the new program can be.
We did not exempt every state that was fetched: it can be the last copy once its donor's disk has died.
