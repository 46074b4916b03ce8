# `recover` said that a seed had writes which it lacked

**Cases** `recover-says-nothing-lacks`, `outsider-invents-seed`.

**How it showed** After two recoveries, the only disk with 50 sales was told that the seed "has every committed write that this disk has".
A removed member could cause the same sentence by claiming to hold a seed.

**Cause** A seed that ends later was taken to hold more, although it may come from a cluster that was made without those writes. And a
node recorded a seed from any caller.

**Fix** `recover` never gives that assurance, and points to the reported loss. A node records only a seed that a member's name offers.

**Tests** `recover_does_not_assure_the_operator_that_a_later_seed_has_every_write`, which requires the new words and was not run without them.
`a_removed_members_word_about_a_seed_is_not_recorded` in the simulator, which was seen to fail without the fix.

**Cost** None.
