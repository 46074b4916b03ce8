# An attack on the fixes of memory, fetches, standbys' keys and the archive

It ran on real processes at 3252baea, on four shared cores. **Within the faults that a cluster promises to survive, no write was lost and no answer was wrong.** Three fixes are incomplete, and two brought new faults.

## What broke

| Find | Kind | 5ba7ec97 | Cases | Failed |
|---|---|---|---|---|
| Late frames of forgotten streams take a node of 256 MiB past its limit, with 354 idle connections and no login | Crash (O1) | Too, with 125 | `late-frames-*` | 3 of 3 |
| Four fetches over a narrow link keep a near standby waiting. It tries no idle source meanwhile, and does not say why | Hang | No | `narrow-fetches-keep-a-near-standby-out` | 3 of 3 |
| Such fetches hold all the memory for replies, so another standby cannot repair a value: for over 60 s at 256 MiB, and 18 s by default | Hang (S7) | No | `narrow-fetches-stop-a-standbys-repairs*` | 5 of 5 took over 10 s |
| `restore --until` silently undoes an `auth enable` that only a later base has, as in any archive of backups | Security | Too | `restore-undoes-auth-enable-*` | 4 of 4 |
| `init` keeps its first look at the archive, and makes an empty cluster 8 s after that has become readable | Loss, with all volumes missing | Too | `init-looks-at-the-archive-only-once` | 2 of 2 |
| After an upgrade, any admission or removal binds a key that an absent member shares, and that member is then refused | Hang of one member | No | `another-admission-shuts-out-an-absent-member` | 3 of 3 |

Each case passes without its trigger. The counts include the first drafts of the cases.

## What held

- **The recorder,** with the rig's own checker: five runs, with standbys, the archive and overload. They judged 19,445 writes, 23,924 reads and 212,431 events, through 70 faults. A sixth moved the ledger eight times, and kept all 1,468 sales.
- **Fetches under faults.** Ten standbys fetched from one or two members under writes, through 76 kills, pauses and emptied disks in two runs. All served 4 s after the last fault, with the members' 12,000 rows and every sale. The members peaked at 95 of 256 MiB or less, by their last processes.
- **A fetch of values** took 3 s beside one or five standbys on a narrow link, and beside five paused ones.
- **Catch-up.** A standby got 71 MB/s beside writes of 45.
- **Memory.** 500 connections each of large JSON bodies, pipelined JSON, bursts and cancelled watches over HTTP/2 stayed under 110 MiB. Frames of one byte reached 143.
- **Resets.** Of 46,800 calls of a stock client in floods, 11,177 were refused, each in the manual's words, and none was reset. 1,500 JSON calls were all answered beside 13,500 cancelled ones on their connection.
- **Keys.** The members' own key was refused through a standby, and did no harm through the standby of an old member. A cluster with one key for all was upgraded and moved. Two forced promotions with TLS, one after an upgrade, held a fourth standby back until the release. A member of 5ba7ec97 stops beside a new seed, so it cannot feed a standby in quarantine. Seven existing cases of keys and admissions passed.
- **The archive.** Eleven runs of `init`, nine of them at once, were refused, and one from a seed went on. A refused restore could be neither served nor recovered, and the revision that it advised gave a ledger with users on.

## Leads

- **JSON over HTTP/2 is now charged twice for its tables.** 400 connections in turn each made 100 calls at once, at 256 MiB, and then idled. 28,618 calls were refused, against 19,224 with 5ba7ec97, and 28 connections were closed in the middle of their calls, against none. It ran once.
- A standby that is killed during a fetch keeps its place among the four checkpoints for a minute (read). Four that restart often could keep the others out.
- Any standby's fetch counts as a member's catch-up, and so lifts the floor of another standby's feed (read).
- A default restore whose archive has runs after a gap may advise `--earlier-logins`, which needs `--until` (read).
- Not tried: S3 beside `init`, late frames under TLS, a wait in line of over five minutes, and power cuts.
