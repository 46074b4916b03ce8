# An attack on the quarantine and the epoch

A tester who wrote neither [decision 370](../decisions/370-a-seed-refuses-what-it-cannot-know.md) nor [371](../decisions/371-revisions-count-from-the-lineages-creation.md) followed the runbook on real processes.

## What was found

| Finding | Outcome | Case |
|---|---|---|
| A user's lease ran while that user was locked out. An operator who took longer than the TTL to check the users lost every hold | Fixed. Only the leases that root grants or renews run before the release | `quarantine-of-users-*`, of which all four failed before |
| A successor that counted from 1970 was followed by one with an epoch. That began lower, and reported none of the first one's 50 lost sales. 5eeee02e reports them | Fixed if the seed's machine has a record of the earlier one. On a new machine it looks like the only recovery, but the safe default is not in force, so it is a known issue. **That is weaker than 5eeee02e** | `second-restore-*` |
| The runbook never told the operator to repeat a lost `auth enable` | It does now. The cluster is still open until then | `restore-loses-auth-enable`, which is expected to fail |

A seed without users is also that of every cluster that never had any, so it cannot be held back. One with a user root but users off could be, which would cover only the moments between two commands.
The machine's record could say that users were on. We did not try that: it would need a way to admit the operator of a cluster that has no users.

## What held

- `seeds-in-a-row*`: six clusters in a row, from disks and from older backups. No revision fell, every lost sale was reported, and the majority of each earlier cluster halted beside the last. That also held for a lineage of 5eeee02e, whose own program halted, and for first clocks that were 3 or 400 days ahead or 20 years behind.
- `contested-end-*`: a revocation that only the leader had. Reads, claims, renewals, watches and JSON locks were refused after killed recoveries, a second recovery, a backup, and a local backup of the seed.
  So they were for a lease of 12,000 keys, in five runs. That variant was not kept, since its end reached the log in only half of the set-ups.
- Old and new tokens of a user were refused on every node through two seeds, over gRPC and JSON, also from the disks and backups of 5eeee02e.
- The soak with disasters (seed 417845) and the 83 existing cases on recoveries, restores and the fence passed, before these fixes.

## Not tried

etcd's proxy during a quarantine, Go's client with one lease in doubt among several, over 8,192 contested leases, and relaxed power cuts beside nodes of 5eeee02e. The simulator makes no quarantine, so the rule for leases has no mutant.
