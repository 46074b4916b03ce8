# A gap that a salvage had filled cost every entry behind it

**Found by** a tester of the clients and connectors.

**How it showed.** A sole raft-rs voter lost entries 12 to 15 of 134, and had a snapshot at 14. After `tidemark-log-salvage --fill-gaps` it opened as clean, with a log that ended at 14.

**Cause.** The salvage gave each stand-in the term of the entry before the gap, although a new term began there. The adapter found that entry 14 contradicted its snapshot,
took that for an interrupted installation, and reset the log. A state that was passed to `resume_after` did the same. The openraft adapter keeps no terms in the log, and is not affected.

**Fix.** A stand-in gets its true term from the list of segments. The list may be lost, so the adapter also never drops entries that could follow the state. It refuses to open,
and names the `--base` with which to salvage again. An installation truncates such entries before it saves its snapshot, so a crash cannot cause that refusal.

**Tests.** Each of the three in `raft-rs/tests/members/salvaged.rs` fails without one of these three changes.

**Cost.** A member is refused, and must rejoin with a new id, if its log ends in uncommitted entries of a later term than a state that its host got by other means and installed before the node had.
So is one that an earlier build left in the middle of such an installation.
