# After an outage of its storage, a relaxed cluster needed a recovery

**Found by** a tester of the safety rules.

**How it showed** All volumes failed under load, and came back with all that was synced. The machines did not reboot. Every node then said that an acknowledged write may exist on no disk. After a power cut, the same disks served and reported the loss.

**Cause** A relaxed node's ack mark stands for what it has synced. It took the runtime directory's exact mark instead, which covers all that was written.

**Fix** A relaxed log that still reaches its synced mark has that as its ack mark, as after a power cut, if it has lost no more than the ack window.
We first left out that bound, and an old scenario showed a log that was rolled back without a reboot and lost more than was reported.

**Tests** `relaxed-storage-outage-of-one`, `-of-three` and `-of-five`, and a row of `a_log_that_is_possibly_lost_saves_a_mark_that_covers_what_its_mode_promises`.

**Cost** Logs that are rolled back by less than the window, without a reboot, now look like such an outage. The cluster reports the loss and goes on, unless a machine has recorded a later tidemark. It used to wait.
The runtime directory could tell the two apart if it also kept the synced position.
