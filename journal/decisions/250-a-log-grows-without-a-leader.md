# 250: A sound log may grow without a leader

**Problem.** Rebooted voters wait for the longest log, which may have the last copy of a write. If its disk took no write, or its node was still a learner, only a leader could move those entries, and none could be elected until they had moved.

**Decision.** A voter that has waited for 1.2 s appends what follows its last entry in that log. It removes, acknowledges and commits nothing.
Every log is then still the start of some leader's log, which is all that the comparison of last entries needs.

- A rebooted node reads up to 4 MiB of its uncommitted end at once, since a disk that hangs gives no reads either.
- It works before `upgrade finish`, between nodes that both have the new program.

**The first attempt lost writes, and was left out.** It also extended logs that were in doubt, from their own `cut-off/` too, to heal a different bad entry in each last segment. A tester found two faults:

- The first append after an open gives up the entries in `cut-off/`. After an extension that did not heal, `recover` kept 40 of 60 sales, where it keeps all without it (`recovery-after-a-*`).
- Damaged logs took a deposed leader's uncommitted end, and then never healed (`two-damaged-logs-take-a-deposed-leaders-end`).

Both need a log that ends before its ack mark, so such a log is no longer extended. That also removed a special case for two voters.
An earlier version let a voter that was itself waiting pass its log on, to voters that could not hear the longest. They then won without that.

**Options that lost.** None was built.

- *Give up on a longer log whose disk hangs, unless its commit is beyond ours.* That takes ten lines, but two rolled-back disks would lose the last round of writes.
- *Also replace a conflicting end.* It would help if all other logs end in entries that the longest lacks. But it removes entries on the word of one rebooted disk.

**Checks.** The model of disks lets any sound voter extend its log at any time, beside damaged tails, an unseen rollback or relaxed power cuts, with three nodes. It catches `ExtendAnyLog`.
A mutant that did not take up the entry's term broke nothing there, since an election is one step, and was dropped. The simulator catches `NeverExtend` and `ExtendAnyLog`.
