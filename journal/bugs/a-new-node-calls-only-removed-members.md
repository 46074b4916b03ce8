# A new node calls only members that have been removed

**This is open.** Nothing is lost.

**Cases.** `a_new_node_joins_although_its_command_line_names_only_a_removed_member` is expected to fail. Simulator seeds 98019207 and 98026292 meet it, and 99035648 ends in the same state.

**Found by** the simulator.

**How it shows.** A node is started for a seat, and every member on its command line is removed before it has joined. Its seat stays vacant, and its status says that those members do not answer.

**Cause.** A vacant seat has an address and no name, so the members do not dial it. A removed member passes no call on.

**The way out.** Start the node with the list that `etcdctl member add` prints. The status of an empty disk now says so, unless it was started with `--join`.

**Fixes that were considered.** Neither was written, since each lets more nodes reach an empty disk, and [such changes](a-starting-node-heard-copies-of-its-members.md) have sold slots twice.

- The members dial the vacant seat. Links, handshakes and the check for copies all go by name, so this needs a new kind of call. A staging copy of the cluster would make that call too.
- The removed member passes on its membership. It would have to answer any empty disk, that membership may be out of date, and the operator has usually stopped it.
