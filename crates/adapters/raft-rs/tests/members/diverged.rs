//! A member that has committed more than a leader which was elected after a loss was accepted.

use raft::eraftpb::{Entry, Message, MessageType, Snapshot};
use tidemark_log_raft_rs::{Error, Node, Start};

use crate::cluster::Cluster;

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
