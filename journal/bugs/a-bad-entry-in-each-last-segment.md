# A different bad entry in each last segment stopped the cluster

**Found by** the developer who fixed [the same for older segments](one-flipped-bit-condemned-its-segment.md), and again by two testers (`a-flip-in-each-last-segment`, `two-damaged-logs-take-a-deposed-leaders-end`).

**How it showed** All nodes crashed, and one bit had flipped in each log. No leader was elected, and the status advised a recovery, which can lose the bad entry and all later writes.

**Cause** An open ends a log at its first bad record. Every log then ended below its ack mark, so nobody got a vote, and only a leader sent entries.

**Fix** A node without a leader [fetches its bad entries, proves them by its own links, and takes back its whole tail](../decisions/285-a-node-takes-back-its-own-tail.md). That decision lists what is still open.

**Tests** `a_cluster_heals_a_different_bad_entry_in_the_last_segment_of_each_log` was the expected failure. `a_cluster_heals_bad_entries_whose_only_good_copies_were_cut_off`, the tests in `lost_tail`, and the log's `staged_tails` are new.

**Cost** One restart of each node that heals. Members have one more request, which version 0.1 does not answer.
