# After two opens, the salvage hid a missing end

**Found by** a tester of the library. Case: `library-salvage-hides-a-missing-end`.

**How it showed** The last 5 of 20 durable entries were destroyed, and a supervisor started the host twice. The salvage then reported 15 entries, and no loss.

**Cause** The first repair lowers the list's mark, and the second copies that into the meta record. The salvage read only those two. It also said nothing when the marks were destroyed with the tail.

**Fix** A repair of damage records in the list how far the log had reached, and whether that is exact, until the log takes a new entry. Version 0.1 ignores those 17 bytes. The salvage reports both.
The server's `recover` reads the lowered mark too, but also the doubt that the node saved before the repair, which has the earlier mark.

**Test** `a_missing_end_is_reported_after_any_number_of_opens_until_the_log_goes_on`.

**Cost** None.
