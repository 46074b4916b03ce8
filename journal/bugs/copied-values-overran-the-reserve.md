# Copied values overran the reserve

**Found by** a tester of the core.

**How it showed.** On a volume without hard links, or with the log and the state as two mounts of one volume, a bulk load filled the disk 0.2 s after the alarm. The node then restarted every 2 s, and deletes freed nothing. It took segments of 4 to 16 MiB, and so a small reserve.

**Cause.** The values that the state has yet to write counted as taken only if the log was on another device. But it is the link that spares the copy, and not the device.

**Fix.** The store says whether its last try to share a segment has failed. The account then counts those values, and paces the log, as for two disks.

**Tests.** `the_values_of_a_log_on_another_file_system_are_copied`, and the cases `copied-values-overrun-the-reserve*`.

**Cost.** The alarm comes earlier on such volumes. A replay still takes no snapshot while it is short of room, which is why the overrun lasted.
