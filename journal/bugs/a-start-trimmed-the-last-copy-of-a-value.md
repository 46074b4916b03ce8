# A start trimmed the last copy of a value

**Found by** the outside check, once, in `tools-damage-sole`.

**How it showed** A sole node had two damaged `.slots` files. `recover` lacked no value before the node was started, and 14 afterwards. Its seed did not repeat that.

**Cause** We found it by reading, so it is the likely cause of that run, and the proven cause of `start-trims-the-last-copy`, which lost 511 values. A node takes a snapshot as it stops, and trims its log behind
that only at the next start. An open checks just the sizes of the blob files, and the scrub begins after 30 s. So the log dropped the good copies before anything had read the bad ones.

**Fix** Before the log is trimmed, the store reads the files that it had at its open and that hold those entries. If the log still begins at the first entry, it reads the tables too. The entries of a file that is
known to be damaged stay until it is repaired.

**What was weighed** A search of the `.values` file by the rows' hashes would need no log, but costs one hash for each byte of garbage, and helps only if the slots alone are damaged.
Reading all that the log holds would reread up to 512 GiB after each restart, so the recheck ends after 1 GiB.

**Test** `a_start_trims_no_entry_whose_value_is_damaged_in_the_state` was seen to fail first.

**Cost** Up to 1 GiB of reads after a start, at the scrub's pace. A file that cannot be repaired makes the log grow until the disk is tight. A tight disk is trimmed without waiting.

## A trim that retained nothing did not wait

**Found by** a tester of [the fix for resets](a-start-reset-the-log-with-the-last-copy-of-a-value.md). Version 0.1 has it too.

**How it showed** A sole node had a damaged `.slots` file, and one flipped bit in an early entry of its log. It dropped all of that log to be rid of the entry, and lost 64 values (`corrupt-log-is-trimmed-with-the-last-copy`).

**Cause** The store let any trim pass that retained nothing. That was meant for full disks, but also covered corrupt logs and `--log-retain 0`.

**Fix** That exception is gone. The store already knew when its disk was short of space.

**Test** That case, and `a_trim_that_retains_nothing_keeps_the_entries_whose_values_are_damaged`.

**Cost** A corrupt entry stays in the log until the files are read and repaired. Meanwhile a node that takes writes makes a snapshot every 1.2 s.

## A tight disk, and a long log, did not wait

The same tester lost 640 values on a tight disk (`tight-start-resets-the-last-copy`). A review lost 147 beyond the first GiB of a log (`start-trims-the-last-copy-beyond-its-recheck`).

**Fix** Both exceptions are gone, and so is the pace of the scrub. See [decision 340](../decisions/340-the-log-drops-nothing-unchecked.md).

**Tests** Those cases, `a_tight_disk_drops_no_entry_whose_value_is_damaged_in_the_state`, and those in `crates/store/src/tests/trim.rs`.
