# A node whose state hangs can refuse every write as overload (open)

**Cases.** Seed 6012112 of `make fleet`, in `hung-state`. It was the only one of 200 clusters that failed.

**How it showed.** The leader's state hung, and it handed over. It should then pass its clients' writes to its successor. It refused them for two minutes, with "too many requests". No answer was wrong.

**Cause.** A write that waits for a thread which hangs on the disk keeps its room, although its client has been answered. So it counts as the oldest open write, and the node is overloaded once a few seconds
pass without a successful write. If ten units hang, the lowest limit admits nothing. The test shows this; the run's own records do not say which writes hung.

**Not fixed.** Such writes should keep their memory, but count neither as a backlog nor against the lower limit. That has not been tried.

**Test.** `writes_that_hang_on_the_disk_are_no_backlog_once_they_have_been_answered`, which is expected to fail.
