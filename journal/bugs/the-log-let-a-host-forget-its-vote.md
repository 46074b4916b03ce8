# The log let a host forget its term or its vote

**How it showed.** A review saved a lower term, and the log took it in silence. So did `Found::open(Meta::default())` on a log that had a vote. A host with that mistake can vote twice in one term.

**Cause.** The log stored the meta record without reading it.

**Fix.** The queue checks each save against the one before it, and an open against the record on the disk. The term must not fall, and a vote stands until the term rises.
`Op::Overrule` and `Found::overruling_vote` are the explicit exceptions. The server uses the second for a new id, an adoption, a seed and a rejoin, so the simulator now checks every other save too.

**Test.** `a_term_or_a_vote_is_forgotten_only_by_an_explicit_call`. The crash histories draw random terms, and so now overrule. Two other tests had reopened with a lower term by accident.

**Cost.** One comparison for each save.
