# Another user could keep a node from starting

**Found by** the author of [the fix for a planted link](a-node-followed-a-planted-link.md), as its cost.

**How it showed** A node that fell back to `/dev/shm/tidemark-UID` refused to start if another user had created that name.

**Cause** There was only one name, and anybody could guess it.

**Fix** If it is taken, the node makes a directory with a random suffix. It finds that again by its owner, and prefers the one that has its own folder.

**Tests** `a_node_gets_a_directory_and_keeps_it_whatever_becomes_of_the_usual_name`. `planted-runtime-dir` now requires the start, and failed before the fix.

**Cost** One listing of `/dev/shm` at each such start.
