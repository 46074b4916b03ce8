//! The new cluster that an accepted loss begins, and the members of the old one.

use protobuf::Message as _;
use raft::eraftpb::{
    ConfChange, ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState,
    Entry, EntryType, Message, MessageType,
};
use tidemark_log::FaultDisk;
use tidemark_log_raft_rs::{Awaited, Error, Node, Start};

use crate::cluster::{Cluster, Machine, open, rot_tail, settings, try_open};

/// Every member has "kept". Member 0 has the only intact copy of "sold".
fn stuck(machine: Machine) -> Cluster {
    let mut cluster = Cluster::with(1, machine);
    cluster.elect(0);
    cluster.write(0, b"kept");
    cluster.members[2].cut_off = true;
    cluster.write(0, b"sold");
    cluster.members[0].cut_off = true;
    cluster.restart(1, Start::Restart, rot_tail);
    assert_eq!(cluster.wait(), None);
    cluster
}

/// Member 1 accepts the loss, and must then lead alone.
fn accept_loss(cluster: &mut Cluster) {
    cluster.forget_history();
    cluster.restart_by(
        1,
        |_| {},
        |disk, it| try_open(disk, it.fence([1, 3, 9]), Start::AcceptLoss),
    );
    assert_eq!(cluster.wait(), Some(1));
    assert_eq!(cluster.node(1).raft.prs().conf().to_conf_state(), ConfState::from(([2], [])));
}

#[test]
fn new_cluster_keeps_what_its_seed_had_and_grows() {
    // A state machine on disk has applied the entry that the log lost.
    for (machine, kept) in [(Machine::InMemory, "kept"), (Machine::PersistentAndLate, "keptsold")] {
        for is_compacted in [false, true] {
            let mut cluster = stuck(machine);
            accept_loss(&mut cluster);
            cluster.restart(1, Start::Restart, FaultDisk::power_loss);
            cluster.vouch_for(1);
            assert_eq!(cluster.wait(), Some(1));
            if is_compacted {
                cluster.compact(1);
            }
            for member in [3, 4] {
                cluster.start_new_member(member as u64 + 10);
                cluster.change_members(1, ConfChangeType::AddNode, member);
                cluster.wait();
            }
            cluster.members[1].cut_off = true;
            let leader = cluster.wait().unwrap();
            cluster.write(leader, b"new");
            for member in &cluster.members[3..] {
                assert_eq!(member.state, [kept, "new"].concat().as_bytes());
            }
        }
    }
}

#[test]
fn old_member_keeps_the_last_copy_whatever_the_new_leader_sends() {
    let mut new = stuck(Machine::InMemory);
    accept_loss(&mut new);
    let term = new.node(1).raft.term + 300;
    for kind in [
        MessageType::MsgAppend,
        MessageType::MsgSnapshot,
        MessageType::MsgHeartbeat,
        MessageType::MsgReadIndexResp,
        MessageType::MsgRequestVote,
    ] {
        for has_forgotten_its_commit in [false, true] {
            let mut old = stuck(Machine::InMemory);
            if has_forgotten_its_commit {
                old.restart(0, Start::Restart, |_| {});
            }
            let mut message =
                Message { from: 2, to: 1, term, index: 2, log_term: 1, ..Message::default() };
            message.set_msg_type(kind);
            message.entries.push(Entry { term, index: 3, ..Entry::default() });
            message.mut_snapshot().mut_metadata().index = 1000;
            message.mut_snapshot().mut_metadata().term = term;
            old.node(0).step(message).unwrap();
            assert!(matches!(old.node(0).poll(), Err(Error::Replaced)));
            let disk = old.members[0].disk.fork();
            disk.power_loss();
            assert!(matches!(try_open(&disk, settings(0), Start::Restart), Err(Error::Replaced)));

            old.restart(0, Start::AcceptLoss, |_| {});
            old.run_until_idle();
            assert_eq!(old.members[0].state, b"keptsold");
        }
    }
}

#[test]
fn old_leader_that_reaches_the_new_cluster_stops_and_changes_nothing() {
    let mut cluster = stuck(Machine::InMemory);
    accept_loss(&mut cluster);
    cluster.members[0].cut_off = false;
    cluster.node(0).raw_mut().ping();
    let answer = loop {
        cluster.turn();
        if let Some(answer) = cluster.network.pop_if(|message| message.to == 1) {
            break answer;
        }
    };
    cluster.node(0).step(answer).unwrap();
    assert!(matches!(cluster.node(0).poll(), Err(Error::Replaced)));
    assert_eq!(cluster.node(1).raft.state, raft::StateRole::Leader);
    assert_eq!(cluster.members[1].state, b"kept");
}

#[test]
fn seed_that_a_joint_configuration_is_removing_leads_alone() {
    for is_compacted in [false, true] {
        let mut cluster = Cluster::new(1);
        cluster.elect(0);
        let mut change = ConfChangeV2::default();
        change.set_transition(ConfChangeTransition::Explicit);
        for (kind, node_id) in [(ConfChangeType::RemoveNode, 2), (ConfChangeType::AddNode, 9)] {
            let mut single = ConfChangeSingle { node_id, ..Default::default() };
            single.set_change_type(kind);
            change.changes.push(single);
        }
        cluster.node(0).raw_mut().propose_conf_change(Vec::new(), change).unwrap();
        cluster.run_until_idle();
        if is_compacted {
            cluster.compact(1);
            cluster.run_until_idle();
        }
        cluster.members[0].cut_off = true;
        cluster.members[2].cut_off = true;
        accept_loss(&mut cluster);
    }
}

#[test]
fn interrupted_acceptance_leaves_a_member_in_doubt_or_the_whole_new_cluster() {
    let disk = stuck(Machine::InMemory).members[1].disk.fork();
    disk.crash();
    disk.record_forks(true);
    drop(open(&disk, 1, Start::AcceptLoss));
    let mut outcomes = std::collections::BTreeSet::new();
    for point in disk.take_forks() {
        let mut cluster = stuck(Machine::InMemory);
        cluster.forget_history();
        cluster.members[1].disk = point;
        cluster.restart_by(1, FaultDisk::power_loss, |disk, it| {
            try_open(disk, it.fence([1, 3]).vouch_for_disk(), Start::Restart)
        });
        let is_in_doubt = cluster.node(1).doubt().is_some();
        assert_eq!(cluster.wait().is_none(), is_in_doubt);
        outcomes.insert(is_in_doubt);
        accept_loss(&mut cluster);
        assert_eq!(cluster.members[1].state, b"kept");
    }
    assert_eq!(outcomes.len(), 2);
}

/// What the node sends until it is idle, and whether it still runs.
fn drain(node: &mut Node) -> (Vec<Message>, bool) {
    let mut messages = Vec::new();
    loop {
        match node.poll() {
            Ok(Some(output)) => messages.extend(output.messages),
            Ok(None) if node.is_persisting() => std::thread::yield_now(),
            Ok(None) => return (messages, true),
            Err(Error::Replaced) => return (messages, false),
            Err(error) => panic!("{error}"),
        }
    }
}

fn tick_and_apply(seed: &mut Node) {
    for entry in seed.poll().unwrap().unwrap_or_default().committed {
        if entry.get_entry_type() == EntryType::EntryConfChange {
            let mut change = ConfChange::default();
            change.merge_from_bytes(&entry.data).unwrap();
            seed.raw_mut().apply_conf_change(&change).unwrap();
        }
    }
    seed.tick();
}

/// Runs a sole voter until it leads.
fn lead_alone(seed: &mut Node) {
    while seed.raft.state != raft::StateRole::Leader {
        tick_and_apply(seed);
    }
}

#[test]
fn of_two_members_that_accept_a_loss_and_then_meet_at_most_one_goes_on() {
    assert_at_most_one_seed_goes_on(0);
}

#[test]
fn of_two_members_that_accept_a_loss_and_meet_after_restarts_at_most_one_goes_on() {
    assert_at_most_one_seed_goes_on(2);
}

fn assert_at_most_one_seed_goes_on(restarts: usize) {
    for has_writes in [[false, false], [true, false], [false, true], [true, true]] {
        let cluster = stuck(Machine::InMemory);
        let mut seeds = [0, 1].map(|member| {
            let disk = cluster.members[member].disk.fork();
            disk.crash();
            // The operator has told each that the other is fenced.
            let mut seed =
                try_open(&disk, settings(member).fence(1..=3), Start::AcceptLoss).unwrap();
            lead_alone(&mut seed);
            if has_writes[member] {
                seed.raw_mut().propose(Vec::new(), b"sold".into()).unwrap();
            }
            drain(&mut seed);
            for _ in 0..restarts {
                drop(seed);
                seed = open(&disk, member, Start::Restart);
                lead_alone(&mut seed);
                drain(&mut seed);
            }
            seed
        });
        let runs = meet(&mut seeds);
        match has_writes {
            [false, false] => assert_ne!(runs[0], runs[1]),
            [true, true] => assert_eq!(runs, [false, false]),
            _ => assert_eq!(runs, has_writes),
        }
    }
}

/// What the member sends to the old members at its next start.
fn announcements_after_a_restart(cluster: &mut Cluster) -> Vec<Message> {
    cluster.restart_by(1, FaultDisk::power_loss, |disk, it| {
        try_open(disk, it.vouch_for_disk(), Start::Restart)
    });
    let messages = cluster.node(1).poll().unwrap().unwrap_or_default().messages;
    cluster.wait().unwrap();
    messages
}

#[test]
fn restarted_seed_announces_its_cluster_until_that_has_the_old_size() {
    let mut cluster = stuck(Machine::InMemory);
    accept_loss(&mut cluster);
    for member in [3, 4] {
        let sent = announcements_after_a_restart(&mut cluster);
        assert_eq!(sent.iter().map(|it| it.to).collect::<Vec<_>>(), [1, 3]);
        cluster.start_new_member(member as u64 + 10);
        let leader = cluster.wait().unwrap();
        cluster.change_members(leader, ConfChangeType::AddNode, member);
        cluster.wait();
    }
    assert_eq!(announcements_after_a_restart(&mut cluster), []);
}

#[test]
fn new_member_at_an_old_members_address_is_not_stopped_by_its_own_cluster() {
    let mut cluster = stuck(Machine::InMemory);
    accept_loss(&mut cluster);
    cluster.start_new_member(13);
    cluster.change_members(1, ConfChangeType::AddNode, 3);
    cluster.wait();
    let announcement = loop {
        cluster.node(1).tick();
        cluster.turn();
        if let Some(found) = cluster.network.iter().find(|it| it.to == 1) {
            break found.clone();
        }
        cluster.run_until_idle();
    };
    cluster.node(3).step(announcement).unwrap();
    assert!(drain(cluster.node(3)).1, "it has stopped as replaced");
}

#[test]
fn members_that_accept_a_loss_apart_both_wait() {
    let disks = killed_disks(&stuck(Machine::InMemory));
    for (member, other) in [(0, 2), (1, 1)] {
        for start in [Start::AcceptLoss, Start::Restart, Start::AcceptLoss] {
            let mut node = try_open(&disks[member], settings(member).fence([3]), start).unwrap();
            for _ in 0..100 {
                tick_and_apply(&mut node);
            }
            assert_eq!(node.raft.state, raft::StateRole::Follower);
            assert_eq!(node.awaited(), Some(Awaited::OldMembers(vec![other])));
        }
    }
}

/// Carries the messages between two nodes for some election timeouts. Returns whether each still runs.
fn meet(nodes: &mut [Node; 2]) -> [bool; 2] {
    let mut runs = [true; 2];
    for member in [0, 1].repeat(50) {
        if runs[member] {
            nodes[member].tick();
            let (messages, goes_on) = drain(&mut nodes[member]);
            runs[member] = goes_on;
            for message in messages.into_iter().filter(|it| it.to != 3) {
                nodes[1 - member].step(message).unwrap();
            }
        }
    }
    runs
}

fn killed_disks(cluster: &Cluster) -> [FaultDisk; 2] {
    [0, 1].map(|member| {
        let disk = cluster.members[member].disk.fork();
        disk.crash();
        disk
    })
}

#[test]
fn member_leads_once_the_last_old_member_has_stopped_for_good() {
    for start in [Start::Restart, Start::AcceptLoss] {
        let disks = killed_disks(&stuck(Machine::InMemory));
        let open =
            |member: usize, start| try_open(&disks[member], settings(member).fence([3]), start);
        let mut nodes = [open(0, start).unwrap(), open(1, Start::AcceptLoss).unwrap()];
        let runs = meet(&mut nodes);
        assert!(runs == [false, true] || (start == Start::AcceptLoss && runs == [true, false]));
        let winner = usize::from(runs[1]);
        assert_eq!(nodes[winner].awaited(), None);
        drop(nodes);
        assert!(matches!(open(1 - winner, Start::Restart), Err(Error::Replaced)));
    }
}

/// Generations are random, so there are many tries.
#[test]
fn repeated_acceptance_does_not_stop_a_rival_that_has_writes() {
    let cluster = stuck(Machine::InMemory);
    for _ in 0..20 {
        let disks = killed_disks(&cluster);
        let open = |member: usize| {
            try_open(&disks[member], settings(member).fence(1..=3), Start::AcceptLoss).unwrap()
        };
        let mut rival = open(0);
        lead_alone(&mut rival);
        rival.raw_mut().propose(Vec::new(), b"sold".into()).unwrap();
        drain(&mut rival);
        drop(open(1));
        // The second time, it has stopped as replaced before.
        for _ in 0..2 {
            let mut nodes = [rival, open(1)];
            assert_eq!(meet(&mut nodes), [true, false]);
            [rival, _] = nodes;
        }
    }
}
