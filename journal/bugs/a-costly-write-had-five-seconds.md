# A costly write had 5.1 s, whatever its caller's deadline

**Found by** the tester of the core, after version 0.1.

**How it showed.** A compare of 600,000 values takes the leader over 10 s. Through a follower it always ended as `UNKNOWN`. At the leader it committed, and was reported as `UNKNOWN` if the commit took more than a tick.
Below 1 GiB of memory, another client's put with a large `prev_kv` timed out behind it.

**Cause.** One limit of 5.1 s, which was meant for waiting, also ran while a worker had the call, and while it was queued behind one. A small node had one place for drafts.
Two long jobs of one round also woke only one thread.

**Fix.** A write's time stands still while it is drafted, or waits behind a draft that makes progress. A follower says every 1.2 s that it still waits for a costly call, and the leader answers that it still works.
Either gives up if the other falls silent, so abandoned work still stops. That also serves costly reads that are passed on. We did not send the caller's deadline instead: a follower would then wait a minute for a leader that had lost the call.
Writes of a few keys, and commands such as the end of a lease, always have a place beside long scans.

**Tests.** `a_long_write_succeeds_at_the_leader`, `a_long_write_succeeds_through_a_follower`, `a_long_scan_leaves_a_place_for_a_bounded_write_and_does_not_use_up_the_time_of_the_next` and `two_long_jobs_of_one_round_run_side_by_side`
were written first, and failed. The cases are the three `long-compare-*`.

**Cost.** Two messages are new, and are sent from cluster version 11 on. Until `upgrade finish`, a follower still gives up after 5.1 s. A leader may hold one more draft.
