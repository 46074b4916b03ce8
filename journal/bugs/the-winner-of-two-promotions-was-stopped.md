# The winner of two promotions halted for the loser, or was replaced by it

## How it showed

Both were found on real processes, by [an attack](../runs/attack-on-promotion.md).

1. A forced promotion of s1 to s5 is killed once s1 has joined its successor, and s1 hangs. A run with the other four claims the archive, or gets s2 to join, and is killed too. s1 wakes, and a third run names all that answer.
   It finished the first successor. With an archive, that halted at once for the second one's claim. Without, it sold 60 slots, and **halted when s2 returned.** The halt advised `recover --rejoin`, which would have set aside the only copies of those sales.
2. Two planned promotions that shared no standby both ended with "Nothing is lost". The first one's cluster lived for five revisions.

## The causes

1. The pledges let at most one successor get a majority, but not always the latest. The fence and the archive assume that the latest has won. The model and the simulator counted winners, and neither had a node halt.
2. The order to hand over goes to whichever cluster the standby follows. The loser's standbys passed the last entry and followed the winner between two orders, so the command never saw that entry. In the model and the simulator, no standby follows a successor.

## The fixes

1. As in Paxos, a standby now remembers the ballot of the latest run that has chosen a forced successor of its own. All of that run's standbys have saved it before the claim. They are at least half of any earlier successor,
   so that one gets no majority without a run that sees the ballot. Such a run refuses, and names the standbys to leave out. It goes on if the earlier successor serves, since the later run then never got to its claim.
   That was not enough: seed 76,753 of the simulator had the third run overtake the second, whose standbys then answered as voters, and were skipped. The second now ends when it sees that. The first guess at that seed, a planned run that lifts the holds, was wrong.
   The other way was to let the winner ignore the loser. But a node cannot tell that a later cluster will never serve, and that would weaken the fence.
2. A standby refuses the orders of a pledge once it follows another cluster than the pledge would replace. One that lags behind the last entry, and has the winner as its source already, could still pass the order on. That was [fixed later](two-late-promotions-undid-the-winner.md).

Both only add refusals. The model is unchanged.

## The tests

`promotion-outbid-in-the-archive`, `promotion-outbid-by-a-voter` and `promotion-late-order-of-a-loser` failed before. The simulator's rivals now demand that no winner is outranked, and catch the mutant `FinishGivenUpSuccessor`.

## The cost

One number in the file `PROMOTION`. A voter of the successor that was given up must be emptied and added again.
