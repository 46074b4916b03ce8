//! A disk goes back in time, and what shows it is a late message, another voter's log or its own state.

use std::cell::RefCell;
use std::rc::Rc;

use tidemark_core::{Input, Operation, PeerMessage};
use tidemark_disk::Restore;
use tidemark_log::Index;
use tidemark_log::Mode::Strict;
use tidemark_mutant::Mutant;
use tidemark_replica::{MessageKind, Replica, Space, Waiting};

use super::doubt::{catches, catches_without_meetings, lazy};
use super::recovery::new_cluster;
use super::scenario::{A_WHILE, CAUGHT, LONG, Scenario, breaks, heals, is_append};
use super::undetectable::{witness_returns, witness_returns_after};
use crate::agenda::TICK;
use crate::checks::votes::VoteChecker;
use crate::clients::RequestKind;
use crate::coverage::CoverageMark;
use crate::disks::{Damage, DiskFault};
use crate::faults::{Fault, STANDSTILL, Stop};
use crate::machine::{Io, MachineSet, name_of};
use crate::network::Packet;
use crate::plan::Plan;
use crate::recovery::adopt;
use crate::violation::{Checked, Promise, require};
use crate::world::{Event, World};

pub fn kind(message: &PeerMessage) -> Option<MessageKind> {
    if let PeerMessage::Replica(it) = message { Some(it.kind()) } else { None }
}

#[test]
pub fn a_vote_does_not_outlive_the_rollback_of_its_disk() {
    super::doubt::catches_in_old_protocol(
        Mutant::NoRecount,
        Promise::Durability,
        &Plan::plain(Strict, 5),
        |world| {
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
            let is_quiet = move |to, it: &PeerMessage| {
                to == candidate || kind(it) == Some(MessageKind::PreVote)
            };
            world.network.drop_if(move |_, to, it| is_quiet(to, it));
            world.roll_back(&[old])?;
            world.until("it is confirmed", |it| it.node(old).identity().doubt.is_confirmed())?;
            world
                .network
                .drop_if(move |_, to, it| is_quiet(to, it) || (to == last && is_append(it)));
            world.write(leader, 1)?;

            // The last voter loses the leader, and the request for its vote arrives.
            world
                .network
                .drop_if(move |from, to, it| is_quiet(to, it) || (from, to) == (leader, last));
            world.run_for(wakes_at.saturating_sub(world.now() + TICK))?;
            world.break_connection(last, leader);
            world
                .network
                .drop_if(move |from, to, _| from == leader || (from, to) == (old, candidate));
            let message = request.take().expect("it has campaigned");
            let packet = Packet { from: candidate, to: last, sent_at: world.now(), message };
            world.agenda.after(1, Event::Packet(packet));
            world.run_for(A_WHILE)
        },
    );
}

/// The third holder has yet to save what it witnessed. But its status shows a longer log than the candidate's.
#[test]
pub fn two_rolled_back_disks_lose_no_write_while_its_third_holder_is_up() {
    catches(Mutant::IgnoreLongerVoter, Promise::Durability, &Plan::plain(Strict, 5), |world| {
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

/// Saving its own vote takes the third holder longer than an election timeout.
#[test]
fn two_rolled_back_disks_lose_no_write_while_its_third_holder_is_slow() {
    heals(&Plan::plain(Strict, 5), |world| {
        let all @ [leader, first, second, behind @ ..] = world.come_to_rest::<5>()?;
        world.isolate(&behind);
        world.back_up(&[first, second])?;
        world.write(leader, 3)?;
        world.switch_off(&all)?;
        world.isolate_only(&[]);
        world.restart(&[leader, behind[0], behind[1]], Stop::PowerLoss, &[])?;
        world.run_for(A_WHILE)?;
        world.inject(Fault::SlowDisk { machine: leader, step: 60 * TICK, lasts: A_WHILE })?;
        world.roll_back_unspared(&[first, second])?;
        world.run_for(4 * A_WHILE)
    });
}

/// The old leader has the longest log, and reaches only the one voter that the other three could elect.
#[test]
fn a_longer_log_that_cannot_win_is_named_and_holds_up_an_election_until_it_is_stopped() {
    heals(&Plan::plain(Strict, 5), |world| {
        let all @ [longest, next, rest @ ..] = world.come_to_rest::<5>()?;
        world.isolate(&rest);
        world.request(longest, RequestKind::Put);
        world.run_for(3 * TICK)?;
        world.isolate(&[longest]);
        world.request(longest, RequestKind::Put);
        world.run_for(3 * TICK)?;
        world.switch_off(&all)?;
        world.isolate_only(&[]);
        let (one, three) = (MachineSet::of([longest]), MachineSet::of(rest));
        world.network.cut(one, three, LONG);
        world.network.cut(three, one, LONG);
        // It passes on no entries, as if it could not read them.
        world.network.drop_if(move |from, _, it| {
            from == longest && kind(it) == Some(MessageKind::Extension)
        });
        world.restart(&all, Stop::PowerLoss, &[])?;
        world.run_for(10 * A_WHILE)?;
        assert_eq!(world.node(next).waiting(), Some(Waiting::LongerLog(name_of(longest))));
        world.switch_off(&[longest])?;
        world.await_service(next)
    });
}

#[test]
fn two_rolled_back_disks_lose_no_write_however_long_the_log_of_its_third_holder_hangs() {
    heals(&Plan::plain(Strict, 5), |world| {
        let all @ [leader, first, second, behind @ ..] = world.come_to_rest::<5>()?;
        world.isolate(&behind);
        world.back_up(&[first, second])?;
        world.write(leader, 3)?;
        world.switch_off(&all)?;
        world.isolate_only(&[]);
        world.restart(&[leader, behind[0], behind[1]], Stop::PowerLoss, &[])?;
        world.run_for(A_WHILE)?;
        let until = world.now() + 10 * A_WHILE;
        world.machines[leader].io.hang(Io::Log, until);
        world.roll_back_unspared(&[first, second])?;
        world.run_for(12 * A_WHILE)
    });
}

#[test]
fn a_witness_halts_within_the_terms_that_the_leader_remembers() {
    (0..4).try_for_each(|seed| witness_returns_after(A_WHILE, 40, seed)).unwrap();
}

#[test]
fn a_witness_halts_after_more_terms_than_a_leader_once_remembered() {
    (0..4).try_for_each(|seed| witness_returns_after(A_WHILE, 140, seed)).unwrap();
}

#[test]
pub fn a_witness_halts_beyond_the_terms_that_the_leader_remembers() {
    tidemark_mutant::beside(Mutant::KeepNoRoundSamples, || {
        witness_returns_after(A_WHILE, 1030, 0).unwrap();
        if tidemark_mutant::ENABLED {
            let _activation = tidemark_mutant::activate(Some(Mutant::TrustForgottenTerms));
            // With some seeds, the rows show the fork too.
            let run = |seed| Some((seed, witness_returns_after(A_WHILE, 1030, seed).err()?));
            let (seed, loss) = (0..8).find_map(run).expect("the mutant loses a write");
            assert_eq!(loss.promise, Promise::Durability);
            let _sound = tidemark_mutant::activate(None);
            witness_returns_after(A_WHILE, 1030, seed).unwrap();
            CAUGHT.with_borrow_mut(|caught| caught.push(Mutant::TrustForgottenTerms));
        }
    });
}

#[test]
pub fn a_witness_that_has_lost_its_state_fetches_none_before_it_has_heard_the_leader() {
    let run = || {
        witness_returns(A_WHILE, 40, 0, |world, witness| {
            let leader = world.leader().expect("the two serve");
            world.network.drop_if(move |from, to, _| {
                [from, to].contains(&leader) && [from, to].contains(&witness)
            });
            world.restart(&[witness], Stop::PowerLoss, &[DiskFault::StateLost])?;
            let last = world.last(witness);
            world.run_for(2 * A_WHILE)?;
            require!(world.last(witness) == last, Durability, "it has given up its log");
            world.network.remove_filter();
            Ok(())
        })
    };
    run().unwrap();
    if tidemark_mutant::ENABLED {
        let _activation = tidemark_mutant::activate(Some(Mutant::FetchWithoutComparing));
        assert_eq!(run().unwrap_err().promise, Promise::Durability);
        CAUGHT.with_borrow_mut(|caught| caught.push(Mutant::FetchWithoutComparing));
    }
}

/// The leader's log reaches back to the node's, so its directive has no record to compare.
#[test]
pub fn a_witness_that_has_lost_its_state_fetches_none_before_an_append_has_matched() {
    fn with(world: &mut World, has_later_term: bool) -> Checked {
        let [leader, other, witness] = world.come_to_rest::<3>()?;
        world.write(leader, 40)?;
        world.run_for(A_WHILE)?;
        world.network.drop_if(move |_, to, it| to == witness && is_append(it));
        if has_later_term {
            let term = world.history.last_committed().term;
            world.restart(&[leader, other], Stop::Kill, &[])?;
            world.until("a later term commits", |it| it.history.last_committed().term > term)?;
        } else {
            // Disks that were rolled back together can lead the node's last term a second time.
            world.write(leader, 1)?;
        }
        world.restart(&[witness], Stop::Kill, &[DiskFault::StateLost])?;
        let last = world.last(witness);
        world.run_for(2 * A_WHILE)?;
        require!(world.last(witness) == last, Durability, "it has given up its log unchecked");
        world.network.remove_filter();
        world.catch_up()
    }
    let plan = Plan { retain_bytes: 0, snapshot_entries: 8, ..Plan::plain(Strict, 3) };
    catches(Mutant::FetchAfterAnyDirective, Promise::Durability, &plan, |world| with(world, true));
    catches(Mutant::FetchInSameTerm, Promise::Durability, &plan, |world| with(world, false));
}

#[test]
fn a_full_node_that_has_missed_a_write_and_lost_its_state_fetches_one() {
    heals(&Plan { retain_bytes: 0, snapshot_entries: 8, ..Plan::plain(Strict, 3) }, |world| {
        let [leader, _, full] = world.come_to_rest::<3>()?;
        world.write(leader, 40)?;
        world.run_for(A_WHILE)?;
        world.isolate(&[full]);
        world.write(leader, 1)?;
        world.inject(Fault::Room { machine: full, space: Space::Critical })?;
        world.restart(&[full], Stop::Kill, &[DiskFault::StateLost])?;
        let failed = world.coverage.count(CoverageMark::FetchFailed);
        world.network.drop_if(move |_, to, it| to == full && is_append(it));
        world.isolate_only(&[]);
        world.until("it sits out", |it| it.node(full).is_sitting_out())?;
        world.network.remove_filter();
        // A simulated disk that is this full has no room for any checkpoint.
        world.until("it fetches", |it| it.coverage.count(CoverageMark::FetchFailed) > failed)
    });
}

/// Two of three are rolled back, and lead the third's term again. The third remembers them further
/// along, so it is they who have forked.
#[test]
fn a_node_does_not_give_way_to_disks_that_it_knows_to_be_old() {
    let run = |seed| -> Checked<bool> {
        let world = &mut World::new(Plan { seed, ..Plan::plain(Strict, 3) });
        world.clients.stop();
        world.until("the cluster is created", |it| it.cluster().has_caught_up(Index(2)))?;
        let [first, second, witness] = world.come_to_rest::<3>()?;
        let (old, snapshot) = ([first, second], world.history.last_committed());
        world.back_up(&old)?;
        world.call(first, Operation::MoveLeader(world.node(witness).identity().disk));
        world.until("the witness leads", |it| it.node(witness).may_evaluate())?;
        world.write(witness, 3)?;
        world.run_for(A_WHILE)?;
        world.isolate(&[witness]);
        world.request(witness, RequestKind::Put);
        world.run_for(A_WHILE)?;
        let proposed = world.last(witness);
        world.roll_back_unspared(&old)?;
        world.history.forget_after(snapshot);
        world.calls.forget_revisions();
        world.votes = VoteChecker::default();
        // Only the second campaigns, so no term is used up.
        world
            .network
            .drop_if(move |from, _, it| from == first && kind(it) == Some(MessageKind::PreVote));
        old.iter().try_for_each(|&machine| adopt(world, machine))?;
        world.run_for(A_WHILE)?;
        if !world.node(second).may_evaluate() {
            // Now and then, one of the two copies exposes the other.
            assert!(old.iter().any(|it| world.node(*it).identity().former.is_some()));
            return Ok(false);
        }
        while world.last(second).index < proposed.index {
            world.write(second, 1)?;
        }
        assert_eq!(world.last(second), proposed);

        // The checks accept a halt on such a machine, and the second has indeed made a fork.
        world.machines[second].was_restored = true;
        // Only a status shows that a disk is old, so those arrive first.
        world.network.drop_if(|_, _, it| kind(it) != Some(MessageKind::Status));
        world.isolate_only(&[]);
        world.run_for(A_WHILE)?;
        world.network.remove_filter();
        world.run_for(A_WHILE)?;
        let is_exposed = world.node(first).identity().former.is_some();
        require!(is_exposed, OldDisk, "an old copy keeps its id");
        let has_halted = world.node(witness).identity().halt.is_some();
        require!(!has_halted, NoFalseAlarm, "the witness halts for an old copy's entries");
        Ok(true)
    };
    assert!((0..8).filter(|seed| run(*seed).unwrap()).count() >= 4);
}

/// After another election and a trim, that machine loses its identity record, rejoins, and leads.
fn lead_with_a_record_that_starts_late(world: &mut World, machine: usize) -> Checked {
    let lead = |world: &mut World| {
        while !world.node(machine).may_evaluate() {
            world.inject(Fault::MoveLeader { machine })?;
            world.run_for(20 * TICK)?;
        }
        world.write(machine, 40)?;
        world.run_for(A_WHILE)
    };
    lead(world)?;
    world.restart(&[machine], Stop::Kill, &[DiskFault::MetaLost])?;
    world.until("it votes again", |it| {
        let identity = it.replica(machine).map(Replica::identity);
        identity.is_some_and(|it| it.membership.is_voter(it.disk))
    })?;
    lead(world)
}

#[test]
pub fn a_leader_that_once_lost_its_record_takes_in_a_follower_from_before_then() {
    let plan = Plan { retain_bytes: 0, snapshot_entries: 8, ..Plan::plain(Strict, 5) };
    catches(Mutant::KeepShortRecord, Promise::Liveness, &plan, |world| {
        let [_, away, next, ..] = world.come_to_rest::<5>()?;
        world.run_for(A_WHILE)?;
        world.switch_off(&[away])?;
        lead_with_a_record_that_starts_late(world, next)?;
        world.restart(&[away], Stop::PowerLoss, &[])?;
        world.catch_up()
    });
}

#[test]
fn a_witness_halts_although_the_leader_once_lost_its_record() {
    for seed in 0..4 {
        let plan = Plan { seed, retain_bytes: 0, snapshot_entries: 8, ..Plan::plain(Strict, 5) };
        let world = &mut World::new(plan);
        world.clients.stop();
        let mut run = || {
            world.until("the cluster is created", |it| it.cluster().has_caught_up(Index(2)))?;
            let [first, second, witness, behind @ ..] = world.come_to_rest::<5>()?;
            world.back_up(&[first, second])?;
            let snapshot = world.history.last_committed();
            world.isolate(&behind);
            world.write(first, 1)?;
            world.run_for(A_WHILE)?;
            world.switch_off(&[witness])?;
            world.roll_back_unspared(&[first, second])?;
            world.history.give_up_after(snapshot);
            world.isolate_only(&[]);
            lead_with_a_record_that_starts_late(world, behind[0])?;
            // The checks accept a halt on such a machine.
            world.machines[witness].was_restored = true;
            world.restart(&[witness], Stop::PowerLoss, &[])?;
            world.run_for(2 * A_WHILE)?;
            let has_halted = world.node(witness).identity().halt.is_some();
            require!(has_halted, Durability, "the witness gives up the only copy in silence");
            Ok(())
        };
        run().unwrap();
    }
}

/// Two of three are rolled back to before an election, and win that term again. They go past the
/// witness's last commit, trim their logs, and restart more often than a disk remembers.
#[test]
pub fn a_witness_halts_although_the_others_have_repeated_its_term() {
    tidemark_mutant::beside(Mutant::KeepNoRoundSamples, || {
        let plan = Plan { retain_bytes: 0, snapshot_entries: 8, ..Plan::plain(Strict, 3) };
        catches(Mutant::TrustRepeatedTerm, Promise::Durability, &plan, |world| {
            let [first, second, witness] = world.come_to_rest::<3>()?;
            let (old, snapshot) = ([first, second], world.history.last_committed());
            world.back_up(&old)?;
            world.call(first, Operation::MoveLeader(world.node(second).identity().disk));
            world.until("the second leads", |it| it.node(second).may_evaluate())?;
            world.write(second, 3)?;
            world.run_for(A_WHILE)?;
            let sold = world.last(witness);
            world.isolate(&[witness]);
            world.run_for(A_WHILE)?;
            // A status that is still on its way would expose one of the two to the other.
            world.switch_off(&old)?;
            world.run_for(2 * TICK)?;
            world.roll_back_unspared(&old)?;
            world.history.forget_after(snapshot);
            world.calls.forget_revisions();
            world.votes = VoteChecker::default();
            world.machines[witness].was_restored = true;
            // Only the second campaigns, so no term is used up.
            world.network.drop_if(move |from, _, it| {
                from == first && kind(it) == Some(MessageKind::PreVote)
            });
            old.iter().try_for_each(|&machine| adopt(world, machine))?;
            world.run_for(A_WHILE)?;
            world.write(second, 60)?;
            assert_eq!(world.node(second).term(), sold.term);
            for _ in 0..34 {
                world.restart(&old, Stop::Kill, &[])?;
                world.until("it leads again", |it| it.node(second).may_evaluate())?;
            }
            world.network.remove_filter();
            world.write(second, 60)?;
            world.run_for(A_WHILE)?;
            assert!(world.node(second).progress().trimmed > sold.index);
            world.isolate_only(&[]);
            world.run_for(2 * A_WHILE)?;
            let has_halted = world.node(witness).identity().halt.is_some();
            require!(has_halted, Durability, "the witness gives up the only copy in silence");
            require!(world.last(witness) == sold, Durability, "the witness has given up its log");
            Ok(())
        });
    });
}

#[test]
pub fn a_state_that_is_ahead_of_an_old_log_makes_a_seed_that_reports_its_void_entries() {
    catches(Mutant::TrustLossesOfLog, Promise::Voids, &lazy(1), |world| {
        world.write(0, 3)?;
        world.run_for(A_WHILE)?;
        world.inject(Fault::Backup { machine: 0 })?;
        world.write(0, 3)?;
        world.restart(&[0], Stop::PowerLoss, &[])?;
        world.until("it has applied the void entries", |it| it.node(0).may_evaluate())?;
        let old_log = DiskFault::OldCopy { log: Some(Restore::InPlace), state: false };
        world.restart(&[0], Stop::Clean, &[old_log])?;
        new_cluster(world, &[0])
    });
}

#[test]
pub fn an_old_copy_that_catches_up_with_a_deposed_leader_shows_no_older_state() {
    catches(
        Mutant::ReplayUnconfirmed,
        Promise::Linearizability,
        &Plan::plain(Strict, 3),
        |world| {
            let [deposed, old, other] = world.come_to_rest::<3>()?;
            world.inject(Fault::Backup { machine: old })?;
            world.isolate(&[deposed]);
            world.inject(Fault::Pause { machine: deposed, lasts: 40 * TICK })?;
            world.until("another leads", |it| it.leader().is_some_and(|it| it != deposed))?;
            world.write(old, 3)?;
            world.switch_off(&[other])?;
            world.roll_back(&[old])?;
            world.isolate_only(&[]);
            for _ in 0..100 {
                world.request(old, RequestKind::ReadLocally);
                world.run_for(TICK)?;
            }
            Ok(())
        },
    );
}

/// Only the leader learns that the removal has committed, so the removed voter can still campaign.
#[test]
pub fn a_voter_that_is_being_removed_shares_no_term_with_the_two_that_remain() {
    catches(Mutant::ElectWithoutPair, Promise::OneLeader, &Plan::plain(Strict, 3), |world| {
        let [leader, old, removed] = world.come_to_rest()?;
        world.network.drop_if(move |from, _, it| from == leader && !is_append(it));
        world.inject(Fault::Remove { machine: removed })?;
        let voters = |it: &World| it.node(leader).identity().membership.voters().count();
        world.until("two voters are left", |it| voters(it) == 2)?;
        world.isolate(&[leader]);
        world.back_up(&[old])?;
        world.network.drop_if(move |from, _, it| from == old && is_campaign(it));
        let deadline = world.now() + A_WHILE;
        world.until("it leads, or has had time to", |it| {
            it.node(removed).is_leader() || it.now() > deadline
        })?;
        world.run_for(4 * TICK)?;
        world.isolate_only(&[removed]);
        world.roll_back(&[old])?;
        world.run_for(2 * A_WHILE)
    });
}

/// The leader loses its last segment, and cannot tell how far it had got.
#[test]
pub fn a_removal_goes_on_although_one_of_the_last_two_voters_is_in_doubt() {
    catches(Mutant::AwaitPairInDoubt, Promise::Liveness, &Plan::plain(Strict, 3), |world| {
        let [leader, other, removed] = world.come_to_rest()?;
        let before = world.last(other);
        world.network.drop_if(|_, _, it| kind(it) == Some(MessageKind::AppendResponse));
        world.inject(Fault::Remove { machine: removed })?;
        world.until("the removal is stored", |it| it.last(other) > before)?;
        world.isolate(&[leader]);
        world.run_for(4 * TICK)?;
        world.restart(&[leader], Stop::PowerLoss, &[DiskFault::Tail(Damage::Deleted, 1)])?;
        world.network.remove_filter();
        world.isolate_only(&[]);
        world.until("there is a leader", |it| it.leader().is_some())
    });
}

/// The leader loses its last entry, which followed the removal and has reached nobody.
#[test]
fn a_removal_goes_on_although_its_leader_has_lost_its_last_write() {
    heals(&Plan::plain(Strict, 3), |world| {
        let [leader, other, removed] = world.come_to_rest()?;
        let before = world.last(other);
        world.network.drop_if(|_, _, it| kind(it) == Some(MessageKind::AppendResponse));
        world.inject(Fault::Remove { machine: removed })?;
        world.until("the removal is stored", |it| it.last(other) > before)?;
        world.isolate(&[leader]);
        world.request(leader, RequestKind::Put);
        world.until("it has one more", |it| it.last(leader) > it.last(other))?;
        world.damage_last_write(&[leader], Stop::Kill)?;
        world.network.remove_filter();
        world.isolate_only(&[]);
        world.until("there is a leader", |it| it.leader().is_some())
    });
}

/// The second voter leads without knowing that the promotion has committed, and stands still.
#[test]
pub fn a_deposed_leader_of_two_commits_nothing_without_the_third_that_they_have_promoted() {
    let scenario: Scenario = |world| {
        let [old, deposed] = world.come_to_rest()?;
        let third = world.add_learner()?;
        world.back_up(&[old])?;
        world.network.drop_if(move |_, to, it| to == deposed && !is_append(it));
        world.inject(Fault::Promote { machine: third })?;
        world.until("it votes", |it| it.node(third).identity().membership.voters().count() == 3)?;
        world.network.drop_if(move |from, to, it| {
            let elects =
                matches!(kind(it), Some(MessageKind::TimeoutNow | MessageKind::VoteResponse));
            (to == deposed && !elects) || (from == deposed && is_append(it))
        });
        world.inject(Fault::MoveLeader { machine: deposed })?;
        world.until("the other leads", |it| it.node(deposed).is_leader())?;
        world.isolate(&[deposed]);
        world.inject(Fault::Pause { machine: deposed, lasts: STANDSTILL })?;
        let wakes_at = world.now() + STANDSTILL;
        world
            .until("another leads", |it| it.node(old).is_leader() || it.node(third).is_leader())?;
        world.write(old, 3)?;
        world.run_for(wakes_at - world.now() - TICK)?;
        world.isolate_only(&[third]);
        world.network.remove_filter();
        world.roll_back(&[old])?;
        world.run_for(A_WHILE)
    };
    let plan = Plan::plain(Strict, 2);
    catches(Mutant::CommitWithoutThird, Promise::Durability, &plan, scenario);
    breaks(Promise::Durability, Mutant::ConfirmWithoutThird, &plan, scenario);
}

fn is_campaign(message: &PeerMessage) -> bool {
    matches!(kind(message), Some(MessageKind::PreVote | MessageKind::Vote))
}

/// No disk has a fault. The status that told a follower that it was behind arrives again after it has caught up.
#[test]
pub fn a_majority_serves_although_a_late_status_brings_an_old_record_of_terms() {
    let plan = Plan { retain_bytes: 0, snapshot_entries: 8, ..Plan::plain(Strict, 3) };
    // From cluster version 12 on, the meeting in such a status shows it to be late too.
    catches_without_meetings(Mutant::TakeUpOutdatedRecord, Promise::Liveness, &plan, |world| {
        let [leader, next, third] = world.come_to_rest()?;
        world.isolate(&[next]);
        world.write(leader, 40)?;
        world.run_for(A_WHILE)?;
        let first = Rc::new(RefCell::new(None));
        let kept = Rc::clone(&first);
        world.network.drop_if(move |from, to, message| {
            if let PeerMessage::Replica(it) = message
                && (from, to, it.kind()) == (leader, next, MessageKind::Status)
                && super::scenario::status_fields(it)["directive"]["behind"].is_object()
            {
                kept.borrow_mut().get_or_insert_with(|| it.clone());
            }
            false
        });
        world.isolate(&[third]);
        world.restart(&[leader], Stop::Kill, &[])?;
        world.isolate_only(&[third]);
        world.await_service(next)?;
        world.write(leader, 40)?;
        world.run_for(A_WHILE)?;

        world.isolate_only(&[leader]);
        let late = PeerMessage::Replica(first.take().expect("it was behind"));
        let core = &mut world.machines[next].process.as_mut().expect("it runs").core;
        core.handle(Input::Message(&name_of(leader), late));
        let last = world.last(next).index;
        world.until("the third is compared", |it| it.node(third).committed().index > last)
    });
}

#[test]
pub fn an_old_copy_that_hears_none_of_its_witnesses_takes_no_part() {
    catches(Mutant::SkipVerification, Promise::OldDisk, &Plan::plain(Strict, 5), |world| {
        let [leader, old, ..] = world.come_to_rest::<5>()?;
        world.back_up(&[old])?;
        world.write(leader, 3)?;
        // Its peers save a start at once.
        world.restart(&[old], Stop::Kill, &[])?;
        world.run_for(A_WHILE)?;
        world.network.drop_if(move |_, to, _| to == old);
        world.roll_back(&[old])?;
        world.run_for(2 * A_WHILE)?;
        world.network.remove_filter();
        Ok(())
    });
}

/// The leader stops before it has saved its term in its record, and both logs lose that term's only entry.
/// The leader is cut off. The other two commit the first entry of a term, and then lose it from their logs.
fn leave_a_term_only_in_a_state(world: &mut World, [old, first, second]: [usize; 3]) -> Checked {
    let term = world.node(old).term();
    world.isolate(&[old]);
    world.until("a new term commits", |it| it.history.last_committed().term > term)?;
    let leader = world.leader().expect("it has just committed");
    let opening = world.history.last_committed().index;
    world.until("it is applied", |it| it.node(leader).applied() >= opening)?;
    let damage = [DiskFault::Tail(Damage::Truncated, 12)];
    world.restart(&[leader], Stop::Clean, &damage)?;
    world.restart(&[first + second - leader], Stop::PowerLoss, &damage)?;
    world.network.heal();
    world.run_for(A_WHILE)
}

#[test]
fn no_node_halts_although_a_term_is_left_only_in_the_leaders_state() {
    heals(&Plan::plain(Strict, 3), |world| {
        let all = world.come_to_rest()?;
        leave_a_term_only_in_a_state(world, all)
    });
}

#[test]
pub fn no_node_halts_although_the_end_of_the_term_before_is_left_only_there_too() {
    catches(Mutant::ForgetPendingTerms, Promise::NoFalseAlarm, &Plan::plain(Strict, 3), |world| {
        let all @ [old, ..] = world.come_to_rest::<3>()?;
        world.network.drop_if(|_, _, it| !is_append(it));
        world.request(old, RequestKind::Put);
        world.run_for(3 * TICK)?;
        world.network.remove_filter();
        leave_a_term_only_in_a_state(world, all)
    });
}

/// A majority is rolled back and adopted, and goes on. The others return in turn. Returns the latest first revision that a seed of any would report.
fn first_lost_after_meeting_another_history<const N: usize>(
    mutant: Option<Mutant>,
) -> Checked<Index> {
    let _activation = tidemark_mutant::activate(mutant);
    let world = &mut World::new(Plan::plain(Strict, N));
    world.clients.stop();
    world.until("the cluster is created", |it| it.cluster().has_caught_up(Index(2)))?;
    let all = world.come_to_rest::<N>()?;
    let (old, witnesses) = all.split_at(N / 2 + 1);
    world.back_up(old)?;
    let snapshot = world.history.last_committed();
    world.write(old[0], 3)?;
    world.run_for(A_WHILE)?;
    world.switch_off(witnesses)?;
    world.roll_back_unspared(old)?;
    world.history.give_up_after(snapshot);
    old.iter().try_for_each(|&machine| adopt(world, machine))?;
    world.run_for(A_WHILE)?;
    // The checks accept a halt or a new id on such machines.
    for machine in &mut world.machines {
        machine.was_restored = true;
    }
    for &witness in witnesses {
        world.restart(&[witness], Stop::PowerLoss, &[])?;
        world.run_for(A_WHILE)?;
    }
    let first_lost = |machine: usize| {
        let (identity, last) =
            (world.disks[machine].saved_identity().unwrap(), world.last(machine));
        assert_eq!(identity.halt, None);
        identity.first_uncertain(&tidemark_log::Terms::new(last), last, last)
    };
    Ok(all.map(first_lost).into_iter().fold(Index(0), Ord::max))
}

#[test]
pub fn a_witness_that_has_met_another_history_makes_a_seed_that_reports_it() {
    assert_eq!(first_lost_after_meeting_another_history::<3>(None).unwrap(), Index(1));
    if tidemark_mutant::ENABLED {
        let mutant = Mutant::ForgetOtherHistory;
        assert!(first_lost_after_meeting_another_history::<3>(Some(mutant)).unwrap() > Index(1));
        CAUGHT.with_borrow_mut(|caught| caught.push(mutant));
    }
}

#[test]
pub fn a_witness_that_returns_after_another_makes_a_seed_that_reports_it_too() {
    assert_eq!(first_lost_after_meeting_another_history::<5>(None).unwrap(), Index(1));
    if tidemark_mutant::ENABLED {
        let mutant = Mutant::IgnoreRecordOfUnseated;
        assert!(first_lost_after_meeting_another_history::<5>(Some(mutant)).unwrap() > Index(1));
        CAUGHT.with_borrow_mut(|caught| caught.push(mutant));
    }
}
