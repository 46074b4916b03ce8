# The fixes after version 0.2

Testers had reproduced 75 bugs at `5ba7ec97`. This page says what was done about them, what new testers then found, and what is left. [The index](../bugs/README.md) has each fix.

## The testers

All ran real processes, on a machine that was overloaded most of the time.

| Subject | Finds |
|---|---|
| [All features together](attack-on-all-features-together.md), before the fixes | 3 |
| [The clients and the libraries](attack-on-streams-and-shared-logs.md), before the fixes | 6 |
| [The operator's tools](attack-on-the-operators-tools-between-releases.md), before the fixes | 7 |
| The fixes of [mounts and shared logs](attack-on-late-mounts-and-shared-logs.md) | 4 |
| The fixes of [memory, fetches and keys](attack-on-rations-keys-and-evidence.md) | 6 |
| The fixes of [locks and recipes](attack-on-late-locks-and-recipes.md) | 3 |
| The fixes of [promotions](attack-on-the-promotions-state-machine.md) | 4 |
| The fixes of [the archive](attack-on-the-reworked-archive.md) | 8 |
| The fix for [two copies of a disk](attack-on-the-rule-for-two-copies.md) | 4 |
| The fixes by [evidence outside the disks](attack-on-the-evidence-outside-the-disks.md) | 6 |
| The later fixes of [volumes, replies and certificates](attack-on-volumes-replies-and-certificates.md) | 4 |
| [The last changes](attack-on-the-last-fixes-after-0.2.md) to promotions, the archive and leases | 2 |

Every tester of a fix found something, and about a third of those finds were caused by the fix. So the latest fixes should be expected to have bugs too.

Of the 106 cases that came with the bugs, 103 pass. The other three are open bugs of standbys.
Five nodes under load roll from `5ba7ec97` and from `5eeee02e` to this program, back, and on to the finish.

## What is left

**No tester has seen** the fixes of [the leftover state](../bugs/a-leftover-state-hid-a-missing-volume.md), [a store's certificates](../bugs/a-stores-certificate-could-sign-others.md), [three gaps in the evidence](../bugs/three-gaps-in-the-evidence-outside-the-disks.md) and [a grown cluster's lease](../bugs/a-grown-clusters-first-member-held-no-lease.md). Their cases fail before and pass after. Their new Rust tests have only been seen to pass.

**Bugs without an expected failure.** [The known issues](../../docs/known-issues.md) mark them with "None".

**Losses with a fix left to try**
- Old logs beside later states, among several voters: have an install wait until its index is saved. The first attempt did not wait, and stopped clusters after a power cut.
- A restored node forgets the archive's evidence at a restart: save that evidence, or look at each start.
- Pruning beside a rotten base, and an archive under a mount point that was away at the start.

**Not attempted**
- The other causes of nodes that wait beside different bad entries, and the two voters of a `member update` among three.
- A removal can take a value's last good copy out of reach. Adding that disk again supplies it.
- Most rows under overload, on nearly full disks and for other clients.

**Tests**
- The end-to-end tests have not been run five times in a row beside a busy machine. `assert_undisturbed` still fails if a node stands still for an election timeout.
- Three runs of the whole suite found two tests that failed by chance, and both are [mended](tests-that-were-wrong.md). Others may remain.
- The main job has not been run through a rolling upgrade.
- `make upgrade-test` fails at its large scale with "rewrote files", since a table is replaced just after a start. It does so from this program to itself too. The cause is unconfirmed: a compaction may simply be due. The stored clusters of `5ba7ec97` pass that check.
- The outside rig deletes the machines' recorded commits at a power cut, so few cases could see a false wait that those cause. 48 cases passed once without that.
- [The last reader](attack-on-the-last-fixes-after-0.2.md#verdicts-on-changed-tests) found weaker points in the simulators of promotions and of the archive's healing. They are not mended.
- `proclamations-starve-a-resign` and `the_winner_refuses_the_late_order_of_a_loser` demand less than they did.
- The longest search of the promotions' model was stopped unfinished after 400 s. `make faults` has not been run. The archive's speed has not been measured again, and [the main job's](cost-of-the-fixes-after-5ba7ec97.md) only on a noisy host.
- On a cluster that has just been moved (`MOVED=1`), 6 of 62 cases fail, apparently because they need a log that begins at entry 1.

**Leads**
- A relaxed leader gives up proposals by its members' statuses, which can be older than their logs. [One seed](tests-that-were-wrong.md#an-entry-that-was-given-up-before-it-was-written) showed the others committing such an entry. Nothing was lost.
- A plain `backup DIR` that lacks lost values warns, and exits with 0.
- A killed writer's temporary files stay in a directory archive. A key with `//` under `manifests/` stops its listings. A resumed restore omits the warning about missing rows.
- Under openraft, `accept_loss` goes on without the log's membership if a read fails. A standby that has appended since it lost its end forgets how far it had been.
- Failed reads and hung fsyncs are not in the adapters' random histories, and no test mounts a volume under a standby.
- A write that a standby has passed to its source is not cancelled there.
- A forced promotion waits out its timeout if the old cluster returns just as it begins. A planned one stores no reservation beside a standby of 0.2. A `member remove` that times out can take a member's admission as a standby. A forced run of 0.2 that was killed midway counts as a rival until its `PROMOTION` files are deleted.
- Each tester's page has more.
