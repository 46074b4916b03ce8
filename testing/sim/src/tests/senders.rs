//! Messages from a node that has no right to send them.

use std::cell::RefCell;
use std::rc::Rc;

use tidemark_core::{Failure, Input, Operation, PeerMessage};
use tidemark_log::Mode::Strict;
use tidemark_log::Position;
use tidemark_mutant::Mutant;
use tidemark_replica::{Change, ReadBounds, Replica, Sample};

use super::scenario::{A_WHILE, LONG, Scenario, breaks, heals};
use crate::agenda::TICK;
use crate::clients::RequestKind;
use crate::faults::{Fault, Stop};
use crate::machine::address_of;
use crate::network::Packet;
use crate::plan::Plan;
use crate::recovery::accept_loss;
use crate::violation::{Checked, Promise, require};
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

/// Gives the leader this message, and requires that it neither writes nor serves anything for it.
fn expect_refusal(world: &mut World, from: usize, message: PeerMessage) -> Checked {
    let leader = world.leader().expect("the scenario has a leader here");
    let end = world.last(leader);
    let served = intercept(world, |_, message| {
        message.is_answer()
            || matches!(
                message,
                PeerMessage::Fenced { .. }
                    | PeerMessage::ReadIndexResponse { read_index: Some(_), .. }
            )
    });
    let packet = Packet { from, to: leader, sent_at: world.now(), message };
    world.agenda.after(0, Event::Packet(packet));
    world.run_for(4 * TICK)?;
    require!(world.last(leader) == end, MembersOnly, "the leader has written for n{from}");
    require!(served.borrow().is_none(), MembersOnly, "the leader has sent {:?}", served.borrow());
    world.network.remove_filter();
    Ok(())
}

/// A node of another cluster, with a member's name, dials this leader's address by mistake.
#[test]
fn a_call_that_is_meant_for_another_disk_is_not_served() {
    heals(&Plan::plain(Strict, 3), |world| {
        let [_, follower, _] = world.leader_first();
        let forwarded = intercept(world, |_, it| matches!(it, PeerMessage::Forward { .. }));
        world.request(follower, RequestKind::Put);
        world.until("it forwards", |_| forwarded.borrow().is_some())?;
        let mut message = forwarded.take().expect("awaited");
        if let PeerMessage::Forward { id, to, .. } = &mut message {
            *id /= 2;
            to.0 ^= 1;
        }
        expect_refusal(world, follower, message)
    });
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
                    PeerMessage::Answer { id, answer: Err(Failure::Overloaded), hash: None }
                }
                Some(PeerMessage::ReadIndexRequest { id, .. }) => PeerMessage::ReadIndexResponse {
                    id,
                    read_index: Some(ReadBounds {
                        committed: Sample { position: Position::default(), hash: None },
                        last: Position::default().index,
                    }),
                },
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
        let [leader, member, removed] = world.leader_first();
        let forwarded = intercept(world, |_, it| matches!(it, PeerMessage::Forward { .. }));
        let write = world.request(removed, RequestKind::Put);
        world.until("it forwards", |_| forwarded.borrow().is_some())?;
        let Some(PeerMessage::Forward { id, to, term, allowance, operation: records }) =
            forwarded.take()
        else {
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
        for (id, operation) in (id..).zip(operations.into_iter().chain([add, records])) {
            expect_refusal(
                world,
                removed,
                PeerMessage::Forward { id, to, term, operation, allowance },
            )?;
        }
        expect_refusal(world, removed, PeerMessage::Fence { to, first: 0, through: u64::MAX })?;
        let asked = intercept(world, |_, it| matches!(it, PeerMessage::ReadIndexRequest { .. }));
        world.request(member, RequestKind::Read);
        world.until("a member asks", |_| asked.borrow().is_some())?;
        expect_refusal(world, removed, asked.take().expect("awaited"))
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
                    &format!("n{removed}-alias{number}").parse().unwrap(),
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

#[test]
fn a_removed_members_word_about_a_seed_is_not_recorded() {
    heals(&Plan::plain(Strict, 3), |world| {
        let [leader, _, removed] = world.come_to_rest()?;
        world.inject(Fault::Stop { machine: removed, how: Stop::Clean, down: LONG })?;
        world.inject(Fault::Remove { machine: removed })?;
        world.run_for(A_WHILE)?;
        accept_loss(world, removed)?;
        world.restart(&[removed], Stop::Kill, &[])?;
        world.run_for(A_WHILE)?;
        assert_eq!(world.node(leader).identity().seed_heard, None);
        Ok(())
    });
}

#[test]
fn a_new_member_knows_the_name_of_one_that_was_removed_before_it_came() {
    heals(&Plan::plain(Strict, 3), |world| {
        super::recovery::repeat_until_voters(world, Fault::Remove { machine: 2 }, 2)?;
        world.switch_off(&[2])?;
        world.run_for(A_WHILE)?;
        let newcomer = world.add_learner()?;
        assert!(world.node(newcomer).known_names().contains("n2"));
        Ok(())
    });
}
