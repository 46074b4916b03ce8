# On a shared log, the end of a doubt outlived the entries that ended it

**Found by** a second tester of the libraries.

**How it showed** An openraft member that had lost a sale opened without doubt, although it had never got the sale back, and helped to elect a leader without it. In one case a full log had refused the entries. In the other they were submitted, the member was killed, and its end was damaged again.

**Cause** The adapter ended the doubt before the append was accepted, and a full shared log still takes saves. And a save reaches the vote log without waiting for the entries before it, so after a loss it came back without them. raft-rs saves its confirmation in the same way.

**Fix** The doubt ends after the append. Each header in the vote log says how far its group had come, and the mark after a loss reaches that far. It uses the field of the mark, so an earlier build reads it, and only takes it for a higher mark.

**Tests** `doubt_outlasts_an_append_that_a_full_shared_log_refuses` and `mark_covers_the_entries_before_a_save_that_has_reached_only_the_vote_log`. The cases are `shared-openraft-forgets-its-doubt-on-a-full-disk` and `shared-openraft-doubt-ends-in-the-vote-log-first`.

**Cost** A few bytes for each header.
