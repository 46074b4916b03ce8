# 5. Doubt under a Raft library that we do not change

**The problem.** An adapter that only implements a storage trait would hand a repaired log to a library that assumes
nothing is ever lost. A sentence in the documentation is how etcd's ordering rule came to be missed.

**Options.** These were weighed by argument; only the last was built.

- *Refuse to open on a loss.* Safe, but a flipped bit then costs a whole member, and the verdict buys nothing.
- *Port the node's rules.* They end a doubt by a handshake with the leader, which needs new messages in the host's
  transport.
- *A floor.* Keep the highest position that may have been acknowledged, and vote for no log below it. The doubt ends by
  itself when the member's own log gets there. It needs no message. The price: without the runtime mark the floor is the
  whole term, so the doubt lasts until the next election.

**Making it hard to ignore.** raft-rs decides votes without asking its storage, so that adapter is a wrapper of
`RawNode`. openraft saves every vote before it answers, so its store can refuse, and a careless host stops instead of
losing data. Neither has an "open or create".

**What the libraries needed.**

- A raft-rs leader with nothing new to send never learns that a follower's log shrank, and ignores the rejection when
  it does. The follower answers a heartbeat beyond its log with a rejection, and the leader rewinds on it.
- raft-rs lets the commit index go unsaved, but applies membership on commit. It is saved before each membership entry.
- A sole raft-rs voter leads before its vote is durable, so a leader's messages wait for that save.
- openraft's former leader campaigns at start even with `enable_elect` off. A lossy open stores its vote as uncommitted.
- openraft's leader ids need not be numbers, so its floor is built from the saved vote, and the log's terms are all 0.

**Can the tests fail?** Five rules were taken out of the raft-rs adapter by hand, one at a time: holding messages, the
floor, the rewind, the saved commit index, and the reset at open. Each failed at least one test. The random test was
itself wrong at first: it took `ProposalDropped`, the normal answer to a forwarded proposal without a leader, for a fault.

**A bug that they found.** In 3 of 120 runs a healed raft-rs cluster had no leader after 200 ticks. It was not stuck: a
member with a short log kept raising the term, and each time reset the timer of the only one that could win. Doubt
makes such hopeless candidates common, so the adapter now turns pre-vote on. The tests were not changed.
