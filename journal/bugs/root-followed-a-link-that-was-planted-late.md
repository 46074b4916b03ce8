# Root followed a link that was planted while it restored

**Found by** the author of [an earlier fix](recover-took-the-folders-owner-for-the-nodes-user.md), as its cost.

**How it showed** Root serves a node in a user's folder, and so stays root for `restore` and `recover`. That user made `DIR/RESTORING` a link after the command had looked for links, and root wrote to its target.

**Cause** A check of a path says nothing about its next use.

**Fix** If a user owns any directory on the way, the command has Landlock confine its writes to the node's directories. It opens those once, through root's links only.
Opening every file without following links would not have covered RocksDB. A mount with `nosymfollow` needs a right that containers lack. Neither was built.

**Test** `root_follows_no_link_that_a_user_plants_while_it_restores`, which failed before the fix.

On a kernel without Landlock the command at first only warned. It now refuses: see `without_landlock_root_changes_nothing_in_a_users_folder_and_says_how_to_go_on`.

**Still open** A node that root *serves* there [is not confined](../decisions/781-what-a-node-cannot-know-of-rights.md).

**Cost** One small library. Such a command refuses a path that leads through a user's link. A restore that fails early may leave an empty `DIR`.
