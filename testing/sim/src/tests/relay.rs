//! Scenarios in which followers pass the leader's entries on to each other.

use std::cell::RefCell;
use std::rc::Rc;

use tidemark_core::PeerMessage;
use tidemark_log::Mode::Strict;
use tidemark_mutant::Mutant;
use tidemark_replica::RelayPolicy;

use super::doubt::catches;
use super::scenario::{A_WHILE, heals, is_append};
use crate::agenda::TICK;
use crate::clients::RequestKind;
use crate::plan::Plan;
use crate::violation::{Checked, Promise, require};
use crate::world::World;

fn relaying(members: usize) -> Plan {
    Plan { relay: RelayPolicy::Always, ..Plan::plain(Strict, members) }
}

fn has_entries(message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::Replica(message) if message.last_entry().is_some())
}

/// Makes one write, and returns the sender and the receiver of each append that carried entries.
/// The network reorders appends, so what is sent again after a refusal is left out.
fn links_used_by_a_write(world: &mut World, leader: usize) -> Checked<Vec<(usize, usize)>> {
    world.run_for(A_WHILE)?;
    let links = Rc::new(RefCell::new(Vec::new()));
    let (seen, refusers) = (links.clone(), RefCell::new(Vec::new()));
    world.network.drop_if(move |from, to, message| {
        if matches!(message, PeerMessage::Replica(it) if it.to_string().ends_with("refused")) {
            refusers.borrow_mut().push(from);
        } else if has_entries(message) && !refusers.borrow().contains(&to) {
            seen.borrow_mut().push((from, to));
        }
        false
    });
    world.write(leader, 1)?;
    world.catch_up()?;
    Ok(links.take())
}

#[test]
fn the_leader_of_five_sends_an_entry_twice_and_its_followers_send_it_twice() {
    heals(&relaying(5), |world| {
        let [leader, ..] = world.leader_first::<5>();
        let links = links_used_by_a_write(world, leader)?;
        let direct = links.iter().filter(|(from, _)| *from == leader).count();
        require!((direct, links.len()) == (2, 4), Liveness, "the entry took {links:?}");
        Ok(())
    });
}

#[test]
pub fn followers_that_cannot_reach_each_other_are_sent_their_entries_directly() {
    catches(Mutant::KeepFailedRelay, Promise::Liveness, &relaying(5), |world| {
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

/// With the mutant, the recipient is given an entry of a term that it has never heard of.
#[test]
pub fn a_late_request_does_not_relay_the_entry_of_a_later_leader() {
    catches(Mutant::RelayAnyEntries, Promise::NoCrash, &relaying(5), |world| {
        let [leader, ..] = world.leader_first::<5>();
        let links = links_used_by_a_write(world, leader)?;
        let &(relay, recipient) = links.iter().find(|it| it.0 != leader).expect("it relays");

        // The leader's next request to the relay is delayed, and all its other messages are lost.
        let delayed = Rc::new(RefCell::new(Vec::new()));
        let held = delayed.clone();
        world.network.drop_if(move |from, to, message| {
            if (from, to) == (leader, relay) && is_append(message) && !has_entries(message) {
                held.borrow_mut().push(message.clone());
            }
            from == leader
        });
        world.request(leader, RequestKind::Put);
        world.run_for(TICK)?;
        world.isolate(&[leader]);
        world.isolate(&[recipient]);
        let former_term = world.last(leader).term;
        world.until("the relay follows a new leader", |it| it.last(relay).term > former_term)?;

        let requests = delayed.take();
        world.network.end_partitions();
        world.network.drop_if(move |from, to, message| {
            to == recipient && !(from == relay && is_append(message))
        });
        for request in requests {
            world.send(leader, relay, request)?;
        }
        world.run_for(2 * TICK)
    });
}
