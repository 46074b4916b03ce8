# A stall put off the next repair nine times as long

**Cases** None. It was found by freezing single nodes in `a_new_disk_joins_without_a_value_that_only_the_old_one_has_and_that_still_supplies_it`.

**Found by** a developer, as far as the record shows.

**How it showed** With one node frozen for 12 s or 25 s, that test took 125 s, where it takes about 30 s.

**Cause** A repair that could not finish paused for nine times as long as it had taken, and that included its waiting. So 10 s for a silent member cost 90 s, and a disk that hung for five minutes
would cost 45. Transfers and backups can wait for such a repair. A mend paused for four times as long in the same way.

**Fix** The pauses are at most 30 s for a repair, and one minute for a mend.

**Tests** `a_repair_that_was_held_up_for_minutes_is_tried_again_within_one` failed without the fix. The mend's bound has no test.

**Cost** Repairs that cannot finish take more than a tenth of the collector's time if each takes over 3 s.

## Transfers on a starved machine

That test and `a_state_with_a_disk_of_its_own_is_fetched_though_it_is_larger_than_the_logs_disk` each timed out once, at a load of over 250, in a transfer that logged nothing for 80 s.
Those were probably only slow. With all nodes on one core beside 120 busy loops, the first failed with the same log lines. Its fetched files grew steadily, and it installed its state after 112 s.
The second took 54 s. With the first donor frozen for 12, 25 or 65 s, each transfer turned to another after 11 s. With the receiver frozen, it went on after the thaw.
