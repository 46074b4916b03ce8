# An attack on the promotion's state machine

Commit e288f3c5 was tested on real, unchanged processes, beside the last release, 5ba7ec97. There are four finds. No run without `--accept-loss` lost a write.

## Finds

Each has repeated, and passes with its trigger left out.

| Find | Kind | Last release | Cases |
|---|---|---|---|
| After a planned move, a voter that missed the last entry refuses its successor while that has no leader and has trimmed its log. Nobody serves, even with all three nodes up | Hang | Passes | `promotion-late-voter-after-a-crash`, `-after-a-power-cut` |
| A standby that was pledged and then left out of a move takes the new members for fellows for good, and ignores their refusals. It is forced without a login, the live cluster halts, and a slot is sold twice | Loss, security | Fails too | `promotion-left-out-standby-is-refused` |
| A sign of life expires after 20 s although no source has failed. Standbys that were suspended are forced beside a live cluster. So is one that takes entries from it over a link of 0.25 Mbit/s | Loss | Fails the first, passes the second | `promotion-of-suspended-standbys-*`, `promotion-behind-a-narrow-link` |
| A live cluster's refusal of a standby's certificate is no sign | Loss | Fails too | `promotion-of-standbys-with-refused-certificates` |

The three losses all need `--accept-loss` beside a live cluster, which the command promises to refuse.

## What held

| What was run | Runs | Result |
|---|---|---|
| Random walks under light load, with three to five standbys, with and without an archive. Up to three runs were killed at random orders, standbys crashed or lost power, and the old region stopped. In 25 it returned after a killed forced run. Then the command's advice was followed | 40 | One cluster served each time. Of 17,859 acknowledged writes, 442 were lost, all to a forced successor and within its `possible_loss`. No revision named two writes. This checked writes, not the order of reads |
| Four moves back and forth, each with up to four nodes killed, strict and relaxed, and then `recover` | 8 | Every sale was kept |
| Slow disks, a power cut of one to three standbys near their seats, then a lost log, then `recover`. Half were forced | 12 | Every sale was kept |
| A forced run with 40 MB that only the archive had: standbys seeded by a fetch, and a relaxed cluster | 2 | All was taken, in 7 s at most |
| Only the archive and a failed standby have the last entry | 1 | Nothing was lost. The two restarted standbys waited for the third, as documented |
| One voter of an abandoned forced successor, a region that returns, and `recover --rejoin`, with and without a move | 2 | It followed again |
| `member remove` of an admitted voter on full disks | 1 | It went through |
| Existing cases: mixed releases (6), the recorder of promotions (4), rivals (6), users, certificates | 18 | All passed |

## Are the changed tests as strict as before?

This is from reading. None of the Rust tests was run.

| Test | Verdict |
|---|---|
| `the_winner_refuses_the_late_order_of_a_loser` (simulator) | **Weaker.** Followers now get the winner's own successor, and only the leader gets the loser's. A follower's replica no longer refuses a loser. That rests on the feed's check, which members of the last release lack. The mutant `RelayToAnyCluster` and the case `promotion-late-order-of-a-loser` cover that check |
| `rivals.rs`, replaced by `regions` | Stronger in its faults, with real standbys and a region that returns. **Weaker in three ways:** 1,500 seeds in place of 6,000; "the same command finishes, and all named standbys join" became "some command finishes, after leaving out those that it names"; and `a_slow_planned_run_lifts_no_hold_of_a_forced_one` is gone with its mutant, since the design now lifts holds. It missed the first find, which needs a successor that has served, trimmed its log and lost its leader |
| The model | Stronger: the region returns, and there are two more violations and five more mutants. `CannotFinish` is **weaker**: it may leave out those that have joined, and is not checked once a successor serves. But it now also applies beside a live cluster |
| `the_archive_decides_between_two_regions…` (end to end) | The assertions are the same, but the set-up is **narrower**. It now waits for the archive to have a sale. With an empty archive two forced runs are no longer decided, as the manual now says |
| `promotion-restores` (outside) | The assertions are the same. The forced standbys now run without the archive and are restarted with it, so the case no longer covers a forced run that has the archive and leaves writes in it |
| The standby's random messages, the standby simulator's host and world, `boot.rs`, `recover.rs`, the mutants' dispatch | As strict, or slightly more |

## Leads

- A forced run is killed once a majority has joined, and those nodes are down when the old region returns. By the code, their restart finishes the successor with no look at any sign, and halts a cluster that sells. The manual's "unless its successor serves" allows that, but does not warn of it.
- If a standby has joined a forced successor and the old cluster lives, "the same command" is refused before it lifts any hold. It lifts them only once that standby is left out, and the refusal offers only to finish or to move.
- A sign that appears during `Begin` makes the command wait out its timeout and say "half done", with the holds in place (seen once).
- A standby that follows only a refused standby hears no sign (read).
- A planned run with one standby of the last release skips the reservation, and gives no warning (read).
- An empty standby may fetch from the voter of an unserved forced successor, since the guard needs a cluster id (read).
- `member remove` ends the admission first, and restores it only after some refusals. After a timeout the member may stay without it (read).
- Not tried: S3, wrong clocks, a damaged `PROMOTION`, large states, heavy load, and killed forced runs on standbys of the last release.
