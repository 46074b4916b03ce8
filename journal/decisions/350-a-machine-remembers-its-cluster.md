# A machine remembers its cluster outside the volume

## The problem

Three bugs had one cause: all that a node knew was on its volume or in its settings, and settings go stale.

| Case | What happened |
|---|---|
| `founder-boots-first-on-its-first-snapshot` | A cluster grew from one member to five. The founder booted first, on a snapshot from when it was alone, and sold a slot again. That is one old disk, which five nodes promise to survive. |
| `staging-captures-a-disk-in-an-outage` | An empty disk joined any caller after 1.5 s, unless the nodes in its settings objected. With those down, it joined a test cluster. |
| `init-on-an-empty-folder-from-elsewhere` | A container's host lacked the volume, and gave it an empty folder. `init` made an empty ledger. |

## What was built

A member records its cluster, its membership's index, the other members' names and addresses, and the source of its mount. It does so only for a membership that its disk has saved, and only while it is confirmed.
So a record that is ahead of the disk proves a rollback, and an old disk never overwrites it.

- A rebooted sole voter takes no part while the record is ahead. The other members call it and correct it, so it dials nobody. At first a record without other members was ignored, and a founder that was alone again sold slots twice.
- An empty disk joins a caller that its settings or its record name, or that one of those takes for a member. Name and address must both match.
- `init` makes no empty cluster on another source than the recorded one.

## The options

| Question | Chosen | Not chosen |
|---|---|---|
| When may the sole voter go on? | Only once it is corrected or vouched for | Once the recorded members have answered, as for those in its settings. Empty disks under their names would answer too |
| Does a record that is behind the disk count? | No | It would also expose a clone that has removed the others. But a power cut just after the last removal would then need an operator |
| Does an empty disk dial the recorded members? | No, it only believes them | A machine that had left one cluster would call that cluster, whose answers would hold up a restore on it |
| What of a new machine, whose settings name nobody else, or only members that the caller has removed? | It believes its caller, as before | Refusing would make a replaced machine need an operator, and broke `a_new_node_that_names_only_a_removed_member_is_invited`. It sees the same whether the caller is real or a test cluster, so this is in the list of what nothing can detect |
| Does anything wait for the record's fsync? | No | A hung root disk would stop changes of members. A second voter needs three changes, and the record lags by one write |
| What identifies a volume? | The folder that the mount shows, the kind of file system, and its id where that outlasts a reboot | The device number changes at a reboot, and XFS derives its id from it. A token on the volume would be written by the script that runs `init`. The birth of the folder would refuse one that was deleted on purpose |
| When is the source compared? | Only for `init` without a seed | A replaced disk, a recovery and a restore all have another source |

## Cost, and what is left

A whole cluster that starts afresh on new volumes, on the same machines, needs its records deleted first. An empty disk that has a record, and was away while all the others were replaced, needs a present member in its settings.

The record helps only if it is not rolled back or lost with the volume, as it is in the snapshot of a whole machine. Another empty XFS file system is noticed only if it is mounted whole, and another tmpfs never.

The first version wrote the record on a thread that it kept, which was one more than an idle node may have. Each write now has its own.

## Checks

`testing/model/src/machines.rs` has the rules, and catches six mutants. Its first version found a history in which a node was confirmed before it had saved its membership, which the code does not allow.
The simulator's scenarios are in `testing/sim/src/tests/machines.rs`, with five mutants.
