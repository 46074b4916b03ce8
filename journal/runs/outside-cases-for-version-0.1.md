# New outside cases for version 0.1

Somebody who wrote none of the product [listed the new manual's promises](../../testing/outside/PROMISES.md), and added 18 cases. They ran on builds from about f8ce968c to e05ec21b, on a busy machine. This was not a run of the whole check.

**They found [two bugs in the import](../bugs/an-import-missed-late-writes-and-kept-stale-rights.md), which are fixed, and none in the server.**

## At 40,000 writes/s

`record-all-features-full-rate` ran twice, and neither record broke a promise.

| Seed | Sender late by, p50 | Writes/s acknowledged | Faults | Recorded writes | Past reads | Leases | Changes of rights |
|---|---|---|---|---|---|---|---|
| 584978 | 14 s | 5,520 | 10 | 2,956 | 1,377 | 415 | 127 |
| 624929 | 0.24 ms | 34,470 | 15 | 11,148 | 4,105 | 473 | 123 |

The first run passed, but says nothing about that rate, because the machine's load average was near 300. The case now gives an `ERROR` for such a run. `record-full-rate` still has no such control.
The second run kept the full rate in 21 of its 40 seconds. Its seed emptied no disk.

## The others

| Cases | Runs | Result |
|---|---|---|
| `record-all-features` | 3 | Passed |
| `record-rolling-upgrade` | 4 | Passed |
| `finish-*`, `go-back-after-a-recovery`, `logins-beside-guesses` | 22 each | Passed |
| `import-*` | 22 each, after the fix | Passed. Two failed before it |
| `rescue-of-leases-and-a-large-delete` | 5 | Passed. On a build without [that fix](../bugs/a-rescue-ended-a-long-lease-early.md), one run of three found a shortened lease. It has not caught the old bug of large deletes, because it accepts that build's warning |
| `interrupted-*` | 43 each | One failure, as below |

`interrupted-restore` failed once, because its last kill came after the restore had finished. The next one then refused the directory, and said to start the node.
The case now follows that advice, and makes all the same checks of the data. Two later runs took that path, and had every row. Nobody else has checked this change yet.

A script also compared the flags, metrics and fields of `/status` with those of 6aff338. Of 238, only `--range-count` is gone, as the changelog says.
