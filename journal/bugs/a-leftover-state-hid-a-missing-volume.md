# Files under the state's mount point hid its missing volume

**Found by** the tester of [the guard against a late state volume](a-late-state-volume-hid-sales.md).

**How it showed.** A node had once been started without its state's volume, or its state had been copied to a new one. It later missed that volume, gave no warning, and trimmed its log. With the volume back it waited for ever, and `recover` offered to drop 30 sales.

**Cause.** The guard took any files under the mount point for a state that the operator had moved there.

**Fix.** It guesses no move. The node warns and keeps its log until the volume is back, or the operator deletes `STATE-VOLUME`.

**Tests.** `a_volume_is_missing_until_it_is_back_or_given_up_whatever_lies_under_its_mount_point`, and the cases `leftover-state-hides-a-missing-volume*`.

**Cost.** Whoever moves a state off its volume must delete that file, as the warning says.
