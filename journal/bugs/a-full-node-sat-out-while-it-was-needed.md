# A node with a full disk took no entries, although nothing could commit without it

**Cases** `remove-beside-full-disk`

**Found by** a tester of the core. A developer found the relative with the hung log.

**How it showed** One disk of three was full, and the operator removed another member. The removal was neither refused nor carried out, and no
write committed again, not even a delete. Writes also stopped if one disk was full and another member's log hung.

**Cause** A full node takes no entries while a majority has room. It took that to mean that the others could commit. But a change from three voters
to two commits only on both of those, and the full node could not know of the change, because it did not take the entry.

**Fix** A full node now goes by the outcome. It takes entries whenever its leader has committed none of its own for four election timeouts. That also covers a
disk that fills after the change was proposed. A voter whose log hangs no longer counts as having room. And the leader refuses a change that would
take away the majority with room, in a cluster of any size.

**Tests** In `testing/sim/src/tests/health.rs`: `a_removal_is_refused_if_the_rest_would_need_a_full_disk`,
`a_removal_commits_although_a_disk_that_it_needs_has_just_filled` (mutant `SitOutWhileNeeded`) and `a_full_node_stands_in_for_one_whose_log_hangs`
(mutant `CountRoomOfHungLog`). The automatic replacement of a disk was not affected, as `a_disk_is_replaced_beside_a_full_one` shows.

**Cost** Any pause in commits of over 1.2 s lets a full node use some of its last room. While one disk of three is below its reserve and another
member's log hangs, puts are refused, as they are when that member is down.
