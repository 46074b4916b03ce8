# A clone of one member's disk made the others restart

**Cases.** `a_clone_of_a_member_makes_no_other_member_start_again`, and simulator seed 615562368 as of the commit "Take no late message for lost time after a reboot either".

**How it showed.** A block-level clone of a member's disk booted on another machine, and its network came up over 1 s after its node. Every member that heard it said that it had lost time, and started again,
unconfirmed. A late message from before a member's rollback did the same to a node that had just rebooted. Nothing was lost, but the cluster had to elect a leader as after a power cut.

**Cause.** [Rule 12](../../docs/design.md#invariants) takes a process with a higher open for the successor of the last one, which cannot be older than the last comparison of clocks.
The count of opens does not order the processes of two copies of a disk. Two earlier fixes remembered the highest open that had been compared or witnessed, and each missed a case.

**Fix.** The age of a process counts only once it has echoed a status that was sent after the last comparison. A dead process cannot do that, and nor can a clone, because the members answer the original.
Until then, a process that seems too old is ignored. The two earlier fixes are removed.

**Tests.** The case above, and `a_late_message_from_before_a_rollback_shows_a_rebooted_node_no_lost_time`. Both were seen to fail with the mutant `BelieveAgeOfAnyCopy`. No real clone was started.

**Cost.** A restored machine notices a rebooted member's age one round trip later. A clone that takes over the address of a running member still looks like lost time, and the members then restart once.
