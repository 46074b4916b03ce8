# A passing read error made a value count as lost

**Cases** The first half of `backup-inherits-loss` and of `base-keeps-lost-value`.

**How it showed** A value had rotted on two nodes, and the third gave `EIO` for it for some seconds. The value was declared lost, so reads got
`DATA_LOSS`, the runbook said to delete the key, and a backup stored zeroes.

**Cause** A member answered that it lacked a value whether its copy was corrupt or could not be read. A node judged its own copy in the same way.

**Fix** A member says which of the two it is. While any copy or slot is unreadable, the value is missing and not lost, and is looked for again.

**Tests** `a_value_that_one_member_cannot_read_for_now_is_not_lost` was seen to fail without the fix.

**Cost** Two more kinds of answer in version 7 of the peer protocol. If the only possible copy of a value is on a sector that stays bad,
transfers and backups without `--local` wait at it until its key is overwritten or deleted. They used to go on without it.

## A transfer waited for its own bad sector

An installation deletes the old state, so a node waits for ever if that might hold a last copy and could not be read.

**An attempt was undone** (fcce1c21). After two tries, the node set the old state aside by hard links, and went on. A tester showed that every node then called the value lost, and that a backup ended without it,
because an unreadable copy that is set aside counts as lacking. It should count as unreadable for the peers, but not for the node's own fetch.

**[A second attempt](a-read-error-made-a-value-lost.patch) did not land.** It links only the blob files that may have the value into `aside.unread`, and then writes a hole. The node's answers to its peers and its own repairs both look there.
Its own test passed: the node returned, nobody called the value lost, and both members had it once the file could be read. But two fault tests failed.
`a_transfer_keeps_an_own_copy_that_it_cannot_read_for_now_although_the_donor_calls_it_lost` requires the fetch to fail. In `a_transfer_keeps_a_fetched_last_copy_that_it_cannot_read_for_now`, the installed state could not read the value, and we did not find out why.
A case on real processes, with `EIO` for the value's sector, passed without the patch too, and so proved nothing.
Three more such cases did not show the wait either. In two of them, the node had met the error before it fell behind.
