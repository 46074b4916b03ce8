# An attack on the adapters' lease

Someone who wrote none of [the new contract](../decisions/390-the-adapters-sit-out-a-lease.md) read it as an embedder, and tested it on real processes, on a machine with a load of 200 to 500.

## Found

| What | State |
|---|---|
| [A pre-vote made a sound member stop as diverged](../bugs/a-pre-vote-made-a-sound-member-diverge.md). | Fixed |
| [An openraft log that was salvaged from a new leader's first entry did not start](../bugs/an-openraft-salvage-from-the-snapshots-end-did-not-start.md). The argument that the store could do no better was wrong. | Fixed |
| A frozen original wakes after its copy has run and stopped, and helps to sell a slot again (`raft-rs-frozen-original`). The manual said only that two copies must not run at the same time. | A documented exception |
| The lease runs out while an fsync hangs, because the log's syncer renews it. The manual promised that a process which is back within 30 s serves at once. | Documented. By reading |

**The frozen original stays.** In one run B is frozen for a minute while A is dead, and B and C must then serve. In the other, a copy of B sells a slot with A in that minute, and A dies. B and C see the same in both.
Counting a long pause as a reboot would end the loss, but a pause of a bare majority or of a sole voter would then need a vouch. By our reading, the raised term of [an announced move](../decisions/300-a-move-raises-the-term.md) had covered this schedule under raft-rs, so the changelog warns of it.

**The hung disk stays too.** It is the likeliest reason to clone a volume, so that is the wrong time to prolong a lease.

## Held

- **The lease's argument.** A start saves that it is unconfirmed before it renews the runtime file, so no kill turns a sit-out into a lease. Both times are of the clock that counts suspensions, and setting the time of day moves neither. A hypervisor that stops that clock freezes the machine, which is the exception above.
- **Its length.** A lease of five minutes that only a disk from another machine waits for does lose an entry after a move is undone. The price of the 30 s is that a longer stop needs a vouch for a sole voter, or beside a dead voter of three.
- **Ordinary faults, by the real clock** (`*-ordinary-faults`): a pause of 35 s of a bare majority, its restart, a long stop, a power cut of all, and a rolling reboot. Neither adapter needed a vouch or stopped a member.
- **The raft-rs record** has a fuzz target now (`make adapter-fuzz`). 500,000 inputs found nothing. It was built with the coverage flags by hand, and not by `cargo fuzz`.
- **Both examples, and the one in the raft-rs README,** ran as written, also after stops of over 30 s. The openraft README's was not run.
- **All outside cases of the adapters** and the three crates' unit and cluster tests pass after the fixes, but for the exception above. The prost build was not run.

## Not tried

A disk that really hangs, a machine that really suspends, a cluster with both builds in it, and five members by the real clock. Under raft-rs a `New` member does not sit out, so an emptied member that reuses its id elsewhere leaves its original a lease. That needs two mistakes, and was only read.
