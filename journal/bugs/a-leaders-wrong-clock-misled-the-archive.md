# A leader's wrong clock misled the archive

**Found by** a tester of the archive's fixes.

**How it showed** After a slow leader, `--until TIME` had a delete from after that time. Beside a fast one, the writer took 66 bases in 35 s. A sole member's jump pruned revisions that were younger than `archive-keep`.

**Cause** The nearest mark below a time was taken wherever it lay. The second was caused by [a fix](one-wrong-clock-dated-a-base.md): a base is dated no earlier than the last mark, and one that is dated ahead did not count as the last. The third took two intervals beyond the last pruning for the present.

**Fix** A time is refused if an earlier entry is dated after it, by less than a day. A base is no older than the time since this process saw it added. After a jump, the last pruning's date is the present.

**Cost** Such times need a revision.

**Tests** `archive-time-beside-a-later-slow-leader`, `archive-bases-beside-a-fast-leader`, `sole-members-clock-prunes-at-once`, `a_time_that_a_later_slow_clock_has_had_again_is_refused`, `a_leader_whose_clock_is_fast_causes_no_more_bases`
