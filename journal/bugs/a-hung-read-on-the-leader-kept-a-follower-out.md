# A read that hung on the leader kept a sound follower out

**Cases** `leader-read-hangs-3`, `leader-read-hangs-5`

**Found by** a tester of the fixes.

**How it showed** A follower had missed 150 MB, and the leader's reads of one old segment hung. After 125 s the follower had not caught up, although another
member had every entry. Writes went on, and the leader said that it was ready.

**Cause** A leader [looked at a hung read](a-leader-with-a-hung-disk-kept-its-seat.md) only while nothing committed.

**Fix** Once a read for a follower has lasted 16 election timeouts, the leader says so, and hands over to a voter that needs no old entries. Each process doubles that wait
whenever it hands over for this reason, so that reads which are merely slow on every member come to finish.

**Test** `a_follower_catches_up_although_the_leaders_reads_hang_while_the_others_commit` in the simulator, with the mutant `LeadWithHungLog`. The doubling has no test.

**Cost** A read that takes over 4.8 s by default causes a change of leader.

## The fix took a throttled read for a hung one

A tester of the fixes found this (`throttled-catch-up`). With `--background-rate 1MiB`, two backups and two lagging followers, a leader with a sound disk handed over. The wait for the throttle counted as
part of the read. The server now says when the disk has answered, and only the time until then counts. `a_read_that_only_waits_for_the_throttle_does_not_hang` tests the rule, and only the case covers the server's part.

## A sole voter

A sole voter has nobody to hand over to, so its learner used to wait for as long as the read hung. After the same 16 election timeouts, the voter now treats those entries as trimmed, and the learner
fetches its state. The entries count again as soon as the read ends. `a_learner_catches_up_although_the_reads_of_the_only_voter_hang` tests that.

## What is still open

The state shares its values with the log's segments, so that transfer can hang on the same sector. No other copy exists then.
