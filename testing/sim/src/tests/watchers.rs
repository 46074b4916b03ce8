//! What watchers are shown, and when they are sent away. Every other run checks their events too.

use tidemark_log::Mode::Strict;
use tidemark_mutant::Mutant;
use tidemark_replica::{WatchLimit, WatchRefusal};

use super::scenario::{A_WHILE, LONG, Scenario, breaks, heals};
use crate::agenda::TICK;
use crate::clients::RequestKind;
use crate::coverage::CoverageMark;
use crate::disks::DiskFault;
use crate::faults::{Fault, Stop};
use crate::machine::{Io, MachineSet};
use crate::plan::Plan;
use crate::violation::Promise;

/// With two members away, the old leader may not drop its log before it has the checkpoint.
#[test]
fn a_deposed_leader_that_installs_a_checkpoint_never_shows_its_uncommitted_writes() {
    let scenario: Scenario = |world| {
        let [old, second, third, ..] = world.leader_first::<5>();
        world.write(old, 2)?;
        world.catch_up()?;
        world.isolate(&[old]);
        for _ in 0..3 {
            world.request(old, RequestKind::Put);
        }
        world.until("another leads", |it| it.leader().is_some_and(|it| it != old))?;
        let [leader, ..] = world.leader_first::<5>();
        while world.node(leader).progress().trimmed <= world.last(old).index {
            world.write(leader, 1)?;
        }
        let others = [second, third, (old + 3) % 5].into_iter().filter(|it| *it != leader);
        let away: Vec<usize> = others.take(2).collect();
        world.isolate(&away);
        world.run_for(A_WHILE / 2)?;
        world.isolate_only(&away);
        let installed = world.coverage.count(CoverageMark::Installed);
        world.until("it installs", |it| it.coverage.count(CoverageMark::Installed) > installed)?;
        world.run_for(4 * TICK)
    };
    let plan = Plan { snapshot_entries: 1, retain_bytes: 0, ..Plan::plain(Strict, 5) };
    heals(&plan, scenario);
    breaks(Promise::Watch, Mutant::WatchUnwritten, &plan, scenario);
}

#[test]
fn a_removed_member_sends_its_watchers_away_whether_it_led_or_followed() {
    heals(&Plan::plain(Strict, 5), |world| {
        let [leader, follower, ..] = world.leader_first::<5>();
        for machine in [follower, leader] {
            world.run_for(A_WHILE)?;
            assert!(world.node(machine).watch_limit().is_ok());
            world.inject(Fault::Remove { machine })?;
            world.until("its watchers are refused", |it| {
                it.node(machine).watch_limit() == Err(WatchRefusal::NotAMember)
            })?;
        }
        Ok(())
    });
}

#[test]
fn a_follower_that_hears_the_leader_but_is_not_heard_has_no_leader_for_its_watchers() {
    heals(&Plan::plain(Strict, 3), |world| {
        let [_, mute, _] = world.leader_first();
        world.run_for(A_WHILE)?;
        assert!(world.node(mute).watch_limit().is_ok_and(WatchLimit::has_leader));
        world.network.cut(MachineSet::of([mute]), MachineSet::ALL, LONG);
        world.run_for(A_WHILE)?;
        assert!(world.node(mute).leader().is_some(), "heartbeats should still arrive");
        assert!(world.node(mute).watch_limit().is_ok_and(|limit| !limit.has_leader()));
        Ok(())
    });
}

#[test]
fn followers_whose_log_or_state_hangs_send_their_watchers_away() {
    heals(&Plan::plain(Strict, 5), |world| {
        let [leader, hung_log, hung_state, ..] = world.leader_first::<5>();
        world.machines[hung_log].io.hang(Io::Log, LONG);
        world.hang_states(&[hung_state], LONG)?;
        world.write(leader, 2)?;
        world.until("their watchers are refused", |it| {
            let refused = |machine| it.node(machine).watch_limit() == Err(WatchRefusal::Stalled);
            refused(hung_log) && refused(hung_state)
        })
    });
}

#[test]
fn a_node_that_rejoins_under_a_new_id_serves_no_watcher_until_it_is_a_voter_again() {
    heals(&Plan::plain(Strict, 3), |world| {
        let [leader, replaced, _] = world.leader_first();
        world.write(leader, 2)?;
        world.restart(&[replaced], Stop::Kill, &[DiskFault::Emptied])?;
        assert_eq!(world.node(replaced).watch_limit(), Err(WatchRefusal::Joining));
        world.until("it serves watchers", |it| it.node(replaced).watch_limit().is_ok())?;
        let identity = world.node(replaced).identity();
        assert!(identity.membership.is_voter(identity.disk));
        Ok(())
    });
}
