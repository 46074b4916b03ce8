# 51. One id, one history

## The problem

A recovered cluster kept its id, so two histories shared a name, and [every node guessed](026-stale-recovery.md) which one the
operator meant. The guess had eight rules and a clock. An outside audit of `84ff2b0` sold slots twice in spite of them:

- Three volumes failed to mount, the operator recovered, and the three later returned and elected a leader.
- The clock rule failed with correct clocks, because an epoch's first index was 71 minutes ahead after an earlier recovery.
- `status` named an old image as the disk to recover, and better survivors then gave up their data unasked.
- One surviving node captured the empty disks of a restore.

Several of these had been made by the fixes before them. So we replaced the rule instead of adding a ninth case.

## The options

| Option | Verdict |
|---|---|
| More cases in `succession.rs` | Each case so far had opened another hole. No rule can know what the operator meant |
| A new id, and nothing else, as etcd's restore does | An old majority that returns still serves. That was the first story of the audit |
| **A new id from `init`, and a fence** | It costs the operator five commands instead of two. Decision 26 had rejected it for that, which was the wrong trade for a rare event that accepts a loss |

`succession.rs`, `rivals.rs`, the recovery epochs and the replica's time of day went. `seed.rs`, `fence.rs` and `loss.rs` came.

Within that design, we chose as follows.

| Question | Chosen | Rejected, and why |
|---|---|---|
| When is the new first index drawn? | At `init`, from the clock | When the seed is made. The old cluster may go on between the two, and a seed could be used twice |
| Who votes at first? | The seed alone. The others are learners, and nothing is served until a majority has the state | All members. A majority of empty disks could then elect a leader without data, unless a new voting rule forbade it |
| Where does an old node learn of its successor? | In the hello of a connection that it dialled itself | In a status. A rehearsal that dials the real cluster would then halt it |
| What is a successor? | A cluster with the same first ancestor and a later first index | One that names its parent's id. After two recoveries, the oldest nodes would not be fenced |
| What is the id? | The token of that run of `init`, and the creator's disk id | The token alone. A seed whose volume is unmounted during `init` would give an empty cluster and a seeded one the same id |

## What it costs

- A starting node dials every member before it takes part. A member that accepts no connection, or accepts it and says nothing,
  delays a start by up to 1.2 s.
- An empty disk no longer takes up a cluster's id on hearsay. It joins only when a leader has admitted it.
- Two sides that cannot reach each other are the operator's duty. So is a paused majority, which sold one slot in a test between
  waking and its next attempt to connect.

## What we guessed wrong

The first version passed its own scenarios. The model, the tests on real processes and long soaks then found these holes in it.

- We took "has no identity" for "is empty". A disk that had lost only its log would have joined a successor, and dropped a sound
  state. It now stays in the cluster that its state names.
- We judged a hello only when it arrived. A node that joined the old cluster afterwards was not fenced until that connection broke.
- We assumed that every state names its cluster. For the first 0.2 s it did not, and a backup from then could not be restored. A
  cluster now serves only once its membership is in the log.
- A disk that had halted as contradicted reported a loss from its own commit index. It cannot know where the other history left
  its own, so it now reports from revision 1.
- The check that every lost write is reported was new, and it found [two older bugs](../runs/sim-bugs-found.md#while-recovery-was-rebuilt)
  in relaxed mode.

## A node that ignored its new members

In the same round, a node that was down while two names on its command line were added ignored both for good. The rule that a
name which was once known and is no member must be a removed one could not tell the two apart. A node now believes the names on its
command line while no majority of its voters answers. The price is that a removed member which is still listed there, and lies, can
mislead a node that is cut off from the rest.
