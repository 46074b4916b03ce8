# `recover` gave up the entries behind a bad record in the tail without `--after`

**Cases** `cut-tail-needs-no-consent`.

**How it showed** A node was killed with twenty writes in its log alone, and the tenth rotted. A bare `recover --accept-loss` gave up the last eleven. It printed
how far the node had reached, but an operator who had seen an earlier preview, or a script, was not stopped.

**Cause** The report and the consent had a rule each. The report looked at the ack mark. The consent looked at the log's end, and a bad record in the tail moves that end.

**Fix** One rule: `--after` is needed whenever the report says that the node had reached more than is kept. That counts the ack mark on disk, the doubt that a start of the
node has saved since, and the mark of a log that has lost its identity.

**Tests** `a_bad_entry_in_the_tail_that_the_state_lacks_is_given_up_only_with_after` failed without the fix.

**Cost** A script that runs a bare `--accept-loss` on a disk with a damaged tail now stops, and prints the flag that it needs.
