# 38. The replica as components, and mutants behind a feature

**The problem.** `Replica` was one type with about 200 methods in 15 files, and any of them could change any field. None had a
unit test. The ack mark was a public `Option` that five files assigned, and most files wrote to the fields of raft-rs. The replica
predicted the log's ticket numbers and nobody checked them. The 42 switches that break safety rules were in the server.

**Components.**

| Option | Outcome |
|---|---|
| Pass each component only the values that it needs | Not built. An election alone reads the membership, the log, the doubt, the peers' statuses and Raft's role |
| Let components return commands for the coordinator to carry out | Not built. The order of raft-rs's steps is part of the behaviour, and most commands would have wrapped one call |
| Give each component private state, and one shared `Context` | Chosen. A unit test builds a context in one line |

The price is that a component which takes `&mut Context` can reach more than it needs. So the parts of the context that bear on
safety guard themselves: `Doubt`, `Durability` and `Consensus` have private fields and assert their own order. The other fields of
`Identity` are still public, and whoever changes one must remember to request a save.

**Acknowledgements.** Only `Durability` can make an `Acknowledgeable`, and `Consensus` needs one both to acknowledge the log to a
leader and to count the leader's own log. Only `Durability` makes log operations, and each carries the ticket that the host asserts.

**Mutants.** A field in the configuration cannot be compiled out without a `cfg` at every use, so the active mutant is in a
thread-local, and `mutant!` expands to nothing without a feature. Cargo unifies features across a workspace, so no crate enables
the feature, not even for its tests. `make test` runs the simulator a second time with it, and the server has a constant assertion
that it is off. The new assertion that only committed entries are applied would have caught `IgnoreStateAhead` before the
simulator's own checks did, so that one assertion stands aside for that one mutant.

**How we know that nothing changed.** Seeds 0 to 9,999 gave the same 48 counts and the same 82,232,727 steps before and after the
split. The simulator then had no operator's recovery, so `rivals.rs` rested on its unit test and the end-to-end tests.
