# 7. Who a disk is, and starting over

**Partly superseded by [decision 24](024-init.md) and [decision 26](026-stale-recovery.md):** a cluster is now created only by `tidemark init`, and a recovery no longer makes other nodes discard their data.

**Founding.** If every node founded the cluster from its own view of the five disks, a wipe during the
first second could leave two lists that share members. Only the first name founds, and the others adopt
whatever membership they hear from one of their own addresses. The founder tells nobody until its list
is flushed.

**"Its address answers with another disk."** A report that merely claims a name could be old, or come
from a second process started with the same flags. So each report echoes the last one heard from its
addressee. An echo shows that the sender receives at that address, and how recently. Founding, vetting,
replacing a disk and counting one as gone all use echoed reports only.

**What a witness remembers.** The first idea was one counter of saves. An old copy that is restarted
often enough while cut off would outgrow it. It is three numbers instead, compared one by one: opens,
the flushed term with whether there is a vote, and the highest index both committed and durable. An
unvetted node takes no Raft messages, so it cannot raise the last two.

**Swapping a disk in** is three single changes: admit the new disk as a learner, remove the old voter,
promote. Joint consensus would save one entry and add a state. The old voter is dead throughout, so
three of four voters is as easy to find as three of five with one dead.

**Taking a new id restarts the process,** after saving what the next boot must do. Every repair then
goes through the one start-up path, which the crash tests cover, and nothing has to be reset by hand.

**Accepting a loss.** Clearing the doubt on the operator's word would mend one of the stuck states (all
tails cut) and not the other (most disks gone), and would let a revision be used twice. Instead one
disk starts a new era, at a revision that nothing can have reached, and the others are replaced.
Restoring a backup is the same operation. The cost is a full transfer to every other node, in a
situation that should never arise.

## Recovery met rot after it had shown the loss

Found by reading. `recover` previewed the log's last index, then stopped at the first rotten entry and
discarded the rest. It never read the state's files, so it could also discard the log, and with it the only
way to rebuild a rotten state. Now the preview reads both, and a loss that rot has enlarged must be accepted
by its revision: the operator may have seen the preview before the rot.
