# `tidemark dev` on other ports lost its cluster

**Case** `dev-on-other-ports`.

**How it showed** `tidemark dev --data-dir DIR` was run again without its `--base-port`. It never became ready, and a return to the first ports would have needed `recover --adopt` on every node. No data was lost.
Its own message advises another `--base-port` when a port is taken.

**Cause** [A disk keeps its id only at its own address](../decisions/071-an-id-is-bound-to-its-address.md), and that flag moves every member at once.

**Fix** Before it starts any node, `dev` reads the address to which each disk is bound. If one differs, it refuses, and names the port to give.

**Tests** That case, and `dev_refuses_to_give_its_cluster_other_ports`.

**Cost** Such a directory could be served on any ports before that rule. It now needs a seed for that, like any cluster.
