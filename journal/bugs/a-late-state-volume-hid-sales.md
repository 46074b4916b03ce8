# A state's volume that was mounted late hid acknowledged sales

**Found by** a tester of the fix for [late mounts](a-volume-that-was-mounted-during-a-start-was-erased.md).

**How it showed** Nodes started without the volumes of their states, replayed their logs under the mount points, served, and trimmed those logs. Once the volumes were mounted, no log continued any state, and `recover` offered to give up 30 sales. Nothing had mentioned a mount.

**Cause** Only the log's volume was remembered. An empty state beside a used log counted as lost.

**Fix** The data directory remembers that the state had a volume. While that is missing, the node warns, and keeps a log that has every entry whole. Refusing to start would make one dead volume need an operator.
A disk that gets short of space is still trimmed. The current state then lies under the mount, and unmounting brings it back.

**Tests** `a_volume_is_missing_until_it_is_back_or_given_up_but_not_if_the_state_was_moved`, `a_log_that_is_to_be_kept_whole_is_trimmed_only_on_a_disk_that_is_short`, and the cases `late-state-volume-hides-sales-*`.

**Cost** The log grows while the volume is missing.
