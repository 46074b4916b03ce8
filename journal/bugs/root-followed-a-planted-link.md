# `restore`, run as root, followed links that the node's user had planted

**Cases** `root-follows-links`.

**How it showed** The service's user made `DIR/log` and `DIR/RESTORING` links to root's files. `restore` stayed root, emptied the one and overwrote the other.

**Cause** The command becomes the owner of `DIR/log`, and followed the link to find that owner.

**Fix** It becomes the first user other than root who owns a link or a directory among `DIR`, `DIR/log` and `DIR/state`.

**Tests** `a_restore_that_root_runs_follows_no_link_that_the_nodes_user_has_planted`, which failed without the fix.

**Cost** If `DIR` belongs to the node's user and `DIR/log` to root, the command no longer runs as root, and fails as the node would.
