# A delete of long keys outgrew its entry

**Found by** comparing the sizes of effects in versions 4 and 5 of the entry format. No release had it.

**How it showed.** A delete of 14,000 keys of 130 bytes was refused as too much for one log entry. Version 4 had accepted it. Nothing was lost.

**Cause.** Version 5 names each key or value of over 128 bytes by an offset and a hash, which take up to 11 bytes. An entry that did not fit
left out its previous rows, but kept those.

**Fix.** An entry that still does not fit has its long keys and values in its list, and no body. No effect is then larger than in version 4.
Readers accepted that form already, since each effect's flags say where its bytes are.

**Test.** The outside case `large-delete-of-long-keys`.

**Cost.** A write that is too large is measured a third time.
