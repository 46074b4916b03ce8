//! Two copies of one disk run at once, under one name. The copy is on a spare machine.

#![expect(
    clippy::many_single_char_names,
    reason = "the voters are A to E, as in the rules' examples"
)]

use tidemark_core::{Operation, PeerMessage};
use tidemark_log::Mode::{Relaxed, Strict};
use tidemark_mutant::Mutant;
use tidemark_replica::MessageKind::{self, AppendResponse, Status};

use super::doubt::catches;
use super::moves::{is_confirmed, lease, vouch};
use super::recovery::{repeat_until_voters, switch_off};
use super::scenario::{A_WHILE, LONG, Scenario, heals};
use crate::agenda::{TICK, Time};
use crate::clients::RequestKind;
use crate::faults::{Fault, Stop};
use crate::machine::{Io, Machine, MachineSet};
use crate::network::Twins;
use crate::plan::Plan;
use crate::violation::{Checked, Promise, require};
use crate::world::World;

impl World {
    /// Starts a snapshot of that machine's disk on a spare one, to which no name leads yet.
    fn start_twin(&mut self, original: usize) -> Checked<usize> {
        let copy = self.plan.initial_members;
        self.disks[copy] = self.disks[original].snapshot_elsewhere();
        self.machines[copy].name = self.machines[original].name.clone();
        self.machines[copy].address = self.machines[original].address.clone();
        self.network.twins = Some(Twins { original, copy, reach_copy: MachineSet::NONE });
        self.votes.excuse(self.disks[copy].saved_identity().expect("it is a member").disk);
        self.history.note_possible_loss(original, self.now());
        for machine in [original, copy] {
            self.disks[machine].note_twin();
        }
        self.machines.iter_mut().for_each(|it| it.may_meet_twins = true);
        self.boot(copy)?;
        Ok(copy)
    }

    /// Each of these machines reaches only those on its side, and finds the copy if that is among them.
    fn split(&mut self, sides: &[&[usize]]) {
        self.network.cut(MachineSet::ALL, MachineSet::ALL, LONG);
        let twins = self.network.twins.as_mut().expect("there are two copies");
        let with_copy = sides.iter().filter(|side| side.contains(&twins.copy));
        twins.reach_copy = MachineSet::of(with_copy.flat_map(|side| side.iter().copied()));
        for side in sides.iter().map(|side| MachineSet::of(side.iter().copied())) {
            self.network.cut(side, side, 0);
        }
    }

    /// Destroys the copy, and ends the faults of the network.
    fn end_twin(&mut self) -> Checked {
        let Twins { original, copy, .. } = self.network.twins.take().expect("there are two");
        self.stop(copy, Stop::PowerLoss)?;
        self.machines[copy] = Machine::new(copy);
        self.disks[copy] = crate::disks::Disk::new(0);
        self.disks[original].mark_damaged();
        self.network.heal();
        self.run_for(A_WHILE)
    }

    /// For that long, clients write and read at all these machines.
    fn keep_calling(&mut self, machines: &[usize], duration: Time) -> Checked {
        let end = self.now() + duration;
        while self.now() < end {
            for &machine in machines {
                let kind = if self.rng.bool() { RequestKind::Put } else { RequestKind::Read };
                self.request(machine, kind);
            }
            self.run_for(4 * TICK)?;
        }
        Ok(())
    }

    fn await_confirmation(&mut self, machine: usize) -> Checked {
        let deadline = self.now() + lease() + A_WHILE;
        while !is_confirmed(self, machine) {
            require!(self.now() < deadline, Liveness, "n{machine} is never confirmed");
            self.run_for(TICK)?;
        }
        Ok(())
    }
}

fn is(message: &PeerMessage, kind: MessageKind) -> bool {
    matches!(message, PeerMessage::Replica(it) if it.kind() == kind)
}

/// B leads, and confirms a copy of C with D and E. A hears B and the original, but none of B's statuses if it is `deaf`.
fn confirm_a_twin(world: &mut World, deaf: bool) -> Checked<[usize; 6]> {
    let [b, a, c, d, e] = world.come_to_rest::<5>()?;
    let copy = world.start_twin(c)?;
    if deaf {
        world.split(&[&[a, c], &[a, b], &[b, d, e, copy]]);
        world.network.drop_if(move |from, to, it| (from, to) == (b, a) && is(it, Status));
    } else {
        world.split(&[&[a, c], &[b, d, e, copy]]);
    }
    while !is_confirmed(world, copy) {
        world.write(b, 1)?;
    }
    Ok([a, b, c, d, e, copy])
}

/// B then reaches A, and loses the others. It never hears the original.
fn witness_changes_sides(world: &mut World, deaf: bool) -> Checked {
    let [a, b, c, d, e, copy] = confirm_a_twin(world, deaf)?;
    world.split(&[&[a, c], &[a, b], &[b, d, e, copy]]);
    world.run_for(if deaf { 0 } else { A_WHILE / 4 })?;
    world.split(&[&[a, c], &[a, b], &[d, e, copy]]);
    world.keep_calling(&[a, d], 3 * A_WHILE)?;
    world.end_twin()
}

#[test]
pub fn an_original_completes_no_quorum_with_a_witness_of_its_copy() {
    for mode in [Strict, Relaxed] {
        let scenario: Scenario = |world| witness_changes_sides(world, false);
        catches(Mutant::IgnoreReportedStarts, Promise::OneLeader, &Plan::plain(mode, 5), scenario);
    }
}

#[test]
pub fn a_vote_that_overtakes_the_news_of_a_copy_does_not_count() {
    let scenario: Scenario = |world| witness_changes_sides(world, true);
    catches(Mutant::CountBeforeStatus, Promise::OneLeader, &Plan::plain(Strict, 5), scenario);
}

#[test]
pub fn a_follower_that_has_not_heard_of_a_copy_serves_no_read_with_the_original() {
    catches(Mutant::ReadBeforeStatus, Promise::Linearizability, &Plan::plain(Strict, 5), |world| {
        let [a, b, c, d, e, copy] = confirm_a_twin(world, true)?;
        world.write(b, 3)?;
        world.split(&[&[a, c], &[a, b], &[d, e, copy]]);
        for machine in [d, e, copy] {
            world.break_connection(machine, b);
        }
        world.until("they elect another", |it| it.leader() != Some(b))?;
        for _ in 0..10 {
            for _ in 0..6 {
                world.request(d, RequestKind::Put);
                world.request(a, RequestKind::Read);
            }
            world.run_for(TICK)?;
        }
        world.end_twin()
    });
}

#[test]
pub fn an_acknowledgement_is_forgotten_once_its_process_is_known_to_be_superseded() {
    catches(Mutant::KeepSupersededReplies, Promise::Durability, &Plan::plain(Strict, 5), |world| {
        let [a, b, c, d, e] = world.come_to_rest::<5>()?;
        // On the original's own host, the operator's word takes effect at once.
        world.machines[world.plan.initial_members].host = world.machines[c].host;
        let copy = world.start_twin(c)?;
        world.split(&[&[a, b, c], &[d, e, copy]]);
        vouch(world, copy)?;
        world.until("they elect another", |it| it.leader().is_some_and(|it| it != a))?;
        world.await_service(d)?;

        let is_late = move |from, it: &PeerMessage| from == b && is(it, AppendResponse);
        let is_lost = move |from, to, it: &PeerMessage| (from, to) == (copy, b) && !is(it, Status);
        world.network.drop_if(move |from, to, it| is_late(from, it) || is_lost(from, to, it));
        world.request(a, RequestKind::Put);
        world.run_for(4 * TICK)?;
        world.split(&[&[a, b], &[a, c], &[b, copy], &[d, e, copy]]);
        world.run_for(5 * TICK)?;
        world.network.drop_if(is_lost);
        world.run_for(A_WHILE)?;
        world.end_twin()
    });
}

#[test]
pub fn the_news_of_a_copy_outlasts_the_removal_of_its_witnesses() {
    catches(Mutant::ForgetReportedStarts, Promise::OneLeader, &Plan::plain(Strict, 5), |world| {
        let [a, b, c, d, e, copy] = confirm_a_twin(world, false)?;
        world.split(&[&[a, b, d, e], &[b, d, e, copy]]);
        repeat_until_voters(world, Fault::Remove { machine: d }, 4)?;
        let call = world.call(b, Operation::MoveLeader(world.node(e).identity().disk));
        world.answer_to(call)?.ok();
        repeat_until_voters(world, Fault::Remove { machine: b }, 3)?;
        switch_off(world, &[a, b, d, e])?;
        world.split(&[&[a, c], &[e, copy]]);
        [a, e].into_iter().try_for_each(|machine| world.boot(machine))?;
        world.keep_calling(&[a, e], 2 * A_WHILE)?;
        world.end_twin()
    });
}

/// B sees C move and stops. A and the copy sell a slot, and fail. B then meets the original, which has been restarting.
fn original_restarts(world: &mut World, restarts: usize) -> Checked {
    let [a, b, c] = world.come_to_rest::<3>()?;
    switch_off(world, &[c])?;
    let copy = world.start_twin(c)?;
    world.split(&[&[a, b, copy]]);
    world.await_confirmation(copy)?;
    switch_off(world, &[b])?;
    world.write(a, 3)?;
    switch_off(world, &[a, copy])?;
    world.boot(c)?;
    (0..restarts).try_for_each(|_| world.restart(&[c], Stop::Kill, &[]))?;
    world.split(&[&[b, c]]);
    world.boot(b)?;
    world.keep_calling(&[b], 2 * A_WHILE)?;
    world.boot(a)?;
    world.end_twin()
}

#[test]
pub fn no_number_of_restarts_acquits_an_original() {
    let plan = Plan::plain(Strict, 3);
    catches(Mutant::RestartsAcquit, Promise::Durability, &plan, |it| original_restarts(it, 40));
    let scenario: Scenario = |it| original_restarts(it, 300);
    catches(Mutant::ManyRestartsAcquit, Promise::Durability, &plan, scenario);
}

#[test]
fn a_sound_disk_that_restarts_often_while_a_peer_is_away_stays_confirmed() {
    heals(&Plan::plain(Strict, 3), |world| {
        let [a, b, c] = world.come_to_rest::<3>()?;
        switch_off(world, &[b])?;
        for round in 0..300 {
            world.restart(&[c], Stop::Kill, &[])?;
            world.run_for(if round % 100 == 99 { 20 * TICK } else { 0 })?;
        }
        world.await_service(c)?;
        switch_off(world, &[a])?;
        world.boot(b)?;
        world.await_service(b)?;
        world.boot(a)
    });
}

/// What keeps the original out while the operator's word for its copy takes effect.
#[derive(Clone, Copy, PartialEq)]
enum Absence {
    Hang,
    Pause,
    Partition,
    PartitionAndRestarts,
    KilledStarts,
    PausesAndRestarts,
}

/// A and the adopted copy sell a slot. The original then comes back beside B, which never hears of the copy.
fn original_comes_back(world: &mut World, absence: Absence) -> Checked {
    let [a, b, c] = world.come_to_rest::<3>()?;
    if absence == Absence::Hang {
        world.machines[c].io.hang(Io::Log, LONG);
        world.write(a, 1)?;
    }
    let copy = world.start_twin(c)?;
    let is_cut_off = !matches!(absence, Absence::Hang | Absence::Pause);
    world.split(&[&[a, copy], &[b, c][..if is_cut_off { 0 } else { 2 }]]);
    if absence == Absence::Pause {
        world.machines[c].paused_until = world.now() + lease() + 3 * A_WHILE;
    }
    vouch(world, copy)?;
    for _ in 0..if absence == Absence::PartitionAndRestarts { 3 } else { 0 } {
        world.run_for(lease() / 4)?;
        world.restart(&[b, c], Stop::Kill, &[])?;
    }
    if matches!(absence, Absence::KilledStarts | Absence::PausesAndRestarts) {
        for _ in 0..3 {
            let lasts = lease() / 3;
            if absence == Absence::KilledStarts {
                switch_off(world, &[b, c])?;
                world.run_for(lasts)?;
            } else {
                [b, c]
                    .into_iter()
                    .try_for_each(|machine| world.inject(Fault::Pause { machine, lasts }))?;
                world.run_for(lasts + 2 * TICK)?;
                switch_off(world, &[b, c])?;
            }
            [b, c].into_iter().try_for_each(|machine| world.boot(machine))?;
            world.run_for(if absence == Absence::KilledStarts { 0 } else { 4 * TICK })?;
        }
    }
    world.await_confirmation(copy)?;
    world.await_service(a)?;
    world.machines[c].io.hang(Io::Log, 0);
    world.split(&[&[a, copy], &[b, c]]);
    world.keep_calling(&[a, b], 5 * A_WHILE)?;
    world.end_twin()
}

#[test]
pub fn an_original_whose_disk_wakes_counts_as_rebooted() {
    let scenario: Scenario = |it| original_comes_back(it, Absence::Hang);
    catches(Mutant::HungLogRenewsLease, Promise::OneLeader, &Plan::plain(Strict, 3), scenario);
}

#[test]
pub fn an_original_that_was_paused_counts_as_rebooted() {
    let scenario: Scenario = |it| original_comes_back(it, Absence::Pause);
    catches(Mutant::LeaseLastsWhileRunning, Promise::OneLeader, &Plan::plain(Strict, 3), scenario);
}

#[test]
pub fn an_original_that_was_cut_off_counts_as_rebooted() {
    let plan = Plan::plain(Strict, 3);
    let scenario: Scenario = |it| original_comes_back(it, Absence::Partition);
    catches(Mutant::SilenceRenewsLease, Promise::OneLeader, &plan, scenario);
}

#[test]
pub fn an_original_that_restarts_while_it_is_cut_off_counts_as_rebooted() {
    let plan = Plan::plain(Strict, 3);
    let scenario: Scenario = |it| original_comes_back(it, Absence::PartitionAndRestarts);
    catches(Mutant::RestartRenewsLease, Promise::OneLeader, &plan, scenario);
}

#[test]
pub fn an_original_whose_starts_are_killed_counts_as_rebooted() {
    let scenario: Scenario = |it| original_comes_back(it, Absence::KilledStarts);
    catches(Mutant::FailedStartRenewsLease, Promise::OneLeader, &Plan::plain(Strict, 3), scenario);
}

#[test]
fn an_original_that_is_restarted_as_it_wakes_counts_as_rebooted() {
    heals(&Plan::plain(Strict, 3), |it| original_comes_back(it, Absence::PausesAndRestarts));
}

/// Links fail at random, each machine finds either copy under their name, and processes restart. Nobody vouches.
fn wander(world: &mut World) -> Checked {
    let members = world.plan.initial_members;
    world.write(0, 3)?;
    let original = world.rng.usize(..members);
    let copy = world.start_twin(original)?;
    let all: Vec<usize> = (0..=members).collect();
    let mut others: Vec<usize> = (0..members).filter(|it| *it != original).collect();
    world.rng.shuffle(&mut others);
    // The copy first gets the chance to be confirmed.
    let mut finds: Vec<usize> =
        (0..others.len()).map(|at| if at <= members / 2 { copy } else { original }).collect();
    for round in 0..6 {
        let mut links: Vec<[usize; 2]> = others.iter().zip(&finds).map(|(a, b)| [*a, *b]).collect();
        for (at, &one) in others.iter().enumerate() {
            let is_up = |_: &&usize| round == 0 || world.rng.u8(..3) == 0;
            links.extend(others[..at].iter().filter(is_up).map(|&other| [one, other]));
        }
        if round == 0 {
            links.retain(|link| !link.contains(&original));
        }
        world.split(&links.iter().map(|link| &link[..]).collect::<Vec<_>>());
        let duration = world.rng.u64(A_WHILE / 3..A_WHILE);
        world.keep_calling(&all, duration)?;
        let (machine, at) = (world.rng.usize(..=members), world.rng.usize(..finds.len()));
        match world.rng.u8(..4) {
            0 => world.restart(&[machine], Stop::Kill, &[])?,
            1 => finds[at] = original + copy - finds[at],
            _ => {}
        }
    }
    world.end_twin()
}

#[test]
fn two_copies_that_wander_among_partitions_break_no_promise() {
    for (mode, members) in [(Strict, 3), (Strict, 5), (Relaxed, 5)] {
        heals(&Plan::plain(mode, members), wander);
    }
}
