# 28. An exhaustive model of the safety rules

## The problem

Three holes were found in the rules themselves, after 100,000 simulator seeds had passed: a replaced
disk created a second cluster, a recovered directory erased a healthy one, and a damaged last write
was lost. The simulator missed all three because its author had left those cases out. It gave an
emptied founder `--join`, it ended a run when an operator was needed, and it skipped damage that the
documents called undetectable. We wanted a second check in which every event may happen at every
moment, so that nothing is left out by the way a plot is written.

## Options

| Option | Verdict |
|---|---|
| Run the real replica under Stateright | Not tried. One node's state holds raft-rs, tick counters and random ids, so no two states would be equal and the search would not end |
| Stateright's actors, with messages in flight | Not tried. Every subset of the messages in flight is a state, and the searches below are at their limit without that factor |
| A model with one step for each exchange | Kept. A leader keeps an acknowledgement after its sender has lost the entry, which is the one effect of delay that these rules depend on |

The price is that the rules are written twice. `docs/model.md` lists what else the model assumes.

## Sizes

States are counted after symmetry between the seats. The times are from 6 to 10 cores of a machine
that was busy with other work, so they show only the order of magnitude.

| Search | States | Seconds |
|---|---|---|
| Growth from one node, with a replaced disk | 23,000 | 0.1 |
| Recovery of three | 1.4 million | 7 |
| Recovery after a damaged tail and an empty disk | 4.2 million | 19 |
| Recovery of five | 12 million | 104 |
| Relaxed mode over three terms, with three power cuts and an empty disk | 7.3 million | 93 |
| Two damaged tails while a voter is added or removed | 30 million | 152 |
| Five nodes, with a torn write and two damaged tails | 74 million | 518 |
| Two damaged tails and two changes of membership | did not end in 240 s | |

## What it found in the new rules

The model was written while the new rules were, and changed two of them.

1. **Doubt must end only once the ack mark covers the target.** In the first draft it ended when the
   target was synced. A node acknowledges an entry as marked, loses it, is sent it again, syncs it and
   is sure again. If that last write is now damaged too, only an intent is left of an entry that a bare
   majority of marks had committed. The mutant `EndDoubtUnmarked` keeps this history.
2. **A node must not join a recovery whose disk has failed since.** The node may hold the only other
   copy of the writes that the recovery meant to keep.

It also showed two limits, which we accepted and wrote into its assumptions.

- An operator recovers one node of a cluster that goes on working, and also removes a voter. A lagging
  node joins the recovery, since it has nothing to lose. The rest are now really stuck, and give way
  although they hold writes from after the recovery. Those writes stay in the directory that is set
  aside. Refusing here would mean that no stuck node with a longer log could ever join unaided.
- An operator who adds new seats to a recovery that takes no writes yet can give it a majority that the
  old cluster knows nothing of. That is also the only way to recover when most machines are gone.

## Wrong guesses

- We expected the relaxed rules to be the hard part. They passed at the first attempt, and both
  findings were in strict mode.
- The mutant that removes the relaxed window was not caught at first, because the budget allowed one
  write too few. A search that passes says nothing until a mutant fails within the same bounds.
- The model takes a committed membership from the leader with every append. It therefore could not
  show the bug that the simulator found at the same time, in which a restarted leader let a follower
  fall two changes behind.
