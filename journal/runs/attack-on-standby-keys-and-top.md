# An attack on standbys' keys, starved leaders and `top`

By someone who wrote none of them, on real processes. It found no loss, wrong answer or leak.

## What broke

- [A seed refused members that had been standbys](../bugs/a-seed-refused-members-that-had-been-standbys.md), so a restore or a recovery could not finish.
- `top` took 685 MB and 3.4 s for three nodes whose keys were mostly slashes. It now counts 12 prefixes of a key, and takes 69 MB and 0.3 s.
- A standby that was left out of the rerun of a forced promotion stays held. A planned run that named it advised emptying all that promotion's standbys, which by then held the ledger.
  The message and the manual now say to run `recover --rejoin` on that one, which worked.
- The manual lacked two limits. A seed refuses new names that use a standby's key, and `--shared-key` cannot be run before `init`. And a starved leader does not always hand over, as the guarantees had said.

## What held

| Attempt | Outcome |
|---|---|
| A stopped member's key is admitted at a node that has restarted since | That member is refused, and its status gives the remedy. `standby remove` does not undo it, and `--shared-key` does |
| The key of three of five members is admitted at each node, through a standby, and just after 12 restarts | Always refused. A restarted node that reached only the leader never became ready, so the command could not use it |
| A removed standby at a vacant seat | Refused until it is admitted again. Only the members' logs say why |
| Five planned moves and a forced one, with a key for each node or for each region | All finished with every sale. A key that the members share needs `--shared-key` |
| Renewals of a standby and of admitted members: the same key, a new one, and one certificate with all names | All served |
| The 34 cases `promotion-*`, and two recorded runs with 14 moves and 216 runs of the command | All passed. A planned run also finishes after a forced one was killed at its pledges |
| 899 leases with keys of up to 16,000 bytes, which a restart makes due together | All ended |
| Each leader in turn shares its core with four busy loops | The first two gave way within 3.1 s. The third stayed for the 20 s that we waited, although it waited for a core most of the time. Once paused, it was replaced in 1.1 s |
| The same with 16 busy loops, and the default election timeout | Each of three leaders lost an election within 1.5 s |
| `top` after 45,000 requests, where the first keys should have 60.8%, 15.2% and 6.8% | 59.6 to 61.2%, 14.0 to 15.5% and 6.8 to 7.8%, at members and a standby, with and without the stream. The totals were within 14 requests |
| `top` with JSON calls, users, certificates, a paused member, no majority, and nodes of the last release | Only root gets an answer. A node that gives none is named |
| Keys and names with escape sequences, invalid UTF-8 or 1 MB | Escaped, or cut |
| A minute of 15 KB tokens, and 32 commands at once, with `--memory-limit 256MiB` | No node's peak exceeded 58 MB |

Nothing in a held leader's log or status says that it is held. One node can count twice among the three.

## The changed tests

| Test | Verdict |
|---|---|
| The two that pass `--shared-key` | As strict. Both had always used the member's certificate, and one now also requires the refusal. So no test promoted nodes with keys of their own, which `promotion-with-certificates` now does |
| The recorder's spared leader, and `standby-stalled` | Stricter: each excuses only part of what it did |
| `promotion-restores` | Stricter, but it took a crash for a refusal. It no longer does |
| `standby-certificate-speaks-as-member` | Stricter. Its first half now depends on the key alone, and it ends with a control |
| The seeds of the races | The earlier seeds draw what they did before, and those with unequal clocks come on top |
| `only_jobs_that_sleep_get_many_threads` | Its jobs now block, so it counts threads exactly. It fails for a limit that is off by one, which the former test passed. That stays under another name, since only it shows that a thread notices its own sleeps |

## Not tried

Certificates that are reloaded without a restart, a held leader whose writes time out, and the end of a hold of ten minutes.
