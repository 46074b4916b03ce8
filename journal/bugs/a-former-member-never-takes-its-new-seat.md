# A former member never took its new seat

**Cases** `moved-member-never-joins`, `adopted-too-late`.

**How it showed** A member was removed, added at another address, and restarted there with its data. It said for ever that it was
catching up and that no action was needed. So did a disk that was adopted after its seat had gone to another.

**Cause** A former member needs a new id to join again, and checked for that only when its membership changed.

**Fix** It also checks when it starts, and with every status that it sends.

**Tests** `a_former_member_that_starts_with_a_seat_to_take_gives_up_its_id` in `crates/replica/tests/boot.rs`, which was seen to fail
without the fix.

**Cost** None.
