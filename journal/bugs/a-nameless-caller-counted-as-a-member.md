# A caller without a name counted as a member, and could forge a sale

**Cases.** `nameless-peer-writes`, `nameless-peer-reads`.

**How it showed.** After `member add`, and until the new node started, a removed member called under the empty name with the new
seat's id. One forged append gave a sold slot to another buyer in linearizable reads. It could also fetch values.

**Cause.** A vacant seat was a `Member` with the name `""` and a made-up disk id. Every check of the form "is this sender a member"
matched it. The certificate check passed too, because a seat without a name had no address to check against.

**Fix.** A `Name` cannot be empty: parsing or decoding one fails, so such a hello ends its connection. A vacant seat is now a `Vacancy`,
which has neither a name nor a disk and is not in the list of members. So no check of a sender can match it, and no node waits for
it to supply a value.

**Tests.** `trust::nobody_speaks_for_a_member_that_was_added_and_has_not_started` fails without the fix. The types have
`an_empty_name_can_be_neither_parsed_nor_decoded` and `a_vacant_seat_is_no_member_and_is_stored_as_before`.

**Cost.** None. The stored form is the same, but vacant seats are now listed last.
