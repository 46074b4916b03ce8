//! Runs of `tidemark promote` race each other and are killed, while their orders are lost, late and repeated.
//!
//! The commands, the standbys' candidacies and the archive's claims are the real ones. The old cluster is a list of entries.

use std::collections::BTreeMap;

use fastrand::Rng;
use tidemark_core::archive::{Claim, Manifest};
use tidemark_core::promotion::{Candidacy, Following, Order, Promotion, Report, Stage, Step};
use tidemark_log::{Index, Mode, Position, Term};
use tidemark_mutant::{Mutant, activate};
use tidemark_replica::{Candidate, ClusterConfig, ClusterVersion, DiskId, Handover, Membership};

use crate::machine::{address_of, name_of};

const STANDBYS: usize = 5;
const OLD_CLUSTER: u64 = 1;
const SEEDS: u64 = 3000;
/// From this seed on, the standbys' clocks differ. A run that looks earlier can then have the higher ballot.
const FIRST_SKEWED_SEED: u64 = 1 << 32;

fn at(index: u64) -> Position {
    Position { term: Term(1), index: Index(index) }
}

struct Standby {
    candidacy: Candidacy,
    taken: u64,
    applied: u64,
    /// How far its clock is ahead.
    skew: u64,
}

struct Command {
    promotion: Promotion,
    standbys: Vec<usize>,
    round: u64,
    answers: Vec<Result<Report, String>>,
    /// How it has ended.
    outcome: Option<Result<Handover, String>>,
}

struct Request {
    command: usize,
    round: u64,
    /// Among the command's standbys.
    place: usize,
    order: Order,
}

struct World {
    rng: Rng,
    now: u64,
    /// The old cluster's last membership, and the end of its log.
    membership: Membership,
    committed: u64,
    is_stopped: bool,
    archive: Option<Manifest>,
    standbys: Vec<Standby>,
    commands: Vec<Command>,
    requests: Vec<Request>,
}

impl World {
    fn new(seed: u64) -> Self {
        let cluster =
            ClusterConfig { cluster_id: OLD_CLUSTER, mode: Mode::Strict, window: 8, epoch: 0 };
        let standby = |number| Standby {
            candidacy: Candidacy::new(DiskId(number as u64 + 1)),
            taken: 1,
            applied: 1,
            skew: 0,
        };
        let archive = Manifest { number: 1, cluster_id: OLD_CLUSTER, ..Manifest::default() };
        Self {
            rng: Rng::with_seed(seed),
            now: 1000,
            membership: Membership {
                cluster: Some(cluster),
                version: ClusterVersion::THIRD,
                position: at(1),
                ..Membership::default()
            },
            committed: 1,
            is_stopped: false,
            archive: seed.is_multiple_of(2).then_some(archive),
            standbys: (0..STANDBYS).map(standby).collect(),
            commands: Vec::new(),
            requests: Vec::new(),
        }
    }

    fn membership_at(&self, index: u64) -> Membership {
        let earlier =
            Membership { position: at(1), succession: <_>::default(), ..self.membership.clone() };
        if index >= self.membership.position.index.0 { self.membership.clone() } else { earlier }
    }

    /// Nothing can decide between two commands that share no standby, unless the old cluster or the archive hears of both.
    fn start(&mut self, standbys: Vec<usize>) {
        let is_forced = self.is_stopped;
        let meets = |other: &Command| {
            let is_other_forced = other.promotion.is_forced();
            let has_judge = is_other_forced == is_forced && (!is_forced || self.archive.is_some());
            has_judge || other.standbys.iter().any(|it| standbys.contains(it))
        };
        if self.commands.iter().all(meets) {
            let promotion = Promotion::new(is_forced, self.rng.u64(2..));
            self.commands.push(Command {
                promotion,
                standbys,
                round: 0,
                answers: Vec::new(),
                outcome: None,
            });
            self.send_round(self.commands.len() - 1);
        }
    }

    fn send_round(&mut self, command: usize) {
        let it = &mut self.commands[command];
        let count = it.standbys.len();
        (it.round, it.answers) = (it.round + 1, vec![Err("no answer".to_owned()); count]);
        let request = |place| Request {
            command,
            round: it.round,
            place,
            order: it.promotion.order(place, count),
        };
        self.requests.extend((0..count).map(request));
    }

    fn end_round(&mut self, command: usize) {
        let it = &mut self.commands[command];
        if it.outcome.is_none() {
            match it.promotion.step(&it.answers) {
                Ok(Step::Next | Step::Wait(_)) => self.send_round(command),
                Ok(Step::Serves(handover)) => it.outcome = Some(Ok(handover)),
                Err(why) => it.outcome = Some(Err(why)),
            }
        }
    }

    fn deliver(&mut self, request: usize, is_repeated: bool) {
        let Request { command, round, place, ref order } = self.requests[request];
        let (number, order) = (self.commands[command].standbys[place], order.clone());
        if !is_repeated {
            self.requests.swap_remove(request);
        }
        let answer = self.carry_out(number, order).map(|()| self.report(number));
        let it = &mut self.commands[command];
        match answer {
            _ if it.round != round || it.outcome.is_some() => {}
            Ok(report) => it.answers[place] = Ok(report),
            Err(refusal) => it.outcome = Some(Err(refusal)),
        }
    }

    fn carry_out(&mut self, number: usize, order: Order) -> Result<(), String> {
        let Standby { candidacy, taken, applied, .. } = &mut self.standbys[number];
        match order {
            Order::Look => {}
            Order::Pledge(pledge) => candidacy.pledge(pledge, OLD_CLUSTER, Index(*taken))?,
            Order::Follow { ballot, until, starts_afresh } => {
                candidacy.follow(ballot, until, starts_afresh)?;
            }
            Order::Begin { ballot, handover } => candidacy.begin(ballot, handover, at(*applied))?,
            Order::HandOver(_) if self.is_stopped || self.membership.successor().is_some() => {}
            Order::HandOver(pledge) => {
                self.committed += 1;
                self.membership.position = at(self.committed);
                self.membership.succession.successor = Some(pledge.successor);
            }
            Order::Claim(handover) => {
                let first = handover.first_membership(&self.membership_at(handover.last.index.0));
                let claim = first.as_ref().and_then(Claim::of).expect("a promotion has a claim");
                if let Some(archive) =
                    self.archive.as_mut().filter(|it| !it.is_of(claim.cluster_id))
                {
                    *archive = archive.claimed_by(&claim, 0).ok_or("a rival has the archive")?;
                }
            }
        }
        Ok(())
    }

    fn report(&self, number: usize) -> Report {
        let Standby { candidacy, taken, applied, skew } = &self.standbys[number];
        let following = Following {
            cluster_id: OLD_CLUSTER,
            version: ClusterVersion::THIRD,
            fresh_start: candidacy.fresh_start(),
            applied: at(*applied),
            hash: *applied,
            is_settled: taken == applied,
            has_leader: !self.is_stopped,
            is_close: applied + 2 >= self.committed,
        };
        let is_ready = |it: &Handover| self.winners().contains(&it.successor.cluster_id);
        let (name, peer_address) = (name_of(number), address_of(number));
        Report {
            candidate: Candidate {
                disk: candidacy.disk(),
                name,
                peer_address,
                client_address: String::new(),
            },
            ballot: candidacy.ballot(),
            time_of_day: self.now + skew,
            found: candidacy
                .begun()
                .cloned()
                .or(Handover::of_last_entry(&self.membership_at(*applied))),
            stage: candidacy
                .begun()
                .map_or(Stage::Standby(following), |it| Stage::Voter { is_ready: is_ready(it) }),
            warning: None,
        }
    }

    /// A standby takes an entry from the old cluster or from a fellow. A forced successor's voter has none to give.
    fn take_entry(&mut self, number: usize) {
        let Standby { candidacy, taken, .. } = &self.standbys[number];
        let feeds = |disk| {
            let fellow = self.standbys.iter().find(|it| it.candidacy.disk() == disk);
            fellow.is_some_and(|it| {
                it.taken > *taken && it.candidacy.begun().is_none_or(|it| !it.is_forced)
            })
        };
        let is_offered = (!self.is_stopped && *taken < self.committed)
            || candidacy.fellows().any(|it| feeds(it.disk));
        if is_offered
            && candidacy.begun().is_none()
            && candidacy.hold().is_none_or(|it| *taken < it.0)
        {
            self.standbys[number].taken += 1;
        }
    }

    fn apply(&mut self, number: usize) {
        let membership = self.membership_at(self.standbys[number].taken);
        let it = &mut self.standbys[number];
        it.applied = it.taken;
        it.candidacy.note_membership(&membership);
    }

    /// The successors that a majority of their voters has joined.
    fn winners(&self) -> Vec<u64> {
        let mut joined = BTreeMap::new();
        for successor in
            self.standbys.iter().filter_map(|it| Some(&it.candidacy.begun()?.successor))
        {
            joined.entry(successor.cluster_id).or_insert((0, successor.voters.len())).0 += 1;
        }
        joined.into_iter().filter(|(_, (count, of))| 2 * count > *of).map(|(id, _)| id).collect()
    }

    /// Whether a successor that serves would halt, for a later one's voter or for another's claim.
    fn is_winner_outranked(&self) -> bool {
        let begun = || self.standbys.iter().filter_map(|it| Some(&it.candidacy.begun()?.successor));
        let (winners, claim) =
            (self.winners(), self.archive.as_ref().and_then(|it| it.claim.as_ref()));
        begun().find(|it| winners.contains(&it.cluster_id)).is_some_and(|winner| {
            begun().any(|it| it.ballot > winner.ballot)
                || claim.is_some_and(|it| it.cluster_id != winner.cluster_id)
        })
    }

    fn step(&mut self, sets: &[Vec<usize>]) {
        self.now += self.rng.u64(..3);
        let (standby, command) =
            (self.rng.usize(..STANDBYS), self.rng.usize(..=self.commands.len()));
        match self.rng.u16(..400) {
            0..3 if self.commands.len() < 4 => {
                self.start(sets[self.rng.clone().usize(..sets.len())].clone());
            }
            3 => self.is_stopped = true,
            4..12 if !self.is_stopped && self.membership.successor().is_none() => {
                self.committed += 1;
            }
            12..62 => self.take_entry(standby),
            62..110 => self.apply(standby),
            110 if command < self.commands.len() => {
                self.commands[command].outcome.get_or_insert(Err("killed".into()));
            }
            111..200 if command < self.commands.len() => {
                let is_whole = self.commands[command].answers.iter().all(Result::is_ok);
                if is_whole || self.rng.u8(..8) == 0 {
                    self.end_round(command);
                }
            }
            200.. if !self.requests.is_empty() => {
                let (request, is_repeated) =
                    (self.rng.usize(..self.requests.len()), self.rng.u8(..10) == 0);
                self.deliver(request, is_repeated);
            }
            _ => {}
        }
    }

    /// Delivers the orders of one command and ends its round, until that command is about to send a `wanted` order, or has ended.
    fn run_until(&mut self, command: usize, wanted: fn(&Order) -> bool) {
        let next = |world: &Self| world.requests.iter().position(|it| it.command == command);
        while next(self).is_some()
            && !self.requests.iter().any(|it| it.command == command && wanted(&it.order))
        {
            while let Some(request) = next(self) {
                self.deliver(request, false);
            }
            self.end_round(command);
        }
    }

    /// The old cluster stops, every command is killed, and one more is run without faults.
    fn run_again(&mut self, standbys: &[usize]) -> Result<(), String> {
        self.is_stopped = true;
        self.commands.clear();
        self.requests.clear();
        self.start(standbys.to_vec());
        for _ in 0..self.committed + 20 {
            while !self.requests.is_empty() {
                self.deliver(0, false);
            }
            self.end_round(0);
            for number in 0..STANDBYS {
                self.take_entry(number);
                self.apply(number);
            }
        }
        let handover = self.commands[0].outcome.clone().ok_or("the last command never ends")??;
        let has_joined = |it: &usize| {
            let standby = &self.standbys[*it];
            standby.candidacy.begun() == Some(&handover) && at(standby.applied) == handover.last
        };
        if standbys.iter().all(has_joined) { Ok(()) } else { Err("not all have joined".to_owned()) }
    }
}

/// Returns how the first winner came about, if there is one.
fn run(seed: u64, mutant: Option<Mutant>) -> Result<Option<bool>, String> {
    let _activation = activate(mutant);
    let mut world = World::new(seed);
    let draw = |rng: &mut Rng| {
        let mut all: Vec<usize> = (0..STANDBYS).collect();
        rng.shuffle(&mut all);
        all[..rng.usize(1..=STANDBYS)].to_vec()
    };
    let sets: Vec<_> = (0..=seed % 3).map(|_| draw(&mut world.rng)).collect();
    if seed >= FIRST_SKEWED_SEED {
        world.standbys.iter_mut().for_each(|it| it.skew = world.rng.u64(..2) * 3000);
    }
    for _ in 0..world.rng.u32(..3000) {
        world.step(&sets);
        if world.winners().len() > 1 {
            return Err("two successors serve".to_owned());
        }
    }
    if world.is_winner_outranked() {
        let candidacies: Vec<_> = world.standbys.iter().map(|it| &it.candidacy).collect();
        let claim = world.archive.as_ref().map(|it| &it.claim);
        return Err(format!("the winner would halt for a loser: {candidacies:?}, {claim:?}"));
    }
    let mut begun = world.standbys.iter().filter_map(|it| it.candidacy.begun());
    let winner =
        begun.find(|it| world.winners().contains(&it.successor.cluster_id)).map(|it| it.is_forced);
    if let [only] = &sets[..] {
        world.run_again(only)?;
    }
    Ok(winner)
}

/// The first run has the last entry committed, which only standby 0 gets. The second is slow, and the third is forced.
fn outranks_winner_after_slow_planned_run(mutant: Option<Mutant>) -> bool {
    let _activation = activate(mutant);
    let mut world = World::new(0);
    world.standbys[0].skew = 500;
    world.start(vec![0, 1, 2]);
    world.run_until(0, |it| matches!(it, Order::HandOver(_)));
    while !world.requests.is_empty() {
        world.deliver(0, false);
    }
    world.take_entry(0);
    world.now += 100;
    world.start(vec![0, 1, 2]);
    world.run_until(1, |it| matches!(it, Order::Pledge(_)));

    world.is_stopped = true;
    world.start(vec![1, 2]);
    world.run_until(2, |it| matches!(it, Order::Begin { .. }));
    assert!(world.archive.as_ref().is_some_and(|it| it.claim.is_some()));
    world.run_until(1, |it| matches!(it, Order::HandOver(_)));
    for number in 0..3 {
        world.take_entry(number);
        world.apply(number);
    }
    let is_outranked = world.is_winner_outranked();
    if !is_outranked {
        world.run_again(&[1, 2]).expect("the forced promotion can be finished");
    }
    is_outranked || world.is_winner_outranked()
}

#[test]
fn a_slow_planned_run_lifts_no_hold_of_a_forced_one() {
    assert!(!outranks_winner_after_slow_planned_run(None));
}

pub fn runs_notice(mutant: Mutant) -> bool {
    if mutant == Mutant::LiftHoldsOfForcedRun {
        return outranks_winner_after_slow_planned_run(Some(mutant));
    }
    (0..50 * SEEDS).any(|seed| run(seed, Some(mutant)).is_err())
}

#[test]
fn at_most_one_successor_serves_and_the_same_command_can_always_be_run_again() {
    let seeds = std::env::var("PROMOTION_SEEDS").map_or(SEEDS, |it| it.parse().unwrap());
    let winners: Vec<_> = (0..seeds)
        .chain(FIRST_SKEWED_SEED..FIRST_SKEWED_SEED + seeds)
        .map(|seed| run(seed, None).unwrap_or_else(|why| panic!("seed {seed}: {why}")))
        .collect();
    for winner in [None, Some(false), Some(true)] {
        assert!(
            winners.iter().filter(|it| **it == winner).count() > 100,
            "too few runs end with {winner:?}"
        );
    }
}
