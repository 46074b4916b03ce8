# A witness that returned late took a checkpoint without a comparison

**Cases.** The simulator's `a_witness_halts_beyond_the_terms_that_the_leader_remembers` and `a_witness_halts_although_the_others_have_repeated_its_term`.

**Found by** a review of the cases that had been listed as undetectable. The repeated term was added during the fix.

**How it showed.** A majority was rolled back and adopted, restarted more than 32 times, and trimmed its logs. The one node with the lost sales returned, [gave them up](witnesses-give-up-the-only-copies.md), and raised no alarm.

**Cause.** It compared its last commit with the leader's record of terms. A term that the record had forgotten passed, and so did one that the majority had led a second time. A crash just after a trim could also empty the record.

**Fix.** A term that has been forgotten halts the node, and the record has 1,024 terms instead of 128. Each leader puts a random number in its first entry, and the record has that entry's hash. The first commit of a term is saved at once.

**Tests.** The two scenarios fail with the mutants `TrustForgottenTerms` and `TrustRepeatedTerm`. The earlier save has no test of its own.

**Cost.** A sound node that has missed both the log and over 1,024 elections halts, and needs `recover --rejoin`. The identity record grows by about 60 bytes an election, up to some 60 KB, and is saved once more in each term.
