# Serializable reads went back in time on one node

**Cases.** `serializable-goes-back`.

**How it showed.** With a slow state disk, a key showed `464`, and then its prefix showed `463`. The documents had been weakened to allow it.

**Cause.** There were three. The audit found the first, and the other two are its relatives.

1. A serializable read that had waited for two ticks was served from the state as it was. A range reads RocksDB, which can be behind the
   recent rows that a single key is read from.
2. A node remembered the revisions of the writes that the leader had answered for it, but not those of the reads.
3. A lagging follower forwards the read, and the leader served it from its own state even if it had been deposed.

**Fix.** A serializable read waits for the highest revision that its node has committed or has passed on, and is never served sooner.
A forwarded one is served as a linearizable read. The promise in docs/etcd-api.md is restored, and so is the check in `assert_holds`.

**Tests.** The simulator now holds every serializable answer to the highest revision in any earlier answer of the same machine, across
restarts too. Without the fix, 20 of the 50 seeds from 1,000,000 fail that. Random seeds catch a mutant for each cause: `ReadStateAsItIs`,
`ForgetLeadersAnswers` and `ForwardedReadMayBeStale`.

**Cost.** On a node with a slow state, a serializable read now waits for it, where it waited 50 ms at most. A node that is cut off before it has
received an entry that it has shown refuses such reads until it is back. A forwarded one takes one more round trip.
