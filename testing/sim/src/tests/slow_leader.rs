//! A slow leader gives way, and leadership stays where it is when every node would be as slow. A preferred node takes it back.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use tidemark_core::{CpuShares, Failure, Limits, PeerMessage};
use tidemark_log::Mode::Strict;
use tidemark_mutant::Mutant;

use super::scenario::{A_WHILE, Scenario, breaks, heals};
use crate::agenda::{TICK, Time};
use crate::clients::{CallId, RequestKind};
use crate::host::process::Work;
use crate::machine::AMPLE_CPU;
use crate::network::Uplink;
use crate::plan::Plan;
use crate::violation::{Checked, Promise, require};
use crate::world::World;

const SECOND: Time = 40 * TICK;
const DISTANT: Uplink = Uplink { delay: 2 * TICK, bytes_per_tick: None };
/// It carries about half of the entries that [`write_for`] causes.
const NARROW: Uplink = Uplink { delay: 0, bytes_per_tick: Some(2000) };
/// Its backlog soon takes too long to send, even after writes have stopped.
const VERY_NARROW: Uplink = Uplink { delay: 0, bytes_per_tick: Some(400) };
const STARVED: CpuShares = CpuShares { running: 200, waiting: 700, ..AMPLE_CPU };
const OVERLOADED: CpuShares = CpuShares { running: 950, waiting: 10, rounds_per_second: 200 };

/// Starts a put through this machine in every tick, without waiting for the answers.
fn write_for(world: &mut World, machine: usize, duration: Time) -> Checked<Vec<CallId>> {
    let (end, mut calls) = (world.now() + duration, Vec::new());
    while world.now() < end {
        calls.push(world.request(machine, RequestKind::Put));
        world.run_for(TICK)?;
    }
    Ok(calls)
}

fn expect_success(world: &mut World, calls: Vec<CallId>) -> Checked {
    for call in calls {
        let answer = world.answer_to(call)?;
        require!(answer.is_ok(), Liveness, "a write failed: {answer:?}");
    }
    Ok(())
}

/// Handicaps the leader under load. Within four seconds there must be one election, and no
/// write through a follower may fail.
fn expect_it_to_give_way(world: &mut World, handicap: impl Fn(&mut World, usize)) -> Checked {
    expect_a_successor(world, 1, handicap)
}

fn expect_a_successor(
    world: &mut World,
    elections_max: u64,
    handicap: impl Fn(&mut World, usize),
) -> Checked {
    let leader = world.leader().expect("the scenario has a leader here");
    let follower = (leader + 1) % world.plan.initial_members;
    let term = world.node(follower).term().0;
    handicap(world, leader);
    let calls = write_for(world, follower, 4 * SECOND)?;
    require!(world.leader().is_some_and(|it| it != leader), Liveness, "the slow node still leads");
    let elections = world.node(follower).term().0 - term;
    require!(
        (1..=elections_max).contains(&elections),
        Liveness,
        "there were {elections} elections"
    );
    expect_success(world, calls)
}

/// Counts the elections in fifteen seconds of load. `handicap` is given each machine in turn, and
/// whether it leads.
fn count_elections(world: &mut World, handicap: impl Fn(&mut World, usize, bool)) -> Checked<u64> {
    let term = world.node(0).term().0;
    for _ in 0..60 {
        for machine in 0..5 {
            handicap(world, machine, world.leader() == Some(machine));
        }
        write_for(world, 0, SECOND / 4)?;
    }
    Ok(world.node(0).term().0 - term)
}

#[test]
pub fn a_distant_leader_gives_way_and_no_write_fails() {
    let scenario: Scenario =
        |world| expect_it_to_give_way(world, |it, at| it.network.set_uplink(at, DISTANT));
    heals(&Plan::plain(Strict, 5), scenario);
    heals(&Plan::plain(Strict, 3), scenario);
    breaks(Promise::Liveness, Mutant::IgnoreSlowLeader, &Plan::plain(Strict, 5), scenario);
}

#[test]
fn a_congested_leader_gives_way_and_no_write_fails() {
    heals(&Plan::plain(Strict, 5), |world| {
        expect_it_to_give_way(world, |it, at| it.network.set_uplink(at, NARROW))
    });
}

#[test]
fn a_leader_gives_way_although_no_successor_can_catch_up() {
    heals(&Plan::plain(Strict, 5), |world| {
        expect_it_to_give_way(world, |it, at| it.network.set_uplink(at, VERY_NARROW))
    });
}

#[test]
fn a_leader_whose_entries_reach_nobody_gives_way() {
    heals(&Plan::plain(Strict, 5), |world| {
        let lose_bulk = |world: &mut World, leader| {
            world.network.drop_if(move |from, _, message| from == leader && message.is_bulk());
        };
        expect_it_to_give_way(world, lose_bulk)
    });
}

/// Loses the large messages on some links, and ends each such connection after a second, as TCP's timeout does.
/// Only one follower has clients. Returns whether the leader has stayed for ten seconds.
fn stays_without_large_packets(
    world: &mut World,
    is_lost: fn([usize; 2], [usize; 2]) -> bool,
) -> Checked<bool> {
    let [leader, follower, ..] = world.leader_first::<5>();
    let (term, stuck) = (world.node(leader).term(), Rc::new(RefCell::new(BTreeSet::new())));
    let noted = Rc::clone(&stuck);
    world.network.drop_if(move |from, to, message| {
        let is_lost = is_lost([from, to], [follower, leader])
            && (message.weight() > 1400 || matches!(message, PeerMessage::Forward { .. }));
        noted.borrow_mut().extend(is_lost.then_some((from, to)));
        is_lost
    });
    for _ in 0..10 {
        write_for(world, follower, SECOND)?;
        for (from, to) in stuck.take() {
            world.schedule(from, 0, Work::OutboundClosed(to));
            world.schedule(to, 0, Work::InboundClosed(from));
        }
    }
    Ok(world.leader() == Some(leader) && world.node(leader).term() == term)
}

#[test]
fn a_leader_that_receives_no_large_packets_gives_way() {
    heals(&Plan::plain(Strict, 5), |world| {
        let stays = stays_without_large_packets(world, |[_, to], [_, leader]| to == leader)?;
        require!(!stays, Liveness, "the node that gets no writes still leads");
        Ok(())
    });
}

#[test]
fn a_follower_that_can_send_no_large_packets_deposes_nobody() {
    heals(&Plan::plain(Strict, 5), |world| {
        let stays =
            stays_without_large_packets(world, |[from, _], [follower, _]| from == follower)?;
        require!(stays, Liveness, "a sound leader has given way");
        Ok(())
    });
}

#[test]
fn starved_leaders_give_way_one_after_another_as_long_as_that_helps() {
    heals(&Plan::plain(Strict, 5), |world| {
        for _ in 0..2 {
            expect_it_to_give_way(world, |it, at| it.machines[at].cpu = STARVED)?;
            world.run_for(4 * SECOND)?;
        }
        Ok(())
    });
}

/// Every node is starved, so the leader finds itself slow, and its loss could be its giving way.
#[test]
fn an_overloaded_node_refuses_no_write_once_it_has_given_up_a_starved_leader() {
    heals(&Plan { limits: Plan::limits(1024, 64), ..Plan::plain(Strict, 5) }, |world| {
        let [leader, follower, a, b, c] = world.leader_first();
        let count_refused = |world: &World, calls: Vec<CallId>| {
            let answers = calls.into_iter().map(|call| &world.calls[call].answer);
            answers
                .filter(|it| matches!(it, Some(Err(Failure::Overloaded | Failure::Unavailable(_)))))
                .count()
        };
        (0..5).for_each(|machine| world.machines[machine].cpu = STARVED);
        world.hang_syncs(&[a, b, c], 5 * SECOND)?;
        let calls = write_for(world, follower, 5 * SECOND - 10 * TICK)?;
        assert!(count_refused(world, calls) > 0, "the follower is not overloaded");

        world.network.drop_if(move |from, to, _| from == leader || to == leader);
        let term = world.node(follower).term();
        while world.node(follower).leader().is_some() && world.node(follower).term() == term {
            world.step()?;
        }
        world.run_for(TICK)?;
        let calls = (0..32).map(|_| world.request(follower, RequestKind::Put)).collect();
        world.run_for(2 * SECOND)?;
        world.network.drop_if(|_, _, _| false);
        let refused = count_refused(world, calls);
        require!(
            refused == 0,
            Liveness,
            "{refused} writes were refused after the leader was given up"
        );
        Ok(())
    });
}

#[test]
fn slow_followers_cause_no_election() {
    heals(&Plan::plain(Strict, 5), |world| {
        let [leader, first, second, third, _] = world.leader_first::<5>();
        let term = world.node(leader).term();
        for follower in [first, second, third] {
            world.network.set_uplink(follower, DISTANT);
            let calls = write_for(world, leader, 4 * SECOND)?;
            expect_success(world, calls)?;
        }
        require!(world.node(leader).term() == term, Liveness, "there was an election");
        Ok(())
    });
}

#[test]
fn followers_that_reach_only_the_leader_keep_up() {
    heals(&Plan::plain(Strict, 5), |world| {
        let [leader, ..] = world.leader_first::<5>();
        world.run_for(A_WHILE)?;
        world.network.drop_if(move |from, to, _| from != leader && to != leader);
        for _ in 0..20 {
            world.write(leader, 1)?;
            world.catch_up()?;
        }
        Ok(())
    });
}

#[test]
pub fn the_leader_stays_when_the_network_is_slow_for_everyone() {
    let scenario: Scenario = |world| {
        for uplink in [DISTANT, NARROW] {
            let elections = count_elections(world, |it, at, _| it.network.set_uplink(at, uplink))?;
            require!(elections == 0, Liveness, "there were {elections} elections");
        }
        Ok(())
    };
    heals(&Plan::plain(Strict, 5), scenario);
    breaks(Promise::Liveness, Mutant::GiveWayWithoutComparing, &Plan::plain(Strict, 5), scenario);
}

/// Whoever leads is always busy, and its messages wait.
#[test]
pub fn an_overloaded_leader_stays() {
    let scenario: Scenario = |world| {
        let elections = count_elections(world, |world, machine, leads| {
            world.machines[machine].cpu = if leads { OVERLOADED } else { AMPLE_CPU };
            world.network.set_uplink(machine, if leads { DISTANT } else { Uplink::default() });
        })?;
        require!(elections == 0, Liveness, "there were {elections} elections");
        Ok(())
    };
    heals(&Plan::plain(Strict, 5), scenario);
    breaks(Promise::Liveness, Mutant::OverloadIsSlowness, &Plan::plain(Strict, 5), scenario);
}

/// Every node has a CPU quota that is enough to follow, but not to lead.
#[test]
pub fn a_change_of_leader_that_did_not_help_is_not_repeated() {
    let scenario: Scenario = |world| {
        let elections = count_elections(world, |world, machine, leads| {
            world.machines[machine].cpu = if leads { STARVED } else { AMPLE_CPU };
        })?;
        require!(elections == 1, Liveness, "there were {elections} elections");
        Ok(())
    };
    heals(&Plan::plain(Strict, 5), scenario);
    breaks(Promise::Liveness, Mutant::NoBackoff, &Plan::plain(Strict, 5), scenario);
}

/// Whoever leads is starved while it compacts, and well in between. So each change seems to have helped.
#[test]
pub fn leadership_stops_going_round_among_nodes_that_starve_now_and_then() {
    let scenario: Scenario = |world| {
        let term = world.node(0).term().0;
        for _ in 0..5 {
            let leader = world.leader().expect("the scenario has a leader here");
            world.machines[leader].cpu = STARVED;
            let calls = write_for(world, 0, 4 * SECOND)?;
            world.machines[leader].cpu = AMPLE_CPU;
            world.run_for(4 * SECOND)?;
            expect_success(world, calls)?;
        }
        let elections = world.node(0).term().0 - term;
        require!(elections == 2, Liveness, "there were {elections} elections");
        expect_it_to_give_way(world, |it, at| it.network.set_uplink(at, DISTANT))
    };
    heals(&Plan::plain(Strict, 5), scenario);
    breaks(Promise::Liveness, Mutant::LeadershipGoesRound, &Plan::plain(Strict, 5), scenario);
}

/// Whoever leads is far from the others, as if its own traffic delayed it.
#[test]
fn a_change_of_a_distant_leader_that_did_not_help_is_not_repeated() {
    heals(&Plan::plain(Strict, 5), |world| {
        let elections = count_elections(world, |world, machine, leads| {
            world.network.set_uplink(machine, if leads { DISTANT } else { Uplink::default() });
        })?;
        require!(elections == 1, Liveness, "there were {elections} elections");
        Ok(())
    });
}

/// A narrow link is ample for a follower, whose log is then as long as any.
#[test]
fn a_leader_that_abdicates_passes_over_a_follower_with_a_narrow_link() {
    heals(&Plan::plain(Strict, 5), |world| {
        let [_, _, others @ ..] = world.leader_first::<5>();
        let narrow = others.into_iter().max_by_key(|at| world.node(*at).identity().disk);
        expect_it_to_give_way(world, |world, leader| {
            world.network.set_uplink(narrow.expect("there are three"), VERY_NARROW);
            world.network.drop_if(move |from, _, message| from == leader && message.is_bulk());
        })?;
        require!(world.leader() != narrow, Liveness, "the node with the narrow link leads");
        Ok(())
    });
}

/// Replaces a distant leader, and narrows the successor's link at the moment when it takes over, so
/// that the change has not helped. If the successor has to abdicate, an entry that reaches another
/// voter first costs a second election.
fn expect_a_narrow_successor_to_give_way(world: &mut World, uplink: Uplink) -> Checked {
    let first = world.leader().expect("the scenario has a leader here");
    world.network.set_uplink(first, DISTANT);
    world.until("another node leads", |it| it.leader().is_some_and(|at| at != first))?;
    world.network.set_uplink(first, Uplink::default());
    expect_a_successor(world, 2, |it, at| it.network.set_uplink(at, uplink))
}

#[test]
pub fn no_back_off_keeps_a_leader_under_which_writes_time_out() {
    let scenario: Scenario = |world| expect_a_narrow_successor_to_give_way(world, VERY_NARROW);
    heals(&Plan::plain(Strict, 5), scenario);
    heals(&Plan::plain(Strict, 3), scenario);
    breaks(Promise::Liveness, Mutant::BackOffWhileWritesTimeOut, &Plan::plain(Strict, 5), scenario);
}

/// So few entries may be on their way that every ping is answered. The writes wait in the queue.
#[test]
fn no_back_off_keeps_a_leader_whose_writes_time_out_in_its_queue() {
    let limits = Limits { window_max: 4, ..Plan::limits(64, 64) };
    heals(&Plan { limits, ..Plan::plain(Strict, 5) }, |world| {
        expect_a_narrow_successor_to_give_way(world, NARROW)
    });
}

/// Restarts a follower with this priority.
fn prefer(world: &mut World, machine: usize, priority: u32) -> Checked {
    world.machines[machine].leader_priority = priority;
    super::recovery::switch_off(world, &[machine])?;
    world.boot(machine)
}

#[test]
fn leadership_goes_to_the_highest_priority_and_no_write_fails() {
    heals(&Plan::plain(Strict, 5), |world| {
        let [_, first, second, bystander, _] = world.leader_first();
        prefer(world, second, 5)?;
        prefer(world, first, 9)?;
        let term = world.node(bystander).term().0;
        world.run_for(10 * SECOND)?;
        require!(world.node(bystander).term().0 == term, Liveness, "it has not settled first");
        let calls = write_for(world, bystander, 4 * SECOND)?;
        require!(world.leader() == Some(first), Liveness, "the first does not lead");
        require!(world.node(bystander).term().0 == term + 1, Liveness, "it took a detour");
        expect_success(world, calls)?;
        world.run_for(14 * SECOND)?;
        require!(world.leader() == Some(first), Liveness, "a lower priority has taken over");
        Ok(())
    });
}

#[test]
fn a_preferred_node_that_restarts_just_after_a_hand_over_is_soon_given_the_lead_again() {
    heals(&Plan::plain(Strict, 3), |world| {
        let [former, preferred, other] = world.leader_first();
        prefer(world, preferred, 5)?;
        world.run_for(15 * SECOND)?;
        require!(world.leader() == Some(preferred), Liveness, "it does not lead");
        super::recovery::switch_off(world, &[preferred])?;
        world.until("another leads", |it| it.leader().is_some())?;
        let id = world.node(former).identity().disk;
        while world.leader() != Some(former) {
            let call = world.call(other, tidemark_core::Operation::MoveLeader(id));
            drop(world.answer_to(call)?);
        }
        world.boot(preferred)?;
        world.run_for(20 * SECOND)?;
        require!(world.leader() == Some(preferred), Liveness, "it has not got the lead back");
        Ok(())
    });
}

#[test]
fn a_preferred_node_that_is_too_slow_to_lead_rests_before_it_asks_again() {
    heals(&Plan::plain(Strict, 3), |world| {
        let [_, preferred, _] = world.leader_first();
        prefer(world, preferred, 1)?;
        world.machines[preferred].cpu = STARVED;
        let (mut terms, mut leader) = (0, world.leader());
        for _ in 0..4 * 110 {
            world.run_for(SECOND / 4)?;
            let before = std::mem::replace(&mut leader, world.leader());
            terms += u32::from(leader == Some(preferred) && before != leader);
        }
        require!(terms == 2, Liveness, "it has led {terms} times in 110 s");
        Ok(())
    });
}
