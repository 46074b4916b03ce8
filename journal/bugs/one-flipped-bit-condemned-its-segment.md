# One flipped bit condemned the rest of its segment

**Cases** `a-flip-in-each-log` and its variants, `one-flip-and-one-down`, `one-flip-and-one-down-defaults`.

**Found by** a tester of the core.

**How it showed** All nodes crashed, and each log had one flipped bit in a different entry of the same sealed segment. The cluster served nothing, and advised `recover`, which would have lost
acknowledged writes. One flip was enough if one node of three was down, and another had missed the end of that segment.

**Cause** A read reported damage up to the end of the segment. So a node accepted only a state from beyond there, and as leader sent none of the intact entries before there.

**Fix** The reader searches for the next intact record, also behind a damaged header, and reports only the entries before that one.

**Tests** `a_flipped_bit_in_an_older_segment_costs_only_its_own_record` in the log, and `a_cluster_heals_a_different_bad_entry_in_the_same_segment_of_each_log` in `cli/tests/e2e/catch_up.rs`,
were seen to fail without the fix. Only the cases cover the node that is down.

**Cost** A read that meets damage may search the rest of its segment. After 256 bad blocks it gives up, and reports all of that rest as before.

## What is still open

If each flip is in the *last* segment of its log, the cluster still waits for an operator (`a_cluster_heals_a_different_bad_entry_in_the_last_segment_of_each_log`, an expected failure).
Opening a log ends it at the first bad record there, so every node is in doubt. `recover` corrects the bit and keeps every entry, [if the next entry vouches for the correction](recover-took-noise-for-one-flipped-bit.md).

No fix was built. The log could keep the records behind the bad one if they have the same term, and report it as in a sealed segment. But an open would then no longer give a
correct prefix, which both adapters and the rules of doubt rely on.
