# A flood hid another address from the audit log

**Found by** a tester of rights. [The first fix](the-audit-log-could-be-forged-and-silenced.md) left it.

**How it showed** While one address flooded a node with refused calls, the refusals of one in 64 others were not logged.

**Cause** An address's last byte chose one of 64 bounds.

**Fix** Each address has its own bound, which is forgotten only once it has earned back its burst.

**Tests** `a_flood_of_refusals_does_not_hide_its_neighbours` now tries 205 neighbours. `surplus_sources_share_a_limit_until_another_has_rested` has the full table.

**Cost** Floods can write 257 lines a second instead of 64. A bounded log cannot name every address, so while 256 are busy, further ones share a bound.
