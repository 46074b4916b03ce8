# A paused old majority sold slots when it woke

**Cases** `paused-majority`.

**How it showed** Three machines of five froze, and the cluster was recovered from the other two. When the three woke, with every link
working, they granted the claims that had queued up before they found their successor and halted.

**Cause** A node dialled its members before it served only when it started. Nothing noticed a pause.

**Fix** The server notices a gap of over 1.5 s between two rounds, on the monotonic clock or in the time of day. The node then gives up
its leader or its leadership, and takes no part until every member has answered again, or until it has had 1.5 s to redial them.

**Tests** `an_old_majority_that_wakes_finds_its_successor_before_it_sells` in the simulator, which was seen to fail with the mutant
`ServeOnWaking`. Only the case tests that the server notices the gap.

**Cost** Availability: after such a pause a node takes no part for about 0.1 s, or for 1.5 s if a member is down.
