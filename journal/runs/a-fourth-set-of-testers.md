# A fourth set of testers

All verdicts are model-labelled. The testers wrote none of the code. The first three had about half an hour each, instead of an hour. [The third set](a-third-set-of-testers.md) has its own file, and [the fifth](a-fifth-set-of-testers.md) followed up most of what is open here.

| Tester of | Found | What held |
|---|---|---|
| The core, at 88982b9f | [A false alarm after a relaxed loss](../bugs/a-learner-took-lost-writes-for-dropped-rows.md). Fixed | 106,000 recorded writes, 31 cycles of member changes, 42 transfers and eight relaxed losses |
| Stock clients, at 88982b9f | Two silent watches through etcd's proxy. One is fixed | Kubernetes 1.34, the manifests, and 8,446 requests against etcd |
| The tools, at 88982b9f | [A lease listed keys that it did not have](../bugs/a-lease-listed-keys-that-it-did-not-have.md). Fixed | The remedy for differing rows, with a wrong minority and a wrong majority |
| The comparison of rows | [A relaxed witness erased the only copy](../bugs/a-relaxed-witness-erased-the-only-copy.md). Fixed in part | 85 sound returns |
| The documents | [A second holder reported too small a loss](../bugs/a-seed-hid-another-history.md). Fixed | The upgrade from version 0.1, back, and on, with TLS and users |
| Nine early fixes | Nothing, in a shortened run | Seven were run, and two only read |
| Eight later fixes | Nothing, but it only read them and reran seven cases | |
| The adapters' fix f7e31e6c | A regression, which is open: a restarted openraft member with a gate follows nobody beside members of version 0.1, which give no testimony | 24 rounds of moves, in a shortened run |

## Remedies that were tried

Each worked once: `vouch` after a clock's jump, raising a hidden quota, freeing space after a backlog or heavy renewals, and recovering after a test cluster's volume or from an adopted sole voter.

## The outside check

All cases ran on 3bdd4b09, on a busy machine. The run **failed**: 808 passed, 50 failed as expected, one was skipped, and nine lacked `NEXT_BINARY`. These four remained.

| Case | What happened |
|---|---|
| `anonymous-init-silences-audit` | One wrong line. Not fixed, and now a known issue |
| `burst-of-gets-of-a-recent-value` | It took 283 of 256 MiB, and 165 in a second run. Not fixed, and now a known issue |
| `staging-volume-live-5-disguised` | A known issue, which was missing from its list |
| `stateless-witness-slow-read` | Its set-up failed. Not traced |

On the final code, b8c2739f, it was stopped after 445 cases, to leave the machine to `make test`, which passed. Of those cases, 427 passed, nine failed as expected, and five were skipped. These four were not traced.

| Case | What happened |
|---|---|
| `tools-damage-sole` | With the seed 380040535, one outcome was `WORSE` |
| `tools-damage-started` | It failed with the seed 323351420 |
| `overload-sticks-on-very-slow-disks` | 36% of the writes were still refused 30 to 40 s after an outage |
| `return-misses-changed-rows` | Its set-up failed |

## What has not been checked

- The relaxed record of openings was only read. Its reader suspects that a stale opening could make a sound node set its data aside, and that 5e786ad8 could refuse deletes that would free room.
- The rolling upgrade from version 0.1, new seeds of the simulator, `make faults-peak` and `make fleet` did not run on the final code. `make faults-peak` last passed on 49a78895.
- The cost of the fixes after 88982b9f was not measured. One of them hashes each row in memory, and another reads on the thread that applies.
- Nobody attacked 3bdd4b09, 77f6ffd2, e8408f1f, 9b597927, c0ff2bb0, f5d60977, ae663644, 4b779942 or 5e786ad8.
- The new rules on forks and records are in the simulator, and not in the model.
- The totals in [the accounts](../accounts-of-version-0.1.md) were not counted again.
- For these losses no fix was built: a restored majority that trims its logs, two outsiders that lie, a test cluster that captures a new disk, and the adapters' remaining gaps.

## Tests that their readers called weaker

- `soak/check.go` exempts any put with `ignore_lease`, whichever branch ran.
- The two `a_proxys_watch_*` tests no longer cover JSON, or a watch that resumes before the proxy's probe.
- The simulator's `serve_without_a_minority` is as it was.

## Leads

- A cancelled `Campaign` may delete a key that Go's own election has adopted with the same lease and another value.
- A refused watch can hold up a Go client's other watches for 5 s, if all have `prev_kv` and `progress_notify`.
- A role that is created again during its deletion in steps may be deleted too.
- `verify` calls a local backup whole although its node's rows are known to differ.
- While a leader removes itself on slow disks, other nodes' writes can end as `UNKNOWN`.
- A member that was added again after a relaxed majority's rollback had not joined after 16 s.
- The raft-rs example of version 0.1 hangs at `replace 2`, unless its runtime directory is on tmpfs.
- At a load of 150, `idle_connections_keep_no_client_out_and_displace_none_that_has_made_a_call` failed once. The flood probably displaced a starved client before its first call.
