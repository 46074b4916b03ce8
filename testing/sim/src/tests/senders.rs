//! Messages from a node that has no right to send them.

use std::cell::RefCell;
use std::rc::Rc;

use tidemark_core::{Failure, Input, Operation, PeerMessage};
use tidemark_log::Mode::Strict;
use tidemark_log::Position;
use tidemark_mutant::Mutant;
use tidemark_replica::{Change, Replica};

use super::scenario::{A_WHILE, LONG, Scenario, breaks, heals};
use crate::agenda::TICK;
use crate::clients::RequestKind;
use crate::faults::{Fault, Stop};
use crate::machine::address_of;
use crate::network::Packet;
use crate::plan::Plan;
use crate::violation::{Promise, require};
use crate::world::{Event, World};

/// Keeps the last message that `wanted` picks, and loses every such message.
fn intercept(
    world: &mut World,
    wanted: impl Fn(usize, &PeerMessage) -> bool + 'static,
) -> Rc<RefCell<Option<PeerMessage>>> {
    let intercepted = Rc::new(RefCell::new(None));
    let last = intercepted.clone();
    world.network.drop_if(move |from, _, message| {
        let is_wanted = wanted(from, message);
        if is_wanted {
            last.replace(Some(message.clone()));
        }
        is_wanted
    });
    intercepted
}

#[test]
fn only_the_node_that_was_asked_can_answer_a_write_or_release_a_read() {
    heals(&Plan::plain(Strict, 3), |world| {
        let [_, follower, bystander] = world.leader_first();
        for ask in [RequestKind::Put, RequestKind::Read] {
            let asked = intercept(world, |_, message| {
                matches!(
                    message,
                    PeerMessage::Forward { .. } | PeerMessage::ReadIndexRequest { .. }
                )
            });
            let call = world.request(follower, ask);
            world.until("the leader is asked", |_| asked.borrow().is_some())?;
            let message = match asked.take() {
                Some(PeerMessage::Forward { id, .. }) => {
                    PeerMessage::Answer { id, answer: Err(Failure::Overloaded) }
                }
                Some(PeerMessage::ReadIndexRequest { id, .. }) => {
                    PeerMessage::ReadIndexResponse { id, position: Some(Position::default()) }
                }
                _ => unreachable!("nothing else is intercepted"),
            };
            world.agenda.after(
                0,
                Event::Packet(Packet { from: bystander, to: follower, sent_at: 0, message }),
            );
            world.run_for(3 * TICK)?;
            assert!(world.calls[call].answer.is_none());
        }
        world.network.remove_filter();
        Ok(())
    });
}

/// Its certificate is still valid, and it ignores its removal. So it sends what it sent as a member.
#[test]
pub fn a_removed_member_can_neither_read_nor_write_nor_add_itself_again() {
    let scenario: Scenario = |world| {
        let [leader, _, removed] = world.leader_first();
        let forwarded = intercept(world, |_, it| matches!(it, PeerMessage::Forward { .. }));
        let write = world.request(removed, RequestKind::Put);
        world.until("it forwards", |_| forwarded.borrow().is_some())?;
        let Some(PeerMessage::Forward { id, to, term, allowance, .. }) = forwarded.take() else {
            unreachable!("nothing else is intercepted")
        };
        world.inject(Fault::Stop { machine: removed, how: Stop::Kill, down: LONG })?;
        world.network.remove_filter();
        world.inject(Fault::Remove { machine: removed })?;
        world.run_for(A_WHILE)?;
        assert!(!world.node(leader).is_member(&world.machines[removed].name));

        let read = world.request(removed, RequestKind::Read);
        let add =
            Operation::Change(Change::Add { peer_address: address_of(removed), learner: false });
        let operations = [write, read].map(|call| world.calls[call].operation.clone());
        let answered = intercept(world, |_, it| matches!(it, PeerMessage::Answer { .. }));
        let end = world.last(leader);
        for (id, operation) in (id..).zip(operations.into_iter().chain([add])) {
            let message = PeerMessage::Forward { id, to, term, operation, allowance };
            let packet = Packet { from: removed, to: leader, sent_at: world.now(), message };
            world.agenda.after(0, Event::Packet(packet));
            world.run_for(10 * TICK)?;
            require!(world.last(leader) == end, MembersOnly, "a removed member has written");
            require!(answered.borrow().is_none(), MembersOnly, "a removed member was served");
        }
        Ok(())
    };
    let plan = Plan::plain(Strict, 3);
    heals(&plan, scenario);
    breaks(Promise::MembersOnly, Mutant::AcceptOutsidersRequests, &plan, scenario);
}

/// A node answers only so many names that have no seat, and a new member is one of them at first.
#[test]
fn a_removed_member_that_calls_under_many_names_does_not_keep_a_new_member_out() {
    heals(&Plan::plain(Strict, 3), |world| {
        let [leader, _, removed] = world.leader_first();
        world.inject(Fault::Remove { machine: removed })?;
        world.run_for(A_WHILE)?;
        assert!(!world.node(leader).is_member(&world.machines[removed].name));
        let report = intercept(world, move |from, _| from == removed);
        world.until("it reports", |_| report.borrow().is_some())?;
        let report = report.take().expect("awaited");
        world.network.remove_filter();

        let call_under_many_names = |world: &mut World| {
            let core = &mut world.machines[leader].process.as_mut().expect("it runs").core;
            for number in 0..32 {
                core.handle(Input::Message(
                    &format!("n{removed}-alias{number}").into(),
                    report.clone(),
                ));
            }
        };
        call_under_many_names(world);
        let newcomer = world.plan.initial_members;
        world.inject(Fault::Add { machine: newcomer, learner: true })?;
        for _ in 0..2 * A_WHILE / TICK {
            call_under_many_names(world);
            world.run_for(TICK)?;
        }
        assert!(world.replica(newcomer).is_some_and(Replica::may_answer));
        Ok(())
    });
}
