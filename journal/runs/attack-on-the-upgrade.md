# An attack on the upgrade

Someone who wrote none of cluster version 12 tested its parts together, against the real programs of `e089171`, `e78b4e9b` (version 0.1) and `5eeee02e`. The machine's 32 cores had a load average of 110 to 210, so no time here says much.

## What held

| What ran | Result |
|---|---|
| The new `record-staged-upgrade`: five nodes roll from `5eeee02e`, back, on again and to the finish, with users, leases, watches, locks and backups. Six stages each have a return from behind the log, a new disk and a killed leader | At 1,000 writes/s it judged 19,839 writes, 23,668 reads, 183,371 events and 241 turns at a lock, through 12 transfers. None was wrong, the old program read all that it met, and the five ended with the same rows |
| `record-rolling-upgrade` and `mixed-walk`, strict and relaxed, and the six `finish-*` | All passed |
| Stopped and killed clusters, recoveries, restores and backups of each of the three old programs | All opened whole |
| The new `version-10-is-left-through-faults`: users are on, one member is behind the log, root removes another, and the rest are killed eight times | They served every sale |
| The cases of rows and counts that version 0.1 has damaged: `upgrade-finds-*` and `*-wrong-counts` | All passed |

## What it found

The first three are fixed, and [decision 331](../decisions/331-what-an-unreconciled-state-costs.md) has the numbers.

1. During a roll, each page of a list of three million keys took 4 s instead of 9 ms. With one member down, that never ended. Now only each node's first page scans.
2. With one member down, every return from behind the log set another state aside.
3. The status and its metric did not show a state that was set aside after the start.
4. `sound-returns-*` never released the quarantine of its recoveries, and could end as an error.

Two runs of the new recorder case failed by its own faults. Its lock's clients could not log in, and their lock had the prefix of the leased slots.

## The two claims of impossibility

- **A row that only a returning node has, beyond its donor's history.** It stands. The two runs have the same states and messages, and the state is kept.
- **Rows that differ at version 11, before the comparison reaches them.** It stands only as a trade. A node could ask a peer about each row that it serves, but the earlier build's nodes would go on selling.

One promise is weaker than at `5eeee02e`, on purpose: version 0.1 can no longer be left without a full stop.

## Not tried

A state of more than three million keys, a full disk at version 10, TLS in a mixed cluster, and Kubernetes' own API server.

## At 40,000 writes/s

One run of `record-staged-upgrade` on `d214966d` **reached no verdict.** We stopped it after 540 s, when it had got as far as `upgrade finish` and the load had ended. So the record was not judged, and the rows were not compared.
Its 26 loads of 20 s saw no wrong answer, and no node logged a panic. The first four served about 39,700 writes/s, and the next fourteen fell from 34,000 to about 24,000. The host stole about a third of the CPU time in a sample at the end. We did not find out whether that explains the fall.
