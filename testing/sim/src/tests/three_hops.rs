//! A follower counts a commit itself, and so may acknowledge a write before its leader knows of it.

use std::cell::RefCell;
use std::rc::Rc;

use tidemark_core::{CALL_TICKS_MAX, Operation, PeerMessage};
use tidemark_log::Mode::{Relaxed, Strict};
use tidemark_log::Position;
use tidemark_mutant::Mutant;
use tidemark_replica::{Change, MessageKind, Pledge};

use super::doubt::catches;
use super::scenario::{A_WHILE, LONG, Scenario, heals, is_append, pledge};
use crate::agenda::TICK;
use crate::clients::RequestKind;
use crate::faults::{Fault, Stop};
use crate::machine::{Io, MachineSet};
use crate::network::{Packet, Uplink};
use crate::plan::Plan;
use crate::violation::{Checked, Promise, require};
use crate::world::{Event, World};

fn plan(voters: usize) -> Plan {
    Plan { segment_size: 64 << 10, spares: 1, ..Plan::plain(Strict, voters) }
}

fn is_kind(message: &PeerMessage, kinds: &[MessageKind]) -> bool {
    matches!(message, PeerMessage::Replica(message) if kinds.contains(&message.kind()))
}

/// Whether it tells how far its sender has synced or marked the log.
fn is_progress(message: &PeerMessage) -> bool {
    is_kind(message, &[MessageKind::Synced, MessageKind::AppendResponse])
}

impl World {
    fn has_synced(&self, machine: usize, entry: Position) -> bool {
        let disk = self.node(machine).identity().disk;
        self.history.record(entry).is_ok_and(|record| record.synced.contains(&disk))
    }

    /// Has the leader propose a write, and returns its position.
    fn propose(&mut self, leader: usize) -> Checked<Position> {
        let before = self.last(leader);
        self.request(leader, RequestKind::Put);
        self.until("the write is proposed", |it| it.last(leader) > before)?;
        Ok(self.last(leader))
    }

    /// The log neither writes, syncs nor marks anything for that long.
    fn hang_log(&mut self, machine: usize, ticks: u64) {
        let until = self.now() + ticks * TICK;
        self.machines[machine].io.hang(Io::Log, until);
        self.machines[machine].io.hang(Io::LogSync, until);
    }

    /// Lets a write get as far as the end of its first fsync on `machine`, whose disk then hangs.
    fn hang_once_synced(&mut self, machine: usize, entry: Position, ticks: u64) -> Checked {
        self.until("it has synced the entry", |it| it.has_synced(machine, entry))?;
        self.hang_log(machine, ticks);
        Ok(())
    }
}

/// `writer` acknowledges a write, of whose progress the leader hears nothing.
fn write_behind_the_leaders_back(world: &mut World, leader: usize, writer: usize) -> Checked {
    world.network.drop_if(move |_, to, message| to == leader && is_progress(message));
    world.write(writer, 1)?;
    assert!(world.node(leader).committed() < world.node(writer).committed());
    Ok(())
}

#[test]
fn a_follower_answers_its_client_with_nothing_but_the_append_from_its_leader() {
    heals(&plan(5), |world| {
        let [leader, follower, ..] = world.come_to_rest::<5>()?;
        let before = world.last(follower);
        let write = world.request(follower, RequestKind::Put);
        world.network.drop_if(move |from, to, message| {
            (from == leader && to == follower && !is_append(message))
                || (to == leader && is_progress(message))
        });
        world.until("the entry arrives", |it| it.last(follower) > before)?;
        world.network.drop_if(move |from, to, _| (from, to) == (leader, follower) || to == leader);
        world.run_for(TICK)?;
        let answer = &world.calls[write].answer;
        require!(matches!(answer, Some(Ok(_))), Liveness, "the write's answer is {answer:?}");
        assert_eq!(world.node(leader).committed(), before);
        Ok(())
    });
}

/// Every member and a learner are read from, and the write comes through a voter and the learner.
fn read_everywhere<const VOTERS: usize>(world: &mut World) -> Checked {
    let learner = world.add_learner()?;
    let voters = world.come_to_rest::<VOTERS>()?;
    for writer in [voters[1], learner] {
        // Only the writer hears the announcements.
        world.network.drop_if(move |_, to, message| to != writer && is_progress(message));
        world.write(writer, 1)?;
        assert!(world.node(voters[0]).committed() < world.node(writer).committed());
        let readers = voters.into_iter().chain([learner]);
        let reads: Vec<_> = readers.map(|it| world.request(it, RequestKind::Read)).collect();
        world.run_for(4 * TICK)?;
        world.network.remove_filter();
        for read in reads {
            assert!(world.answer_to(read)?.is_ok());
        }
    }
    Ok(())
}

#[test]
pub fn a_read_shows_a_write_that_only_a_follower_knows_to_be_committed() {
    let scenarios: [(usize, Scenario); 5] = [
        (3, read_everywhere::<3>),
        (4, read_everywhere::<4>),
        (5, read_everywhere::<5>),
        (6, read_everywhere::<6>),
        (7, read_everywhere::<7>),
    ];
    for (voters, scenario) in scenarios {
        catches(Mutant::ReadAtLeadersCommit, Promise::Linearizability, &plan(voters), scenario);
    }
}

#[test]
fn a_write_that_only_a_follower_knows_to_be_committed_outlives_a_change_of_leader() {
    let scenarios: [Scenario; 2] = [
        |world| {
            let [leader, writer, successor, ..] = world.come_to_rest::<5>()?;
            write_behind_the_leaders_back(world, leader, writer)?;
            world.network.remove_filter();
            world.call(leader, Operation::MoveLeader(world.node(successor).identity().disk));
            world.request(successor, RequestKind::Read);
            world.until("the successor leads", |it| it.node(successor).may_evaluate())
        },
        |world| {
            let [leader, writer, damaged, _, behind] = world.come_to_rest()?;
            world.isolate(&[behind]);
            write_behind_the_leaders_back(world, leader, writer)?;
            world.switch_off(&[leader, writer])?;
            world.damage_last_writes(&[damaged])?;
            world.network.heal();
            world.until("the three elect a leader", |it| it.leader().is_some())
        },
    ];
    for scenario in scenarios {
        heals(&plan(5), scenario);
    }
}

#[test]
pub fn a_voter_that_has_lost_an_entry_still_answers_for_having_announced_it() {
    catches(Mutant::ForgetAnnouncements, Promise::Linearizability, &plan(3), |world| {
        let [leader, writer, damaged] = world.come_to_rest()?;
        write_behind_the_leaders_back(world, leader, writer)?;
        world.network.drop_if(move |_, to, message| {
            (to == leader && is_progress(message)) || (to == damaged && is_append(message))
        });
        world.damage_last_writes(&[damaged])?;
        // It is asked before it has been given a target, and after.
        for _ in 0..20 {
            world.request(leader, RequestKind::Read);
            world.request(damaged, RequestKind::Read);
            world.run_for(TICK)?;
        }
        Ok(())
    });
}

/// The third voter may have synced the entry too, so the read has to wait for a commit that the hung
/// disk holds up.
#[test]
fn a_read_that_waits_for_an_entry_which_cannot_commit_ends_at_its_deadline() {
    heals(&plan(3), |world| {
        let [leader, hung, absent] = world.come_to_rest()?;
        world.isolate(&[absent]);
        let entry = world.propose(leader)?;
        world.hang_once_synced(hung, entry, 3 * CALL_TICKS_MAX)?;
        world.run_for(TICK)?;
        assert!(world.node(leader).committed() < entry);
        let read = world.request(leader, RequestKind::Read);
        world.run_for((CALL_TICKS_MAX + 4) * TICK)?;
        require!(world.calls[read].answer.is_some(), Liveness, "the read has no answer");
        Ok(())
    });
}

/// A read reaches `reader` as soon as that has synced the last write, and no other write follows. It
/// must be answered although no heartbeat, status or forward gets through from then on.
fn read_behind_a_lone_write(world: &mut World, leader: usize, reader: usize) -> Checked {
    let entry = world.propose(leader)?;
    world.until("the reader has the entry", |it| {
        it.has_synced(reader, entry) || (it.plan.mode == Relaxed && it.last(reader) == entry)
    })?;
    world.network.drop_if(move |from, _, message| {
        let periodic = [MessageKind::Heartbeat, MessageKind::Status];
        from == leader
            && (is_kind(message, &periodic) || matches!(message, PeerMessage::Answer { .. }))
    });
    let read = world.request(reader, RequestKind::Read);
    world.run_for(4 * TICK)?;
    let answer = &world.calls[read].answer;
    require!(matches!(answer, Some(Ok(_))), Liveness, "the read's answer is {answer:?}");
    Ok(())
}

#[test]
fn a_read_on_a_follower_that_cannot_count_a_commit_does_not_wait_for_a_heartbeat() {
    let scenarios: [Scenario; 3] = [
        |world| {
            let [leader, reader, _, absent @ ..] = world.come_to_rest::<5>()?;
            world.switch_off(&absent)?;
            world.run_for(30 * TICK)?;
            read_behind_a_lone_write(world, leader, reader)
        },
        // The leader takes all five for healthy.
        |world| {
            let [leader, reader, _, slow @ ..] = world.come_to_rest::<5>()?;
            for machine in slow {
                world.hang_log(machine, 10);
            }
            read_behind_a_lone_write(world, leader, reader)
        },
        // The leader commits early, and cannot know that the reader hears too few announcements.
        |world| {
            let [leader, reader, _, unheard @ ..] = world.come_to_rest::<5>()?;
            world.network.cut(MachineSet::of(unheard), MachineSet::of([reader]), LONG);
            world.run_for(30 * TICK)?;
            read_behind_a_lone_write(world, leader, reader)
        },
    ];
    for mode in [Strict, Relaxed] {
        for scenario in scenarios {
            heals(&Plan { mode, ..plan(5) }, scenario);
        }
    }
}

/// Writes overlap, because every append takes ten times as long as the gap between two of them.
#[test]
fn while_writes_flow_a_commit_costs_no_message_of_its_own() {
    heals(&plan(5), |world| {
        let [leader, followers @ ..] = world.come_to_rest::<5>()?;
        world.network.set_uplink(leader, Uplink { delay: TICK / 10, ..Uplink::default() });
        world.network.drop_if(move |_, _, message| {
            let has_entries =
                matches!(message, PeerMessage::Replica(it) if it.last_entry().is_some());
            assert!(has_entries || !is_append(message), "an append is empty");
            // raft-rs answers these with an append, which may be empty.
            is_kind(message, &[MessageKind::HeartbeatResponse])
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

#[test]
pub fn announcements_do_not_count_for_the_next_leaders_entries() {
    catches(Mutant::CountEarlierTerms, Promise::Majority, &plan(5), |world| {
        let [old, holder, rest @ ..] = world.come_to_rest::<5>()?;
        world.network.drop_if(move |_, to, message| to != holder && is_append(message));
        for _ in 0..3 {
            world.propose(old)?;
        }
        world.run_for(TICK)?;
        world.isolate(&[old, holder]);
        // Only one follower gets the next leader's entries.
        world.network.drop_if(move |from, to, message| {
            is_append(message) && to != if from == rest[0] { rest[1] } else { rest[0] }
        });
        world.until("another leads", |it| it.leader().is_some_and(|leader| leader != old))?;
        world.run_for(5 * TICK)
    });
}

#[test]
pub fn announcements_are_not_counted_with_the_voters_of_a_later_term() {
    catches(Mutant::CountWithLaterVoters, Promise::Durability, &plan(7), |world| {
        let [old, stale, holder, others @ ..] = world.come_to_rest::<7>()?;
        world.isolate(&[old, stale, holder]);
        let delayed = Rc::new(RefCell::new(Vec::new()));
        let recorder = delayed.clone();
        world.network.drop_if(move |from, to, message| {
            let is_delayed = to == stale && matches!(pledge(message), Pledge::Synced(..));
            if is_delayed {
                let message = message.clone();
                recorder.borrow_mut().push(Packet { from, to, sent_at: 0, message });
            }
            is_delayed
        });
        world.propose(old)?;
        world.until("another leads", |it| it.leader().is_some_and(|leader| leader != old))?;
        world.write(others[0], 1)?;

        // The stale follower hears only statuses, which do not move it to the later term.
        world.network.drop_if(move |from, to, message| {
            (from == stale || to == stale) && pledge(message) != Pledge::Nothing
        });
        world.isolate_only(&[]);
        world.run_for(20 * TICK)?;
        world.call(old, Operation::MoveLeader(world.node(old).identity().disk));
        world.until("the old leader leads again", |it| it.node(old).may_evaluate())?;
        for machine in others {
            let disk = world.node(machine).identity().disk;
            let removal = world.call(old, Operation::Change(Change::Remove(disk)));
            world.answer_to(removal)?.expect("a majority is left");
        }
        world.until("it hears of that", |it| {
            it.node(stale).identity().membership.members.len() == 3
        })?;
        for packet in delayed.take() {
            world.agenda.after(1, Event::Packet(packet));
        }
        world.run_for(TICK)
    });
}

#[test]
pub fn a_voter_announces_nothing_under_an_unsaved_membership() {
    catches(Mutant::AnnounceBeforeSave, Promise::Durability, &plan(4), |world| {
        let [leader, first, second, removed] = world.come_to_rest()?;
        world.isolate(&[removed]);
        // The removal cannot commit until the leader's disk returns, and a write follows it.
        world.hang_syncs(&[leader], 6 * TICK)?;
        world.call(leader, Operation::Change(Change::Remove(world.node(removed).identity().disk)));
        world.run_for(2 * TICK)?;
        world.network.drop_if(move |_, to, message| to == second && is_append(message));
        let entry = world.propose(leader)?;
        world.hang_once_synced(first, entry, 20)?;
        world.network.remove_filter();
        world.hang_once_synced(second, entry, 20)?;
        // Both adopt the removal now, and neither can save it.
        world.run_for(10 * TICK)?;
        world.switch_off(&[leader])?;
        world.damage_last_writes(&[first, second])?;
        world.isolate_only(&[]);
        world.run_for(A_WHILE)
    });
}

#[test]
pub fn a_learner_that_has_missed_its_promotion_counts_nothing_after_it() {
    catches(Mutant::CountPastMembership, Promise::Durability, &plan(3), |world| {
        let learner = world.add_learner()?;
        let [leader, first, second] = world.come_to_rest()?;
        // The learner gets the promotion and a write before either commits, and stores neither.
        world.hang_log(learner, 40);
        world.hang_syncs(&[first, second], 4 * TICK)?;
        world.inject(Fault::Promote { machine: learner })?;
        world.run_for(TICK)?;
        world.network.drop_if(move |_, to, message| to != learner && is_append(message));
        let entry = world.propose(leader)?;
        world.until("the learner has the write", |it| it.last(learner) == entry)?;

        // It now hears only announcements of the write, which the others get once they have adopted
        // the promotion.
        let withhold_from = |world: &mut World, voters: Vec<usize>| {
            world.network.drop_if(move |_, to, message| {
                (to == learner && pledge(message) != Pledge::Synced(entry.term, entry))
                    || (voters.contains(&to) && is_append(message))
            });
        };
        withhold_from(world, vec![first, second]);
        world.until("they adopt it", |it| {
            [first, second]
                .iter()
                .all(|at| it.node(*at).identity().membership.voters().count() == 4)
        })?;
        world.run_for(TICK)?;
        withhold_from(world, vec![second]);
        world.hang_once_synced(first, entry, 20)?;
        withhold_from(world, vec![]);
        world.hang_once_synced(second, entry, 20)?;
        world.run_for(TICK)?;

        world.switch_off(&[leader])?;
        world.inject(Fault::Stop { machine: learner, how: Stop::PowerLoss, down: TICK })?;
        world.damage_last_writes(&[first, second])?;
        world.network.remove_filter();
        world.run_for(A_WHILE)
    });
}
