# The first gate before a forced promotion had three holes, and kept a late voter out

**Found by** a tester of [the new state machine](../decisions/740-a-promotion-is-one-state-machine.md).

| How it showed | The cause | The fix | The test |
|---|---|---|---|
| Standbys that woke from 22 s of suspension were forced beside a live cluster | A sign grew old while nothing was tried | After a pause, a standby has heard nothing yet | `a_sign_counts_until_it_is_old_and_every_source_has_been_tried_since`, `promotion-of-suspended-standbys-*` |
| So was one behind a narrow link, while it took entries | Only a standing was a sign, and that waited behind the entries | Anything that arrives from a source with a leader is one | `a_standby_that_is_still_taking_a_live_clusters_entries_is_not_forced`, `promotion-behind-a-narrow-link` |
| So were standbys whose certificates the members refused | A failure of TLS counted as silence | A certificate that either end distrusts is a refusal | `a_standby_that_distrusts_a_live_member_is_not_forced`, `promotion-of-standbys-with-refused-certificates` |
| So was one that a move had left out, without a login | The members were its fellows of an old pledge, whose refusals do not count | A member is never taken for a fellow | `a_standby_that_a_move_has_left_out_heeds_the_refusals_of_its_former_fellows`, `promotion-left-out-standby-is-refused` |
| A voter that had missed the last entry never joined a successor that needed it for a leader | It took a trimmed log without a leader for a forced successor that had never served | The guess is gone. Such a voter itself feeds nobody | `a_voter_that_missed_the_last_entry_fetches_from_a_successor_that_needs_it_for_a_leader`, `promotion-late-voter-*` |

## The cost

A surviving member whose certificate a standby distrusts must be stopped before that standby can be forced.
