# 250: A log may grow without a leader

**This was built, and left out because it lost writes.** [The patch](250-a-log-grows-without-a-leader.patch) is kept. A tester found two faults:

- The first append after an open gives up the entries in `cut-off/`. After an extension that did not heal, `recover` kept 40 of 60 sales, where it keeps all without it (`recovery-after-a-*`).
- Damaged logs took a deposed leader's uncommitted end, and then never healed (`two-damaged-logs-take-a-deposed-leaders-end`).

One test of the model and two of the simulator also still failed. The rest of this file describes the attempt.

**Problem.** Two bugs stopped a cluster although every entry had a good copy: a different bad entry in each last segment, and a longest log on a disk that took no write. In both, only a leader could move entries, and none could be elected until they had moved.

**Decision.** One mechanism serves both. A voter that has waited for 1.2 s appends what follows its last entry, from a longer log or from its own `cut-off/`. It removes, acknowledges and commits nothing, and stays in doubt.
Every log is then still the start of some leader's log, which is all that the comparison of last entries needs.

- A rebooted node reads up to 4 MiB of its uncommitted end at once, since a disk that hangs gives no reads either.
- A cut-off entry must have the term of the one before, or open a term and link to it. An opening's nonce now differs from term to term, so that link covers the term.
- It works before `upgrade finish`, between nodes that both have the new program.

**What went wrong on the way.**

- The first version took entries with a corrected bit from `cut-off/`, which can be invented ones. An existing scenario elected a leader where it required none.
- It also let a voter that was itself waiting for a longer log pass on its own, to voters that could not hear the longest. They then won without that.
- The rule for three voters that shrink to two assumes that only a leader can bring a log up to its mark. So two voters never extend theirs. That was found by reading.

**Options that lost.** None was built.

- *Fetch the gaps, and put the log together before the open.* That needs the network before the replica exists, and does nothing for the longest log.
- *Also replace a conflicting end.* It would help if all four other logs end in entries that the longest lacks. But it removes entries on the word of one rebooted disk.
- *Correct single bits.* That leaves every bad sector as it is.

**Checks.** The model of disks lets any voter extend its log at any time, beside damaged tails, an unseen rollback or relaxed power cuts, with three nodes. It catches `ExtendAnyLog` and `ExtensionEndsDoubt`.
A mutant that did not take up the entry's term broke nothing there, since an election is one step, and was dropped. The simulator catches `NeverExtend` and `ExtendAnyLog`.
