# A new node calls only members that have been removed

**Cases.** `a_new_node_joins_although_its_command_line_names_only_a_removed_member`. Simulator seeds 98019207 and 98026292 meet it, and 99035648 ends in the same state.

**Found by** the simulator.

**How it shows.** A node is started for a seat, and every member on its command line is removed before it has joined. Its seat stays vacant, and its status says that those members do not answer.

**Cause.** A vacant seat has an address and no name, so the members do not dial it. A removed member passes no call on.

**Fix.** Each hello lists the seats that its cluster has removed, and the leader says hello to each vacant seat once a second. An empty disk that finds an entry of its own command line in that list
dials the caller at its address on record (`note_invitation`). Everything after that is as before: the caller must answer at that address, with a certificate for it, and only a committed membership admits the disk.

A staging copy cannot invite, since a copy at another address has no leader. Another cluster cannot, since it has not removed that name at that address. A seed takes no invitation.

**The fix first worked only in the simulator.** The server dialled a vacant seat under an empty name, which panics, and so sent no invitation. The fault runner
found the panic. `a_new_node_that_names_only_a_removed_member_is_invited` now tests real processes.

**Rejected.** The removed member could pass on its membership, but the operator has usually stopped it.

**Limit.** The list has the latest 2 KiB of removed seats.
