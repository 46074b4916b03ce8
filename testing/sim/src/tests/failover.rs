//! How long a cluster is without a leader when the last one falls silent.

use tidemark_core::{Failure, Operation, PeerMessage};
use tidemark_log::{Index, Mode};

use crate::agenda::{TICK, Time};
use crate::clients::RequestKind;
use crate::faults::{Fault, Stop};
use crate::host::process::Work;
use crate::latency::Latency;
use crate::machine::MachineSet;
use crate::plan::Plan;
use crate::violation::Checked;
use crate::world::World;

/// 600 ms at the server's default tick.
const PAUSE_MAX: Time = 24 * TICK;

/// A cluster with a healthy network, all caught up, with no clients but the test's.
fn idle_cluster(initial_members: usize, seed: u64) -> Checked<World> {
    let mut world = World::new(Plan { seed, ..Plan::plain(Mode::Strict, initial_members) });
    world.clients.stop();
    world.until("the cluster is created", |it| it.cluster().has_caught_up(Index(2)))?;
    world.run_for(20 * TICK)?;
    Ok(world)
}

/// From the moment that the leader falls silent until its successor has committed a write.
fn pause(initial_members: usize, seed: u64) -> Checked<Time> {
    let mut world = idle_cluster(initial_members, seed)?;
    let old = world.leader().expect("it has been created");
    world.write(old, 1)?;
    world.network.drop_if(move |from, to, _| from == old || to == old);
    let silent_since = world.now();
    let successor = |it: &World| it.leader().filter(|leader| *leader != old);
    world.until("another leads", |it| successor(it).is_some())?;
    world.write(successor(&world).expect("awaited"), 1)?;
    Ok(world.now() - silent_since)
}

/// More than one of these in a hundred begins with a campaign that fails.
#[test]
fn writes_resume_within_two_election_timeouts_of_a_silent_loss() {
    for initial_members in [3, 5] {
        for seed in 0..500 {
            let pause = pause(initial_members, seed).unwrap();
            assert!(
                pause < PAUSE_MAX,
                "{initial_members} nodes, seed {seed}: {} ticks",
                pause / TICK
            );
        }
    }
}

/// A follower has room for only so many open writes. Under load, those that it passed to the silent
/// leader take it all, so nothing reaches the successor until they have been answered.
#[test]
fn writes_passed_to_a_silent_leader_succeed_as_soon_as_it_has_a_successor() -> Checked {
    for seed in 0..100 {
        let mut world = idle_cluster(5, seed)?;
        let [old, followers @ ..] = world.leader_first::<5>();
        world.network.drop_if(move |from, to, _| from == old || to == old);
        let mut calls =
            Vec::from(followers.map(|follower| world.request(follower, RequestKind::Put)));
        world.run_for(8 * TICK)?;
        calls.extend(followers.map(|follower| world.request(follower, RequestKind::Put)));
        world.until("another leads", |it| it.leader().is_some_and(|leader| leader != old))?;
        world.run_for(2 * TICK)?;
        for call in calls {
            let answer = &world.calls[call].answer;
            assert!(matches!(answer, Some(Ok(_))), "seed {seed}: {answer:?}");
        }
    }
    Ok(())
}

#[test]
fn a_write_passed_to_a_leader_that_hands_over_waits_for_its_word() -> Checked {
    for seed in 0..100 {
        let mut world = idle_cluster(5, seed)?;
        let [old, successor, follower, ..] = world.leader_first::<5>();
        let quick = world.latency.read;
        world.latency.read = Latency { usual_max: 6 * TICK, ..quick };
        let call = world.request(follower, RequestKind::Put);
        world.run_for(TICK / 2)?;
        world.latency.read = quick;
        world.call(old, Operation::MoveLeader(world.node(successor).identity().disk));
        world.until("it hands over", |it| it.leader() == Some(successor))?;
        let answer = world.answer_to(call)?;
        assert!(!matches!(answer, Err(Failure::OutcomeUnknown(_))), "seed {seed}: {answer:?}");
    }
    Ok(())
}

#[test]
fn a_write_passed_to_a_silent_leader_that_has_no_successor_yet_waits_for_its_word() -> Checked {
    for seed in 0..100 {
        let mut world = idle_cluster(5, seed)?;
        let [leader, follower, ..] = world.leader_first::<5>();
        world.network.drop_if(move |from, to, _| from != leader && to != leader);
        world.inject(Fault::Pause { machine: leader, lasts: 20 * TICK })?;
        let call = world.request(follower, RequestKind::Put);
        let answer = world.answer_to(call)?;
        assert!(!matches!(answer, Err(Failure::OutcomeUnknown(_))), "seed {seed}: {answer:?}");
    }
    Ok(())
}

/// From the moment that the leader is lost under load until a write through a follower succeeds.
fn pause_under_load(seed: u64, is_killed: bool) -> Checked<Time> {
    let mut world = idle_cluster(5, seed)?;
    let [old, followers @ ..] = world.leader_first::<5>();
    world.run_for(seed % TICK)?;
    for follower in followers.repeat(2) {
        world.request(follower, RequestKind::Put);
        world.run_for(TICK / 20)?;
    }
    world.inject(if is_killed {
        Fault::Stop { machine: old, how: Stop::Kill, down: 100 * TICK }
    } else {
        Fault::Pause { machine: old, lasts: 100 * TICK }
    })?;
    let lost_at = world.now();
    if is_killed {
        // A real connection ends after its last message, which here may arrive later.
        world.run_for(TICK / 10)?;
        for follower in followers {
            world.break_connection(follower, old);
        }
    }
    world.write(followers[0], 1)?;
    Ok(world.now() - lost_at)
}

/// The median, the 90th and the 99th percentile of the pause, in milliseconds at the default tick.
fn pauses_ms(is_killed: bool) -> [Time; 3] {
    let mut pauses: Vec<_> =
        (0..500).map(|seed| pause_under_load(seed, is_killed).unwrap()).collect();
    pauses.sort_unstable();
    [250, 450, 495].map(|rank| pauses[rank] * 25 / TICK)
}

/// Each message and each step of a disk takes up to 2.5 ms here, so an election takes about 30 ms.
#[test]
fn the_voters_campaign_at_once_and_seldom_split_their_votes() {
    let [after_kill, after_silence] = [true, false].map(pauses_ms);
    assert!(after_kill[1] <= 55, "{after_kill:?}");
    assert!(after_silence[1] <= 365, "{after_silence:?}");
}

#[test]
fn a_leader_that_is_asked_to_stop_does_so_as_soon_as_another_leads() -> Checked {
    for seed in 0..100 {
        let mut world = idle_cluster(5, seed)?;
        let ([old, ..], asked_at) = (world.leader_first::<5>(), world.now());
        world.inject(Fault::Terminate { machine: old })?;
        world.until("it stops", |it| it.replica(old).is_none())?;
        assert!(world.leader().is_some() && world.now() < asked_at + 4 * TICK, "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_leader_stays_when_a_proxy_closes_the_connections_of_all_its_followers() -> Checked {
    for seed in 0..90 {
        let mut world = idle_cluster(5, seed)?;
        let [leader, followers @ ..] = world.leader_first::<5>();
        let term = world.node(leader).term();
        let calls = followers.map(|follower| world.request(follower, RequestKind::Put));
        world.run_for(TICK / 10)?;
        for follower in followers {
            let both = [(follower, leader), (leader, follower)];
            for &(from, to) in [&both[..1], &both[1..], &both][seed as usize % 3] {
                world.inject(Fault::Reset { from, to, loses: true })?;
            }
        }
        world.run_for(30 * TICK)?;
        assert_eq!(world.node(leader).term(), term, "seed {seed}");
        for call in calls {
            let answer = &world.calls[call].answer;
            assert!(matches!(answer, Some(Ok(_))), "seed {seed}: {answer:?}");
        }
    }
    Ok(())
}

/// The proxy before the leader's port restarts.
#[test]
fn a_leader_that_cannot_be_dialled_for_a_moment_stays_while_it_is_heard() -> Checked {
    for seed in 0..30 {
        let mut world = idle_cluster(5, seed)?;
        let [leader, followers @ ..] = world.leader_first::<5>();
        let term = world.node(leader).term();
        let until = world.now() + 3 * TICK;
        world.network.cut(MachineSet::of(followers), MachineSet::of([leader]), until);
        for from in followers {
            world.inject(Fault::Reset { from, to: leader, loses: true })?;
            world.schedule(from, 3 * TICK, Work::Link(leader));
        }
        world.run_for(30 * TICK)?;
        assert_eq!(world.node(leader).term(), term, "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_killed_leader_is_replaced_long_before_its_silence_would_count() -> Checked {
    for seed in 0..100 {
        let mut world = idle_cluster(5, seed)?;
        let [old, ..] = world.leader_first::<5>();
        world.inject(Fault::Stop { machine: old, how: Stop::Kill, down: 100 * TICK })?;
        world.run_for(8 * TICK)?;
        assert!(world.leader().is_some(), "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_write_that_a_reset_has_lost_is_sent_again_at_once() -> Checked {
    for seed in 0..100 {
        let mut world = idle_cluster(3, seed)?;
        let [leader, follower, _] = world.leader_first();
        world.network.drop_if(|_, _, message| matches!(message, PeerMessage::Forward { .. }));
        let call = world.request(follower, RequestKind::Put);
        world.run_for(TICK)?;
        world.network.remove_filter();
        world.inject(Fault::Reset { from: follower, to: leader, loses: true })?;
        world.run_for(6 * TICK)?;
        let answer = &world.calls[call].answer;
        assert!(matches!(answer, Some(Ok(_))), "seed {seed}: {answer:?}");
    }
    Ok(())
}

#[test]
fn a_read_whose_request_was_lost_without_a_reset_is_asked_for_again() -> Checked {
    let mut world = idle_cluster(3, 0)?;
    let [_, follower, _] = world.leader_first();
    world.network.drop_if(|_, _, message| matches!(message, PeerMessage::ReadIndexRequest { .. }));
    let call = world.request(follower, RequestKind::Read);
    world.run_for(TICK)?;
    world.network.remove_filter();
    assert!(world.answer_to(call)?.is_ok());
    Ok(())
}

/// What the nodes log while `fault` befalls their leader, and until that follows another.
fn logs_of_an_election(fault: fn(usize) -> Fault) -> String {
    let (outcome, lines) = crate::trace::record(|| {
        let mut world = idle_cluster(3, 0)?;
        let old = world.leader().expect("it has been created");
        world.inject(fault(old))?;
        world.run_for(50 * TICK)
    });
    outcome.unwrap();
    lines.into_iter().map(|line| line.text + "\n").collect()
}

#[test]
fn every_election_says_why_it_began() {
    let logs = logs_of_an_election(|machine| Fault::Pause { machine, lasts: 19 * TICK });
    assert!(logs.contains("standing for election: this node knows of no leader"), "{logs}");
    assert!(logs.contains("was silent for an election timeout"), "{logs}");
    // The pause lasts 475 ms, and begins up to a tick after the last one.
    let says = |gap| {
        logs.contains(&format!("term 2 has begun. This node's ticks were lately up to {gap} ms"))
    };
    assert!((475..=502).any(says), "{logs}");

    let kill = |machine| Fault::Stop { machine, how: Stop::Kill, down: 30 * TICK };
    let logs = logs_of_an_election(kill);
    assert!(logs.contains("has hung up, and cannot be dialled"), "{logs}");

    let logs = logs_of_an_election(|machine| Fault::MoveLeader { machine: (machine + 1) % 3 });
    assert!(logs.contains("is handing over"), "{logs}");
}
