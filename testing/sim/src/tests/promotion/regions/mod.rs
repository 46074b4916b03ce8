//! Real runs of `tidemark promote` on real standbys, up to the identity with which each restarts as a voter.
//!
//! Commands race and are killed, with or without `--accept-loss`, and their orders are late and repeated. Standbys crash, and the old
//! region stops and returns. Once that ends, an operator who follows the command's advice must reach exactly one successor, and lose
//! nothing if the old cluster is alive.

mod clusters;
mod commands;
mod world;

use tidemark_core::promotion::Order;
use tidemark_kv::View;
use tidemark_mutant::{Mutant, activate};

use self::clusters::STANDBYS;
use self::world::{Checked, Region, STEP_MILLIS, World};

const SEEDS: u64 = 6000;
const THREE: [usize; 3] = [0, 1, 2];

impl World {
    /// Standbys that have caught up with a cluster that has sold a little.
    fn following(seed: u64, has_archive: bool) -> Self {
        let mut world = Self::new(seed, has_archive);
        world.run_for(4000).expect("nobody is promoted yet");
        world
    }

    fn run_for(&mut self, millis: u64) -> Checked {
        (0..millis / STEP_MILLIS).try_for_each(|_| self.step_and_sell())
    }

    fn step_and_sell(&mut self) -> Checked {
        match self.rng.u8(..20) {
            0..3 => self.sell(),
            3 => self.archive_old(),
            _ => {}
        }
        self.step()
    }

    /// Runs until that command has ended, or has sent an order that is `wanted`.
    fn run_until(&mut self, command: usize, wanted: fn(&Order) -> bool) -> Checked {
        while self.commands[command].outcome.is_none()
            && !self.requests.values().any(|it| wanted(&it.order))
        {
            self.step_and_sell()?;
        }
        Ok(())
    }

    /// Nothing can decide between two commands that share no standby, unless the old cluster or the archive hears of both.
    fn start_if_decidable(&mut self, standbys: &[usize], accepts_loss: bool) {
        let is_decidable = self.commands.iter().all(|other| {
            let has_judge = self.archive.is_some() || !(accepts_loss || other.accepts_loss);
            has_judge || other.standbys.iter().any(|it| standbys.contains(it))
        });
        if is_decidable {
            self.start_command(standbys, accepts_loss);
        }
    }

    fn make_trouble(&mut self, sets: &[Vec<usize>]) {
        let (node, set) = (self.rng.usize(..STANDBYS), &sets[self.rng.usize(..sets.len())]);
        let running = (0..self.commands.len()).filter(|it| self.commands[*it].outcome.is_none());
        let running: Vec<usize> = running.collect();
        let is_decisive = |it: &Order| matches!(it, Order::Begin { .. } | Order::HandOver(_));
        let is_busy =
            self.requests.values().any(|it| is_decisive(&it.order) && it.due_at < self.now + 200);
        match self.rng.u16(..if is_busy { 60 } else { 600 }) {
            0..4 if running.len() < 2 => {
                let accepts_loss = self.old_serves() == (self.rng.u8(..4) == 0);
                self.start_if_decidable(set, accepts_loss);
            }
            4..8 => {
                if let Some(command) = self.rng.choice(running) {
                    self.kill_command(command);
                    // A relay or the network may hold its last orders back.
                    for request in self.requests.values_mut().filter(|_| self.rng.bool()) {
                        request.due_at =
                            self.now + fastrand::Rng::with_seed(request.due_at).u64(..30_000);
                    }
                }
            }
            8..11 => {
                use Region::{Off, Refusing, Silent, Survivor, Up};
                let others = [Off, Off, Silent, Survivor, Refusing];
                let region = if self.region == Up { self.rng.choice(others).unwrap() } else { Up };
                self.set_region(region);
            }
            11 => self.trim_logs(),
            12..14 => {
                let loses_power = self.rng.bool();
                self.crash(node, loses_power);
            }
            14..18 => self.nodes[node].cut_until = self.now + self.rng.u64(..3000),
            _ if self.rng.u8(..10) == 0 => self.start(node),
            _ => {}
        }
    }

    /// Ends all faults, and does what the manual says: names the standbys, adds `--accept-loss` only if the old cluster does not
    /// serve, and tries each way on that a refusal names.
    fn finish_as_documented(&mut self, named: &[usize], region: Region) -> Checked {
        (0..self.commands.len()).for_each(|it| self.kill_command(it));
        (0..STANDBYS).for_each(|it| self.start(it));
        self.set_region(region);
        self.mishaps = 0;
        while !self.requests.is_empty() || self.now < self.region_since + 5000 {
            self.step_and_sell()?;
        }
        let (mut said, mut untried) = (Vec::new(), vec![named.to_vec()]);
        while self.winner().is_none() {
            let Some(named) = untried.pop() else {
                return Err(format!("no command finishes: {said:?}{}", self.describe()));
            };
            let (was_alive, clusters) = (self.old_serves(), self.clusters.len());
            let had_joined = named.iter().any(|it| self.nodes[*it].saved.begun().is_some());
            let command = self.start_command(&named, !was_alive);
            self.run_until(command, |_| false)?;
            let why = match self.commands[command].outcome.clone().expect("it has ended") {
                Ok(handover) => {
                    let archived =
                        self.archive.as_ref().map(clusters::Archive::last).unwrap_or_default();
                    let is_own = !had_joined && self.clusters.len() > clusters;
                    if was_alive && handover.is_forced || is_own && handover.last.index < archived {
                        return Err("a write is lost that could have been kept".to_owned());
                    }
                    break;
                }
                Err(why) => why,
            };
            let names_same = |it: &commands::Command| {
                it.standbys.len() == named.len()
                    && named.iter().all(|node| it.standbys.contains(node))
            };
            if !was_alive && self.winner().is_none() && self.commands.iter().all(names_same) {
                return Err(format!("the same command does not finish: {why}{}", self.describe()));
            }
            let advice = why.split_once("leave out ").map(|it| it.1);
            let outsiders =
                why.split_once("the disk of ").and_then(|it| it.1.split(" is not").next());
            for left_out in advice.into_iter().chain(outsiders) {
                let stays = |it: &&usize| left_out.split(", ").all(|name| name != it.to_string());
                let rest: Vec<usize> = named.iter().filter(stays).copied().collect();
                untried.extend((1..named.len()).contains(&rest.len()).then_some(rest));
            }
            if why.contains("delete the archive's folder") && untried.is_empty() {
                self.archive.as_mut().expect("it has refused").delete_reservations();
                untried.push(named);
            }
            said.push(why);
        }
        self.check_all_follow()
    }

    fn describe(&self) -> String {
        let line = |node: &world::Node| {
            let status = node.host.core.as_ref().map(tidemark_core::standby::Standby::status);
            let log = status.as_ref().map(|it| (it.first_index, it.applied_index, &it.waiting));
            let joined = node.saved.begun().map(|it| (it.successor.cluster_id, it.last));
            format!(
                "\nseat {:?}, joined {joined:?}, hold {:?}, {log:?}",
                node.seat,
                node.saved.hold()
            )
        };
        self.nodes.iter().map(line).collect()
    }

    /// Each standby that has joined no other successor must become a voter or follow, unless it has more than the winner.
    fn check_all_follow(&mut self) -> Checked {
        let winner = self.winner().expect("one has served").membership.clone();
        let kept = winner.seeded.expect("it is a successor").seed_last.index;
        let astray = |world: &Self| {
            let mut cores = world.nodes.iter().filter_map(|it| Some((it, it.host.core.as_ref()?)));
            let (_, core) = cores.find(|(node, core)| {
                let (status, is_named) =
                    (core.status(), winner.member(node.saved.disk()).is_some());
                let has_more =
                    winner.continues().is_none() && node.host.state.applied().index > kept;
                let follows = status.ready && Some(status.cluster_id) == winner.cluster_id();
                if status.halted { !has_more } else { is_named || !follows }
            })?;
            Some(format!(
                "{:?} does not follow the winner: {:?}",
                core.candidacy(),
                core.status().waiting
            ))
        };
        let deadline = self.now + 30_000;
        while let Some(why) = astray(self) {
            if self.now > deadline {
                return Err(why);
            }
            self.step_and_sell()?;
        }
        Ok(())
    }
}

/// Returns whether a successor that served during the faults was forced, if there was one.
fn run(seed: u64) -> Result<Option<bool>, String> {
    let mut world = World::following(seed, seed.is_multiple_of(2));
    let mut draw = || {
        let mut all: Vec<usize> = (0..STANDBYS).collect();
        world.rng.shuffle(&mut all);
        all[..world.rng.usize(1..=STANDBYS).max(world.rng.usize(..=3))].to_vec()
    };
    let sets: Vec<_> = (0..=seed % 3).map(|_| draw()).collect();
    world.mishaps = [0, 20, 100][world.rng.usize(..3)];
    world.nodes.iter_mut().for_each(|it| it.skew = world.rng.u64(..2) * 5_000_000);
    let mut steps_left = world.rng.u32(..2000);
    while steps_left > 0 {
        world.make_trouble(&sets);
        world.step_and_sell()?;
        steps_left = if world.winner().is_some() { steps_left.min(300) } else { steps_left } - 1;
    }
    let winner = world.winner().map(|it| it.membership.continues().is_none());
    let named: Vec<_> =
        (0..STANDBYS).filter(|it| sets.iter().any(|set| set.contains(it))).collect();
    let region = [Region::Up, Region::Up, Region::Off, Region::Silent][world.rng.usize(..4)];
    world.finish_as_documented(&named, region).map(|()| winner)
}

#[test]
fn at_most_one_successor_serves_and_some_command_always_finishes() {
    let seeds = std::env::var("PROMOTION_SEEDS").map_or(SEEDS, |it| it.parse().unwrap());
    let run = |seed| run(seed).unwrap_or_else(|why| panic!("seed {seed}: {why}"));
    let first = std::env::var("PROMOTION_FIRST_SEED").map_or(0, |it| it.parse().unwrap());
    let winners: Vec<_> = (first..first + seeds).map(run).collect();
    for winner in [None, Some(false), Some(true)] {
        let count = winners.iter().filter(|it| **it == winner).count();
        assert!(count > 100, "only {count} runs end with {winner:?}");
    }
}

/// Kills the command so many steps after its first pledge, with the orders that are on their way, and cuts the power of the `victims`.
/// Returns whether the command had ended by then.
fn kill_at(
    steps: u64,
    accepts_loss: bool,
    victims: &[usize],
    region: Region,
) -> Result<bool, String> {
    let mut world = World::following(steps % 4, true);
    world.nodes[1].cut_until = world.now + 1000;
    world.run_for(1000)?;
    if accepts_loss {
        // Only the archive has the last sales.
        (0..5).for_each(|_| world.sell());
        world.archive_old();
        world.set_region(Region::Off);
    }
    let command = world.start_command(&THREE, accepts_loss);
    world.run_until(command, |it| matches!(it, Order::Pledge(_)))?;
    world.run_for(steps * STEP_MILLIS)?;
    let has_ended = world.commands[command].outcome.is_some();
    world.requests.clear();
    for victim in victims {
        world.crash(*victim, true);
    }
    if region == Region::Up && steps % 8 < 4 {
        world.set_region(region);
        (0..5).for_each(|_| world.sell());
        world.trim_logs();
    }
    world.finish_as_documented(&THREE, region).map(|()| has_ended)
}

fn kill_at_every_step() -> Checked {
    for accepts_loss in [false, true] {
        for region in [Region::Up, Region::Off] {
            for victims in [&[][..], &[0], &[1], &[2], &THREE] {
                let case = |steps| {
                    kill_at(steps, accepts_loss, victims, region).map_err(|why| {
                        format!(
                            "step {steps}, forced: {accepts_loss}, {victims:?}, {region:?}: {why}"
                        )
                    })
                };
                let (mut steps, mut ended_in_a_row) = (0, 0);
                while ended_in_a_row < 8 {
                    ended_in_a_row = if case(steps)? { ended_in_a_row + 1 } else { 0 };
                    steps += 1;
                }
            }
        }
    }
    Ok(())
}

#[test]
fn a_promotion_can_be_finished_wherever_the_command_and_its_standbys_are_killed() {
    assert_eq!(kill_at_every_step(), Ok(()));
}

/// The operator who has run it by mistake does not want to move.
#[test]
fn a_forced_run_that_is_refused_lifts_the_holds_of_an_earlier_one() {
    let mut world = World::following(0, true);
    world.set_region(Region::Off);
    let first = world.start_command(&THREE, true);
    world.run_until(first, |it| matches!(it, Order::Begin { .. })).unwrap();
    world.kill_command(first);
    world.requests.clear();
    world.set_region(Region::Up);
    world.run_for(3000).unwrap();
    world.trim_logs();
    let second = world.start_command(&THREE, true);
    world.run_until(second, |_| false).unwrap();
    let refusal = world.commands[second].outcome.clone().unwrap().unwrap_err();
    assert!(refusal.contains("the old cluster is alive"), "{refusal}");
    world.run_for(10_000).unwrap();
    assert!(world.old_serves());
    assert!(world.nodes.iter().all(|it| it.host.core.as_ref().unwrap().status().ready));
}

#[test]
fn a_standby_whose_fetch_is_lost_with_the_region_is_promoted() {
    let mut world = World::following(0, false);
    (0..STANDBYS).for_each(|it| world.crash(it, false));
    (0..5).for_each(|_| world.sell());
    world.trim_logs();
    world.start(0);
    while world.nodes[0].host.fetch.is_none() {
        world.step().unwrap();
    }
    assert_eq!(world.finish_as_documented(&THREE, Region::Off), Ok(()));
}

#[test]
fn a_standby_that_is_still_taking_a_live_clusters_entries_is_not_forced() {
    let mut world = World::following(0, false);
    world.is_narrow = true;
    world.run_for(25_000).unwrap();
    let command = world.start_command(&[0], true);
    assert_eq!(world.run_until(command, |_| false), Ok(()));
    assert!(world.old_serves());
}

#[test]
fn a_voter_that_missed_the_last_entry_fetches_from_a_successor_that_needs_it_for_a_leader() {
    let mut world = World::following(0, false);
    let command = world.start_command(&THREE, false);
    world.run_until(command, |it| matches!(it, Order::HandOver(_))).unwrap();
    world.crash(2, false);
    world.run_until(command, |_| false).unwrap();
    world.run_for(2000).unwrap();
    world.trim_logs();
    world.set_region(Region::Off);
    for node in [1, 3, 4] {
        world.crash(node, false);
    }
    world.start(2);
    world.run_for(30_000).unwrap();
    assert_eq!(world.nodes[2].seat, world.winner().unwrap().membership.cluster_id());
}

/// A planned run of three standbys hands over, and the region is lost. The other two lack the last entry, and are forced.
fn forced_beside_a_move() -> Checked {
    let mut world = World::following(0, true);
    let planned = world.start_command(&THREE, false);
    world.run_until(planned, |it| matches!(it, Order::HandOver(_)))?;
    world.crash(3, false);
    world.crash(4, false);
    while THREE.iter().any(|it| world.nodes[*it].is_up) {
        world.step()?;
        for node in THREE {
            if world.nodes[node].is_up && world.nodes[node].saved.begun().is_some() {
                world.crash(node, false);
            }
        }
    }
    world.set_region(Region::Off);
    world.start(3);
    world.start(4);
    let forced = world.start_command(&[3, 4], true);
    world.run_until(forced, |_| false)?;
    for node in THREE {
        world.start(node);
    }
    world.run_for(20_000)
}

#[test]
fn the_archive_keeps_a_forced_run_from_serving_beside_a_planned_one() {
    assert_eq!(forced_beside_a_move(), Ok(()));
}

/// The last standby lists only other standbys, and the members refuse those.
fn forced_behind_refused_standbys() -> Checked {
    let mut world = World::following(4, false);
    world.set_region(Region::Refusing);
    world.run_for(10_000)?;
    let command = world.start_command(&[STANDBYS - 1], true);
    world.run_until(command, |_| false)
}

#[test]
fn a_standby_that_only_refused_ones_feed_is_not_forced() {
    assert_eq!(forced_behind_refused_standbys(), Ok(()));
}

/// The second run names three standbys of five, and two of those have joined.
#[test]
fn a_run_that_only_finishes_a_forced_successor_keeps_no_later_one_out() {
    let mut world = World::following(0, false);
    world.set_region(Region::Off);
    for named in [&[0, 1, 2, 3, 4][..], &THREE] {
        let forced = world.start_command(named, true);
        world.run_until(forced, |it| matches!(it, Order::Begin { .. })).unwrap();
        world.kill_command(forced);
        world.requests.retain(|_, it| it.node < 2);
        world.run_for(2000).unwrap();
    }
    assert_eq!(world.finish_as_documented(&[0, 1, 2, 3, 4], Region::Up), Ok(()));
}

/// Whether the mutant fails a run that passes without it.
pub fn runs_notice(mutant: Mutant) -> bool {
    let scenario: Option<fn() -> Checked> = match mutant {
        Mutant::MoveWithoutReservation | Mutant::ClaimFromRival | Mutant::PledgeBesideRival => {
            Some(forced_beside_a_move)
        }
        Mutant::AskOnlyListedSources => Some(forced_behind_refused_standbys),
        _ => None,
    };
    if let Some(scenario) = scenario {
        let _activation = activate(Some(mutant));
        return scenario().inspect_err(|why| eprintln!("{why}")).is_err();
    }
    let fails = |seed: u64, mutant| {
        let _activation = activate(mutant);
        run(seed).inspect_err(|why| eprintln!("seed {seed}: {why}")).is_err()
    };
    (0..SEEDS).find(|seed| fails(*seed, Some(mutant))).is_some_and(|seed| !fails(seed, None))
}
