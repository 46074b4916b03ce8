# An original was vouched for after its copy had run

**Cases.** `back-on-old-host-same-machine`. `back-on-old-host-moved` and `back-on-old-host-snapshot` [cannot be fixed](#what-no-rule-can-fix).

**Found by** a tester of the core.

**How it showed.** B is down. C's directory is copied to another path and adopted, and sells slots with A. Then A is away, and C is started from its original path.
B and C sold the same slots again.

**Cause.** Each path has a default runtime directory of its own. The original's still matched it, so C counted as a process that had only restarted.

**Fix.** `serve` and `recover` remove the log's file from the default runtime directory of every other path when they open the log (`supersede_copies`).
The original then counts as rebooted. A rehearsal has a new log id, and removes nothing.

One runtime directory for all paths was the alternative. There, two copies that run at once overwrite each other's ack mark. An old backup that is started by
mistake would make the only good disk look out of date, which `--adopt` cannot overrule. And an upgrade would have lost each node's file.

**Tests.** `an_original_is_not_vouched_for_once_its_copy_has_been_opened`, and `an_original_counts_as_rebooted_once_its_copy_has_run_on_the_same_machine`.

**Cost.** To start or adopt a copy costs its original the same as a reboot, at the original's next start. In relaxed mode, that is a power cut unless it was stopped cleanly.
This changes no format or path, so it costs an upgrade nothing. An earlier build removes no file, so a copy that only an earlier build has opened goes unnoticed.

## What no rule can fix

The copy runs with a runtime directory that is not beside the original's: on another machine, under another `--runtime-dir`, or as a user with another default.
Neither B nor anything on C's first machine has changed since both were stopped. They see exactly what they would if the copy had never run and A had been lost,
and two restarted processes of three must serve. The operator's `--adopt` was true when it was given, and only the copy and A know of it.

So [the runbook](../../docs/runbook.md#after-moving-a-disk) says to reboot the old machine or delete its runtime directory.
`an_original_that_returns_to_its_old_machine_loses_no_write_of_its_adopted_copy` is expected to fail, and the test beside it passes with that precaution.
