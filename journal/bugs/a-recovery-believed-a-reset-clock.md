# A recovery believed a clock that had been reset

**Found by** a reader of the list of what nothing can detect.

**How it showed** A backup was restored twice, the second time on a machine whose clock was years behind. The second cluster's `possible_loss` missed the sales of the first.

**Cause** The new revisions begin at the time of day, and the members' clocks were only compared with each other.

**Fix** A seed does not start in a year before 2026, and `restore` refuses a clock that is over 26 hours behind the date of the backup's directory.
A backup records no date of its own. One that it did record could not be corrected, so a clock that was once fast would block every restore.

**Still open** A clock that lies between the backup and the first recovery passes both checks. It sees just what the only recovery would have seen at that time.

**Tests** `restore-on-a-reset-clock`, `seed-on-a-reset-clock`, and those in `recover/clock.rs`.

**Cost** A backup whose directory has a wrong, later date needs a `touch`, or a copy if it is read-only.
