# A node whose state hangs refused every write as overload

**Cases.** Seed 6012112 of `make fleet`, in `hung-state`. It was the only one of 200 clusters that failed.

**How it showed.** The leader's state hung, and it handed over. It should then pass its clients' writes to its successor. It refused them for two minutes, with "too many requests". No answer was wrong.

**Cause.** A write that waited for a thread which hung on the disk kept its room, although its client had been answered. So it counted as the oldest open write, and the node was overloaded once a few seconds
had passed without a successful write. If ten units hung, the lowest limit admitted nothing. The test shows this; the run's own records do not say which writes hung.
Such calls also kept their connection's share, so two costly ones held up its other costly calls for as long as the disk hung.

**Fix.** A call that a stalled node has had for 5.1 s keeps only its memory.

**Tests.** `writes_that_hang_on_the_disk_are_no_backlog_once_they_have_been_answered` and `calls_that_hang_on_the_disk_keep_nothing_but_their_memory` fail without the fix.

**Cost.** None is known. In those 5.1 s the writes still count, so a node that serves no other write can refuse some from 3.6 s after its hand-over.
