//! A majority has gone back in time, and the one node that remembers has no hash to compare.

use tidemark_core::{Operation, PeerMessage};
use tidemark_log::Mode::Strict;
use tidemark_log::Position;
use tidemark_mutant::Mutant;
use tidemark_replica::MessageKind;

use super::doubt::{catches, catches_without_meetings};
use super::scenario::{A_WHILE, CAUGHT, Scenario, breaks, heals, is_append};
use crate::agenda::{TICK, Time};
use crate::checks::votes::VoteChecker;
use crate::disks::DiskFault;
use crate::faults::Stop;
use crate::plan::Plan;
use crate::recovery::adopt;
use crate::violation::{Checked, Promise, require};
use crate::world::World;

fn is(kind: MessageKind, message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::Replica(it) if it.kind() == kind)
}

fn trimming() -> Plan {
    Plan { retain_bytes: 0, snapshot_entries: 8, ..Plan::plain(Strict, 3) }
}

/// The witness misses more than the logs keep, and takes a checkpoint while the cluster is idle.
/// Returns where its empty log starts.
fn empty_log(world: &mut World, leader: usize, witness: usize) -> Checked<Position> {
    world.isolate(&[witness]);
    world.write(leader, 60)?;
    world.run_for(A_WHILE)?;
    world.isolate_only(&[]);
    world.catch_up()?;
    world.run_for(A_WHILE)?;
    let base = world.last(witness);
    assert_eq!(world.node(witness).progress().trimmed, base.index);
    Ok(base)
}

/// The witness returns, and is cut off again before a second directive has told it the hash of its base.
fn take_checkpoint_and_leave(
    world: &mut World,
    leader: usize,
    witness: usize,
) -> Checked<Position> {
    world.isolate_only(&[]);
    let base = world.last(leader);
    world.until("its log is empty", |it| it.last(witness) == base)?;
    world.network.drop_if(move |from, to, it| {
        (from, to) == (leader, witness) && is(MessageKind::Status, it)
    });
    world.until("it has a state", |it| it.node(witness).applied() == base.index)?;
    world.isolate(&[witness]);
    Ok(base)
}

/// The checks forget what the others have lost, and accept a halt on the witness.
fn forget_after(world: &mut World, snapshot: Position, witness: usize) {
    world.history.forget_after(snapshot);
    world.calls.forget_revisions();
    world.votes = VoteChecker::default();
    world.machines[witness].was_restored = true;
}

/// No status from before the rollback is still on its way, by which one of them could expose the other.
fn roll_back_apart(world: &mut World, old: [usize; 2], witness: usize) -> Checked {
    world.isolate(&old[..1]);
    world.run_for(4 * TICK)?;
    world.roll_back_unspared(&old)?;
    world.isolate_only(&[witness]);
    Ok(())
}

/// Only the second campaigns, so no term is used up.
fn elect_second(world: &mut World, old @ [first, _]: [usize; 2]) -> Checked {
    world.network.drop_if(move |from, _, it| from == first && is(MessageKind::PreVote, it));
    old.iter().try_for_each(|&machine| adopt(world, machine))?;
    world.run_for(A_WHILE)
}

/// They restart more often than a disk remembers, so the witness cannot show them to be old copies.
fn outlive_testimony(world: &mut World, old @ [_, second]: [usize; 2]) -> Checked {
    for _ in 0..34 {
        world.restart(&old, Stop::Kill, &[])?;
        world.until("it leads again", |it| it.node(second).may_evaluate())?;
    }
    Ok(())
}

fn require_halted_at(world: &mut World, witness: usize, last: Position) -> Checked {
    world.run_for(2 * A_WHILE)?;
    require!(world.last(witness) == last, Durability, "the witness has taken the others' entries");
    let has_halted = world.node(witness).identity().halt.is_some();
    require!(has_halted, Durability, "the witness has the only copies, and tells nobody");
    Ok(())
}

/// The witness is cut off before it is told the hash of its base. Two rolled-back disks lead that term
/// again, and their appends overtake the leader's directive.
#[test]
pub fn a_witness_with_an_empty_log_takes_no_entry_before_it_has_compared() {
    catches(Mutant::AppendWithoutComparing, Promise::Durability, &trimming(), |world| {
        let [first, second, witness] = world.come_to_rest::<3>()?;
        let (old, snapshot) = ([first, second], world.history.last_committed());
        world.back_up(&old)?;
        world.call(first, Operation::MoveLeader(world.node(second).identity().disk));
        world.until("the second leads", |it| it.node(second).may_evaluate())?;
        world.isolate(&[witness]);
        world.write(second, 60)?;
        world.run_for(A_WHILE)?;
        let base = take_checkpoint_and_leave(world, second, witness)?;
        world.run_for(A_WHILE)?;

        world.plan.retain_bytes = 1 << 30;
        roll_back_apart(world, old, witness)?;
        forget_after(world, snapshot, witness);
        elect_second(world, old)?;
        world.write(second, 70)?;
        assert_eq!(world.node(second).term(), base.term);
        outlive_testimony(world, old)?;

        world.network.drop_if(move |_, to, it| to == witness && !is(MessageKind::Status, it));
        world.isolate_only(&[]);
        world.run_for(20 * TICK)?;
        world.network.drop_if(move |_, to, it| to == witness && is(MessageKind::Status, it));
        world.run_for(20 * TICK)?;
        world.network.remove_filter();
        require_halted_at(world, witness, base)
    });
}

/// The leader and its follower are restored with their memory, so the term and its opening are the same. They trim
/// their logs if they are given so many slots to overwrite. Returns the witness, and its last entry.
fn fork_within_term(world: &mut World, overwritten: Option<u8>) -> Checked<(usize, Position)> {
    let ([first, second, witness], mut images) = world.rest_and_take_images::<3>()?;
    let (old, snapshot) = ([second, first], world.history.last_committed());
    let base = empty_log(world, first, witness)?;
    world.isolate(&[witness]);
    world.restart(&[witness], Stop::Kill, &[])?;
    world.run_for(A_WHILE)?;

    world.switch_off(&old)?;
    world.run_for(A_WHILE)?;
    world.restore_together(&old, &mut images);
    forget_after(world, snapshot, witness);
    world.write(first, 60)?;
    assert_eq!(world.last(first), base);
    if let Some(keys) = overwritten {
        world.clients.keys = keys;
        world.write(first, 60)?;
        world.clients.keys = world.plan.keys;
    } else {
        world.plan.retain_bytes = 1 << 30;
    }
    world.network.drop_if(move |from, _, it| from == second && is(MessageKind::PreVote, it));
    outlive_testimony(world, old)?;

    world.network.remove_filter();
    world.isolate_only(&[]);
    Ok((witness, base))
}

#[test]
pub fn a_witness_with_an_empty_log_notices_a_fork_within_its_term() {
    catches(Mutant::ForgetHashOfBase, Promise::Durability, &trimming(), |world| {
        let (witness, last) = fork_within_term(world, None)?;
        require_halted_at(world, witness, last)
    });
}

/// No member still has a hash at the witness's last position, but some of the second sales are still in the rows.
/// The witness follows the live log while it fetches, so only its state still has the first sales.
#[test]
pub fn a_witness_notices_a_trimmed_fork_by_the_rows_that_it_has_left() {
    tidemark_mutant::beside(Mutant::KeepNoRoundSamples, || {
        catches(Mutant::IgnoreContradictedRows, Promise::Durability, &trimming(), |world| {
            let (witness, last) = fork_within_term(world, Some(1))?;
            world.run_for(2 * A_WHILE)?;
            let stored = world.disks[witness].snapshot.position();
            require!(stored == last, Durability, "the witness has taken the others' state");
            let has_halted = world.node(witness).identity().halt.is_some();
            require!(has_halted, Durability, "the witness has the only copies, and tells nobody");
            Ok(())
        });
    });
}

/// The fork is between two milestones, and has left no row.
#[test]
pub fn a_witness_notices_a_fork_within_its_term_that_the_others_have_trimmed() {
    catches_without_meetings(
        Mutant::KeepNoRoundSamples,
        Promise::Durability,
        &trimming(),
        |world| {
            let (witness, last) = fork_within_term(world, Some(world.plan.keys))?;
            require_halted_at(world, witness, last)
        },
    );
}

/// The others keep their samples from where they last saw the witness, which is long before the fork.
fn short_fork(world: &mut World, stay: Time) -> Checked {
    let ([first, second, witness], mut images) = world.rest_and_take_images::<3>()?;
    for world in [&mut *world, &mut images] {
        world.isolate(&[witness]);
        world.write(first, 64)?;
        world.run_for(A_WHILE)?;
    }
    let (old, snapshot) = ([second, first], world.history.last_committed());
    world.write(first, 3)?;
    world.isolate_only(&[]);
    world.catch_up()?;
    world.run_for(stay)?;
    let sold = world.last(witness);
    world.isolate(&[witness]);
    world.restart(&[witness], Stop::Kill, &[])?;
    let process = world.machines[witness].process.as_mut().expect("it runs");
    process.watcher.skip_through(sold.index);

    world.switch_off(&old)?;
    world.run_for(A_WHILE)?;
    world.restore_together(&old, &mut images);
    forget_after(world, snapshot, witness);
    world.write(first, 120)?;
    world.network.drop_if(move |from, _, it| from == second && is(MessageKind::PreVote, it));
    outlive_testimony(world, old)?;
    world.network.remove_filter();
    world.isolate_only(&[]);
    require_halted_at(world, witness, sold)
}

#[test]
pub fn a_witness_that_was_away_at_the_snapshot_notices_a_short_fork() {
    catches(Mutant::KeepNoMeetings, Promise::Durability, &trimming(), |it| short_fork(it, A_WHILE));
}

/// The witness is gone before either side has saved the meeting.
#[test]
pub fn a_witness_that_came_back_for_a_moment_notices_a_short_fork() {
    let plan = Plan { keeps_trail: true, ..trimming() };
    let scenario: Scenario = |it| short_fork(it, 2 * TICK);
    catches(Mutant::KeepNoTrail, Promise::Durability, &plan, scenario);
    breaks(Promise::Durability, Mutant::SkipBeforeTrailArrives, &plan, scenario);
}

/// A known issue. A power cut can take the trail, and so can a shortage of space or a leader that has not kept it.
#[test]
#[should_panic(expected = "the witness has taken the others' entries")]
fn a_witness_notices_a_short_fork_without_the_leaders_trail() {
    heals(&trimming(), |it| short_fork(it, 2 * TICK));
}

/// The leader's disk goes back to before it had saved its last meeting with a member, which then stays away. No entry is lost.
#[test]
pub fn one_disk_that_has_forgotten_a_meeting_halts_no_member() {
    catches(Mutant::HaltOnLeadersWordAlone, Promise::NoFalseAlarm, &trimming(), |world| {
        let [leader, other, away] = world.come_to_rest::<3>()?;
        world.run_for(A_WHILE)?;
        world.write(leader, 3)?;
        world.run_for(3 * TICK)?;
        world.back_up(&[leader])?;
        world.run_for(2 * A_WHILE)?;
        world.isolate(&[away]);
        world.roll_back_unspared(&[leader])?;
        adopt(world, leader)?;
        world.await_service(leader)?;
        world.write(leader, 60)?;
        let id = world.node(leader).identity().disk;
        world.call(other, Operation::MoveLeader(id));
        world.run_for(A_WHILE)?;
        world.isolate_only(&[]);
        world.await_service(away)
    });
}

/// No append arrives, as when each is dropped for a fork that lies after the witness's last commit.
#[test]
pub fn a_witness_that_is_not_behind_halts_by_the_record_of_terms_alone() {
    catches(Mutant::RecordOnlyIfBehind, Promise::Durability, &Plan::plain(Strict, 3), |world| {
        let [first, second, witness] = world.come_to_rest::<3>()?;
        let (old, snapshot) = ([first, second], world.history.last_committed());
        world.back_up(&old)?;
        world.write(first, 3)?;
        world.run_for(A_WHILE)?;
        let sold = world.last(witness);
        world.isolate(&[witness]);
        roll_back_apart(world, old, witness)?;
        forget_after(world, snapshot, witness);
        elect_second(world, old)?;
        world.write(second, 10)?;
        outlive_testimony(world, old)?;

        world.network.drop_if(move |_, to, it| to == witness && is_append(it));
        world.isolate_only(&[]);
        require_halted_at(world, witness, sold)?;
        world.network.remove_filter();
        Ok(())
    });
}

/// Its record of who opened each term is lost with the log, and only its state still knows.
#[test]
pub fn a_witness_that_has_lost_its_log_halts_although_the_others_have_repeated_its_term() {
    let plan = Plan { snapshot_entries: 1, ..Plan::plain(Strict, 3) };
    catches(Mutant::ForgetOpeningWithLog, Promise::Durability, &plan, |world| {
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
        world.restart(&[witness], Stop::Kill, &[DiskFault::MetaLost])?;
        world.run_for(A_WHILE)?;

        roll_back_apart(world, old, witness)?;
        forget_after(world, snapshot, witness);
        elect_second(world, old)?;
        world.write(second, 10)?;
        assert_eq!(world.node(second).term(), sold.term);
        // The leader no longer has the hash of the witness's last position at hand.
        world.restart(&old, Stop::Kill, &[])?;
        world.until("it leads again", |it| it.node(second).may_evaluate())?;
        world.network.remove_filter();
        world.isolate_only(&[]);
        require_halted_at(world, witness, sold)
    });
}

/// It restarts its log in a term whose first entry it has never held, and is killed soon afterwards.
#[test]
pub fn a_witness_that_is_killed_just_after_a_checkpoint_knows_who_opened_its_term() {
    tidemark_mutant::beside(Mutant::KeepNoRoundSamples, || {
        catches(Mutant::SaveOpeningsLate, Promise::Durability, &trimming(), |world| {
            let [first, second, witness] = world.come_to_rest::<3>()?;
            let (old, snapshot) = ([first, second], world.history.last_committed());
            world.back_up(&old)?;
            world.isolate(&[witness]);
            world.call(first, Operation::MoveLeader(world.node(second).identity().disk));
            world.until("the second leads", |it| it.node(second).may_evaluate())?;
            world.write(second, 60)?;
            world.run_for(A_WHILE)?;
            let sold = take_checkpoint_and_leave(world, second, witness)?;
            world.run_for(2 * TICK)?;
            world.restart(&[witness], Stop::Kill, &[])?;
            world.run_for(A_WHILE)?;

            roll_back_apart(world, old, witness)?;
            forget_after(world, snapshot, witness);
            elect_second(world, old)?;
            world.write(second, 120)?;
            assert_eq!(world.node(second).term(), sold.term);
            outlive_testimony(world, old)?;
            assert!(world.node(second).progress().trimmed > sold.index);
            world.network.remove_filter();
            world.isolate_only(&[]);
            require_halted_at(world, witness, sold)
        });
    });
}

#[test]
pub fn a_witness_halts_although_it_crashed_before_it_had_saved_its_identity() {
    let run = |seed| super::undetectable::witness_returns_after(TICK, 2, seed);
    (0..8).try_for_each(run).unwrap();
    if tidemark_mutant::ENABLED {
        let _activation = tidemark_mutant::activate(Some(Mutant::ForgetCommitInMark));
        assert_eq!((0..8).try_for_each(run).unwrap_err().promise, Promise::Durability);
        CAUGHT.with_borrow_mut(|caught| caught.push(Mutant::ForgetCommitInMark));
    }
}
