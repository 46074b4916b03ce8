# A tester of the known commits and the trail

The changes were fc2924aa, 0e0958e3, dd1b26bd and 7c88f603. The tests ran on real processes, on a busy machine. The two later commits about the lease (8095e9a4, 29050029) were only skimmed, and are not known to be in the program that ran.

No ordinary fault alone lost data, halted a member or raised a false alarm.

## Finds

Each failed in two runs of two, and passed without its trigger.

| Find | In 5ba7ec97 | Cases |
|---|---|---|
| A machine's folder that turns read-only, or is full at the upgrade, takes the recorded commit away without the promised warning. A rollback then sells slots again. | It has no such protection | `machine-folder-turns-read-only`, `machine-folder-is-full-at-the-upgrade` |
| A sole voter that waits for a removed member advises a vouch, and does not name the commit that it knows to be lost. Following that sells slots again. | Likewise | `advice-to-vouch-hides-the-known-commit` |
| A sole voter that was restored with its memory waits because of the archive, but sells again after a restart of its process. The restore was a paused process beside a second one on its snapshot. | Likewise | `restored-sole-voter-forgets-the-archive-at-a-restart` |
| After a rollback on purpose, `recover --adopt` does not waive the archive's commit, and a vouch does so only on its own node. The cluster serves, and stops at the next pause or power cut. | No | `adoption-does-not-waive-the-archive`, `the-third-member-keeps-the-archives-evidence` |
| A forward step of the time of day holds writes up for 2 s if the archive's store hangs. | No | `clock-step-beside-a-hung-store-of-one`, `-of-three` |
| If the log and the state are both volumes of their own, the trail fills the data directory's file system and is not dropped. | No | `trail-fills-a-third-file-system` |

## What held

- 48 existing cases passed with the machines' commits kept through power cuts, which the rig otherwise deletes. They include the recorder with its checker, soaks, relaxed losses, bad tails, longest logs, promotions, and the walks through restores, recoveries and moves. Three recorder runs first had too few answers to judge, at a load of about 90, and passed when repeated.
- Members of five left under load, fell behind the log and returned, through kills, pauses, elections and reboots, for over two minutes in each mode. None halted or stayed away.
- An upgrade from 5ba7ec97 and back, with a trail on disk and a member behind the log. The trail has mode 0600.
- Two restores of one backup, a recovery and a new cluster on the same machines, each followed by a power cut.
- The wait after a rollback outlasts a restart, with one node or three. One record of two is enough.
- A machine's folder that hangs holds up no write and no stop.
- 18 power cuts around the fetch and installation of a checkpoint put no log in doubt for its state. An old log beside a later state stays in doubt through a restart and a reboot, and a recovery then works.

Not a find: a sole voter stopped deleting on a disk that another program kept refilling. It did so without the suspected pauses too.

## The changed tests

These verdicts come from reading. None of the Rust tests was run.

| Test | Verdict |
|---|---|
| The rig's `power_off` deletes the commits | As strict about losses. But almost no case now sees a false wait from the record, and it deletes every machine's file. Some recorder and soak cases should keep them, as they did here. |
| `Plan::plain` has no record, archive or trail | Likewise. Only about a quarter of the random seeds have the record, the trail and protocol 11 together, as a real node does. The checker accepts `BehindCommit` only where the cluster is beyond repair, which is right. |
| boot.rs, the relaxed row with an exact mark | Weaker on purpose, with the behaviour. The new rows hold both exceptions. None is at the very edge of the window. |
| lost_tail's row for a pair | Narrower on purpose, and the other side has its own test. Of the four signs of a third member, only a former name is tested. |
| The four tests that now use only protocol 10 | **Weaker.** Their assertions are the same, but they no longer run in the protocol that clusters use, not even to heal. Three of them guard rules of Raft's membership changes. |
| `a_vote_does_not_outlive_…`, `a_witness_exposes_an_old_copy_…` | As strict. They heal in both protocols, and catch their mutants in 10. |
| `part_for_hours` | As strict for its mutant. The followers still do not meet for two hours. |
| `a_member_whose_clock_has_drifted_ahead_…` | Narrower, of necessity. The absent member now loses its lease and forgets the others' clocks, so only their side of the comparison is tested. |
| `the_lost_claims_of_a_batch_…` | Slightly weaker: one burst of three is enough. A node that never batches still fails. |
| `every_election_says_why_it_began` | Stricter. |
| `a_witness_halts_beyond_the_terms_…` | As strict for the real code. The mutant need lose in only one of eight seeds. |
| `a_witness_halts_although_the_others_have_repeated_its_term` | As strict. Only its set-up has changed. |
| The simulated host dials every peer after a standstill | Closer to the server, but kinder: a dial that ends too late is no longer simulated. |
| Not in the list: the check of false alarms in checks/replicas.rs | Looser, as the lease requires. It excuses lost time near a lapse, and at any time on a machine that may meet twins. |

## Leads without time

- `recover --adopt` shows neither the machine's commit nor a state that is ahead of its log, and the runbook offers it beside `vouch`.
- A look at the archive that fails at once, as when the network or a mount is late at boot, is not repeated within its 2 s.
- Members without the evidence say only that an election is taking long.
- `installed` is saved without waiting. A log that hangs during an installation, and then a power cut, might put a sound node in doubt.
- A node with a damaged tail and an exact mark, which reboots before it has caught up, might have that mark raised to the end of the term.
- The cost of the record's sync each second on a disk that the log shares was not timed.
