# An old program refuses one membership

## The problem

Every upgrade stopped all members, and none could be undone. A build that only raised its numbers rewrote `state/FORMAT` at its first start,
after which the release before refused the disk. Memberships carried a cluster version, but nothing could raise it.

The old program's half of an upgrade must be in this release, because it cannot be added afterwards.

## The rules

1. **A node writes what the version of its committed membership allows.** `tidemark upgrade finish` proposes the *raise*, an ordinary change of membership.
   The leader refuses unless every member answers with the latest program. That check protects availability only, so it may be stale.
2. **A program neither stores nor adopts a membership of a version that it lacks.** It stops, and says why. Everything in a new format follows the raise in a log,
   or lies beside it in a state, so nothing else needs a check.
3. **Whatever holds a raise says so on its outside.** The identity lists a pending membership before the log has it. `FORMAT` rises before the state takes it, and a listing
   has the version of its state. The state's version therefore rises with every cluster version. A raise that has been overwritten is forgotten at the next tick.

| A likely bug | What prevents it |
|---|---|
| A member goes back between the check and the commit | Rule 2. If a majority did, the cluster is down until they run the new program again |
| The raise is truncated, and its stamp stays | Rule 3. The list of pending memberships was cleaned only by the next append, which an idle cluster never has |
| `recover` or `restore` stamps the newest version | A seed has the version of its disk or backup |
| `recover` stamps too old a one | A seed counts a pending raise, and its state's `FORMAT`. It counted only the committed membership |
| RocksDB's format moves | Its tables were pinned at version 7 already. Its `MANIFEST` cannot be pinned, so a new RocksDB must be rolled against the release before |
| `StateRequest` or the backup call changes unnoticed | Only the test with two programs, which has a transfer each way |

## The options

None was timed, since none is on the path of a write beyond one look at each entry's kind.

| Option | Why it lost |
|---|---|
| The sender withholds the raise from an old connection | Every sender of entries, checkpoints and statuses would need to know its peer's present process. The receiver knows its own program |
| The codec drops a status of a later version, as it did | An operator who wants to go back may restore three machines from snapshots. Their old programs would then not hear the two witnesses |
| Hellos offer only the new version after the raise | The same |
| The leader admits no old program, and `init` refuses one beside a later seed | Two more rules, and the node would wait without knowing why. It now stops when it is admitted, and the new program goes on with that seat |
| The version rises by itself once all are upgraded | Nobody could try a release and go back |
| The second program is a patch | It would stop applying. The made-up version is behind a constant, so every build checks its types |

We first meant to refuse such statuses as those of strangers. That has the fault of the second row, and we saw it only when reading how a witness is heard.

## A new format of the log

The log is a library, and knows no cluster. A later one must read both versions, and go on writing the old one until its host says otherwise.
The server will say so when it opens the log or adopts a membership, and only by the *committed* version, since a pending raise may yet be overwritten.
The log then rewrites its vote and its list of segments first. Those carry its version, which this release refuses already. None of this is built, since there is no such format.

## The tests

| Test | Result |
|---|---|
| The model, with programs swapped at any time | No violation in 1.2 million states with two terms, or 18 million with three. It catches six mutants |
| The simulator's scenarios, in both modes | They catch four mutants |
| Its seeds from 5,000,000 on | [See the runs](../runs/sim-soaks.md#with-rolling-upgrades). The 7th and the 29th seed catch the two mutants of rule 2. None of 400 fails without the leader's check |
| `make rolling-upgrade-test` | Its first run acknowledged 455,090 writes across 16 restarts, three replaced disks and a kill of all five nodes, and lost none. So did 21 more, with 2.3 million writes |
| The same, with a bug put into the second program | It caught each of three: new entries before the finish, listings of the program's own version, and a `FORMAT` that is never raised |

The model at first missed the mutant of seeds. It had no restart with the same program, so every follower learned of the commit together with the first new write.

The second program tags each message, each write's entry and the state's membership in a way that this release cannot read. It cannot show that a real next release gets its own encodings right.
