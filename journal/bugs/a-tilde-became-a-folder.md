# `data-dir = "~/x"` created a folder named `~`

**Found by** a tester.

**How it showed.** The node kept its data under `~` in its working directory. Started from elsewhere, it would have had an empty disk.

**Cause.** Only a shell expands `~`, and none sees a settings file, a unit's variables or `--data-dir=~/x`.

**Fix.** The data directory, the runtime directory, the directory of `tidemark dev` and a new backup are refused if their path begins with `~` and no such folder exists. Other paths are only read, and fail by themselves.
Expanding the path was rejected. A node of version 0.1 with that setting would have come back from its upgrade on an empty directory, and a cluster of one without its ledger.

**Test.** `no_setting_creates_a_folder_for_a_tilde_that_was_not_expanded`

**Cost.** A new folder whose name begins with `~` must be written as `./~name`.
