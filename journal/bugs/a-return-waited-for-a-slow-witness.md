# A return waited for a slow witness

**Found by** the tester of [the search for dropped rows](a-return-dropped-a-row-that-its-donor-had-lost.md), which caused it. The case is `return-waits-for-a-slow-bystander`.

**How it showed** Of a million keys, 1,000 were deleted during an absence. One member, which was not the donor, replied at 5 Mbit/s. The return took over 120 s instead of 3 s.

**Cause** Each deleted row made the search ask every witness for a page, and only a single page had a time limit.

**Fix** No witness is asked about a key whose undo record the donor has. A witness is given up once it is 15 s behind a rate of 8 MB/s.

**Tests** The case, `no_witness_is_asked_about_deletes_that_the_donors_history_shows` and `a_slow_witness_is_given_up_and_a_fast_one_never`. Only the case was seen to fail without the fix, by the tester.

**Cost** A row that only a slow witness could prove is left to the continual comparison. That witness still has it.
