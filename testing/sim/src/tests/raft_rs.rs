//! The pitfalls of using raft-rs as it comes, each of which the replica must avoid.
//!
//! Three more are elsewhere: a lost tail in `doubt`, random timeouts in `seeds`, and protobuf in `decoders`.

use std::cell::RefCell;
use std::rc::Rc;

use tidemark_core::PeerMessage;
use tidemark_log::Mode::Strict;

use super::scenario::{A_WHILE, LONG, heals};
use crate::agenda::TICK;
use crate::clients::RequestKind;
use crate::coverage::CoverageMark;
use crate::disks::DiskFault;
use crate::faults::{Fault, Stop};
use crate::network::Packet;
use crate::plan::Plan;
use crate::world::{Event, World};

/// The checks of every answer would catch the stale read.
#[test]
fn old_confirmations_never_let_a_deposed_leader_answer_a_read() {
    heals(&Plan::plain(Strict, 3), |world| {
        let [old, follower, _] = world.leader_first();
        let tape = Rc::new(RefCell::new(Vec::new()));
        let recorder = tape.clone();
        world.network.drop_if(move |from, to, message| {
            if to == old && matches!(message, PeerMessage::Replica(_)) {
                recorder.borrow_mut().push((from, message.clone()));
            }
            false
        });
        for _ in 0..4 {
            let read = world.request(old, RequestKind::Read);
            assert!(world.answer_to(read)?.is_ok());
            world.run_for(TICK)?;
        }
        world.network.remove_filter();
        world.isolate(&[old]);

        let mut read = None;
        for round in 0..40 {
            for (from, message) in tape.borrow().iter().cloned() {
                world.agenda.after(0, Event::Packet(Packet { from, to: old, sent_at: 0, message }));
            }
            world.run_for(2 * TICK)?;
            if round == 30 {
                world.write(follower, 1)?;
                read = Some(world.request(old, RequestKind::Read));
            }
        }
        assert!(world.node(old).is_leader(), "the old answers should have kept it in office");
        assert!(world.calls[read.expect("asked")].answer.is_none());
        Ok(())
    });
}

/// The replica's storage panics if raft-rs reads entries for anything but sending them.
#[test]
fn a_node_campaigns_without_reading_its_backlog() {
    heals(&Plan { recent_bytes_max: 0, ..Plan::plain(Strict, 3) }, |world| {
        world.write(0, 100)?;
        world.catch_up()?;
        world.hang_states(&[0, 1, 2], LONG)?;
        let reads = |world: &World| {
            [CoverageMark::OldEntriesRead, CoverageMark::Replayed]
                .map(|mark| world.coverage.count(mark))
        };
        let (before, samples) = (reads(world), world.coverage.count(CoverageMark::OneEntryRead));
        world.restart(&[0, 1, 2], Stop::Kill, &[])?;
        world.until("one leads", |it| {
            it.leader().is_some_and(|at| it.node(at).committed() == it.last(at))
        })?;
        // The second election is among nodes that know their backlog to be committed.
        world.run_for(4 * TICK)?;
        let [first, ..] = world.leader_first::<3>();
        world.isolate(&[first]);
        world.until("another leads", |it| it.leader().is_some_and(|it| it != first))?;
        assert_eq!(world.node(world.leader_first::<3>()[0]).applied().0, 0);
        assert_eq!(reads(world), before);
        // The former leader and each of the two others read one entry to compare.
        assert!(world.coverage.count(CoverageMark::OneEntryRead) <= samples + 4);
        Ok(())
    });
}

#[test]
fn a_leader_whose_state_stalls_takes_no_more_than_a_bounded_backlog() {
    heals(&Plan { recent_bytes_max: 0, ..Plan::plain(Strict, 3) }, |world| {
        let [leader, ..] = world.leader_first::<3>();
        world.hang_states(&[0, 1, 2], LONG)?;
        for _ in 0..200 {
            world.request(leader, RequestKind::Put);
            world.run_for(TICK / 2)?;
        }
        let (progress, limit) = (world.node(leader).progress(), world.plan.limits.unapplied_max);
        let backlog = progress.committed.0 - progress.applied.0;
        // It stops short of the limit only by giving way, before it hears that the others stall too.
        let least = if world.node(leader).is_leader() { limit - 2 } else { 0 };
        assert!((least..=limit + 2).contains(&backlog), "{progress:?}");
        Ok(())
    });
}

/// The log keeps no commit index at all.
#[test]
fn a_node_starts_with_its_state_ahead_of_any_commit_that_it_knows() {
    heals(&Plan { snapshot_entries: 1, ..Plan::plain(Strict, 3) }, |world| {
        world.write(0, 5)?;
        world.catch_up()?;
        let applied = world.history.last_committed();
        world.isolate(&[0]);
        world.restart(&[0], Stop::Clean, &[])?;
        assert_eq!(world.node(0).committed(), applied);
        world.restart(&[0], Stop::Kill, &[DiskFault::ListLost])?;
        assert_eq!(world.node(0).committed(), applied);
        Ok(())
    });
}

#[test]
fn followers_whose_disks_hang_still_answer_their_leader() {
    heals(&Plan::plain(Strict, 3), |world| {
        let [leader, second, third] = world.leader_first();
        for machine in [second, third] {
            world.inject(Fault::SlowDisk { machine, step: LONG, lasts: 2 * A_WHILE })?;
        }
        let (term, write) = (world.node(leader).term(), world.request(leader, RequestKind::Put));
        world.run_for(A_WHILE)?;
        let read = world.request(second, RequestKind::Read);
        assert!(world.answer_to(read)?.is_ok());
        assert!(world.calls[write].answer.is_none());
        assert_eq!((world.leader(), world.node(leader).term()), (Some(leader), term));
        Ok(())
    });
}
