# A removal was acknowledged, and then known to nobody

**Cases.** `removal-known-to-one`.

**How it showed.** The leader removed a dead voter of four, answered, and died. The other two still counted four voters, and served nothing.

**Cause.** A membership takes effect on a node when that node knows it to be committed. The leader answered as soon as it knew that itself.

**Fix.** The leader answers once a majority of the new voters has said that it has adopted the change.

**Tests.** `a_removal_that_was_acknowledged_outlasts_the_leader`, which was seen to fail with its mutant. The model has no answers to operators.

**Cost.** The answer to a change of membership takes one more round trip, and the answers to the writes just behind it wait with it.
