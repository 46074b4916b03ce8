# A new node calls only members that have been removed

**This is open,** and no fix has been tried. Nothing is lost.

**Cases.** `a_new_node_joins_although_its_command_line_names_only_a_removed_member` is expected to fail. Simulator seeds 98019207 and 98026292 meet it, and 99035648 ends in the same state.

**Found by** the simulator.

**How it shows.** A node is started for a seat, and every member on its command line is removed before it has joined. Its seat stays vacant, and its status says that those members do not answer.

**Cause.** A vacant seat has an address and no name, so the members do not dial it. A removed member passes no call on.

**The way out.** Start the node with the list that `etcdctl member add` prints.
