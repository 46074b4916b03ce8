# A killed recovery offered an empty ledger, and one flipped bit cost 60 entries

**Found by** a tester of the journal's open leads.

**How it showed** A node had lost both meta records, and its state or a table of it. `recover` offered every write, and was killed. The next run said that the directory held no data, or offered `--after 0`. With one flipped bit in such a log, even the first run gave up all entries from there on.

**Cause** A log without an identity has to move aside. The next run read it there only to continue a state that it had already chosen without that log. [An earlier fix](an-interrupted-recovery-forgot-the-log-that-was-set-aside.md) had mended only which aside is read. And a salvage needed the meta record.

**Fix** The log that was set aside takes part in the choice of the state, as it did in the first run. A move that was interrupted is finished first, since a node that is killed in it leaves no whole copy. Such a log is salvaged too, wherever it lies.
It does not come back against the operator's will: it counts only as far as the end of a seed that was accepted, and replaces no state after `--rejoin`, or in another cluster.

**Tests** `an_interrupted_recovery_of_a_log_without_an_identity_*`, which kill and cut the power at every file operation, and three tests in `crates/offline/src/recovery`. The cases are `interrupted-recover-forgets-a-log-that-it-moves` and `interrupted-recover-offers-an-empty-ledger`.

**Cost** A preview reads a log without an identity once more.
