# 26. A recovery gives no orders

**Superseded by [decision 51](051-one-id-one-history.md).**

## The problem

`recover --accept-loss` starts a new era, and any report of a higher era made a node wipe itself, whoever
sent it. `crates/cli/tests/e2e/stale_recovery.rs` showed four ways to lose a working cluster, on real
processes that were selling slots:

- A recovered copy of n1, served on other ports, dialled production.
- n1 was recovered during an outage, the other four returned and sold slots, and n1 was started.
- The disk of a removed member was recovered.
- A stale node was recovered twice, and met one of the two nodes that held the sales.

The wipe deleted the state, and replaced the log that an earlier wipe had set aside. Separately, after a
killed `restore`, the node looked empty, and the members served an empty ledger.

## Who decides

| Option | Outcome |
|---|---|
| Every node needs its own command to join a recovery | Safe, but the usual recovery would take five commands and could not be scripted on one machine. Kept as the override, `recover --rejoin` |
| A node joins unless it has a leader | Loses the sales if the cluster is restarted while the recovered node runs |
| Each node compares its own log with the recovered one | A lagging node or an empty disk always agrees, although its neighbours hold the sales |
| A node joins only if nobody who answers holds more | Simple, but the operator accepted a loss precisely so that a slightly longer log elsewhere would not block |
| **Each node judges from all the nodes of its history that answer** | Chosen. The table is in `crates/replica/src/succession.rs` |

These options were compared by working through scenarios. Only the last was built. Its cost is that a
recovery waits three election timeouts longer when a seat is silent.

Details that the first design got wrong:

- **Positions of different eras do not compare.** A recovery raises the term by 2^32, so a disk that was
  recovered twice seemed to hold everything. An era now names its parent, and an era that took no writes
  passes its origin on.
- **"Never give up a later term" is too strong.** Two nodes that were down during a real recovery may hold
  a later term, and would have stayed out of a serving cluster. They join once the recovery has a majority
  and their own history cannot go on.
- **A later term is not the only sign of later sales.** A follower can be recovered while the leader keeps
  its term. So a node records that it had a leader while the recovery was running, and never joins that one.
- **Joining must be reversible.** A lagging node that hears only a stale recovery joins it, and at first
  stayed there until an operator came. It now returns when it hears the cluster at work.
- **The recovered disk can fail too.** The model of these rules found that a node could give up the last
  copy of the ledger for a recovered disk that was damaged after `recover` had run.
- **Wiping a node that holds nothing can loop.** It comes back blank and may take up the old history from a
  neighbour that is about to do the same. Such a node changes sides in place.

## Telling a copy from the member

The first plan was to put the cluster id and the era in the peer hello. That cannot work: a real recovered
node must be able to talk to the old era, and a plain copy has the same id and era as the member. A disk id
would miss a cloned volume. What a copy cannot do is answer at the member's address. So each process has a
random id, and a caller is refused while another process answers at its name's address.

That was not enough. Three adopted copies keep their ids and form a fork. With the real n1 down, the fork's
n1 was admitted, and production took the fork's removal of n5 for its own. Now a caller's messages are held
until the same process has answered our own dial. A caller that we cannot reach loses little by that, since
we could not reply to it.

A recovered node without its majority also answered serializable reads and created watches, at revisions
that the real cluster would never reach. It now refuses both.

## What is set aside

One directory that holds both the log and the state would be easier to use. But `DIR/log` may be a separate
file system, so each is renamed within its own directory. Nothing is deleted automatically, because the
node cannot know which copy is the last. The status, a metric and an alert report the space instead.

## Restore

The mark of an unfinished restore is a file, not a field beside the vote, because creating a log takes many
file operations and the mark has to come before all of them.

## Evidence

| Check | Result |
|---|---|
| `tidemark-lab faults --seed 100 --runs 6 --seconds 60 --story stale-recovery,accept-loss` | 19 stale and 21 real recoveries, 647,690 writes, no violation |
| Seed 100 of `stale-recovery`, with `decide` changed to always join | 405 violations, the first a lost write |

The simulator has no eras, so it does not exercise these rules, and they have no switches there.

## A later term is never given up after all

We had let nodes that hold a later term join a recovery once it had a majority. An outside check lost 162 of 302
acknowledged writes through that exception. A node was recovered during an outage and left off, while the other
four returned and sold slots. After a power cut, two of them started with their disks unmounted, and those empty
directories gave the stale recovery its majority. The other two then looked stuck, and set their data aside.

An empty disk cannot consent for the disk that it stands in for, so the exception is gone. The price is that a node
with a later term stays out of a real recovery until the operator runs `recover --rejoin` on it. The model had not
shown this, because it excuses a loss once disks have failed after the recovery.

## Two more ways to lose writes, from the same check

**The same story within one term** lost 358 of 505 writes. A follower was recovered and left off, the leader kept its
term, and two disks later mounted late. To the two remaining nodes this looks exactly like a real recovery from a disk
that had missed some writes.

| Option | Outcome |
|---|---|
| Give up a longer log only if one of our disks has provably lost entries | Built, and not committed. It stopped the loss, but two tests of real recoveries then needed `recover --rejoin` on the longer node. Those tests are right, so the rule was wrong |
| **Compare the time of our latest write with the time of the recovery** | Kept. A recovery's first index is already the time in microseconds, and each disk now saves when it last took entries |

This is the one place where the replica is told the time of day. The rule only ever adds a refusal, so a wrong clock
either asks for the operator needlessly or leaves things as they were. Writes of the last seven election timeouts before
a crash may not have had their time saved. The simulator and the model have no time of day, so only a unit test and a
test on real processes cover the rule.

**A recovered copy of a sole founder** was its own majority, and served while the grown cluster was calling it. A
recovery with one seat now listens for five election timeouts at each start, and never serves once a node of the working
cluster has called it.
