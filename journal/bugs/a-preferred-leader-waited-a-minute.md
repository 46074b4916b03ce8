# A preferred leader that restarted waited for a minute

**Cases** `preferred-leader-returns-within-a-minute`

**Found by** a tester of the path of writes.

**How it showed** After a restart just behind a hand-over, it led again after 62 s, and not 12.

**Cause** The former leader ignores bids for a minute after a hand-over, in case that has failed. Nothing ended the pause after a success.

**Fix** The pause ends once another node leads.

**Tests** `a_preferred_node_that_restarts_just_after_a_hand_over_is_soon_given_the_lead_again`

**Cost** None.
