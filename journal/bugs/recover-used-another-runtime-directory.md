# `recover DIR/` used another runtime directory than its node

**Cases.** `recover-by-another-spelling-slash` and `recover-by-another-spelling-link`.

**Found by** a tester of the operator's commands.

**How it showed.** With a trailing slash, `recover --adopt` took a killed relaxed node for one that had lost power. The cluster then reported a loss, or waited for its third node.
It also adopted an old copy that it refused without the slash.

**Cause.** The default runtime directory is named after a hash of the data directory's path, as that was spelled.

**Fix.** The path is resolved first, as far as it exists. A bind mount still counts as [another path](an-original-was-vouched-for-after-its-copy-had-run.md).

**Tests.** `every_spelling_of_a_data_directory_has_the_same_runtime_directory`.

**Cost.** A node whose `--data-dir` has a symbolic link or `..` gets a new runtime directory, so its upgrade counts as a reboot. Stop it cleanly first.
To point that link at another directory counts as a move to another path.
