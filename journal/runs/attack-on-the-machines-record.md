# An attack on the machine's record

A tester who wrote none of [the record](../decisions/350-a-machine-remembers-its-cluster.md) or [the bound on a vouch](../decisions/351-a-vouch-covers-the-members-that-it-meets.md) ran these on real processes.

## What held

| What ran | Result |
|---|---|
| The demo, its stop, and the demo again | Passed |
| A founder grows, gets a new disk, shrinks to one, reboots, is restored, and is wiped for two new clusters. The records' folder is sound, full or read-only (`machine-records-*`) | No step needed an operator |
| A roll back to 5eeee02e, during which all other members are replaced, and forward on a new disk | It joined |
| 51 earlier cases on moves, renames, rehearsals, `init`, sole voters, old disks and test clusters | All passed before the fixes below |

## What was found

| Finding | Outcome |
|---|---|
| A founder that had grown and shrunk to one again sold a slot twice from its first snapshot, although its record proved the rollback | Fixed: `founder-is-alone-again-on-its-first-snapshot`, and the mutant `RecordOfOneIsIgnored` |
| One wrong digit in a record stopped a sound sole voter, which called its disk an old copy | Fixed by a checksum: `machine-record-is-damaged`. `make record-fuzz` is the parser's fuzz target |

## The claims of impossibility

| Claim | Verdict |
|---|---|
| An empty disk without a record, whose settings name nobody who is left, joins its caller | It stands. The node sees the same from either cluster, and a refusal would make a replaced machine need an operator |
| A VM is restored to between its vouch and its first leader | Refuted and fixed wherever the node had met a majority, as it has when it asks for a vouch. The rest stands |
| A restored relaxed leader reuses a revision | The two runs are alike, but dropping or renumbering the entry is safe in both. It is back in the known issues |

## Not tried

A records' folder that hangs, btrfs and ZFS, systemd and containers. Only the simulator restores a machine with its memory.
