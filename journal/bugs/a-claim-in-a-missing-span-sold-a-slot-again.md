# A claim in a missing span sold a slot again

**Found by** a tester of the known issues. The runbook had admitted it.

**How it showed** After one flipped bit and `recover --missing-spans`, a count gave 9,966 of 10,000, and Bob bought a sold ticket. No status mentioned the span.

**Cause** Only the seed recorded its gaps. The new cluster forgot them.

**Fix** The new cluster refuses every read and compare in a span until the operator runs `tidemark release-spans --confirm`. [Decision 210](../decisions/210-refuse-missing-spans.md) has the design.

**Cost** One more step after such a rescue. A lost `MANIFEST` refuses all keys until then. The new cluster has version 11, even if the old one had 10.

**Tests** `nothing_is_read_or_sold_in_a_missing_span_until_the_operator_releases_it`, `missing-span-sells-again`
