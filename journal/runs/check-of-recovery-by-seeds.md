# An outside check of recovery by seeds

This is a check of [recovery by seeds](../decisions/051-one-id-one-history.md) and of the changes that came with it. It ran on
virtual machines, at `05ce47f` unless a row says otherwise. No acknowledged write was lost outside `possible_loss`. No slot was
sold twice, except after a reported loss or beside an old majority that was not fenced. There are [four findings](#findings).

## The promises, and how each was checked

The attacks use a client of their own, which shares no code with the repository. Buyers at every node race for slots with
transactions, read them, and retry old ones. The client records every request and answer. At the end it reads every slot from
every node.

| Promise | Check |
|---|---|
| An acknowledged write survives, or lies within `possible_loss` | Every sale that any client saw is in the last read with its revision, or is in a reported range. Where nothing may be lost, the range is no excuse |
| There is one order of writes, and reads are linearizable | A revision names one write, revisions agree with real time, and every answer shows the earlier sale of its slot |
| A write that was "not applied" never shows | The same record, outside the reported ranges |
| An old node that finds its successor halts, also after a restart | Its status, and no request to the old cluster is answered after an answer of the new one |
| `init` refuses beside a live cluster, and a rehearsal disturbs nobody | The exit code, and production loses nothing |
| Every accepted loss stays reported, by every node | The nodes' ranges are equal, and cover the earlier ones |
| An interrupted `recover`, `restore`, `init` or `backup` can be run again | The cluster that results passes every check |
| A backup holds every write that was acknowledged before it began | No such write is missing after a restore |
| An early commit survives two damaged disks, with their mark blocks | The slot cannot be sold again |
| An old or empty disk catches up, and no vote or entry changes | The fault runner, which also checks [its other promises](what-checks-each-promise.md), and the attack on disks below |

## The fault runner

| Commit | Scenarios and load | Seeds | Runs | Writes | Faults | Result |
|---|---|---|---|---|---|---|
| `6e889b7` | All, at 5,000 writes/s | From 711100, 711200, 711300 | 6 | 2,193,273 | 1,238 | Passed |
| `6e889b7` | All, with churn | From 711400 | 2 | 140,202 | 446 | Passed |
| `6e889b7` | Nine of recovery and power cuts | From 711500 | 40 | 2,747,781 | 2,708 | Passed |
| `6e889b7` | All, at 40,000 writes/s | 711600 | 1 | 2,848,236 | | **No verdict:** the runner ran out of memory |
| `05ce47f` | All, at 5,000 writes/s | From 721100, 721200 | 16 | 5,652,629 | 3,301 | Passed |
| `05ce47f` | All, with churn | From 721400 | 4 | 296,732 | 896 | Passed |
| `05ce47f` | Ten, at 40,000 writes/s | From 721600 | 4 | 3,421,772 | 286 | Passed |

Half of the runs in each row that passed were strict, and half relaxed.

## A careless operator

Each attack ran 48 times under load, on five processes of one machine, in a mode that was drawn at random. The survivors of a
disaster are killed first, so that the seed really lacks acknowledged writes. The runs made 1.95 million sales, of which 146,000
were lost. Every one of those was within `possible_loss`.

| Attack | Passed |
|---|---|
| The old majority returns after a recovery, and later starts alone | 48 |
| The old majority starts within a second of `init`, beside a new cluster of two | 47 (finding 1) |
| Old volumes replace empty ones while `init` is at work | 48 |
| Two recoveries follow each other, and disks of both earlier clusters return | 48 |
| A second recovery starts from a disk of the first cluster | 48 |
| A copy is served, recovered and rehearsed on other ports, also with production's list of members | 48 |
| A backup is restored at a member's address while the cluster serves, and its leader is killed | 48 |
| An empty or old disk, or one without its log or state, returns while three leaders are killed | 48 |
| Three incremental backups follow a full one, with kills of the command and of nodes, and the last is restored | 48 |
| Two runs of `init` race while members are killed | 48 |

An earlier batch at `6e889b7` completed 70 runs, of which one failed (finding 3). It then hung through a bug in the script, which
did not look for the leader on the node that had just been replaced. The batch above repeats most of its seeds.

Another attack kills four nodes at the moment when a claim is acknowledged. It damages that entry on two of them, and the newest mark
block on one or both. Those two then start with the fifth node. It passed 36 runs of eight rounds. In 95 of the 144 strict rounds, neither
node had marked the entry. **A build from before the fix failed all 6 of its strict runs, and sold 42 slots twice,** so this check can fail.

## On five machines

Two strict clusters and a relaxed one shared five machines, and the client had a sixth. A power cut drops unsynced writes.

| Faults | Sales | Result |
|---|---|---|
| At `6e889b7`, eight power cuts of all five. After each, the last write and its mark block were damaged on two strict nodes, which started first with a third. There were also three partitions, and an old and an empty disk while leaders were killed | 73,033 | Passed. The relaxed cluster lost 17 sales, and reported them |
| Two recoveries in a row, with ten power cuts: during or after `recover`, during `init`, and before and after the return of the first cluster's majority | 44,655 | Passed. The old nodes halted, and stayed halted |
| A majority is cut off for 40 s and not fenced, while the other two are recovered. The client reaches both sides | 58,944 | Both sides sold, [as documented](../../docs/guarantees.md#what-nothing-can-detect). The old side stopped within 0.4 s of the network's repair, and all that it had sold was within `possible_loss` |

## Findings

1. **`init` can report a refusal after it has created the cluster.** The operator had not fenced the old majority, which started
   15 ms before `init`. The seed created its cluster, and 0.1 s later the old cluster admitted the empty member. `init` then said
   `refused: n2 already belongs to cluster …`. The runbook says that the seed serves nothing after a refusal, but this seed had
   become a successor, at which the old nodes halt. The script stopped there, so that run's record was not checked.
2. **`make faults-peak` did not fit in 32 GB.** The runner was killed at 31.6 GB, in the 44th of 47 scenarios.
   Two later runs of that seed on 8 cores peaked at 23 GB and, with the single loop and the paced collector, at 15 GB. Before the
   last scenario, the files on the five disks in memory took 14.1 and 7.7 GB, the record of requests had reserved 2.6 GB, and the
   allocator held 4.0 and 3.0 GB free. Under 3 GB was anything else. The 31.6 GB were not reproduced.
3. **A backup that follows a killed one at once can be refused,** because the node is still sending the first. The message says
   to try again, and the script now does.
4. **A revision within `possible_loss` can name two writes.** In the partition, the old majority acknowledged one slot at revision
   1073. The seed had an uncommitted entry for another slot there, and kept it. The runbook says that such a write may take effect.
   If both had the same key, a comparison of `mod_revision` could not tell them apart.

The review of [the replaced tests](tests-that-were-wrong.md#tests-of-a-node-that-deleted-its-state-to-make-room) found four that
were weaker than they claimed, and strengthened them.

## What was not covered

- No run at 40,000 writes/s completed every scenario. The attacks' own load was some hundreds of sales a second, on small states.
- The slow-leader policy and full disks were checked only by the fault runner and by reading their tests.
- The attacks used no TLS, no wrong clocks, no change of members, and no majority that was rolled back.
- The power cuts on machines were not aimed at the 2 ms before an ack mark. The attack that was aimed there used kills.
- A command that was cut off by a power cut was killed first, at a random moment. Some had finished by then.
