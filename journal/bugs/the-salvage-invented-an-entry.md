# The salvage invented an entry

**Found by** a tester of the library. Case: `library-salvage-miscorrects`.

**How it showed** A sector of noise in an entry of 256 KiB came out in the new log under a good checksum, as "one flipped bit was corrected".

**Cause** A CRC-32C cannot tell one flipped bit from noise with the same checksum. The salvage believed every such correction.
The server's `recover` [checks each against the next entry's hash](recover-took-noise-for-one-flipped-bit.md), and so was safe. The library has no such hash.

**Fix** Such an entry counts as missing, and the report names it. `--correct-bits`, or `Salvage::with_corrections`, takes it. To correct only small entries was rejected: it lowers the odds, and still invents entries.

Two leads of the same tester went with it. A bit in the record just behind a lost one can now be corrected. The program's temporary directory has a random name, since process ids repeat in containers.

**Tests** `heavier_damage_with_the_checksum_of_one_flipped_bit_does_not_become_an_entry` and `a_flipped_bit_is_corrected_just_behind_a_lost_record`.

**Cost** A real flipped bit needs one more flag.
