# A read of a shared log stopped short, and openraft skipped the rest

**Found by** a tester of the libraries.

**How it showed** A member that was out of file descriptors for a millisecond, or had one bad old entry, applied the entries before the failed read and skipped all later ones of that range. It lacked 1,290 of 1,300 sales, reported no error, and its snapshot took the holes to a sound member.

**Cause** A group's read returned the entries before an error, as the plain log's reader does. The adapters' view of a log of its own asks again until it meets the error. The view of a shared log passed the short answer on, and openraft checks the count only in a debug build.
The search for the last membership and raft-rs's reads went through the same view.

**Fix** The one read of a group gives the whole range, its limit or an error, and asserts that. It works from one look at the group, so it cannot join two histories as a loop over short reads could. The adapters use it as `GroupHandle::read`. `GroupHandle::entries` still stops before damage, as documented, and no longer at any other error.

**Tests** `read_that_meets_a_bad_entry_fails_and_names_it` and `read_gives_the_whole_range_or_an_error_whichever_read_of_the_disk_fails`, on both kinds of log, and the cases `shared-openraft-*`.

**Cost** None.
