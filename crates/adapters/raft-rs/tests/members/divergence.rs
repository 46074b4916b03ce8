//! The last holder of an entry, beside a majority that has gone back in time with its runtime directories.

use std::sync::Arc;

use raft::eraftpb::MessageType::{MsgAppend, MsgHeartbeat, MsgRequestPreVote};
use raft::eraftpb::{Entry, Message};
use tidemark_log::{Config, Index, Log};
use tidemark_log_raft_rs::{Error, Start};

use crate::cluster::Cluster;
use crate::rolled_back::running;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Holder {
    Runs,
    IsKilled,
    IsClosed,
    HasCompacted,
}

/// Waits until a kill would leave member 0 with the knowledge of its last commit.
fn await_commit_mark(cluster: &mut Cluster) {
    cluster.node(0).tick();
    let commit = Index(cluster.node(0).raft.raft_log.committed);
    loop {
        let disk = cluster.members[0].disk.fork();
        disk.crash();
        let found = Log::examine(Arc::new(disk), Config::new("/log", "/run")).unwrap();
        if found.commit.is_some_and(|it| it.index == commit) {
            return;
        }
        std::thread::yield_now();
    }
}

fn close_and_restart(cluster: &mut Cluster) {
    let disk = cluster.members[0].disk.clone();
    // This drops the node that has `disk`.
    cluster.restart(0, Start::Restart, |_| {});
    cluster.members[0].disk = disk;
    cluster.restart(0, Start::Restart, |_| {});
    cluster.run_until_idle();
}

/// Member 0 alone has "sold". The others have written `count` other entries.
fn forked(holder: Holder, count: usize) -> Cluster {
    let (mut cluster, _) = running();
    let old = [1, 2].map(|member| cluster.members[member].disk.fork());
    for _ in 0..3 {
        cluster.write(0, b"sold");
    }
    cluster.reach_only(&[1, 2]);
    match holder {
        Holder::Runs => {}
        Holder::IsKilled => await_commit_mark(&mut cluster),
        Holder::HasCompacted => cluster.compact(0),
        Holder::IsClosed => close_and_restart(&mut cluster),
    }
    cluster.run_until_idle();
    if holder != Holder::Runs {
        cluster.restart(0, Start::Restart, |_| {});
        cluster.run_until_idle();
    }
    cluster.forget_history();
    for (member, disk) in [1, 2].into_iter().zip(old) {
        cluster.members[member].disk = disk;
        cluster.restart(member, Start::Restart, |_| {});
    }
    cluster.run_until_idle();
    cluster.elect(1);
    for _ in 0..count {
        cluster.write(1, b"again");
    }
    cluster
}

#[test]
fn last_holder_stops_and_keeps_what_the_others_have_overwritten() {
    for holder in [Holder::Runs, Holder::IsKilled, Holder::IsClosed, Holder::HasCompacted] {
        for (count, is_compacted) in [(0, false), (0, true), (9, false), (9, true)] {
            let mut cluster = forked(holder, count);
            if is_compacted {
                cluster.compact(1);
                cluster.run_until_idle();
                cluster.restart(1, Start::Restart, |_| {});
                cluster.run_until_idle();
                cluster.elect(1);
            }
            for _ in 0..2 {
                cluster.reach_only(&[0, 1, 2]);
                let failure = cluster.run_until_failure();
                assert!(
                    matches!(failure, Some((0, Error::Diverged(_)))),
                    "{holder:?}, {count}: {failure:?}"
                );
                cluster.reach_only(&[1, 2]);
                cluster.forget_history();
                close_and_restart(&mut cluster);
            }
            cluster.reach_only(&[]);
            cluster.restart(0, Start::AcceptLoss, |_| {});
            cluster.run_until_idle();
            assert_eq!(cluster.members[0].state, b"soldsoldsold");
        }
    }
}

#[test]
fn member_passes_on_the_history_of_a_snapshot_that_it_has_installed() {
    let mut cluster = forked(Holder::IsKilled, 9);
    cluster.compact(1);
    cluster.start_new_member(9);
    cluster.change_members(1, raft::eraftpb::ConfChangeType::AddNode, 3);
    cluster.wait();
    cluster.node(1).raw_mut().transfer_leader(4);
    assert_eq!(cluster.wait(), Some(3));
    cluster.reach_only(&[0, 1, 2, 3]);
    assert!(matches!(cluster.run_until_failure(), Some((0, Error::Diverged(_)))));
}

/// Leader 1 has written entries 2 and 3, and leader 2 another entry 2. A third leader then commits the first entry 2
/// without this member, which hears of that only from the pre-vote of a follower that has got no further.
#[test]
fn deposed_leader_does_not_stop_a_member_that_has_heard_a_later_pre_vote() {
    let (mut cluster, _) = running();
    cluster.reach_only(&[]);
    let message = |kind, from, term, entries: &[u64]| {
        let entries = entries.iter().map(|&index| Entry { term, index, ..Entry::default() });
        let mut message =
            Message { from, to: 3, term, index: 1, log_term: 1, ..Message::default() };
        message.entries = entries.collect();
        message.set_msg_type(kind);
        message
    };
    let pre_vote = message(MsgRequestPreVote, 4, 4, &[]);
    for message in [
        message(MsgAppend, 1, 1, &[2, 3]),
        message(MsgHeartbeat, 2, 2, &[]),
        Message { index: 2, commit: 2, commit_term: 1, ..pre_vote },
        message(MsgAppend, 2, 2, &[2]),
    ] {
        cluster.node(2).step(message).unwrap();
        cluster.run_until_idle();
    }
    let raft = &cluster.node(2).raft;
    assert_eq!((raft.term, raft.raft_log.commit_info()), (3, (2, 1)));
}
