# `recover` could take heavy damage for one flipped bit

**Found by** a developer, by reading.

**How it showed** With damage that was chosen to have the checksum of one flipped bit, the recovered cluster served a value that nobody had written, and nothing warned of it.
Random damage to an entry of 256 KiB does that once in 2,000 times, and to one of 1 KiB once in 500,000.

**Cause** A salvage corrects single bits by their CRC, and reports each because it can be wrong. `recover` believed them all.

**Fix** It believes a correction only if the next entry's link is the hash of the corrected entry. Otherwise the loss begins at that entry.

**Tests** `a_recovery_does_not_take_heavier_damage_for_one_flipped_bit` fails without the fix.

**The first fix still believed a correction that no link could check**: in the log's last entry, before an entry that cannot be read, and before one that an earlier build wrote.
The same damage there was served as a value, and the preview named no loss. A correction now counts only if a link vouches for it.
`a_recovery_believes_no_corrected_bit_that_no_later_entry_vouches_for` was seen to fail without that.

**Cost** In those three places, one flipped bit now costs what two always did: that entry and all later ones. The preview says so, `--after` is needed, and the log is set aside.
Nothing on the disk tells that bit from heavier damage, so to keep the entry is to risk a value that nobody wrote.

## A bit in a long value needs no link

"Nothing on the disk" was too strong. An entry's head has the hash of each long key and value. If the corrected bit makes one of those match, it is proved, and the rest of the record then passes its checksum as any other does.
`a_recovery_corrects_a_bit_in_a_long_value_of_the_last_entry` was seen to fail first.

For a bit in the head, no fix is possible. A flipped bit in one entry and the mimicking damage to another give the same bytes, and no hash of the last entry is stored anywhere.

A second search, by reading [the format](../../crates/log/FORMAT.md), found no other witness. A record has one CRC, and its stamp comes from the file's salt. A batch has no checksum, and an ack mark names positions only. The state knows an entry only once it has applied it, and the recovery then does not need that entry.

## A new format has that witness

[Entry format 6](../decisions/341-a-write-carries-its-own-hash.md) hashes the list of effects, which proves a corrected bit anywhere in a write (`a_recovery_corrects_a_bit_in_a_short_value_or_a_key_of_the_last_entry`). The argument above still holds for older entries.

A relative turned up meanwhile. `recover` applied an entry that failed its own hash under a sound checksum, and so served bytes that bad memory had changed. Such an entry now counts as damaged
(`a_recovery_takes_no_entry_that_fails_its_own_hash_under_a_sound_checksum`), and no repair takes a value from one.
