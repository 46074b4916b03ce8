# `init` overlooked a missing bind mount

**Found by** a reviewer who tried the leads of version 0.1: `init-without-bind-mounts`.

**How it showed.** Each data directory was a bind mount within one file system. The nodes started without those, a script ran `init`, and a slot was sold again.

**Cause.** The record of the volume went by the device alone.

**Fix.** It also records the top of the mount. That cannot replace the device, since systemd binds a service's folders onto themselves even if their volume is missing.

**Test.** `a_missing_bind_mount_is_noticed_and_a_present_one_hides_no_missing_volume`, and the case above, which fails without the fix.

## A folder that is bound onto itself

**Found by** the tester of that fix.

**How it showed.** With the empty folder bound onto itself, `init` went through. A node that had started once with such a bind, and then without, was refused falsely.

**Cause.** Every mount counted as a volume, even one that changes nothing.

**Fix.** The table of mounts gives each mount's device and source. One that shows the very folder that it covers is looked through, as often as needed (`server/src/mounts.rs`).
Remembering the directory's inode or the mount's source would also have refused a new disk at the same place, and a data directory that was deleted on purpose.

**Tests.** `init-on-a-folder-bound-onto-itself` and `init-after-a-folder-was-bound-onto-itself` were seen to fail first. `only_a_folder_that_is_bound_onto_itself_is_looked_through` has stacked and nested mounts. systemd itself was not run.

**Cost.** A bind mount is noticed only where `/proc` is mounted.

## A folder from elsewhere

A container whose host lacks the volume still has a mount, which looked like a new disk: `init-on-an-empty-folder-from-elsewhere`. A member now [records the mount's source](../decisions/350-a-machine-remembers-its-cluster.md) too.
`init_refuses_an_empty_folder_from_elsewhere_but_not_an_emptied_volume` tests that on a real process.
