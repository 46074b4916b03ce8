# 3. Crashing the log at every file operation

## The problem

The usual way is to run a workload, stop it at operation *n*, recover, and repeat for each *n*. That
costs the square of the workload's length, and crashes in recovery multiply it again.

## What we did

`FaultDisk` shares pages between copies, so a fork of the whole machine costs pointers. One run
records a fork before every change, and each fork is killed and loses power. Recovery is recorded in
the same way. One core checks about 18,000 crashes a second: 20,024,422 in 6,957 histories took 188 s
on six, with no failure.

To take flushes out, the seam's `flush` is `#[track_caller]`, and the disk can ignore those from one
source line. The log needs no fail points, and a flush that is added later joins the test unasked.
The test also keeps the log honest the other way round: a flush that nothing needs fails it. That is
why a segment's index is never flushed.

All 15 sites are caught, most of them by the first seed. The hardest were the flushes in `examine`,
which need a kill and then a power loss, and the mark's own flush, which needs a power loss and damage.

## What failed

The histories found no bug in the log. The test itself failed twice, and both times it had asked for
the impossible. The seeds and the workload stayed, and someone who had written neither checked both changes.

- **Seed 8** (`3f0ea2b`). A kill, damage to the very last flush, then a power loss before the open has
  saved its doubt. We had claimed that a crash anywhere in `accept` gives *possibly lost* again. But only the
  runtime copy knew of that flush, and the disk is the same as if the power had failed first. It is
  now listed among what stays undetected, and the test checks these crashes against the whole model too.
- **Seed 153** (`8abccaf`). The test damaged the tail during a cut, and a power loss then undid the
  cut. The damaged file was an older segment again, and the log rightly said `Damaged` for its range.
  The test now allows that for this one file, and only when it is not the tail.

The fuzzer ran 1,450,220 scripts in ten minutes and found nothing. A review by reading found that a
bad sector in one copy of the meta record failed every open although the other was good, which is fixed.

A test that has never found a bug proves little by itself. The evidence that this one can is the 15
flushes.
