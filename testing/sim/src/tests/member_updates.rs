//! A seat moves to another address during faults. A machine has only one address, so another machine takes the seat there.

use tidemark_core::Operation;
use tidemark_log::Mode::{Relaxed, Strict};
use tidemark_replica::{Change, DiskId};

use super::scenario::{A_WHILE, heals};
use crate::agenda::TICK;
use crate::clients::RequestKind;
use crate::faults::{Fault, Stop};
use crate::machine::address_of;
use crate::operator::member_id;
use crate::plan::Plan;
use crate::violation::{Checked, broken, require};
use crate::world::World;

fn move_to(id: DiskId, machine: usize) -> Operation {
    Operation::Change(Change::Move { id, peer_address: address_of(machine) })
}

fn seat_of(world: &World, machine: usize) -> Option<DiskId> {
    member_id(world.history.membership()?, machine)
}

/// Asks each of the first members in turn, until the seat is there.
fn repeat_move(world: &mut World, id: DiskId, to: usize) -> Checked {
    for machine in (0..world.plan.initial_members).cycle().take(40) {
        if seat_of(world, to) == Some(id) {
            return Ok(());
        }
        world.call(machine, move_to(id, to));
        world.run_for(A_WHILE / 4)?;
    }
    broken!(Liveness, "the seat never moves{}", world.cluster().describe())
}

fn await_vote(world: &mut World, id: DiskId, machine: usize) -> Checked {
    let count = world.plan.initial_members;
    world.until("the seat votes again", |it| {
        it.history.membership().is_some_and(|it| it.voters().count() == count)
    })?;
    let seats = world.history.membership().expect("awaited").seats().count();
    let is_kept = seats == count && seat_of(world, machine) == Some(id);
    require!(is_kept, Liveness, "the seat has not kept its id{}", world.cluster().describe());
    Ok(())
}

/// Any member moves. At some moment of that change, any member is stopped, paused or cut off, while clients write.
fn move_during_a_fault(world: &mut World) -> Checked {
    let count = world.plan.initial_members;
    let [leader] = world.leader_first();
    world.write(leader, 3)?;
    world.run_for(10 * TICK)?;
    let [moved, struck] =
        [(); 2].map(|()| [leader, world.rng.usize(..count)][world.rng.usize(..2)]);
    let (id, spare) = (seat_of(world, moved).expect("it is a member"), count);
    world.call(leader, move_to(id, spare));
    (0..count).for_each(|machine| _ = world.request(machine, RequestKind::Put));
    let delay = world.rng.u64(..2 * TICK) >> world.rng.u32(..4);
    world.run_for(delay)?;
    match world.rng.u8(..4) {
        0 => world.restart(&[struck], Stop::Kill, &[])?,
        1 => world.restart(&[struck], Stop::PowerLoss, &[])?,
        2 => world.inject(Fault::Pause { machine: struck, lasts: A_WHILE })?,
        _ => world.isolate(&[struck]),
    }
    world.run_for(A_WHILE)?;
    world.isolate_only(&[]);
    repeat_move(world, id, spare)?;

    let membership = world.history.membership().expect("it has changed");
    world.operator.configure_spare(spare, membership, &mut world.rng);
    world.boot(spare)?;
    await_vote(world, id, spare)
}

#[test]
fn a_seat_moves_under_its_id_although_a_member_fails_meanwhile() {
    for (mode, members) in [(Strict, 3), (Strict, 5), (Relaxed, 3), (Relaxed, 5)] {
        heals(&Plan::plain(mode, members), move_during_a_fault);
    }
}

/// Its disk has never heard of either move, and its leader has forgotten every meeting with it.
#[test]
fn a_member_that_is_moved_by_mistake_and_back_while_it_is_away_votes_again() {
    for mode in [Strict, Relaxed] {
        heals(&Plan { retain_bytes: 0, snapshot_entries: 8, ..Plan::plain(mode, 3) }, |world| {
            let [leader, _, away] = world.come_to_rest()?;
            let id = seat_of(world, away).expect("it is a member");
            world.isolate(&[away]);
            repeat_move(world, id, 3)?;
            world.write(leader, 40)?;
            repeat_move(world, id, away)?;
            world.isolate_only(&[]);
            await_vote(world, id, away)
        });
    }
}

#[test]
fn a_leader_that_is_told_to_move_its_own_seat_has_a_successor_do_that() {
    heals(&Plan::plain(Strict, 3), |world| {
        let [leader, ..] = world.come_to_rest::<3>()?;
        let (id, term) =
            (seat_of(world, leader).expect("it is a member"), world.node(leader).term());
        let call = world.call(leader, move_to(id, 3));
        let answer = world.answer_to(call)?;
        require!(answer.is_ok(), Liveness, "the move has failed: {answer:?}");
        let membership = world.history.membership().expect("it has changed");
        require!(membership.position.term > term, Liveness, "the leader has moved itself");
        world.operator.configure_spare(3, membership, &mut world.rng);
        world.boot(3)?;
        await_vote(world, id, 3)
    });
}

#[test]
fn a_leader_that_removes_itself_knows_the_outcome_of_each_write_of_its_clients() {
    heals(&Plan::plain(Strict, 5), |world| {
        let [leader, ..] = world.come_to_rest::<5>()?;
        let id = seat_of(world, leader).expect("it is a member");
        world.call(leader, Operation::Change(Change::Remove(id)));
        let mut calls = Vec::new();
        for _ in 0..40 {
            calls.push(world.request(leader, RequestKind::Put));
            world.run_for(TICK / 20)?;
        }
        for call in calls {
            let answer = world.answer_to(call)?;
            let is_unknown = matches!(answer, Err(tidemark_core::Failure::OutcomeUnknown(_)));
            require!(!is_unknown, Liveness, "a put has ended as {answer:?}");
        }
        Ok(())
    });
}

/// A known issue. The member has left the voters before its node has moved, so its sound disk no longer counts.
#[test]
#[should_panic(expected = "it never happens that it serves")]
fn three_members_survive_the_loss_of_a_disk_while_one_of_them_moves() {
    heals(&Plan::plain(Strict, 3), |world| {
        let [leader, lost, moving] = world.come_to_rest::<3>()?;
        repeat_move(world, seat_of(world, moving).expect("it is a member"), 3)?;
        world.restart(&[lost], Stop::PowerLoss, &[crate::disks::DiskFault::Emptied])?;
        world.boot(3)?;
        world.run_for(A_WHILE)?;
        world.await_service(leader)
    });
}
