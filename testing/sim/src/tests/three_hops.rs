//! A follower counts a commit itself, and so may acknowledge a write before its leader knows of it.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use tidemark_core::{Operation, PeerMessage, SMALL_REPLY_BYTES_MAX};
use tidemark_kv::Request;
use tidemark_log::Mode::{Relaxed, Strict};
use tidemark_mutant::Mutant;
use tidemark_replica::Change;
use tidemark_replica::MessageKind::{
    self, Append, AppendResponse, Confirmed, Heartbeat, Shared, Status,
};

use super::doubt::catches;
use super::scenario::{A_WHILE, Scenario, heals, is_append};
use super::seeds::threads;
use crate::agenda::TICK;
use crate::clients::{CallId, RequestKind};
use crate::disks::{Damage, DiskFault};
use crate::faults::{Fault, STANDSTILL, Stop};
use crate::network::Packet;
use crate::plan::{FIRST_LATE_ACK_SEED, Plan};
use crate::soak::Soak;
use crate::violation::{Checked, Promise, require};
use crate::world::{Event, World};

fn plan(voters: usize) -> Plan {
    Plan { segment_size: 64 << 10, spares: 1, ..Plan::plain(Strict, voters) }
}

fn is_kind(message: &PeerMessage, kinds: &[MessageKind]) -> bool {
    matches!(message, PeerMessage::Replica(message) if kinds.contains(&message.kind()))
}

/// From now on the leader hears no acknowledgement, so it commits nothing.
fn withhold_acks(world: &mut World, leader: usize) {
    world
        .network
        .drop_if(move |_, to, message| to == leader && is_kind(message, &[AppendResponse]));
}

/// A forwarded write makes the leader ask its followers to share their acknowledgements.
fn begin_counting(world: &mut World, follower: usize) -> Checked {
    world.write(follower, 1)?;
    world.run_for(4 * TICK)
}

/// `writer` acknowledges a write, of whose progress the leader hears nothing.
fn write_behind_the_leaders_back(world: &mut World, leader: usize, writer: usize) -> Checked {
    begin_counting(world, writer)?;
    withhold_acks(world, leader);
    let write = world.request(writer, RequestKind::Put);
    require_answer(world, write, 4)?;
    assert!(world.node(leader).committed() < world.node(writer).committed());
    Ok(())
}

/// Returns as soon as the call has succeeded, which must be within that many ticks.
fn require_answer(world: &mut World, call: CallId, ticks: u64) -> Checked {
    let deadline = world.now() + ticks * TICK;
    world.until("it is answered", |it| it.calls[call].answer.is_some() || it.now() > deadline)?;
    let answer = &world.calls[call].answer;
    require!(matches!(answer, Some(Ok(_))), Liveness, "the answer to call {call} is {answer:?}");
    Ok(())
}

/// Every member and a learner are read from, both before and after the leader hears the acknowledgements.
fn read_everywhere<const VOTERS: usize>(world: &mut World) -> Checked {
    let learner = world.add_learner()?;
    let voters = world.come_to_rest::<VOTERS>()?;
    for writer in [voters[1], voters[VOTERS - 1]] {
        write_behind_the_leaders_back(world, voters[0], writer)?;
        let readers = voters.into_iter().chain([learner]);
        let reads: Vec<_> = readers.map(|it| world.request(it, RequestKind::Read)).collect();
        let local = world.request(writer, RequestKind::ReadLocally);
        world.run_for(4 * TICK)?;
        world.network.remove_filter();
        for read in reads.into_iter().chain([local]) {
            assert!(world.answer_to(read)?.is_ok());
        }
    }
    Ok(())
}

#[test]
pub fn a_read_shows_a_write_that_only_a_follower_knows_to_be_committed() {
    let scenarios: [(Plan, Scenario); 4] = [
        (plan(3), read_everywhere::<3>),
        (plan(4), read_everywhere::<4>),
        (plan(5), read_everywhere::<5>),
        (Plan { mode: Relaxed, ..plan(5) }, read_everywhere::<5>),
    ];
    for (plan, scenario) in scenarios {
        catches(Mutant::ReadAtLeadersCommit, Promise::Linearizability, &plan, scenario);
    }
}

#[test]
fn a_write_takes_three_hops_while_one_of_five_is_down() {
    heals(&plan(5), |world| {
        let [leader, writer, _, _, absent @ ..] = world.come_to_rest::<5>()?;
        world.switch_off(&absent)?;
        world.run_for(30 * TICK)?;
        write_behind_the_leaders_back(world, leader, writer)
    });
}

/// Only the voter that has restarted confirms the leader's reads. It gets no entry again.
fn read_with_a_restarted_voter(world: &mut World, faults: &[DiskFault]) -> Checked {
    let [leader, writer, restarted] = world.come_to_rest()?;
    write_behind_the_leaders_back(world, leader, writer)?;
    world.network.drop_if(move |from, to, message| {
        (to == leader && is_kind(message, &[AppendResponse]))
            || (from == writer && is_kind(message, &[Confirmed]))
            || (to == restarted && is_kind(message, &[Append]))
    });
    world.restart(&[restarted], Stop::Kill, faults)?;
    for _ in 0..20 {
        world.request(leader, RequestKind::Read);
        world.request(restarted, RequestKind::Read);
        world.run_for(TICK)?;
    }
    Ok(())
}

#[test]
pub fn a_voter_still_answers_for_what_it_shared_before_a_restart() {
    catches(Mutant::ForgetSharesAtRestart, Promise::Linearizability, &plan(3), |world| {
        read_with_a_restarted_voter(world, &[])
    });
    catches(Mutant::ForgetSharesInDoubt, Promise::Linearizability, &plan(3), |world| {
        read_with_a_restarted_voter(world, &[DiskFault::Tail(Damage::Flipped, 1)])
    });
}

#[test]
fn reads_are_served_while_only_the_leader_and_one_follower_can_sync() {
    heals(&plan(5), |world| {
        let [leader, follower, hung @ ..] = world.come_to_rest::<5>()?;
        begin_counting(world, follower)?;
        world.hang_syncs(&hung, 20 * TICK)?;
        world.request(follower, RequestKind::Put);
        world.run_for(TICK)?;
        for machine in [leader, follower, hung[0]] {
            let read = world.request(machine, RequestKind::Read);
            require_answer(world, read, 2)?;
        }
        Ok(())
    });
}

#[test]
pub fn a_follower_counts_nothing_past_a_change_of_membership() {
    catches(Mutant::CountPastMembership, Promise::Linearizability, &plan(5), |world| {
        let [leader, writer, _, removed, behind] = world.come_to_rest()?;
        begin_counting(world, writer)?;
        let delayed = Rc::new(RefCell::new(Vec::new()));
        let recorder = delayed.clone();
        world.network.drop_if(move |from, to, message| {
            let is_delayed = to == leader && is_kind(message, &[AppendResponse]);
            let packet = || Packet { from, to, sent_at: 0, message: message.clone() };
            recorder.borrow_mut().extend(is_delayed.then(packet));
            is_delayed || is_kind(message, &[Shared])
        });
        world.call(leader, Operation::Change(Change::Remove(world.node(removed).identity().disk)));
        world.run_for(TICK)?;
        let change = world.last(leader);
        world.network.drop_if(move |_, to, message| {
            (to == leader && is_kind(message, &[AppendResponse]))
                || (to == behind && is_append(message))
        });
        world.request(writer, RequestKind::Put);
        world.run_for(TICK)?;
        // The leader now hears that the change is held, but not that the write is.
        for packet in delayed.take() {
            world.agenda.after(1, Event::Packet(packet));
        }
        world.until("it commits", |it| it.node(leader).committed() == change)?;
        world.request(leader, RequestKind::Read);
        world.run_for(2 * TICK)
    });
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
            let [leader, writer, damaged, _, behind] = world.come_to_rest::<5>()?;
            world.isolate(&[behind]);
            world.run_for(30 * TICK)?;
            write_behind_the_leaders_back(world, leader, writer)?;
            world.switch_off(&[leader, writer])?;
            world.damage_last_writes(&[damaged])?;
            world.network.heal();
            world.run_for(A_WHILE)
        },
    ];
    for scenario in scenarios {
        heals(&plan(5), scenario);
    }
}

#[test]
pub fn old_acknowledgements_are_not_counted_with_the_voters_of_a_later_term() {
    catches(Mutant::CountWithLaterVoters, Promise::Durability, &plan(7), |world| {
        let [old, stale, holder, others @ ..] = world.come_to_rest::<7>()?;
        begin_counting(world, stale)?;
        world.isolate(&[old, stale, holder]);
        world.request(stale, RequestKind::Put);
        world.until("another leads", |it| it.leader().is_some_and(|leader| leader != old))?;
        world.write(others[0], 1)?;

        // The stale follower hears only statuses, which do not move it to the later term.
        world.network.drop_if(move |from, to, message| {
            (from == stale || to == stale) && !is_kind(message, &[Status])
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
        world.run_for(TICK)
    });
}

#[test]
pub fn a_follower_does_not_count_what_a_suspended_leader_gives_up() {
    let scenario: Scenario = |world| {
        let [leader, writer, behind] = world.come_to_rest()?;
        begin_counting(world, writer)?;
        world.inject(Fault::Backup { machine: writer })?;
        world.isolate(&[behind]);
        withhold_acks(world, leader);
        world.request(writer, RequestKind::Put);
        world.run_for(2 * TICK)?;
        world.inject(Fault::Suspend { machine: leader, lasts: STANDSTILL })?;
        world.switch_off(&[writer])?;
        world.isolate_only(&[]);
        world.network.remove_filter();
        world.run_for(STANDSTILL + A_WHILE)?;
        world.roll_back(&[writer])?;
        world.run_for(A_WHILE)
    };
    catches(Mutant::CountLeadersCopy, Promise::Durability, &plan(3), scenario);
}

#[test]
fn a_cluster_goes_on_after_a_suspended_leader_has_given_up_what_a_follower_counted() {
    heals(&plan(3), |world| {
        let [leader, writer, _] = world.come_to_rest()?;
        write_behind_the_leaders_back(world, leader, writer)?;
        world.inject(Fault::Suspend { machine: leader, lasts: STANDSTILL })?;
        world.network.remove_filter();
        world.run_for(STANDSTILL + A_WHILE)?;
        world.write(leader, 1)
    });
}

/// Claims go on until every slot is taken. A put follows each, as under load.
#[test]
fn a_lost_claim_takes_three_hops_too() {
    heals(&plan(5), |world| {
        let [leader, follower, ..] = world.come_to_rest::<5>()?;
        let mut lost = 0;
        while lost < 3 {
            begin_counting(world, follower)?;
            let before = world.last(leader).index;
            world.network.drop_if(move |_, to, message| {
                let is_usual_answer = matches!(message, PeerMessage::Answer { .. });
                is_usual_answer || (to == leader && is_kind(message, &[AppendResponse]))
            });
            let claim = world.request(follower, RequestKind::Claim);
            world.run_for(TICK / 2)?;
            world.request(leader, RequestKind::Put);
            require_answer(world, claim, 3)?;
            world.network.remove_filter();
            world.catch_up()?;
            world.run_for(4 * TICK)?;
            lost += usize::from(world.last(leader).index == before + 1);
        }
        Ok(())
    });
}

/// Claims the only slot, which is taken, and reads it so often. Returns the size of each answer that is sent.
fn answers_to_lost_claim(world: &mut World, reads: usize) -> Checked<Vec<usize>> {
    let [leader, follower, ..] = world.come_to_rest::<5>()?;
    begin_counting(world, follower)?;
    let id = world.calls.next_id();
    let claim = world.clients.draw_request(RequestKind::Claim, id, &mut world.rng);
    let Request::Txn(mut claim) = claim else { unreachable!("a claim is a transaction") };
    claim.failure = vec![claim.failure[0].clone(); reads];
    let sizes = Rc::new(RefCell::new(Vec::new()));
    let noted = Rc::clone(&sizes);
    world.network.drop_if(move |_, _, message| {
        noted.borrow_mut().extend(message.is_answer().then(|| message.weight()));
        false
    });
    let claim = world.call(follower, Operation::Kv(Arc::new(Request::Txn(claim))));
    world.run_for(TICK / 2)?;
    world.request(leader, RequestKind::Put);
    require_answer(world, claim, 10)?;
    world.run_for(4 * TICK)?;
    Ok(sizes.take())
}

#[test]
fn only_an_answer_that_needs_no_reserved_memory_is_sent_twice() {
    heals(&Plan { keys: 1, ..plan(5) }, |world| {
        assert_eq!(answers_to_lost_claim(world, 1)?.len(), 2);
        let sizes = answers_to_lost_claim(world, 128)?;
        assert!(matches!(sizes[..], [size] if size > SMALL_REPLY_BYTES_MAX), "{sizes:?}");
        Ok(())
    });
}

/// The reader gets no heartbeat or status, cannot pass its read on, and no other write follows.
fn read_behind_a_lone_write(world: &mut World, [leader, writer, reader]: [usize; 3]) -> Checked {
    write_behind_the_leaders_back(world, leader, writer)?;
    let read = world.request(reader, RequestKind::Read);
    world.network.drop_if(move |from, to, message| {
        let is_other_news = is_kind(message, &[Heartbeat, Status, Shared]);
        (to == reader && is_other_news)
            || (from == reader && matches!(message, PeerMessage::Forward { .. }))
    });
    // The others acknowledge again when they are next sent an append.
    world.until("the leader commits", |it| it.node(leader).committed() == it.last(leader))?;
    require_answer(world, read, 1)
}

#[test]
fn a_read_on_a_learner_does_not_wait_for_a_heartbeat() {
    heals(&plan(3), |world| {
        let learner = world.add_learner()?;
        let [leader, writer, _] = world.come_to_rest()?;
        read_behind_a_lone_write(world, [leader, writer, learner])
    });
}

#[test]
fn writes_at_the_leader_are_not_shared() {
    heals(&plan(5), |world| {
        let [leader, ..] = world.come_to_rest::<5>()?;
        world.run_for(2 * A_WHILE)?;
        world.network.drop_if(|_, _, message| {
            assert!(!is_kind(message, &[Shared]));
            false
        });
        world.write(leader, 20)?;
        world.network.remove_filter();
        Ok(())
    });
}

#[test]
fn random_runs_with_late_acknowledgements_keep_every_promise() {
    let run = |mutant| {
        Soak::run(FIRST_LATE_ACK_SEED..FIRST_LATE_ACK_SEED + 500, mutant, threads(), 1, |_| {})
    };
    let failures = run(None).failures;
    assert!(failures.is_empty(), "replay with `tidemark-sim --seed`: {failures:#?}");
    for mutant in [Mutant::ReadAtLeadersCommit, Mutant::CountLeadersCopy] {
        if tidemark_mutant::ENABLED {
            assert!(!run(Some(mutant)).failures.is_empty(), "no seed catches {mutant:?}");
        }
    }
}

/// The leader sees just what it would if it had been restored with its memory, and this write took the index of a lost one.
#[test]
fn a_relaxed_leader_keeps_or_reports_a_write_that_only_its_followers_knew_to_be_committed() {
    heals(&super::doubt::lazy(3), |world| {
        let [leader, followers @ ..] = world.come_to_rest::<3>()?;
        write_behind_the_leaders_back(world, leader, followers[0])?;
        let acknowledged = world.node(followers[0]).committed();
        world.restart(&followers, Stop::PowerLoss, &[])?;
        world.network.remove_filter();
        world.await_service(followers[0])?;
        let is_reported =
            world.node(leader).identity().losses.covering(acknowledged.index).is_some();
        let is_kept = world.history.is_committed(acknowledged);
        require!(is_kept || is_reported, Voids, "it was given up, and is not reported");
        Ok(())
    });
}

/// The followers commit the leader's own client's write, and lose it before the leader has heard of that.
#[test]
pub fn a_relaxed_leader_does_not_repeat_a_write_that_it_has_given_up() {
    let plan = super::doubt::lazy(3);
    catches(Mutant::RepeatGivenUpProposals, Promise::Linearizability, &plan, |world| {
        let [leader, followers @ ..] = world.come_to_rest::<3>()?;
        write_behind_the_leaders_back(world, leader, followers[0])?;
        world.request(leader, RequestKind::Put);
        world.run_for(2 * TICK)?;
        world.restart(&followers, Stop::PowerLoss, &[])?;
        world.network.remove_filter();
        world.run_for(A_WHILE)
    });
}
