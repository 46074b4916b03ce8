//! Open bugs that were once thought undetectable. Some node has the evidence in each, so a fix is possible.
//!
//! Each test requires a promise, and is expected to fail.

use std::cell::RefCell;
use std::rc::Rc;

use serde_json::json;
use tidemark_core::{Input, PeerMessage};
use tidemark_log::Mode::Strict;
use tidemark_replica::{Message, MessageKind};

use super::scenario::{A_WHILE, heals, is_append};
use super::undetectable::witness_returns_after;
use crate::agenda::TICK;
use crate::faults::{Fault, STANDSTILL, Stop};
use crate::machine::name_of;
use crate::network::Packet;
use crate::plan::Plan;
use crate::violation::require;
use crate::world::Event;

fn kind(message: &PeerMessage) -> Option<MessageKind> {
    if let PeerMessage::Replica(it) = message { Some(it.kind()) } else { None }
}

/// The last voter has heard the new process of the one that was rolled back, and could tell the candidate.
#[test]
#[should_panic(expected = "loses the committed entries")]
fn a_vote_does_not_outlive_the_rollback_of_its_disk() {
    heals(&Plan::plain(Strict, 5), |world| {
        let [leader, holder, old, candidate, last] = world.come_to_rest::<5>()?;
        world.back_up(&[old])?;
        let term = world.node(leader).term();
        // The leader and one follower stand still. Only `old` hears of the campaign, and votes.
        for machine in [leader, holder] {
            world.inject(Fault::Pause { machine, lasts: 20 * TICK })?;
        }
        let request = Rc::new(RefCell::new(None));
        let kept = request.clone();
        world.network.drop_if(move |from, to, it| {
            let is_late = (from, to, kind(it)) == (candidate, last, Some(MessageKind::Vote));
            if is_late {
                kept.replace(Some(it.clone()));
            }
            let is_news =
                (from == candidate || from == old) && kind(it) == Some(MessageKind::Status);
            let is_rival = from != candidate && kind(it) == Some(MessageKind::PreVote);
            is_late || is_news || is_rival || to == leader || to == holder
        });
        for machine in [old, candidate, last] {
            world.break_connection(machine, leader);
        }
        world.until("it votes", |it| it.node(old).term() > term)?;
        world.run_for(2 * TICK)?;
        world.inject(Fault::Pause { machine: candidate, lasts: STANDSTILL - 10 * TICK })?;
        let wakes_at = world.machines[candidate].paused_until;

        // The voter is rolled back, and the old leader confirms it. It then helps to commit a write.
        let is_quiet =
            move |to, it: &PeerMessage| to == candidate || kind(it) == Some(MessageKind::PreVote);
        world.network.drop_if(move |_, to, it| is_quiet(to, it));
        world.roll_back(&[old])?;
        world.until("it is confirmed", |it| it.node(old).identity().doubt.is_confirmed())?;
        world.network.drop_if(move |_, to, it| is_quiet(to, it) || (to == last && is_append(it)));
        world.write(leader, 1)?;

        // The last voter loses the leader, and the request for its vote arrives.
        world.network.drop_if(move |from, to, it| is_quiet(to, it) || (from, to) == (leader, last));
        world.run_for(wakes_at.saturating_sub(world.now() + TICK))?;
        world.break_connection(last, leader);
        world.network.drop_if(move |from, to, _| from == leader || (from, to) == (old, candidate));
        let message = request.take().expect("it has campaigned");
        let packet = Packet { from: candidate, to: last, sent_at: world.now(), message };
        world.agenda.after(1, Event::Packet(packet));
        world.run_for(A_WHILE)
    });
}

/// The third holder has yet to save what it witnessed. But its status shows a longer log than the candidate's.
#[test]
#[should_panic(expected = "loses the committed entries")]
fn two_rolled_back_disks_lose_no_write_while_its_third_holder_is_up() {
    heals(&Plan::plain(Strict, 5), |world| {
        let all @ [leader, first, second, behind @ ..] = world.come_to_rest::<5>()?;
        world.isolate(&behind);
        world.back_up(&[first, second])?;
        world.write(leader, 3)?;
        world.switch_off(&all)?;
        world.isolate_only(&[]);
        world.restart(&[leader, behind[0], behind[1]], Stop::PowerLoss, &[])?;
        world.roll_back_unspared(&[first, second])?;
        world.run_for(2 * A_WHILE)
    });
}

#[test]
fn a_witness_halts_within_the_terms_that_the_leader_remembers() {
    (0..4).try_for_each(|seed| witness_returns_after(A_WHILE, 40, seed)).unwrap();
}

/// The witness can see that the leader's record of terms does not reach back to its own last commit.
#[test]
#[should_panic(expected = "gives up the only copy in silence")]
fn a_witness_halts_beyond_the_terms_that_the_leader_remembers() {
    (0..4).try_for_each(|seed| witness_returns_after(A_WHILE, 140, seed)).unwrap();
}

/// A member that had really been added again could show the signature of one that this node knows.
#[test]
#[should_panic(expected = "a membership that never was")]
fn a_node_that_is_cut_off_takes_no_membership_from_a_removed_member_that_lies() {
    heals(&Plan::plain(Strict, 4), |world| {
        let [_, _, victim, removed] = world.come_to_rest()?;
        let last = Rc::new(RefCell::new(None));
        let kept = Rc::clone(&last);
        world.network.drop_if(move |from, to, message| {
            if let PeerMessage::Replica(it) = message
                && (from, to, it.kind()) == (removed, victim, MessageKind::Status)
            {
                kept.replace(Some(serde_json::to_value(it.header()).unwrap()));
            }
            false
        });
        world.run_for(10 * TICK)?;
        world.switch_off(&[removed])?;
        world.inject(Fault::Remove { machine: removed })?;
        world.run_for(A_WHILE)?;
        world.isolate(&[victim]);
        world.run_for(A_WHILE)?;

        let mut status = last.take().expect("it has reported");
        status["Status"]["membership"]["position"]["index"] = json!(1000);
        let message =
            Message::from_parts(serde_json::from_value(status).unwrap(), std::iter::empty());
        let core = &mut world.machines[victim].process.as_mut().expect("it runs").core;
        core.handle(Input::Message(&name_of(removed), PeerMessage::Replica(message.unwrap())));
        let is_true =
            world.history.memberships().contains(&world.node(victim).identity().membership);
        require!(is_true, MembersOnly, "it has taken up a membership that never was");
        Ok(())
    });
}
