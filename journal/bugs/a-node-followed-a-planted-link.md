# A node followed a link that another user had planted in its runtime directory

**Cases.** `planted-runtime-dir`.

**How it showed.** A node without `--runtime-dir` that may not write to `/run` overwrote one of its own user's files.

**Cause.** It falls back to `/dev/shm/tidemark-UID`, which any user can create first.

**Fix.** That directory is created private, and refused unless it is a real directory of this user that no other can write to.

**Tests.** `a_directory_in_a_shared_place_is_used_only_if_no_other_user_can_write_to_it` tests the new check. The case shows that a node makes it.

**Cost.** Another user could then [keep such a node from starting](another-user-kept-a-node-from-starting.md).
