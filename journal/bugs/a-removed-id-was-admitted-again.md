# A learner that was removed and added again at once was admitted under its old id

**Cases.** Simulator seed 900054654.

**How it showed.** The learner heard of its vacant seat, and took a new id, as a former member must. But the leader had already admitted the old id again, so the seat had to be filled twice.

**Cause.** The leader went by a status from before the learner had first joined.

**Fix.** A vacancy is filled only on a status that was written after its sender had been sent the present membership.

**Tests.** `a_vacancy_is_not_filled_on_a_status_from_before_it_was_made`, which was not run without the fix. The seed failed before the fix and passed after it. Any change to the
simulator gives a seed another course, so no test rests on it.

**Cost.** A new member is admitted up to 200 ms later.
