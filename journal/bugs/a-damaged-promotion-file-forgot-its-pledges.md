# A damaged file `PROMOTION` was taken for none

**Found by** a reader of the testers' reports.

## How it showed

By reading: a standby with such a file could be forced by itself beside the successor that it was pledged to. A voter with one refused to start, and did not say why.

## The cause

The file holds the pledges that keep a rival out, and damage counted as absence.

## The fix

Such a standby follows as before, and takes no order. Both messages name the file and the way on.

## The tests

`a_damaged_record_of_promotions_is_named_and_not_taken_for_none`.

## The cost

That standby must be left out, or the file deleted.
