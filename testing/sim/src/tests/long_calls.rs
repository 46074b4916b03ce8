//! A costly call may take as long as its client waits, at any node. A stopping node finishes its calls.

use tidemark_core::{CALL_TICKS_MAX, PeerMessage};
use tidemark_log::Mode::Strict;

use super::scenario::{Scenario, heals};
use crate::agenda::{TICK, Time};
use crate::clients::{CallId, RequestKind};
use crate::faults::Fault;
use crate::plan::Plan;
use crate::violation::{Checked, require};
use crate::world::World;

const DRAFT_TIME: Time = 3 * CALL_TICKS_MAX / 2 * TICK;

fn all_costly() -> Plan {
    Plan { costly_every: Some(1), ..Plan::plain(Strict, 3) }
}

/// A commit takes some ticks, so a call that is out of time does not get through by chance.
fn begin_long(world: &mut World, machine: usize, kind: RequestKind) -> CallId {
    world.latency.draft_min = DRAFT_TIME;
    world.latency.network.usual_max = TICK;
    world.request(machine, kind)
}

/// The release finds nothing to free, and so waits for a confirmation instead of a commit.
fn expect_served(world: &mut World, machine: usize) -> Checked {
    for kind in [RequestKind::Release, RequestKind::Put] {
        let call = begin_long(world, machine, kind);
        world.run_for(DRAFT_TIME)?;
        let answer = world.answer_to(call)?;
        require!(answer.is_ok(), Liveness, "call {call} failed: {answer:?}");
    }
    world.latency.draft_min = 0;
    Ok(())
}

#[test]
fn a_long_write_succeeds_at_the_leader() {
    heals(&all_costly(), |world| expect_served(world, world.leader_first::<3>()[0]));
}

#[test]
fn a_long_write_succeeds_through_a_follower() {
    heals(&all_costly(), |world| expect_served(world, world.leader_first::<3>()[1]));
}

#[test]
fn a_long_write_stops_if_its_sender_no_longer_says_that_it_waits() {
    let scenario: Scenario = |world| {
        let [leader, follower, _] = world.leader_first();
        let end = world.last(leader);
        world.network.drop_if(|_, _, it| {
            matches!(it, PeerMessage::StillWaiting { .. } | PeerMessage::Cancel { .. })
        });
        let call = begin_long(world, follower, RequestKind::Put);
        world.run_for((CALL_TICKS_MAX + 4) * TICK)?;
        require!(world.calls[call].answer.is_some(), Liveness, "the call is still open");
        world.latency.draft_min = 0;
        world.run_for(2 * DRAFT_TIME)?;
        require!(world.last(leader) == end, Bounds, "the abandoned call was written");
        Ok(())
    };
    heals(&all_costly(), scenario);
}

fn expect_to_await_calls(world: &mut World, machine: usize) -> Checked {
    world.inject(Fault::Terminate { machine })?;
    let awaits_calls = |it: &World| it.cluster().process(machine).map(|it| it.core.awaits_calls());
    world.until("it waits or exits", |it| awaits_calls(it) != Some(false))?;
    require!(awaits_calls(world).is_some(), Liveness, "it has left a call unanswered");
    Ok(())
}

#[test]
fn a_stopping_leader_waits_for_a_large_reply_to_be_fetched() {
    heals(&Plan { value_bytes_max: 1500, ..Plan::plain(Strict, 3) }, |world| {
        let [leader, follower, _] = world.leader_first();
        super::overload::hold_up_large_reply(world, leader, follower)?;
        expect_to_await_calls(world, leader)
    });
}

#[test]
fn a_stopping_node_waits_for_its_calls_through_an_election() {
    heals(&Plan::plain(Strict, 3), |world| {
        let [leader, follower, _] = world.leader_first();
        world.isolate(&[leader]);
        world.request(follower, RequestKind::Put);
        world.until("it knows no leader", |it| {
            it.replica(follower).is_some_and(|it| it.leader().is_none())
        })?;
        expect_to_await_calls(world, follower)
    });
}
