# Two vacant seats kept a removed name at its old address

**Cases.** `two-vacancies-*`.

**Found by** a tester of the fix that caused it.

**How it showed.** Two members were removed, and both addresses were added again before either node started. The nodes had exchanged their names, and never joined.

**Cause.** Since [an earlier fix](a-member-that-was-added-again-elsewhere-never-joined.md), a removed name was still dialled at its old address while a seat was vacant there. Its call from the other vacancy was refused as a copy's.

**Fix.** It is dialled there only if no seat is vacant elsewhere.

**Test.** `a_removed_name_is_still_dialled_while_a_seat_is_vacant_at_its_old_address`.

**Cost.** While several seats are vacant, a node that returns to its old address needs a present member on its command line, as `etcdctl member add` prints it.
