# 54. A full node keeps its state, and does not fill the leader

## The problem

A node without room for a second state [deleted its own](046-catch-up-at-scale.md#a-receiver-without-room), if a majority of
the others reported a sound one. But a donor learns of a flipped bit only when it reads the file. With one flipped bit on each
donor, the node deleted the last sound state before it had read a byte of theirs, and the cluster served nothing. In other runs
it never got another state, and said that no action was needed. A test with a flipped bit on each donor left its state at index 0.

| Option | Verdict |
|---|---|
| Have the donors verify their states first | It narrows the window, and adds a protocol. The donor can still fail during the hours of the copy |
| Replace the old state file by file | It could heal without the risk, but is a new design of the store |
| **Keep the state, and ask for room** | It removes a module, an input and an output of the core, and a kind of restart. A node that is short of room now waits for an operator |

We had taken "its status says that it is intact" for "it is intact", and had tested the rule only against donors that were down.

The node asks for enough to hold the new state without raising its alarm. That is more than the least with which a fetch
starts: 123 MiB against about 56 MiB in one test. With the least, the node would stop taking entries before the copy was done.
Only the server knows the figure, so a lack of room reaches the core as an interrupted fetch.

## One full follower filled the leader

A follower with a full disk answers, but takes no entries. The leader kept up to `--log-retain` more log for it, also when its
own disk was short. Two of three nodes were then full, so puts were refused, and deleting every key freed nothing. With disks
of 128 MiB and 8 MiB of keys, no put succeeded for the 90 s that the test waits.

| Option | Verdict |
|---|---|
| Keep nothing for a follower that says that it is full | A follower with a hung log would still fill the leader |
| Keep nothing once the leader is short of space | A follower that is one segment behind would need a whole state, just when no disk has room for one. We did not test this |
| **Once short of space, keep only as much as the log's cache holds** | That is 32 MiB by default, against the 768 MiB between the first warning and the alarm |

## Room was measured on the wrong disk

The store was told the free space of the fuller of the node's two disks. With a log disk of 64 MiB, a state of 100 MiB was never
fetched, whatever room its own disk had. The store now gets its own disk's figure. The alarm still follows the fuller disk.
