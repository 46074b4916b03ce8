# Recovery in the simulator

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

Of seeds 3,000 to 32,999, 2,372 called for an operator, and 1,344 of those healed after a recovery. No
recovery failed. The rest were not counted by cause. A run stops there if the longest log has no
sound state or no voter's seat, or if most states have diverged.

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
