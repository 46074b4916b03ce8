# A passing read error made a value count as lost

**Cases** The first half of `backup-inherits-loss` and of `base-keeps-lost-value`.

**How it showed** A value had rotted on two nodes, and the third gave `EIO` for it for some seconds. The value was declared lost, so reads got
`DATA_LOSS`, the runbook said to delete the key, and a backup stored zeroes.

**Cause** A member answered that it lacked a value whether its copy was corrupt or could not be read. A node judged its own copy in the same way.

**Fix** A member says which of the two it is. While any copy or slot is unreadable, the value is missing and not lost, and is looked for again.

**Tests** `a_value_that_one_member_cannot_read_for_now_is_not_lost` was seen to fail without the fix.

**Cost** Two more kinds of answer in version 7 of the peer protocol. If the only possible copy of a value is on a sector that stays bad,
transfers and backups without `--local` wait at it until its key is overwritten or deleted. They used to go on without it.
