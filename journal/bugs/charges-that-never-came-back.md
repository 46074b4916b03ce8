# The charges for renewals and for past bursts never came back

**Found by** a tester of heavy but legal use.

**How it showed.** A stream that always had 4,500 renewals unanswered was ended with "too many requests" after 138 s. After eleven clients had each sent one burst, an idle node queued 1,706 of 5,000 writes.

**Cause.** A stream's inbox gave its charge back only when it was quite empty. h2's tables keep the size of their largest burst, and were charged to the same budget as calls.

**Fix.** An inbox is charged for its capacity, and shrinks. The tables have their own pool. What does not fit there counts against the calls, and as stuck while three quarters of it is unused, so its connections are closed once that is a quarter of their pool.

**Tests.** `an_inbox_that_is_never_empty_is_charged_only_for_what_it_holds` and `the_tables_of_a_past_burst_take_nothing_from_later_calls` use the new interfaces, so they were not seen to fail. The cases `busy-renewal-stream-ends` and `past-bursts-shrink-the-queue` pass.

**Cost.** A ninth idle connection that once had 10,000 calls open is sent away, with a second's notice. Its watches and waits for locks end with it.
