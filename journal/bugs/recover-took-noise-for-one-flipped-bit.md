# `recover` could take heavy damage for one flipped bit

**Found by** a developer, by reading.

**How it showed** With damage that was chosen to have the checksum of one flipped bit, the recovered cluster served a value that nobody had written, and nothing warned of it.
Random damage to an entry of 256 KiB does that once in 2,000 times, and to one of 1 KiB once in 500,000.

**Cause** A salvage corrects single bits by their CRC, and reports each because it can be wrong. `recover` believed them all.

**Fix** It believes a correction only if the next entry's link is the hash of the corrected entry. Otherwise the loss begins at that entry.

**Tests** `a_recovery_does_not_take_heavier_damage_for_one_flipped_bit` fails without the fix.

**Cost** None. Where no readable entry follows, or that has no link because an earlier build wrote it, nothing can check a correction, and it is still believed.
Refusing it would lose an acknowledged write for every flipped bit there.
