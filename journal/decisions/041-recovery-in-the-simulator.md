# 41. Recovery in the simulator

## The problem

A simulated run ended when the cluster called for an operator, which 8% of the seeds do. So the rules
by which a node joins or refuses `recover --accept-loss` were never simulated, and had no mutants.

## What was decided

The operator now recovers the disk with the longest log, and the cluster must then heal.

- **The new identity comes from the server's own code.** That half of the command does no I/O, and
  moved to `tidemark_core::recovery`. A copy in the simulator could have drifted from it unnoticed.
  The I/O half is the simulator's own, and is never interrupted.
- **A recovery is a branch of the history.** It becomes the committed path when it commits a membership
  that a majority has joined. It may take no write before that, and may lose none that was committed
  after the operator ran the command.
- **The jump in revisions is 200 void entries.** The server jumps to the time in microseconds, but the
  checks keep the committed path in a vector.

Of the first 50,000 seeds, about 4,000 call for an operator, and more than half of those heal after a
recovery. A run stops without one if no disk with the longest log is readable and has a sound state and
a voter's seat.

At first the simulated command accepted a log that was corrupt in the middle, which the real one does
only with `--after`. In seeds 38777 and 44737 the other nodes then refused the recovery, because they
held entries of a later term, and the cluster stayed stuck. That is their rule, and the operator would
have to run `recover --rejoin` on them. The simulated command now refuses such a disk too, and the
operator tries the next. Neither `--after` nor `--rejoin` is simulated.

## What it does not show

Random runs recover only a cluster that is really stuck, only once, and with no further faults. A
mistaken recovery is covered by four scenarios, each of which catches one mutant. The listening
period, the refusal of a damaged recovery and the return from a stale one have no mutants.

## Two wrong assumptions found on the way

- `EndDoubtBeforeDurable` was exempt from the search, as a mutant that nothing could catch. One seed
  of the first 8,876 caught it. It now has a scenario, and no mutant is exempt.
- With every seventh call costly, a scenario found a node's snapshot at index 6 where it expected 7.
  Costly calls only moved the timing. The node was stopped cleanly after entry 7 had committed early
  and been applied, but before its ack mark covered it, so the snapshot barrier rightly held the last
  snapshot back. Entry 7 was in the log.
