# The simulator excused every refusal for space once one disk had been full

**Cases** None. It was found by reading.

**How it showed** It did not show. A node that went on refusing puts after its cluster had room again would have passed until the last phase of a run.

**Cause** The first full disk set a flag that nothing cleared.

**Fix** A put may be refused only if it began while some disk was full, or within four election timeouts after that, not counting pauses. While a disk is full, the check still does not
ask whether the others were really silent. Only `testing/sim/src/tests/health.rs` checks that.

**Tests** 12,000 random runs pass. With that allowance set to zero, the check fails runs, so it is exercised.

**Cost** None.
