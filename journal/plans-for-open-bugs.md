# Plans for open bugs

These notes are model-labelled. They come from reading the code, and are untried unless they say otherwise. [the known issues](../docs/known-issues.md) has the bugs.

## Healing

- **No database says how far it has applied.** [A mend](bugs/no-database-opened.md) then has no row that is proved current. If each table's properties repeated the progress, as they do the clears, one bad block would not do that.
  That alone would not pass the test: the lost block also has the membership and the table's highest rows, so every member's gap covers the same keys, and none can give that page. Only the logs have them.
  A lost newest table would still. The state before it could serve, if neither the collector nor the log has gone beyond that.

## Histories

- **One clock jumps.** With two of five down, two sound members and one whose clock jumped see just what two restored members and a sound one do. Disbelieving one peer would lose that protection.
- **The second holder records no other history,** because the old copies have given up their ids when it returns. It could take the first holder's word for that.

## Clients

- **Kept values** need a put that names its old value instead of carrying it. A row's value is found by the entry that put it, and clears, returns and the collector take that entry for the row's age. So the row needs a second id, in a new format of the state.
  Watchers would have to fetch such a value from the history. Larger entries would not fit the smallest segment.
- **A watcher that resumes across a large delete and a restart** needs the size of the sweep's entries to be stored, or read from the log again.
- **Renewals through etcd's proxy** cannot be served. In etcd 3.4, `keepAliveLoop` does not call `withClientAuthToken`, as its watches do. So the proxy sends the same bytes for a holder's renewal as for one by a client without a login.
  Trusting the connection that granted the lease would let every client of the proxy renew it, and a renewal is promised to need the right to the lease's keys.
- **Python's `etcd3` after a day** shows an expired token on a new connection, just as a thief would. A token that lasts while it is used would fix that, and would bring back [the token that never expired](bugs/a-token-never-expired-on-its-connection.md).
- **Leases that fall due together** are held to 50,000 a second by `DEADLINES_PER_SECOND_MAX`, which leaves room for clients' writes. Each needs its own rows removed, so only a faster write path would help.
- **A history on a member that is down** was a lead, and seems to be no bug. `Observe` and a long range end with `UNAVAILABLE`, and neither skips nor invents anything.
- **Returned batches are queued in reverse.** No order of concurrent writes is promised, and only writes that were already in the window can overtake. It was left alone.

## Rescues

- **One peer's wrong last copy.** For a row without a hash,
  a `.values` file that passes its checksum and lacks the peer's bytes would refute them. If that file is damaged too, nothing tells a wrong last copy from a right one.
- **A second recovery on slow clocks.** [Only gross errors are refused](bugs/a-recovery-believed-a-reset-clock.md). Refusing a clock that is behind the seed's data would not catch the rest: the seed is older than both recoveries, and knows nothing of the first. It would also keep a cluster that once had a fast clock from ever being recovered.
- **A value of state format 2 that was damaged everywhere** gives an error. Believing its CRC [gave wrong values](bugs/a-backup-took-another-buyers-record-from-its-base.md).

## Load

- **A starved node lets writes time out.** [They wait in the clients' sockets](runs/bounded-rounds.md#the-unexplained-elections-and-failures-of-version-01), where admission cannot see them. A connection could note since when it has not drained its socket, and the node could
  refuse writes without decoding them while most busy connections are far behind. One greedy connection is always behind, so it must not count alone. No rule helps once reading and refusing take all the CPU.
