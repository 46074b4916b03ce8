# An attempt to break invitations, lifelines and recalled batches

A reviewer who wrote none of these changes read them, and ran 0cb1d87d. The verdicts are model-labelled. No write was lost and no answer
was wrong. There were two bugs: [the acceptor swallowed a signal](../bugs/the-acceptor-swallowed-a-signal.md), and
[sending an invitation panicked](../bugs/a-new-node-calls-only-removed-members.md).

## Which changes are safety rules

| Change | Verdict | Added |
|---|---|---|
| Nothing is proposed behind a promotion | No. It only withholds proposals | |
| An empty disk is invited | Yes. It moves a name that the command line gives. A caller with any other name was answered before | A row in rule 7, and `TakeAnyInvitation`. Its scenario checks the address that is dialled, since the simulator has no second cluster |
| A full follower gives up its log | A new use of `safe_to_skip` | `SkipWheneverFull`, and power cuts at random steps in both modes |
| Doubled timeouts | No. Leases and lost time go by clocks, and listening only gets longer | A lease across the restart of one far member |
| Read checks ride | No. They are only delayed and reordered | |
| A batch is recalled | Yes. No write may be ordered twice | `OrderRecalledBatch`, with up to two changes of leader |

The models were neither changed nor run. They have no invitations and no batches.

## Runs

The machine had a load of 70 to 440 on 32 cores, so nothing here measures speed.

| Run | Result |
|---|---|
| Simulator, 1,000 seeds each from 141,000, 1,730,000, 4,730,000 and 7,730,000 | None failed |
| Fault runner, strict, seed 81700, 3,000 writes/s offered | 279,721 writes and 137 faults. **Failed** on the invitation's panic alone |
| The same, relaxed, seed 81701 | 407,635 writes and 96 faults. Passed |
| Strict, seed 81710, 40,000 writes/s, six scenarios, at a load of over 300 | **Failed** as inconclusive: 8,745 of 5.2 million writes were acknowledged |
| The same on 20 cores of its own, to see whether the machine was the cause | 1,268,051 writes. No verdict, since its time on those cores ended before the check did |
| Seed 81712 there, for 25 s in place of 60 | 657,106 writes and 37 faults. Passed |
| Three nodes with TLS on both ports, and seven surges of load with kills, pauses and stops | The leader had four client threads in each surge. No wrong answer, and 12,169 keys read back |
| A leader with no descriptor for 4 s, while a follower restarts | It kept its term, and all three were ready afterwards |

## With the switches forced

The machine could not reach the 80,000 writes/s at which the receiver starts. So a build of 3a566596, which has both fixes, was altered: its leader moved the
members' connections by the parity of `committed / 100` at each tick, and its drivers polled in about every second period, which lets read checks ride.

| Run, on three nodes with TLS | Result |
|---|---|
| 5,000 writes/s, and seven surges of 30,000 with kills, pauses and stops | No wrong answer and no panic, and 20,128 keys read back. 5,798 of the steady writes were shed |
| 8,000 writes/s, two rolling restarts and three kills of the leader | None of 360,000 calls was refused. The only errors were connections reset at the kills, and there were six elections |
| SIGTERM to the acceptor's thread id | The leader stopped |

## Not shown

- Faults at a real 80,000 writes/s, and relaxed mode at 40,000.
- That nothing is shed at 40,000 writes/s. Seed 81712 refused 4,371 calls as too many, but it also cut all power and slowed a disk.
- Read checks that ride on narrow links, and invitations over TLS.
