# 8. Catching up from behind the log

**The problem.** Replacing 2 TB takes an hour or more, and 250 GB of log arrives meanwhile. In textbook
Raft the leader sends a snapshot, and by the time it is installed the log that follows it has been
trimmed. The follower loops for ever.

**Options.**

1. *The leader keeps its log for the transfer.* Its disk then depends on a follower's speed, and a cap on
   that brings the loop back.
2. *Rounds* that send only new files until the retained log covers the rest. Compaction rewrites files
   faster than writes arrive, so nothing guarantees that the rounds shrink.
3. *The receiver follows the live log meanwhile.* The space is spent on the node that needs it, and one
   checkpoint is always enough.

We built the third only, since it is the one that must end. It needs no second log: the follower
restarts its own log at a committed position and goes on as usual, while its applier waits for a
checkpoint that it pulls from any voter. A lost state directory and a rotten segment leave a node in
the same condition, so one path serves all three, and the leader is the donor only as a last resort.

**A wrong guess.** The first sketch let any follower restart its log on being told that it was behind.
That can lose data to a single disk failure:

1. A and B restart their logs at P, and start fetching. C and D go down.
2. L, A and B commit on, up to Q.
3. C and D return, and restart their logs at Q.
4. L's disk dies. Nobody has anything before P.

So the leader names a position to skip to only if a majority holds both state and log up to it
(`safe_to_skip`). Otherwise the follower keeps its log until a checkpoint is installed, as in the
textbook. That slower path ends too: while it is taken, either commits have stopped, or a majority is
on its way to being whole.

**A new disk refuses clients until it is swapped in,** though it could pass them to the leader. A client
that spreads its requests with no health check lost 11% of its writes, all certainly not applied, in
the `transfer` scenario. We kept the refusal, because the promise says that such a node does not
answer. `/readyz` is the health check. A member that is merely behind does pass clients on.

**One checkpoint was not always enough.** On 20 machines a node lost power halfway through 944 MB, and was behind the
leader's log again when it came back. It finished the transfer, installed a state that was by then too old, and fetched
1,037 MB afresh, since installing moves the files that a second transfer could have kept. At 2 TB that is five more hours for
one reboot. We could have broken the transfer off on learning that it was stale. But a newer checkpoint from the same donor
shares nearly all of its files, so finishing wastes little, and takes no new message. The node now finishes, does not install,
and asks again (`8973bf6`). That is option 2, used only where option 3 has been interrupted. In
`a_transfer_that_the_log_has_overtaken_is_topped_up_and_not_repeated` the second transfer began at 0 of 43 MB before, and begins
at half now. The next run on 20 machines met the case once, and kept 117 MB of 174.
