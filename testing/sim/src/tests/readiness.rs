//! A node through which no write can succeed, or that is behind, says so. One that is only idle or slow stays ready.

use std::sync::atomic::{AtomicBool, Ordering};

use tidemark_core::CALL_TICKS_MAX;
use tidemark_core::status::Status;
use tidemark_log::Mode::Strict;
use tidemark_replica::Waiting;

use super::scenario::{A_WHILE, heals, is_append};
use crate::agenda::{TICK, Time};
use crate::clients::RequestKind;
use crate::faults::{Fault, Stop};
use crate::network::Uplink;
use crate::plan::Plan;
use crate::violation::{Checked, require};
use crate::world::World;

/// A call that was sent at the start of this time has timed out by its end.
const CALL_TIME: Time = (CALL_TICKS_MAX + 4) * TICK;

fn expect_words(world: &World, machine: usize, words: &str) -> Checked {
    let Status { ready, waiting, .. } = Status::of(world.node(machine));
    let says_so = waiting.as_ref().is_some_and(|why| why.contains(words));
    require!(!ready && says_so, Liveness, "n{machine} says {waiting:?}, and not {words:?}");
    Ok(())
}

#[test]
fn no_node_is_ready_while_the_logs_of_a_majority_hang() {
    heals(&Plan::plain(Strict, 5), |world| {
        // A sync that is under way would still end, and could take the write with it.
        world.run_for(2 * TICK)?;
        let [leader, sound, a, b, c] = world.leader_first();
        world.hang_syncs(&[a, b, c], 2 * CALL_TIME)?;
        world.request(leader, RequestKind::Put);
        world.run_for(CALL_TIME)?;
        expect_words(world, leader, "none commit")?;
        expect_words(world, sound, "none commit")?;
        expect_words(world, a, "log hangs")
    });
}

#[test]
fn a_follower_whose_own_messages_are_lost_is_not_ready() {
    heals(&Plan::plain(Strict, 3), |world| {
        let [_, mute, _] = world.leader_first();
        world.network.drop_if(move |from, _, _| from == mute);
        world.run_for(CALL_TIME)?;
        expect_words(world, mute, "nothing that it sends there is answered")
    });
}

fn restart_at_distance(world: &mut World, delay: Time) -> Checked {
    for machine in 0..3 {
        world.network.set_uplink(machine, Uplink { delay, bytes_per_tick: None });
    }
    world.restart(&[0, 1, 2], Stop::Kill, &[])?;
    world.run_for(4 * CALL_TIME)
}

fn expect_advice_at_distance(world: &mut World, delay: Time) -> Checked {
    restart_at_distance(world, delay)?;
    for _ in 0..500 {
        world.run_for(TICK)?;
        (0..3).try_for_each(|machine| expect_words(world, machine, "--election-timeout"))?;
    }
    (0..3).for_each(|machine| world.network.set_uplink(machine, Uplink::default()));
    Ok(())
}

fn expect_service_at_distance(world: &mut World, delay: Time) -> Checked {
    restart_at_distance(world, delay)?;
    (0..3).try_for_each(|machine| world.write(machine, 5))?;
    for _ in 0..500 {
        world.run_for(TICK)?;
        require!(world.leader().is_some(), Liveness, "the leader has not lasted");
    }
    (0..3).try_for_each(|machine| world.write(machine, 5))?;
    (0..3).for_each(|machine| world.network.set_uplink(machine, Uplink::default()));
    Ok(())
}

#[test]
fn nodes_whose_round_trip_is_somewhat_over_their_election_timeout_serve() {
    heals(&Plan::plain(Strict, 3), |world| expect_service_at_distance(world, 7 * TICK));
}

/// Their round trip equals the doubled timeout, so some leaders last and others do not.
#[test]
fn nodes_at_the_greatest_distance_commit_or_say_that_they_are_too_far_apart() {
    static HAVE_COMMITTED: AtomicBool = AtomicBool::new(false);
    heals(&Plan::plain(Strict, 3), |world| {
        restart_at_distance(world, 12 * TICK)?;
        let committed = |world: &World, machine| Status::of(world.node(machine)).committed_index;
        for _ in 0..3 {
            let before = [0, 1, 2].map(|machine| committed(world, machine));
            for machine in 0..3 {
                world.request(machine, RequestKind::Put);
            }
            world.run_for(4 * CALL_TIME)?;
            let mut stuck = (0..3).filter(|it| committed(world, *it) == before[*it]);
            HAVE_COMMITTED.fetch_or(stuck.clone().count() == 0, Ordering::Relaxed);
            stuck.try_for_each(|machine| expect_words(world, machine, "--election-timeout"))?;
        }
        (0..3).for_each(|machine| world.network.set_uplink(machine, Uplink::default()));
        Ok(())
    });
    assert!(HAVE_COMMITTED.load(Ordering::Relaxed), "no seed ever commits at this distance");
}

/// Each leader steps down before its first heartbeat is answered, even with doubled timeouts. At the longer delay, the statuses
/// are also too old to count.
#[test]
fn nodes_that_are_too_far_apart_for_their_election_timeout_say_so() {
    heals(&Plan::plain(Strict, 3), |world| expect_advice_at_distance(world, 14 * TICK));
    heals(&Plan::plain(Strict, 3), |world| expect_advice_at_distance(world, 24 * TICK));
}

#[test]
fn nodes_stay_ready_while_they_are_idle_or_far_away_or_sync_slowly() {
    heals(&Plan::plain(Strict, 3), |world| {
        let [leader, near, far] = world.leader_first();
        world.write(leader, 1)?;
        world.catch_up()?;
        // An append that is overtaken is lost, and a far follower is then really behind.
        world.network.keep_appends_in_order();
        world.network.set_uplink(far, Uplink { delay: 40 * TICK, bytes_per_tick: None });
        for tick in 0..1200 {
            if tick > 300 {
                world.request(leader, RequestKind::Put);
            }
            if tick % 200 == 0 {
                world.hang_syncs(&[near, far], 100 * TICK)?;
            }
            world.run_for(TICK)?;
            for machine in 0..3 {
                let waiting = world.node(machine).waiting();
                require!(waiting.is_none(), Liveness, "n{machine} waits for {waiting:?}");
            }
        }
        world.network.set_uplink(far, Uplink::default());
        Ok(())
    });
}

/// It lacks far fewer entries than make a node *far behind*. Each of them may be large.
#[test]
fn a_restarted_node_passes_calls_on_and_is_not_ready_until_it_has_caught_up_whoever_is_down() {
    heals(&Plan::plain(Strict, 5), |world| {
        let [leader, behind, down, ..] = world.leader_first::<5>();
        world.inject(Fault::Stop { machine: down, how: Stop::Kill, down: 8 * A_WHILE })?;
        world.network.drop_if(move |_, to, message| to == behind && is_append(message));
        world.write(leader, 5)?;
        world.restart(&[behind], Stop::Kill, &[])?;
        for _ in 0..50 {
            world.run_for(TICK)?;
            require!(world.node(behind).waiting().is_some(), Liveness, "it is ready, and behind");
        }
        expect_words(world, behind, "is catching up")?;
        for kind in [RequestKind::Put, RequestKind::Read, RequestKind::ReadLocally] {
            let call = world.request(behind, kind);
            assert!(world.answer_to(call)?.is_ok());
        }
        world.network.remove_filter();
        world.until("it is ready", |it| it.node(behind).waiting().is_none())?;
        assert!(world.replica(down).is_none());
        Ok(())
    });
}

#[test]
fn a_follower_that_falls_far_behind_is_not_ready() {
    heals(&Plan { lag_entries_max: 4, ..Plan::plain(Strict, 3) }, |world| {
        let [leader, behind, _] = world.leader_first();
        world.network.drop_if(move |_, to, message| to == behind && is_append(message));
        world.write(leader, 6)?;
        world.run_for(10 * TICK)?;
        expect_words(world, behind, "is catching up")
    });
}

#[test]
fn catch_up_is_urgent_on_every_node_just_while_commits_wait_for_it() {
    heals(&Plan::plain(Strict, 5), |world| {
        let [leader, level, behind, a, b] = world.leader_first();
        let urgent = |world: &World| {
            [leader, level, behind].map(|it| world.node(it).do_writes_await_catch_up())
        };
        world.network.drop_if(move |_, to, message| to == behind && is_append(message));
        world.write(leader, 5)?;
        world.hang_syncs(&[level, a, b], 20 * TICK)?;
        let slow = world.request(leader, RequestKind::Put);
        world.run_for(18 * TICK)?;
        assert_eq!(urgent(world), [false; 3], "the write waits only for disks");
        world.answer_to(slow)?.unwrap();

        for machine in [a, b] {
            world.inject(Fault::Stop { machine, how: Stop::Kill, down: 2 * A_WHILE })?;
        }
        let held_up = world.request(leader, RequestKind::Put);
        world.run_for(18 * TICK)?;
        assert_eq!(urgent(world), [true; 3]);
        world.network.remove_filter();
        world.answer_to(held_up)?.unwrap();
        world.run_for(10 * TICK)?;
        assert_eq!(urgent(world), [false; 3]);
        Ok(())
    });
}

#[test]
fn a_stopping_leader_does_not_hand_over_to_a_member_that_has_just_stopped() {
    heals(&Plan::plain(Strict, 5), |world| {
        let [leader, stopped, ..] = world.leader_first::<5>();
        world.run_for(10 * TICK)?;
        world.inject(Fault::Stop { machine: stopped, how: Stop::Clean, down: A_WHILE })?;
        world.run_for(2 * TICK)?;
        world.inject(Fault::Terminate { machine: leader })?;
        world.run_for(8 * TICK)?;
        let successor = world.leader().filter(|it| *it != leader);
        require!(successor.is_some(), Liveness, "nobody has taken over");
        Ok(())
    });
}

#[test]
fn a_node_that_wakes_is_not_ready_before_it_has_caught_up() {
    heals(&Plan::plain(Strict, 3), |world| {
        let [leader, paused, _] = world.come_to_rest()?;
        let wakes_at = world.now() + 2 * A_WHILE;
        world.isolate(&[paused]);
        world.inject(Fault::Pause { machine: paused, lasts: 2 * A_WHILE })?;
        world.write(leader, 3)?;
        world.run_for(wakes_at + 2 * TICK - world.now())?;
        assert!(world.node(paused).waiting().is_some());
        Ok(())
    });
}

#[test]
fn a_member_that_nobody_answers_at_its_new_address_says_that_it_has_moved() {
    heals(&Plan::plain(Strict, 3), |world| {
        let [_, moved, _] = world.come_to_rest()?;
        let own = std::mem::replace(&mut world.machines[moved].address, "elsewhere:1".to_owned());
        world.isolate(&[moved]);
        world.disks[moved].mark_damaged();
        world.restart(&[moved], Stop::Clean, &[])?;
        world.run_for(A_WHILE)?;
        assert_eq!(world.node(moved).waiting(), Some(Waiting::UnknownHere(own.clone())));
        world.machines[moved].address = own;
        world.restart(&[moved], Stop::Clean, &[])
    });
}

#[test]
fn a_follower_whose_log_hangs_names_no_second_leader_of_its_term() {
    heals(&Plan::plain(Strict, 5), |world| {
        let [old, hung, ..] = world.come_to_rest::<5>()?;
        let before = Status::of(world.node(hung));
        assert_eq!(before.leader_of_term(), before.leader);
        world.machines[hung].io.hang(crate::machine::Io::Log, super::scenario::LONG);
        world.switch_off(&[old])?;
        world.run_for(2 * A_WHILE)?;
        let after = Status::of(world.node(hung));
        assert!(after.leader.is_some() && after.leader != before.leader);
        assert_eq!((after.term, after.leader_of_term()), (before.term, None));
        Ok(())
    });
}
