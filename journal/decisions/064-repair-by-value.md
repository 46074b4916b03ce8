# 64. A bad value is fetched from a peer

## The problem

Any damage to the state had one remedy: the node stopped applying, and fetched a peer's whole state. Two end-to-end tests in
`crates/cli/tests/e2e/repair.rs` were written first, and showed what that costs.

- One flipped bit on each of five nodes, each in another value, left no node with a state that it would offer. The cluster served nothing,
  although every value had four good copies.
- One sector that gave `EIO` counted as a failing disk. The read was refused and the node exited, as it would at each later read.

## The design

A value has the same id, length and checksum on every node, and applying reads no values. So damage to a blob file need not
concern the rows, the replica or the core. It stays in the store, which gets one thing from the server: a way to ask the other members.

**The peer call** has two requests. *Values* asks for up to 1,024 values and about 1 MiB by id, and each is answered as intact, collected
or lacking. *Slots* asks for the ids, lengths and checksums in a span of ids, for a node whose own `.slots` file is damaged.

**A read** that meets a bad value tries the node's own log, then the peers, and returns what it gets. It marks the file as damaged.

**The collector** rewrites each damaged file, and fetches bad values in the same way, as does any other rewrite that meets one.

**The file `DAMAGE`** lists the damaged files, and the values that nobody could supply.

| The rule | What it prevents |
|---|---|
| A peer's value must match our own slot, unless the `.slots` file is damaged too | A peer with another history, or with bad memory, changes a value |
| A rewrite copies a value's checksum, and never computes it | Corrupt bytes get a checksum that matches |
| A rewrite never drops bytes that the disk cannot read | Every disk gives `EIO` for a minute, and all five nodes give up values that were intact |
| Corrupt bytes are carried into a new file only if every member has answered that it lacks the value, and `DAMAGE` says so | A backup or a rebuilt node silently lacks a value that a stopped member has |
| A peer's list of slots counts only if that peer has collected nothing beyond our horizon | Our last snapshot refers to a value that the repaired file lacks |
| A checkpoint links no damaged file | A transfer copies for hours, and then meets a file that was known to be bad |
| A halted node neither gives nor takes values | Two histories have used one id for different values |

A value that every member lacks is *lost*. It stays in its file as a corrupt value inside a sound file, so backups and transfers go on,
and `DAMAGE` travels with them. A read of it is refused with `DATA_LOSS`. It is forgotten once its key is overwritten or deleted.

If a peer has already collected a value, the entry that replaced it is on its way to us. The repair waits for that tombstone, takes a
snapshot, and then needs the value no more.

## The options

These were compared by reasoning, and only the chosen ones were built.

| The question | Chosen | Not chosen |
|---|---|---|
| Who answers the read that met the damage? | The reader thread waits for a peer | The core could send the read to another node. That does not serve a write on the leader that compares the value, nor a range whose values are good on different nodes, and it adds rules to the router |
| How is the file repaired? | By a rewrite, which the crash tests already cover | Writing in place would change a file that the log, a checkpoint or a backup has linked, and would reuse a bad sector |
| What becomes of a lost value? | It is carried into a sound file, and recorded | Leaving its file damaged is simpler, but then one lost key stops every backup and every rebuild of a node |
| What does a damaged `.slots` file cost? | The slots that do not match their values | Fetching a peer's whole list is simpler, but fails when every node has another bad slot in the same file |
| Where is the model of values and blob files? | A seeded simulation of three nodes' real blob code, on disks that fail | The simulator of the core would have had to imitate that code, since neither the core nor the replica takes a decision here |

## How it is tested

`crates/store/src/blobs/tests/repair.rs` has a story for each rule, a power cut at every step of a repair, and the simulation. `REPAIR_SEEDS=3000`
passed. `crates/cli/tests/e2e/repair.rs` and the fault scenario `rot-everywhere` use real processes.

Each of these bugs was put into the code by hand, and made the tests of that file fail. They are not in `crates/mutant`, whose mutants
the simulator of the core must catch.

| The bug | Stories that fail | The simulation, at 100 seeds |
|---|---|---|
| A peer's value is not checked | 1 | Fails |
| A rewrite computes checksums afresh | 2 | Fails |
| An unreadable value is carried over as zeroes | 1 | Fails |
| A corrupt value is carried over while a member is silent | 2 | Passes |
| A value that a peer has collected counts as lost | 1 | Passes |
| A lost value is not recorded before its new file | 1 | Passes |
| A peer lists slots although it has collected beyond our horizon | 1 | Fails |
| A peer lists slots that it has not applied | 1 | Fails |
| A peer lists slots across a gap of its own | 0 | Fails |
| A checkpoint links a damaged file | 2 | Passes |
| The slots of a damaged `.slots` file are trusted | 1 | Passes |

## Wrong guesses

- The removal of `DAMAGE` was not synced, since the next repair would find nothing to do. The simulation showed a node that
  reported 22 lost values after a power cut, all of which it had. It is synced now.
- We took a peer's lie to be always noticed. A node that cannot read its own slots has no checksum to compare with, and must trust the
  peer's. The simulation found that at its second seed. It remains so: it takes two faults, on two machines, for the same value.
- The first version of the fault scenario passed without having damaged anything, because a young cluster has no blob files yet.

## A bad sector in the log

The same sector in the log's tail still kept a node from starting, because the log failed its open on any read error. The reason was
sound: an error may pass, and cutting the log cannot be undone. The log now [reads a bad block as noise](../../crates/log/FORMAT.md#a-bad-sector),
so the rules for a failed checksum apply unchanged. A test spoils each block of twelve stopped logs in turn, and requires the same
verdict, intent and readable entries as with noise in that block.

| How to tell a bad sector from a disk that fails for a while | Verdict, by reasoning |
|---|---|
| Do not, since the ack mark reports the loss either way | Safe, but one outage of shared storage could cut every node's log, back through all of its sealed segments |
| Allow a fixed number of bad blocks | A short outage stays below any number, and a long scratch exceeds it |
| Read the list and the tail twice, and require the same bad blocks | Chosen. It needs no constant, and a healthy open reads nothing more |
- A member that had not applied a value answered that it lacked it, although its log had it. An outside check lost an acknowledged value that
  way: it was corrupt on the two nodes that had a state, and the other three installed that state. Such a member now answers from its log.
- We asked the peers for the slots that were live at our last snapshot. Under load they have always collected beyond that, so a damaged `.slots`
  file was never repaired. The fault runner found it with seed 810406. The list is now for our newest rows, and waits for the next snapshot.

## What is left

- If the same slot is damaged on every member, or on the only one, nobody knows which value it was for. That value fails alone, but its
  file stays damaged, so the node gives no backup or checkpoint. A scan of the rows could settle it.
- `recover` still refuses a state with a damaged blob file, unless the log can rebuild it.
