# Filled segments and the scheduler on six machines

## The question

Do [filled segments](../decisions/091-one-trip-for-each-fsync.md) and [the scheduler](../decisions/125-one-scheduler-for-the-disk.md) keep their gain
on real disks over ten minutes, through a replaced node and a power cut?

One machine cannot answer that. Its five logs share one real disk, and its emulated disks have no tail of their own and hold only seconds of writes.
The smallest cluster that can has five machines for the members and one for the load.
