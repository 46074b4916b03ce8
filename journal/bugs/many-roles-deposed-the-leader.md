# Many roles or permissions deposed the leader, and had no bound in memory

**Found by** the tester of load, after version 0.1.

**How it showed.** One transaction of 4,000 puts by a user with 1,000 roles caused six elections. So did bursts of that user's holds, and 2,500 grants to one role. 200,000 roles took a node of 256 MiB to 321 MiB, also after a restart.

**Cause.** A write with a lease is judged again on the driver's thread, and each of its keys looked up every role by name. Each grant rebuilt its role there, and copied the map of all roles. None of that was metered.
A role with one prefix took 1.5 KiB, and nothing limited their number.

**Fix.** A check looks the roles up once, and merges their ranges when it has searched for as long as that takes. Its steps, and the size of a changed row, count in [the round](../decisions/260-a-round-counts-its-work.md).
Roles are sorted lists in a persistent map, so snapshots of the policy share them. Beyond 32 MiB, the policy may only shrink. A larger one still opens.

We did not keep each user's merged ranges. 10,000 users who share two large roles would each hold a copy, and one grant would have to rebuild them all.
The limit is checked against the policy in memory, because a count in a row would be wrong under a leader of version 0.1.

**Tests.** The three in `crates/kv/src/tests/large_policies.rs` were written first, and failed. Two count work, and failed because it was not counted at all. A random test compares merged and separate roles with their permissions.
The cases are `grants-depose-leaders`, `one-txn-of-a-user-with-many-roles`, `holds-of-a-user-with-many-roles` and `roles-pass-memory-limit`.

**Cost.** The limit is about 55,000 roles of one prefix. A user's request makes one or two small allocations more. The crate `rpds` is new.

**A regression.** This fix overwrote a new rule by which no lease lists its keys while a span is missing. A tester found that with `span-answers-a-leases-keys`, and the rule is back.
