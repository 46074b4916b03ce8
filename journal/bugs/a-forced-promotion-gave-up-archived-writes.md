# A forced promotion gave up writes that the archive had

**Found by** the author of promotions, who had listed it as left to do.

## How it showed

Standbys that were down or behind when the region was lost began without sales that the archive held. They were within `possible_loss`.

## The cause

The command never read the archive.

## The fix

Once the standbys are level, each reads the archive's later runs, and takes them if their links follow on. The command levels them again, until none finds more. A standby that has found none takes no more, so a late order cannot part them.

## The tests

The mutant `IgnoreArchivedWrites`, and `a_forced_promotion_keeps_the_writes_that_only_the_archive_has`.

## The cost

A forced promotion takes longer by what the standbys lack, which it reads in pieces of 4 MiB.
