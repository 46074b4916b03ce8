# Busy standbys got a quiet one's renewals refused

**Found by** a tester of the limits.

**How it showed.** Under a flood of puts through three standbys, up to 33 of 160 renewals at a fourth ended their streams with "too many requests".

**Cause.** All calls of all standbys took their memory from one allowance, without regard to urgency.

**Fix.** Renewals and questions for a read index have a second allowance, for when the first is used up.

**Tests.** `a_flood_of_calls_leaves_room_for_urgent_ones`, and the case `busy-standbys-get-renewals-refused`.

**Cost.** 1/128 of `--memory-limit`.
