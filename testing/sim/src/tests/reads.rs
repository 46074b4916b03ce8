//! A linearizable read takes one round trip at any node and waits for no entry's first fsync, and yet
//! a node that follows a deposed leader never serves one.

use std::cell::RefCell;
use std::rc::Rc;

use tidemark_core::{Operation, PeerMessage, Reply};
use tidemark_etcd::pb::request_op::Request::RequestRange;
use tidemark_etcd::pb::{RangeRequest, RequestOp};
use tidemark_kv::{Refusal, Request};
use tidemark_log::Mode::{Relaxed, Strict};
use tidemark_mutant::Mutant;
use tidemark_replica::{MessageKind, Pledge, Replica};

use super::doubt::catches;
use super::scenario::{Scenario, breaks, heals, is_append, pledge};
use crate::agenda::TICK;
use crate::clients::RequestKind;
use crate::faults::{Fault, STANDSTILL, Stop};
use crate::latency::{Latency, LatencyProfile};
use crate::machine::Io;
use crate::network::{Packet, Uplink};
use crate::plan::Plan;
use crate::violation::{Checked, Promise, require};
use crate::world::{Event, World};

fn is_status(message: &PeerMessage) -> bool {
    pledge(message) == Pledge::Nothing
}

/// Whether it asks for a confirmation or gives one. Pre-votes count too, but change no term.
fn is_confirmation(message: &PeerMessage) -> bool {
    pledge(message) == Pledge::Part
}

/// Passes leadership to `successor`, which then acknowledges a write. The scenario's filter must
/// keep the old leader from hearing of that.
fn depose(world: &mut World, old: usize, successor: usize) -> Checked {
    let id = world.node(successor).identity().disk;
    world.call(old, Operation::MoveLeader(id));
    world.until("the successor leads", |it| it.node(successor).may_evaluate())?;
    world.write(successor, 1)?;
    assert!(world.node(old).is_leader());
    Ok(())
}

/// Loses the messages from the other machines to `side`, except for those that `passes` picks.
fn deafen(world: &mut World, side: [usize; 2], passes: fn(&PeerMessage) -> bool) {
    world.network.drop_if(move |from, to, message| {
        side.contains(&to) && !side.contains(&from) && !passes(message)
    });
}

/// The checks of every answer catch a stale one.
fn read_for_a_while(world: &mut World, machine: usize) -> Checked {
    world.request(machine, RequestKind::Read);
    world.run_for(5 * TICK)
}

#[test]
fn every_node_serves_reads_while_no_fsync_completes() {
    // With the usual delays, a read's steps would now and then add up to more than it is given.
    let brief = Latency { usual_max: TICK / 50, ..Latency::QUICK };
    let latency = LatencyProfile { network: brief, read: brief, ..LatencyProfile::HEALTHY };
    heals(&Plan { latency, ..Plan::plain(Strict, 5) }, |world| {
        let machines: [usize; 5] = world.leader_first();
        let learner = world.add_learner()?;
        world.write(machines[0], 1)?;
        world.hang_syncs(&machines, 20 * TICK)?;
        // A put cannot commit now, and the refused claims behind it wait for it.
        world.request(machines[0], RequestKind::Put);
        for _ in 0..8 {
            world.request(machines[0], RequestKind::Renew);
        }
        world.network.drop_if(|_, _, message| matches!(message, PeerMessage::Forward { .. }));
        for machine in machines.into_iter().chain([learner]) {
            world.request(machines[0], RequestKind::Put);
            let read = world.request(machine, RequestKind::Read);
            world.run_for(TICK * 2 / 5)?;
            let is_served = matches!(world.calls[read].answer, Some(Ok(_)));
            require!(is_served, Liveness, "n{machine} has not served its read");
        }
        Ok(())
    });
}

#[test]
fn a_follower_that_hears_no_other_follower_still_gets_its_reads_answered() {
    heals(&Plan::plain(Strict, 5), |world| {
        let [leader, follower, ..] = world.leader_first::<5>();
        world.network.drop_if(move |from, to, _| to == follower && from != leader);
        for _ in 0..2 {
            let read = world.request(follower, RequestKind::Read);
            assert!(world.answer_to(read)?.is_ok());
            world.run_for(30 * TICK)?;
        }
        Ok(())
    });
}

#[test]
pub fn the_follower_of_a_deposed_leader_serves_no_read() {
    let scenario: Scenario = |world| {
        let [old, follower, successor, ..] = world.leader_first::<5>();
        world.run_for(10 * TICK)?;
        deafen(world, [old, follower], |it| is_status(it) || is_confirmation(it));
        depose(world, old, successor)?;
        read_for_a_while(world, follower)
    };
    let plan = Plan::plain(Strict, 5);
    heals(&plan, scenario);
    breaks(Promise::Linearizability, Mutant::TrustLeaderAlone, &plan, scenario);
    breaks(Promise::Linearizability, Mutant::ConfirmOldTerm, &plan, scenario);
}

#[test]
pub fn a_learner_and_a_deposed_leader_are_no_majority_of_three() {
    let scenario: Scenario = |world| {
        let learner = world.add_learner()?;
        // The leader hands over at once only if it knows that the successor has its whole log.
        world.run_for(TICK)?;
        let [old, successor, _] = world.leader_first();
        // A relaxed successor writes the membership, and a status with that would end the old term early.
        deafen(world, [old, learner], |_| false);
        depose(world, old, successor)?;
        deafen(world, [old, learner], is_status);
        read_for_a_while(world, learner)
    };
    for plan in [Plan::plain(Strict, 3), Plan::plain(Relaxed, 3)] {
        heals(&plan, scenario);
        breaks(Promise::Linearizability, Mutant::LearnerConfirms, &plan, scenario);
    }
}

#[test]
pub fn a_follower_that_missed_two_new_voters_does_not_count_a_majority_of_three() {
    let scenario: Scenario = |world| {
        let [old, follower, successor] = world.leader_first();
        world.run_for(10 * TICK)?;
        // The follower hears only the old leader's heartbeats, which tell it of no new member.
        let is_news = move |from, message: &PeerMessage| {
            from != old || is_status(message) || is_append(message)
        };
        world.network.drop_if(move |from, to, message| to == follower && is_news(from, message));
        for machine in [3, 4] {
            world.inject(Fault::Add { machine, learner: false })?;
            world.until("it votes", |it| {
                it.replica(machine)
                    .map(Replica::identity)
                    .is_some_and(|identity| identity.membership.is_voter(identity.disk))
            })?;
            world.run_for(10 * TICK)?;
        }
        world.network.drop_if(move |from, to, message| {
            (to == follower && is_news(from, message)) || (to == old && from != follower)
        });
        depose(world, old, successor)?;
        let read = world.request(follower, RequestKind::Read);
        world.run_for(TICK / 4)?;
        assert!(world.calls[read].answer.is_none());
        deafen(world, [old, follower], |_| false);
        world.run_for(5 * TICK)
    };
    heals(&Plan::plain(Strict, 3), scenario);
    // Otherwise a follower that hears no statuses is given no commit index at all.
    let plan = Plan { has_old_protocol: true, ..Plan::plain(Strict, 3) };
    heals(&plan, scenario);
    breaks(Promise::Linearizability, Mutant::ConfirmWithOldMembership, &plan, scenario);
}

#[test]
pub fn an_answer_to_a_followers_former_process_confirms_nothing() {
    let scenario: Scenario = |world| {
        let [old, follower, successor, ..] = world.leader_first::<5>();
        world.run_for(10 * TICK)?;
        let delayed = Rc::new(RefCell::new(Vec::new()));
        let recorder = delayed.clone();
        world.network.drop_if(move |from, to, message| {
            if to == follower && from != old && is_confirmation(message) {
                let message = message.clone();
                recorder.borrow_mut().push(Packet { from, to, sent_at: 0, message });
            }
            false
        });
        read_for_a_while(world, follower)?;
        world.restart(&[follower], Stop::Kill, &[])?;
        world.run_for(20 * TICK)?;

        deafen(world, [old, follower], is_status);
        depose(world, old, successor)?;
        for packet in delayed.take() {
            world.agenda.after(TICK / 2, Event::Packet(packet));
        }
        read_for_a_while(world, follower)
    };
    let plan = Plan::plain(Strict, 5);
    heals(&plan, scenario);
    breaks(Promise::Linearizability, Mutant::ReuseRoundsAfterRestart, &plan, scenario);
}

#[test]
fn a_serializable_read_shows_what_its_node_has_just_acknowledged() {
    heals(&Plan::plain(Strict, 5), |world| {
        for kind in [RequestKind::LookLocally, RequestKind::ReadLocally] {
            for machine in (0..5).cycle().take(20) {
                world.write(machine, 1)?;
                let written = world.history.last_committed().index;
                let read = world.request(machine, kind);
                let Ok(Reply::Encoded(response, _)) = world.answer_to(read)? else {
                    panic!("it failed")
                };
                let shown = response.revision.cast_unsigned();
                require!(shown >= written.0, Linearizability, "it shows {shown}, not {written}");
            }
        }
        Ok(())
    });
}

/// Writes overlap, because every append takes ten times as long as the gap between two of them.
#[test]
fn while_writes_flow_a_commit_costs_no_message_of_its_own() {
    heals(&Plan { segment_size: 64 << 10, ..Plan::plain(Strict, 5) }, |world| {
        let [leader, followers @ ..] = world.come_to_rest::<5>()?;
        world.network.set_uplink(leader, Uplink { delay: TICK / 10, ..Uplink::default() });
        world.network.drop_if(move |_, _, message| {
            let has_entries =
                matches!(message, PeerMessage::Replica(it) if it.last_entry().is_some());
            assert!(has_entries || !is_append(message), "an append is empty");
            // raft-rs answers these with an append, which may be empty.
            matches!(message, PeerMessage::Replica(it) if it.kind() == MessageKind::HeartbeatResponse)
        });
        // Those that are on their way arrive first.
        world.run_for(TICK)?;
        for follower in followers.into_iter().cycle().take(200) {
            world.request(leader, RequestKind::Put);
            world.request(follower, RequestKind::Read);
            world.run_for(TICK / 100)?;
        }
        world.network.remove_filter();
        Ok(())
    });
}

/// Renews a key that is gone, which the leader refuses. With a range in it, the write travels in no batch.
fn renew_in_vain(world: &mut World, machine: usize, has_range: bool) -> Checked {
    let id = world.calls.next_id();
    let Request::Txn(mut txn) = world.clients.draw_request(RequestKind::Renew, id, &mut world.rng)
    else {
        unreachable!("that is its kind")
    };
    let all = RangeRequest { key: "a".into(), range_end: "{".into(), ..RangeRequest::default() };
    txn.success.extend(has_range.then_some(RequestOp { request: Some(RequestRange(all)) }));
    let renewal = world.call(machine, Operation::Kv(Request::Txn(txn).into()));
    assert_eq!(world.answer_to(renewal)?.err(), Some(Refusal::KeyNotFound.into()));
    Ok(())
}

fn look_after_refusal(world: &mut World, has_range: bool) -> Checked {
    let [leader, follower, _] = world.come_to_rest()?;
    world.network.drop_if(move |_, to, message| to == follower && is_append(message));
    let release = world.request(leader, RequestKind::Release);
    assert!(world.answer_to(release)?.is_ok());
    let released = world.history.last_committed().index;
    renew_in_vain(world, follower, has_range)?;

    let read = world.request(follower, RequestKind::LookLocally);
    world.run_for(TICK)?;
    world.network.remove_filter();
    let shown = world.answer_to(read)?.ok().and_then(|reply| reply.revision());
    require!(shown >= Some(released), Linearizability, "it shows {shown:?}, not {released}");
    Ok(())
}

#[test]
pub fn a_follower_that_has_said_that_a_key_is_gone_does_not_show_it() {
    let plan = Plan { keys: 1, ..Plan::plain(Strict, 3) };
    let [alone, batched]: [Scenario; 2] =
        [|world| look_after_refusal(world, true), |world| look_after_refusal(world, false)];
    catches(Mutant::ForgetRefusals, Promise::Linearizability, &plan, alone);
    catches(Mutant::ForgetRefusedBatch, Promise::Linearizability, &plan, batched);
}

/// Once a capacity is sold out, a follower passes on refusals without a pause.
#[test]
fn after_a_plain_write_is_refused_a_follower_reads_without_asking_the_leader() {
    heals(&Plan { keys: 1, ..Plan::plain(Strict, 3) }, |world| {
        let [leader, follower, _] = world.come_to_rest()?;
        let release = world.request(leader, RequestKind::Release);
        assert!(world.answer_to(release)?.is_ok());
        world.network.drop_if(|_, _, message| {
            assert!(!matches!(message, PeerMessage::ReadIndexRequest { .. }), "it has asked");
            false
        });
        renew_in_vain(world, follower, false)?;
        let read = world.request(follower, RequestKind::LookLocally);
        assert!(world.answer_to(read)?.is_ok());
        world.network.remove_filter();
        Ok(())
    });
}

#[test]
pub fn a_restarted_follower_of_a_deposed_leader_shows_what_it_has_acknowledged() {
    catches(Mutant::ReplayInAnyTerm, Promise::Linearizability, &Plan::plain(Strict, 5), |world| {
        let [deposed, follower, ..] = world.come_to_rest::<5>()?;
        let (term, wakes_at) = (world.node(deposed).term(), world.now() + STANDSTILL);
        world.isolate(&[deposed]);
        world.inject(Fault::Pause { machine: deposed, lasts: STANDSTILL })?;
        world.machines[follower].io.hang(Io::Log, wakes_at);
        world.until("it follows another", |it| {
            it.node(follower).term() > term && it.node(follower).leader().is_some()
        })?;
        world.write(follower, 3)?;
        world.switch_off(&[follower])?;
        world.run_for(wakes_at.saturating_sub(world.now()))?;

        // The old leader hears only this follower, which gets nothing but statuses from the others.
        world.network.drop_if(move |from, to, message| {
            (to == deposed && from != follower)
                || (to == follower && from != deposed && !is_status(message))
        });
        world.isolate_only(&[]);
        world.restart(&[follower], Stop::Kill, &[])?;
        for _ in 0..40 {
            world.request(follower, RequestKind::ReadLocally);
            world.run_for(TICK)?;
        }
        Ok(())
    });
}
