# `recover` took the folder's owner for the node's user

**Cases** `root-serves-in-a-users-folder`.

**How it showed** A node ran as root on a folder that a user had made, as with `docker run -v`. `recover` became that user, could not open root's files, and blamed the disk.

**Cause** As [a defence against planted links](root-followed-a-planted-link.md), root became the first owner on the path who is not root.

**Fix** Root stays root if it has created the newest of the node's files, and no user has a link where a command writes. The owner of `DIR/log` would not do: a restore into an empty folder
makes that as the folder's owner, and root may then serve it. Such a restore no longer needs the node's runtime directory, which may be closed to that user.

**Tests** `root_restores_and_recovers_a_node_that_it_serves_in_a_users_folder` and `files_of_roots_in_a_users_folder_do_not_make_root_follow_that_users_link`.

**Cost** Where root stays root, a link that the folder's owner plants while the command runs is not seen. A node that runs as root there is open to the same. So is a node of that user's, if the user can move a newer file of root's among its own.
