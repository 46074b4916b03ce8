# An upgrade left standbys' keys unbound

**Found by** a tester of the clients, in the fix of [a standby's certificate](a-standbys-certificate-took-a-members-seat.md).

**How it showed.** A standby had been admitted under 5ba7ec97. After the upgrade and its removal, its certificate took a member's seat and read a later write. So did one that the new program had admitted, if a member of 5ba7ec97 had led during any other admission.

**Cause.** Only an admission reserved a key. And the reservations were a new field of the standbys' row, which the earlier program drops when it rewrites that.

**Fix.** The reservations have a row of their own, which the earlier program ignores. It also lists the shared keys, so a key that is neither is *unsettled*. The leader settles those once it has met every member: a key that a member has is shared, and any other is reserved.
An admission or a removal settles the keys of that standby too, by the members that its node has met. At first it settled all, and the tester of this fix showed that this shut out an absent member (`another-admission-shuts-out-an-absent-member`). A finding applies only to a key that is still unsettled, and an earlier leader takes it for a listing, so it can neither admit a standby again nor overrule root.

Reserving every listed key at once was rejected. 5ba7ec97 let a standby have the members' key with no flag, and those members would have refused each other.

**Tests.** `a_leader_that_knows_only_the_list_frees_no_key`, `a_late_finding_neither_admits_a_standby_nor_overrules_root`, `a_key_that_an_earlier_program_has_admitted_is_reserved_unless_a_member_has_it`, and the cases `standby-key-admitted-by-the-last-release` and `standby-key-is-freed-by-an-old-leader`.

**Cost.** One more row. The key of a standby that the earlier program has removed is recorded nowhere, so it stays unbound.
