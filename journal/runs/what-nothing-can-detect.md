# The rows of "What nothing can detect"

These verdicts are model-labelled. A rule was *tried* by building it, and running the row's expected failure beside the simulator's scenarios for reboots and doubt.
A tester who wrote none of the rows tried to refute those on two old disks, an old majority, bad memory and lies. Nobody has done so for the others.

| Row | Rule | Outcome |
|---|---|---|
| The third holder had not saved the commit | [The ack mark carries it](../decisions/251-the-commit-in-the-ack-mark.md) | **Fixed** but for the last 0.1 s |
| A VM has lost under a thousandth of the time | [Drift needs a third member's word](../bugs/drift-hid-a-restore-after-a-long-absence.md) | **Fixed** but for 1.3 s |
| Bad memory | Check long values against their hashes | **Fixed** for those. The rest is a known issue |
| A second recovery on slow clocks | Refuse a year before 2026, or a clock a day behind the backup | **Fixed** only for such gross errors |
| Another cluster's damaged state | Require `--after` | `recover` no longer goes on without it |
| Two old disks, with the third holder away | Rebooted voters await all others | *Tried.* It ends the loss, but four of five then never serve after a power cut, which is promised. They see the same in both cases |
| A VM's clock is moved on | A standstill counts as a reboot | *Tried.* It ends the loss, but fails `three_of_five_serve_although_one_of_them_has_stood_still`, in which the nodes see the same. Only the hypervisor knows more, and we had no VM with which to try its generation id |
| A restored VM was vouched for | A process that has had a leader needs a third member's word before it counts beside a voter whose clock it has never seen | *Tried.* It ends the loss, unless the image is from just after the vouch. But six scenarios without any restore then raised a false alarm. Our guess is that a crash before a comparison is saved, or a reboot, leaves the same gap. A narrower rule may exist |
| A restored relaxed leader reuses a revision | A leader that hears only followers that have lost power restarts in doubt | *Tried.* The revision was still reused. We did not trace why, so this is open |
| A relaxed holder has lost its log, but not its state | Await any longer disk in a voter's seat | *Tried* only for harm: none of 35 scenarios failed. It was left out, since no scenario shows its gain and no status names its remedy. This is open |
| A restored majority trims its logs | Keep hashes from just after each absent member's last commit | Not tried |
| An old majority out of reach | None | It stands, since no message differs |
| A member lies | Signed memberships | It stands for a member. **It is refuted for two outsiders,** but the rule was not tried |
| A value of state format 2 | None | It gives an error, so it is now a known issue with a test |
