# 490. Many groups share one stream, and their votes have a second log

**Problem.** Most hosts that would embed the log run many Raft groups. A log for each of 1,000 groups took 4,001 threads and 14,000 descriptors, and gave a p99 of 839 ms at 40,000 entries/s, where raft-engine gave 2.4 ms.
The same traffic in one plain log, with no index of groups, gave 0.33 / 0.85 ms. So the writer was good enough, and the work was the index, the open, the space and the verdict.

The crate lies above the unchanged format, whose index becomes a sequence number. [FORMAT.md](../../crates/groups/FORMAT.md) has the result. The options that lost were reasoned about, and not built.

| Question | Chosen | Lost, and why |
|---|---|---|
| What is a record? | Each entry is one, and a control record follows the batch | One record for a batch copies every payload, and a read of one entry must check the whole batch. A control record in front makes a torn batch a case of its own |
| How does an open read only the tail? | Each group's summary in turn, paid for by the appends | A checkpoint for each segment is about 5 MB with 10,000 groups, which is 8% more to write and a pause of milliseconds |
| Where does a replay begin? | In the term of the last record | The meta record costs a barrier for each round, and points past the end after a loss |
| Where is the index? | Runs in memory, and older ones in pages of the stream | All in memory is 30 million places for 50 GB, and an open must read them |
| How does a vote survive a damaged tail? | A second plain log has each group's header | The mirrored meta record holds 1 MiB, and each save stops all groups for three fsyncs. A ceiling on terms forgets the adapters' own records. A new kind of file would need its own ack mark and crash tests |
| How is an entry carried? | Its copy, and then its group's summary | A change of its own is one more thing to replay |
| When? | Beyond twice the live bytes, oldest first and for all groups in one pass | Group by group reads 128 KiB for each scattered entry, since the plain log's index is sparse |

**Votes were not enough.** The first sketch copied only meta records. But a lost tail can also take a suffix truncation. The host's record then says that entry 10 is committed, beside the old leader's entry 10.
And it can take a trim whose segment is gone. So the header has the cuts and the base too.

**The mark of a loss.** At first each group's loss was unbounded. Under both adapters that doubt lasts until the next term, so one flipped bit would have needed an election in every group, and a group of two voters could never have one.
The stream knows how many records it has lost, so each group's mark is now its last index plus that number. The records of a batch whose control record is gone must be counted too.
One history of raft-rs then never left its doubt. We believe that a carried entry had been lost, which also counted as unbounded, but did not catch it again. That case now has a mark, and the test fails on a mark that is far off.

**Do the tests bite?** We broke seven rules by hand. The random crashes caught five: a lost cut, an uncopied vote, uncounted records of a torn batch, a carry without its summary, and an ignored gap.
They missed a deleted start of the replay and a carried entry that is lost, because idle groups nearly always hold older segments. Those two, and a trim that is not copied, have tests of their own.

**Findings are kept for each group.** A host may open a group late, or not at all in some process. So the loss is in the group's header, and a copy or a reboot is judged by the session that last opened the group.
