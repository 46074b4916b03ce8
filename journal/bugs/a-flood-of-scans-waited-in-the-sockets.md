# A flood of scans waited in the sockets, and writes waited behind it

**Found by** [an attack](../runs/attack-on-the-hot-path.md), before any release had it.

**How it showed.** `bench` offered one node 80,000 scans and 1,000 writes a second, on the same 100 connections. Nothing was refused, and most writes timed out.
The build before [decision 430](../decisions/430-reads-leave-the-driver.md) refused most scans, and served 860 to 940 writes a second, against 50 to 90.

**Cause.** A thread's turn grew with each read that had arrived, so it served all that it received. In one run the node answered 398,000 of 400,000 scans, in 72 ms on average, while their clients waited for a second.
The backlog lay in the sockets, where the limit on reads cannot see it.

**Fix.** A scan no longer lengthens the turn. So scans queue in the node, and the limit sheds them. Each cell has three runs of 6 s on a crowded machine, with up to 10, 50 and 50 keys in a scan.

| Variant | Writes/s of 1,000 | Scans/s, thousands | Calls that timed out, thousands |
|---|---|---|---|
| Before | 521, 554, 342 | 41, 43, 26 | 237, 217, 324 |
| **A scan does not lengthen the turn** | 986, 1,006, 916 | 17, 28, 14 | 3, 56, 72 |
| A scan counts as 160 more rows | 994, 843, 887 | 34, 7, 16 | 62, 76, 87 |
| Scans go to the core, as they used to | 996, 1,003, 1,003 | 16, 13, 16 | 0, 0, 0 |

The last variant has the fewest timeouts, but gives up the decision for scans. They then showed a loss there, so it has replaced this fix and its test.

**Test.** `a_thread_that_seldom_gets_a_turn_sheds_a_flood_of_scans`.

**Cost.** A flooded node serves about half as many scans. The effect on a node just below its capacity was not measured.

**The same for single keys.** A flood of reads of single keys waited in the sockets in the same way. At 150,000 a second, the node served 70,000 of them and 480 of 1,000 writes, and refused nothing.
The earlier build served 34,000 and 54,000, with 390 and 790 writes. Writes on a connection of their own were all served.

A connection is now *behind* once each of its turns has left work for 20 ms, or [later for a second](a-stalled-clients-reads-were-refused.md). Its reads then lengthen the thread's turn by only a quarter of their cost, so the backlog enters the node, where the limit sheds it.
Four threads were offered 250,000 reads and 1,000 writes a second on 100 connections. The writes took 577 / 2,007 ms before, and 13 / 39 after. The reads that were served fell from 197,000 to 132,000 a second. That is one run each.
A first version served two reads in each such turn, and lost a fifth of one connection's rate to the writes to its socket. Credit is now saved up for a whole turn.
The test is `a_flood_that_a_thread_cannot_serve_is_refused_and_does_not_stay_in_the_socket`.

**Still open.** On a single connection, 85,000 reads a second were slowed and not refused, and at 110,000 most calls timed out, as before. We suppose that the limit on open streams is reached first, and that a refusal costs nearly as much as a read.
