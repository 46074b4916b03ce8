# A backup took another buyer's record from its base

**Found by** an audit of what can lose data or give a wrong answer.

**How it showed** A cluster of e089171 sold a slot to Alice and was backed up. Its disk was rolled back, and it sold the slot to Bob at the same index.
Bob's record rotted, and the node was upgraded. `backup --base` then said "verified", and the restored cluster served Alice's record. It did so in 8 runs of 8.

**Cause** The node had only a CRC of the value, and all records of one length that end with their own CRC share it. `restore_hashes` believed a file of the base
if a later value in it had the listed hash. Two histories can differ in one value and agree on the next.

**Fix** No copy is taken on the word of a CRC. `restore_hashes` is gone from backups, rescues and transfers. So is `descends_from`, which followed
a base's running hash through the log. It was sound, but served only a base within the log's reach, and left three expected failures.

**Tests** The cases `backup-takes-a-wrong-value` and `rescue-takes-a-wrong-value`, for which `make outside` builds e089171, and
`neither_a_backup_nor_a_rescue_takes_a_value_whose_hash_is_unknown_from_its_base`.

**Cost** A value that was damaged on every member before its state left version 2 is not taken from a base. The backup names its key, and the base keeps its copy.

**No fix** Nor is such a value served if a good copy turns up (`a_value_that_was_corrupt_everywhere_during_its_conversion_is_served_once_a_good_copy_turns_up`). That has [no safe fix](../decisions/343-bytes-that-nothing-can-prove.md).
All that remains of the value is its length and its CRC, and Alice's and Bob's records agree in both. Whatever takes the good copy takes the wrong one too, as the code above did.

## A relative

If the donor listed a value with no check at all, a backup linked the base's file wherever the lengths and all other hashes agreed. A transfer did the same with the files of an earlier try.
Now only the node's own applied state is believed for such a value (`surplus` in `blobs/mirror.rs`). The same test covers it, since [a CRC is now listed as no check](../decisions/077-one-migration.md).
