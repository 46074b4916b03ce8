# A follower went back in time after a refusal or a restart

**Found by** a tester of the consensus core.

| Cases | How it showed | Cause |
|---|---|---|
| `follower-goes-back-after-key-not-found`, `follower-goes-back-after-lease-not-found` | A follower refused a put because a hold was gone. Its next serializable read showed the hold. No fault was needed. | A refusal shows a state, but names no revision. Only revisions were remembered. |
| `restarted-follower-of-a-deposed-leader-goes-back`, `restarted-follower-with-a-slow-log-goes-back` | A follower acknowledged a sale, was restarted, and showed the slot as free. | It had never saved the new leader's term. It then caught up with the deposed leader, and took that for a whole replay. |
| `status-goes-back-after-a-put` | `Status` gave a lower revision than the put before it. | Its header was the applied index of the last tick. |

**Fix.**

- After it passes on a refusal, a node asks the leader for its commit index. Until it has that, its serializable reads are linearizable (`core/src/reads/shown.rs`). To send a revision with each refusal would have needed a new cluster version.
- A node has replayed only once a quorum has said, since this start, that it knows no term after that of the leader with which the node has caught up.
- The header of a reply without keys is never below an earlier header of that process.

**What failed.** The first rule for restarts compared the quorum's terms with the node's *present* term. The node soon learns the later term, and so passed with the deposed leader's state.

**Tests.** The simulator's `a_follower_that_has_said_that_a_key_is_gone_does_not_show_it` and `a_restarted_follower_of_a_deposed_leader_shows_what_it_has_acknowledged` fail with the mutants `ForgetRefusals` and `ReplayInAnyTerm`,
which are the old rules. `the_present_revision_is_below_no_earlier_header` covers the header. The model has no serializable reads.

**Cost.** Each round with a refusal costs a follower one read index. If it loses its leader within that round trip, it serves no serializable read until it has one again.

**What is left.** `Status` must answer without a majority. Until a restarted node has replayed its log, the header gives what it has applied so far, and the reply's `errors` say that the node is not ready.
