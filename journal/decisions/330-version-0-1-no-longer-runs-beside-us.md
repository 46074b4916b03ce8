# Version 0.1 no longer runs beside this one

Version 0.1 [could leave a member without some writes](../bugs/a-return-missed-changed-rows.md), and it promised a rolling upgrade. Five passes of guards for the mixed cluster had left six losses and wrong answers.
No guard could end the first: a node of 0.1 sold, to clients that called it directly, slots that the others knew it had missed.

| Option | Verdict |
|---|---|
| Go on guarding | Nothing in a new program binds an old one that leads |
| A bridging release, after which the oldest version is 11 | It deletes most code, but the bridge itself keeps all six bugs, and everybody must cross it |
| Refuse the disks of 0.1, and restore a backup | A backup is one member's rows, so nothing would compare them |
| **One full stop, and a comparison before anything is served** | Chosen. It costs the rolling upgrade from 0.1 |

The options that lost were reasoned about, and not built.

The hello offers cluster versions from 11 on. At version 10 the core refuses every call that shows or writes a key, and its leader runs no chore, so no lease grows older. A state is *reconciled* once it has been compared with every member's without a difference.
The leader asks each member for that, and then makes the same change as `upgrade finish`.

| Case | What happens | Why |
|---|---|---|
| A sole node | It raises its version at once | It has nothing to compare with |
| A member is down for good | The cluster waits until it is removed | It may be the only sound one, so that is the operator's decision |
| That member is added again | Its state fails at the membership that raised the version without it, is set aside, and is replaced | It would otherwise catch up from the log, with rows that nobody has compared |
| Rows differ | The cluster stays at version 10, and serves nothing | The operator is there, and keeps the way back |
| A later build whose cluster is still at version 10 | The same full stop | It may have had a member of 0.1 at any time |
| A value cannot be read, or the disk is nearly full | The backfill of hashes goes on after the raise | Otherwise one bad sector would keep a whole cluster down |
| A seed | It has the newest version | All members copy one state |

The raise goes to 12 and not to 11. Nobody who leaves 0.1 wants a way back to a build in between, and stopping at 11 would leave the fixes of 12 off until someone ran a command.

## Version 11 proves nothing

The build before this one [could finish an upgrade before any comparison](../bugs/an-upgrade-was-finished-while-rows-differed.md), and its clusters must still roll under load. So until a state of version 11 is reconciled:

- **It keeps no counts.** We first meant to keep them and not believe them. But a flush after the raise would have stored the wrong counts under version 12, where a crash makes them believed. A state that keeps none leaves a record that is stale by its own rule.
- **A transfer must account for its rows,** or it is set aside. Setting it aside always would be simpler, but doubles the disk of a node that merely falls behind during the roll, and would no longer refuse the rows that the donor's history proves dropped.
  The other members no longer serve as witnesses, since the comparison finds whatever they could.
- **`upgrade finish` waits,** for ten minutes by default. A refusal would break the scripts that finish as soon as the last member is ready. The comparison now runs under `--scrub-rate 0` too.

We expected to delete the guard against [rows that a sweep passes over](../../crates/store/src/unreconciled/unswept.rs). It stays while version 11 is served. Pausing sweeps until a state is reconciled would stop large deletes for as long as one member is down.

## What nothing can detect

- **A row that only a returning node has, beyond its donor's history.** In one run the row was deleted during the absence. In the other, version 0.1 missed it on all the other members. Both states, and all that any member can say, are the same in both. The old state is kept.
- **Rows that differ at version 11, until the first comparison reaches them.** A sound cluster gives the same answers up to that page. A node could refuse to serve until then, but the members that still run the earlier build would not, and one member that is down would keep all from serving.

## A check that changed

The test of stored clusters required that a node has rewritten no table by the time that it serves. A node now takes a snapshot once it is reconciled, and that can begin a compaction. So the tables are looked at once the node has started, and the files of values also once it serves.
