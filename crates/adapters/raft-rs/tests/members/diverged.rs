//! A member that has committed more than a leader which was elected after a loss was accepted.

use raft::eraftpb::{ConfChangeType, Entry, Message, MessageType, Snapshot};
use tidemark_log_raft_rs::{Error, Node, Start};

use crate::cluster::{Cluster, Machine};

/// Member 0 has committed 11 entries of term 1, and may have replaced them by a snapshot.
fn ahead(is_compacted: bool) -> Cluster {
    let mut cluster = Cluster::new(1);
    cluster.elect(0);
    (0..10).for_each(|_| cluster.write(0, b"sold"));
    if is_compacted {
        cluster.compact(0);
        cluster.run_until_idle();
        cluster.restart(0, Start::Restart, |_| {});
    }
    assert_eq!(cluster.node(0).raft.raft_log.committed, 11);
    cluster
}

/// From the leader of term 2, who had only the first four of those.
fn from_leader(kind: MessageType) -> Message {
    let mut message = Message { from: 2, to: 1, term: 2, ..Message::default() };
    message.set_msg_type(kind);
    message
}

fn append(commit: u64) -> Message {
    let mut append =
        Message { index: 4, log_term: 1, commit, ..from_leader(MessageType::MsgAppend) };
    append.entries.push(Entry { term: 2, index: 5, ..Entry::default() });
    append
}

fn answers(node: &mut Node, message: Message) -> Vec<Message> {
    node.step(message).unwrap();
    let mut answers = Vec::new();
    loop {
        match node.poll().unwrap() {
            Some(output) => answers.extend(output.messages),
            None if node.is_persisting() => std::thread::yield_now(),
            None => return answers,
        }
    }
}

#[test]
fn member_acknowledges_no_entry_that_contradicts_what_it_has_committed() {
    for is_compacted in [false, true] {
        let mut cluster = ahead(is_compacted);
        assert_eq!(answers(cluster.node(0), append(4)), []);
        // That leader may have been deposed, so the member goes on following one that agrees with it.
        let agreeing =
            Message { term: 3, index: 4, log_term: 1, ..from_leader(MessageType::MsgAppend) };
        let [answer] = &answers(cluster.node(0), agreeing)[..] else { panic!("no single answer") };
        assert_eq!((answer.reject, answer.index), (false, 11));
    }
}

#[test]
fn member_stops_once_a_leader_has_committed_another_history() {
    let mut snapshot = Snapshot::default();
    snapshot.mut_metadata().index = 6;
    snapshot.mut_metadata().term = 2;
    let mut install = from_leader(MessageType::MsgSnapshot);
    install.set_snapshot(snapshot);
    let mut read = Message { index: 5, ..from_leader(MessageType::MsgReadIndexResp) };
    read.entries.push(Entry::default());
    for is_compacted in [false, true] {
        for message in [append(5), install.clone(), read.clone()] {
            let mut cluster = ahead(is_compacted);
            cluster.node(0).step(message).unwrap();
            assert!(matches!(cluster.node(0).poll(), Err(Error::Diverged { .. })));
        }
    }
}

/// Brings back a member that was cut off, and returns the snapshot that its leader sends it.
fn snapshot_for(cluster: &mut Cluster, member: usize) -> Message {
    cluster.members[member].cut_off = false;
    loop {
        cluster.members.iter_mut().for_each(|member| member.node.tick());
        cluster.turn();
        let is_snapshot = |message: &&Message| message.get_msg_type() == MessageType::MsgSnapshot;
        if let Some(message) = cluster.network.iter().find(is_snapshot) {
            return message.clone();
        }
    }
}

/// A snapshot for member 0, of a history with `shared` entries of term 1 and many later ones. Its
/// sender has restarted since it made that snapshot, or since it installed it.
fn later_snapshot(shared: u64, is_relayed: bool) -> Message {
    let mut cluster = Cluster::new(2);
    cluster.elect(0);
    (1..shared).for_each(|_| cluster.write(0, b"sold"));
    cluster.members[0].cut_off = true;
    cluster.elect(1);
    cluster.start_new_member(9);
    for _ in 0..3 {
        (0..10).for_each(|_| cluster.write(1, b"other"));
        cluster.compact(1);
    }
    cluster.change_members(1, ConfChangeType::AddNode, 3);
    cluster.run_until_idle();
    let sender = if is_relayed { 3 } else { 1 };
    cluster.restart(sender, Start::Restart, |_| {});
    cluster.run_until_idle();
    cluster.elect(sender);
    snapshot_for(&mut cluster, 0)
}

#[test]
fn member_installs_a_later_snapshot_only_if_that_has_what_it_has_committed() {
    for (is_compacted, is_relayed) in [(false, false), (true, false), (false, true)] {
        for shared in [4, 10, 11, 15] {
            let mut cluster = ahead(is_compacted);
            let (node, message) = (cluster.node(0), later_snapshot(shared, is_relayed));
            if shared < 11 {
                node.step(message).unwrap();
                assert!(matches!(node.poll(), Err(Error::Diverged { .. })));
                cluster.restart(0, Start::Restart, |_| {});
                assert_eq!(cluster.node(0).raft.raft_log.last_index(), 11);
            } else {
                let index = message.get_snapshot().get_metadata().index;
                let [answer] = &answers(node, message)[..] else { panic!("no single answer") };
                assert_eq!((answer.reject, answer.index), (false, index));
            }
        }
    }
}

/// The snapshot waits for a busy state machine, and meanwhile the old leader commits more.
#[test]
fn snapshot_that_has_waited_is_compared_again() {
    let mut cluster = Cluster::with(1, Machine::PersistentAndLate);
    cluster.elect(1);
    cluster.members[0].paused = true;
    cluster.write(1, b"sold");
    cluster.node(0).step(later_snapshot(4, false)).unwrap();
    (0..5).for_each(|_| cluster.write(1, b"sold"));
    cluster.node(0).applied_to(7);
    assert!(matches!(cluster.node(0).poll(), Err(Error::Diverged { .. })));
}

/// A known issue. To a member that restarts, the entries behind its snapshot and its saved commit
/// index look like any that never committed.
#[test]
#[should_panic(expected = "it does not stop")]
fn member_stops_although_a_restart_made_it_forget_what_it_had_committed() {
    let mut cluster = ahead(false);
    cluster.restart(0, Start::Restart, |_| {});
    cluster.node(0).step(later_snapshot(4, false)).unwrap();
    assert!(matches!(cluster.node(0).poll(), Err(Error::Diverged { .. })), "it does not stop");
}

/// A known issue. An outline is bounded.
#[test]
#[should_panic(expected = "it does not stop")]
fn member_stops_although_it_has_missed_300_leaders() {
    let mut others = Cluster::new(2);
    others.elect(0);
    others.members[0].cut_off = true;
    (0..300).for_each(|term| others.elect(1 + term % 2));
    others.compact(2);
    let mut cluster = ahead(false);
    cluster.node(0).step(snapshot_for(&mut others, 0)).unwrap();
    assert!(matches!(cluster.node(0).poll(), Err(Error::Diverged { .. })), "it does not stop");
}

#[test]
fn outline_gives_way_to_a_snapshot_that_nearly_fills_the_record() {
    let mut cluster = Cluster::new(1);
    (0..12).for_each(|term| cluster.elect(term % 3));
    cluster.node(0).compact(vec![0; (1 << 20) - 100].into(), 0).unwrap();
}
