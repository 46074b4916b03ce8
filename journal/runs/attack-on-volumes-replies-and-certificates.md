# An attack on the late fixes of volumes, locks, relayed replies and the store's certificates

One tester read d48e0d22, acb9e809, ad255bfe, 1c7a3107 and `s3/trust.rs`, and ran real processes beside 5ba7ec97 for a quarter of an hour, on a busy machine.

## Finds

| Find | Case | In 5ba7ec97 |
|---|---|---|
| Files under the state's mount point count as a moved state, so a missing volume goes unnoticed. One start before the first mount is enough, or a state that was copied to a new volume. The log is trimmed, the node is stuck once the volume is back, and `recover` offers to drop 30 sales | `leftover-state-hides-a-missing-volume*` | Yes |
| A slow standby's reply of 15 MB holds the room that all standbys share. A fast standby had 18 of 19 such calls refused. The journal names this cost, and the manual does not | `far-standbys-reply-refuses-a-near-ones-writes` | No |
| A restore that the last release began, and that was killed late, is refused with advice that does not fit | `restore-of-the-last-release-is-not-resumed` | It takes both |
| A trusted certificate with `CA:FALSE` can sign for any name of a store, and an expired authority still counts | `store-certificates` | Yes |
| A store's own certificate counts although it is only for clients | `store-certificates` | No |

Each repeated. The first three pass disarmed, and the certificates have 18 controls.

## What held

- In TLS 1.2 and 1.3, 15 bad certificates were refused: strangers, wrong names and dates, a leaf or an expired intermediate as issuer, broken name constraints, and a missing file of authorities. Three good ones were accepted.
- A log that is kept whole did not fill its own volume of 200 MiB. A restore onto two volumes survived six kills.
- JSON locks and elections on kept connections, with values of 1 MB, and pipelined.
- 200 connections that each send 1,000 renewals as single frames, and 40 at 256 MiB. No stream ended.
- 32 clients of a standby that overwrite 1 MB with `prev_kv`. Such puts at a near standby, beside a narrow or a paused one.
- One seed each of `record-standbys-strict`, `record-standbys-all-features` and `record-locks-3-tls`, with their existing checkers. The fixes' 11 cases of hang-ups, resigning, audit, restores and late volumes.

## The changed tests

The Rust tests were read, and not run.

| Test | As strict as before? |
|---|---|
| `recover.rs`: "empty" means no files | Yes, but for empty directories, which now exist before the marker |
| `reopening.rs`: a flush before the leap, and what `Gated` forwards | Yes. A leap beside a waiting operation has a test of its own |
| `killed_at`, and the kill at `state/outgoing` | Yes. The case still demands that the kill happened. It is a slightly later moment, and the Rust tests interrupt everywhere |
| `Clock::skip` | Yes. It waits without a limit, so a log that stops renewing shows only as the case's timeout |
| `batches::a_stream_that_ends_…`, `batched_streams.py` | Yes. The words are reversed on purpose, and replies are still checked against `refused_from` |
| `locks_clients.py`, `locks_check.py` | Stricter |
| `is_cut`, and the wait in `locks_record.py` | Yes. No check has changed |
| `proclamations-starve-a-resign` | **Weaker,** as its author says. It passes where 5ba7ec97 resigned and this build cannot. It does now check that the key is gone, and still catches an endless call. The simulator's test requires the failure, so no test will remind anyone of the regression. The known issues have it |
| 574cadd0: `a_node_whose_log_fails_…` | Yes: the same checks, with another fault |
| 574cadd0: stored formats and clusters | Stricter: there are more archives, and the expected format follows the new version. The three `cluster-7` archives are missing from that commit, and come with 0df93754 |
| 574cadd0: `disaster.rs`, `scenarios.rs` | Yes. Only their style has changed |

## Leads without time

- The shared log's ballast was only read, since no host could be built. `recover` of a restarted standby was only read too.
- `.restoring` survives `rm -rf state/*`, and no node removes it. A later interrupted restore would take that volume for its own.
- A restore that is interrupted on its volumes and finished without them leaves half a state on them, with no `RESTORING`.
- Members that miss their state's volume one after the other, with logs that are trimmed already, have no guard.
- Revocations that end as unknown are now audited whatever their size. In an outage they may crowd out the lines of large deletes.
- Hang-ups over TLS, frames of many streams beside a paused node, declined checkpoints, the rations of repairs, and `init`'s repeated looks at the archive were not run.
