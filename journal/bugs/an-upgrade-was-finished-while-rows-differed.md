# `upgrade finish` succeeded while the members' rows differed

**Found by** a reviewer who tried the leads of version 0.1.

**How it showed.** Every member listed 4,829 differing rows, and the command reported success. That closed the way back.

**Cause.** Only the members' programs were checked.

**Fix.** A node that knows of a differing row refuses to finish an upgrade. The members share their lists, and the command prefers a ready endpoint that has one.

**Test.** `an_upgrade_is_not_finished_while_a_member_knows_of_differing_rows`

**Cost.** The fixes that need cluster version 11 wait until the operator has settled the difference.

**What is left.** The command does not wait for the first comparison. Scripts that follow the manual of version 0.1 finish as soon as the last member is ready, and would then fail. With `--scrub-rate 0`, no comparison ever ends. A difference is still found and refused after the finish. `finish-before-the-comparison` is expected to fail.

**Closed since.** [Version 0.1 no longer runs beside this one](../decisions/330-version-0-1-no-longer-runs-beside-us.md), and `upgrade finish` waits until every member has compared its rows (`version_11_serves_and_says_that_it_has_yet_to_compare_its_rows`).
