# A start reset the log that had the last copy of a value

**Found by** the outside check, once, in `tools-damage-sole` with the seed 380040535. A developer traced it from that run's logs.

**How it showed** A sole node had lost a `.slots` file, and a block of its log's tail was zeroed. `recover` lacked 10 values before the node was started, and 44 afterwards. `start-resets-the-last-copy` lost 637.

**Cause** The bad block ended the log before the state's last entry, so the start reset the log. A reset kept only the entries after the snapshot. [The fix for trims](a-start-trimmed-the-last-copy-of-a-value.md) did not cover resets.
Some of the values were still in `log/cut-off`, but a node searched such kept logs only for its peers, and not for its own repairs. The two commits that we had suspected, 7c5df2de and 4ea5dc2c, play no part.

**Fix**

- A reset to the state that the node started with keeps the whole log, as an emptied log of hard links.
- Unless a fetched state replaces this one, an emptied log is deleted only once the blob files of its entries have been read, and none is damaged or lacks a value.
- A value that no peer supplies is sought by its hash in all that the node has kept.

**What was weighed** Reading the files before the reset would hold up the node's votes, and a crash could make it forget what it had found.

**Tests** `start-resets-the-last-copy`, `a_node_repairs_its_values_from_a_log_that_ends_behind_its_state` and `a_recovery_has_the_values_of_a_log_that_a_start_has_reset`. All were seen to fail without the fix.

**Cost** The old log stays for about 10 s more, and up to 1 GiB of blob files is read at the scrub's pace. While a value of its entries is lost, it stays until that key is overwritten or the disk is tight.

**Limits** A seed's log is not kept, since `recover` or `restore` has just read its state. At first a tight disk kept nothing, only 1 GiB was read, and a follower kept only the entries after its snapshot.
[Decision 340](../decisions/340-the-log-drops-nothing-unchecked.md) ended those three (`a_follower_that_resets_its_log_keeps_the_entries_whose_copies_it_has_not_read`).
