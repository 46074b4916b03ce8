# 265. A recovery leaves out the expiries that may not have committed

**This was built (d7f93205), and undone.** Winning a lock writes nothing, so the recovery brought back an earlier holder beside its successor (`recovery-gives-a-lock-two-holders`). It also took a late revocation for an expiry (`recovery-undoes-a-late-revocation`). A tester found both.

## The problem

A recovery keeps the entries that are not known to have committed, since a client may have been told that they had. Nobody is promised an expiry, though, and another leader
[may have acknowledged a renewal in its place](../bugs/a-recovery-keeps-an-expiry-that-never-committed.md).

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| End the seed before the expiry | It loses later writes that may have been acknowledged |
| Drop the effects while a rescue rewrites the state | Nearly every recovery of a cluster with leases would copy all tables, and need room for that |
| Put the rows back afterwards | An abridged deletion does not describe its row, and the counts and the garbage would have to be undone too |
| **Amend the entries before they are applied** | Chosen. It serves a sound state and a rescued one alike |

An entry does not say which command made it. An expiry is recognised as the end of a lease whose time was up, so a revocation in that last second counts as one. The keys that a later write puts again stay deleted,
which keeps every later effect true of the rows that it meets.

## The cost

If the expiry had committed, a waiter may have won the lock, and is now behind the old holder's key again. That holder has had no renewal for a whole TTL, so it knows that it lost the lock. A restore has the same effect.
In the opposite choice, both clients have every reason to think that they hold it.

A hold is still lost if the same leader also sold its slot again. Nothing tells that sale from an acknowledged one.
