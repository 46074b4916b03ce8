# A CRC took one value for another

**Cases** `misdirected-write`, `foreign-damaged-values`, `witness-keeps-own-values`.

**How it showed** The values were records of one length that end with their own CRC-32C. One misdirected block made a node serve 16 seats
with other seats' records, and `verify` and a backup passed them. A transfer kept the values of another cluster, and those of a history that
had been rolled back, under the donor's rows.

**Cause** A slot's check was a CRC-32C, and so was that of its file. A CRC is linear, so all such values have the same one.

**Fix** A slot has the value's 64-bit XXH3, seeded with its id. Reads, repairs and transfers compare that, and the scrub checks each value
against its slot. Opening a state of version 2 converts it. A value that is damaged at that time keeps its CRC until it is repaired.

**Tests** `a_misdirected_write_of_values_that_end_with_their_own_crc_is_found_by_a_read_and_by_the_scrub` and
`the_values_of_another_history_are_not_kept_although_their_crcs_are_the_same` were seen to fail without the fix. The conversion is tested by
`old_slots_become_those_of_the_peers_whatever_damage_or_power_cut_the_conversion_meets`, and on stored samples in `cli/tests/e2e/formats.rs`.

**Cost** Version 3 of the state, which earlier builds refuse. A slot takes 28 bytes and not 24, and about 5 more in a list that is sent.
The first start reads every value before the node serves or votes, which is over half an hour for 2 TB at 1 GB/s (calculated). It cannot
notice a value that was misdirected before. The first backup after that copies the values of its base, and cannot link them.
