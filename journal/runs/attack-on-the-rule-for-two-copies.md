# An attack on "one copy of a disk counts"

A new tester read 86331d09, 2d962b11, d06f6975 and decision 700, and tried them on real processes for 25 minutes. The machine was badly overloaded.

## Found

| What happens | Kind | Repeated | 5ba7ec97 |
|---|---|---|---|
| A restart gives a cut-off original five more minutes, and a slot is sold twice. It takes the restart of a frozen process, or a start that is killed or fails just after it has opened the log | Loss | 6 of 6, in three ways | Has it |
| With two adopted copies, four originals whose leases have ended are a quorum, and sell the slot again. The runbook says that they do no harm | Loss, probably undetectable | 2 of 2 | Has it |
| The sole voter of a cluster that has shrunk needs an operator after a pause or hang of five minutes | Hang, minor | 5 of 5 | Does not have it |
| A bare majority whose disks have refused every write for five minutes needs a vouch, and meanwhile says "no action is needed" | Hang, minor | 3 of 3 | Needs the vouch too |

Each has a case, which passes without its harmful step.

## What held

- **The recorders:** 34 runs of 31 recorders, in both modes, of which 32 passed. They had over 80,000 writes, 95,000 reads and 480 faults, and no loss outside `possible_loss` and no wrong answer. They covered rollbacks, votes, changes of members, new disks, rolling upgrades from 5ba7ec97, standbys, promotions and the archive. The other recorders were not run, those at full rate among them.
  `record-minority` failed once, because one read ended 0.6 s after its deadline. That seed (907105) then passed twice, so the load is the likely cause. `record-new-disks-5-strict` once had too few answers to judge, and then passed.
- **The four cases of the fix** pass.
- **Faults of over five minutes,** once each. All healed unaided, with no new id and no `possible_loss`:
  - four of five cut off from each other while the fifth is down, in both modes;
  - all three logs hung, in both modes;
  - three relaxed nodes paused, and a cluster of one;
  - a bare majority on disks that were filled up, or whose writes and flushes took 0.1 s. Neither lapsed.
- **Crash loops:** 280 starts alone count as a reboot, and the cluster heals. 280 starts beside one member cost nothing, and the member that was away takes the disk for no copy. After 120 starts alone, a bare majority serves with 5ba7ec97 on one node, and then on both. One more loop ran out of time, and says nothing.
- **A roll forward, a full stop, five minutes on 5ba7ec97, and a roll forward** of a bare majority caused no lapse.
- **Storms of restarts with one-way cuts,** with the tester's own checker: 707 starts, 24 cuts, 6,766 sales and 6,016 reads. One was strict, and one relaxed with a release drawn at each start. No slot was sold twice or lost, no read was stale, and no disk took a new id.

## Are the changed tests as strict as before?

These were read, and not run.

| Test | Verdict |
|---|---|
| `membership`: the two tests with `shrink_twice`. `reads`: the follower that missed two new voters. `regressions`: the disk that dismisses its stand-in | **Weaker.** They now run only in protocol 10. The rules behind their mutants (`ChangeBeforeCommit`, `IgnoreSupersededMembership`, `ConfirmWithOldMembership`) are no longer tried by them in the protocol that a cluster of this release speaks |
| `a_vote_does_not_outlive_the_rollback_of_its_disk`, `a_witness_exposes_an_old_copy_that_has_overtaken_it_and_restarted` | As strict for sound code, which must heal in both protocols. Their mutants are caught only in protocol 10 |
| `a_witness_halts_beyond_the_terms_that_the_leader_remembers` | Slightly weaker. The mutant may show in any of eight seeds, while sound code still runs only seed 0. It should run the seed that catches the mutant |
| `a_witness_halts_although_the_others_have_repeated_its_term` | The same check, in a narrower scenario: no status is on its way at the rollback |
| `the_lost_claims_of_a_batch_are_answered_together` | Slightly weaker: one of three bursts must be batched, where the only one had to |
| `every_election_says_why_it_began` | As strict: 475 to 502 ms, in place of any number that begins with 4 |
| `a_restored_machine_loses_no_write_beside_a_member_that_was_away_for_hours` | Changed, and still catches its mutant. The member is now away only from the restored one, which the lease requires |
| `a_member_whose_clock_has_drifted_ahead_for_hours_returns_without_an_election` | The same checks. But the member now lapses while it is away, so a confirmed one's return is no longer tried here |
| The check for false alarms of lost time | **Weaker** in the twins' scenarios, where it is off for every machine for the whole run. Elsewhere it excuses only an absence of 298 s or more |
| The check of votes | As strict, but for the one disk that a scenario excuses |
| Random plans | One seed in seven now runs protocol 10, and no plan mixes the two. A node that stood still now also redials its peers |
| `status_fields`, `moves`, the list of mutants, the announcement's message, the adapters' suite | As strict, or added to |
| The shared log's crash search | Stricter: it no longer spares the copy of the ack mark |

2d962b11 changes no test, and adds none.

## Leads

- Two snapshots need no vouch at all: with A and B they are four of five, while their originals and E are three. This is near the first row of "What nothing can detect". Read.
- `keep_report` keeps one report for each disk, the one with the most opens. While the disk itself is not heard, a report of a restarted original may push out that of its copy. It would matter once the copy's witnesses are removed. Read.
- The probe of an idle log only reads. A disk that hangs only on writes, such as a frozen file system, renews its lease while nothing is written. Read.
- `rejoin` and `note_touch` do nothing in a halted node, while its log renews the lease. A halt that is lifted after a restart may bring back a confirmed disk that has heard nobody for hours. Read.
- Not tried: copies beside changes of members, TLS, real power cuts in `recover --adopt` or in the two blocks of the ack mark's copy, and the library's adapters.
