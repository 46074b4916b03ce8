# 392. The adapters compare a leader with what they have committed

**Problem.** After a majority had gone back, the last holder of an entry installed their snapshot without a word (`raft-rs-two-histories-in-one-generation`). [Outlines](../bugs/an-adapter-installed-a-snapshot-of-another-history.md) had once caught some of that, and went when generations replaced them.

Outlines had three gaps. Two are closed now:

- **A restart forgot the commit.** The ack mark now carries it. An idle log syncs it after a tick, or after 0.1 s under openraft, and a clean close saves it in the record.
- **An openraft host could leave the outline out.** `Gate::admits_snapshot` fetches the sender's history by the call that the gates already have, and admits nothing without an answer.
- **The record is bounded.** A member whose commit is older than the sender's 1,024 terms still installs the snapshot. Refusing would stop sound members that were long away, and every member beside a sender that has just been upgraded.

| Option | Why it won or lost |
|---|---|
| Share the server's `History` | It has mutants and repairs that the adapters do not need, and its terms are numbers |
| Use the log's `Terms` | Written first. An openraft entry names its leader by a type that only has an order, so it did not compile |
| **A small `History` over any ordered term** | Chosen. Under openraft it also tells two leaders of one term apart |
| Under openraft, ask each new leader before following it | Not built. Each failover would take another round trip and a retry |

**A wrong guess.** At first raft-rs was given the recovered commit index. A restarted sole voter then had old entries to apply before it could campaign, and three tests that campaign right after the open failed. The commit now lives only in the history.

The stop is not saved. The member meets the same evidence after a restart, and a stop in error costs only that restart.

**Cost.** Up to 16 KiB more in each save of the raft-rs record, and at most one more fsync a tick, or every 0.1 s, for which nothing waits. An openraft store bisects its log for the ends of terms at each open. None of this was measured.
