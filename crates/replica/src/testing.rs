//! What the components' unit tests start from: node `n0` of a cluster `n0`, `n1` and so on.

use std::ops::RangeInclusive;

use bytes::Bytes;
use raft::eraftpb::MessageType;
use tidemark_log::{Entry, Index, Mode, Position, Term, Terms};

use crate::cluster::adoption;
use crate::node::context::Context;
use crate::protocol::message::RaftMessage;
use crate::protocol::status::PeerStatus;
use crate::safety::quorum::Voice;
use crate::{ClusterConfig, Config, DiskId, Identity, Member, Membership, Name, Sample};

pub const ACK_WINDOW: u64 = 8;

pub fn at(term: u64, index: u64) -> Position {
    crate::protocol::message::position(term, index)
}

pub fn name(node: u64) -> Name {
    format!("n{node}").parse().unwrap()
}

pub fn disk(node: u64) -> DiskId {
    DiskId(100 + node)
}

/// A voter is `C`onfirmed, `U`nconfirmed, or `-` for absent.
pub fn voice(letter: char) -> Voice {
    match letter {
        'C' => Voice::Confirmed,
        'U' => Voice::Unconfirmed,
        _ => Voice::Absent,
    }
}

/// A log whose entries are all of the last one's term.
pub fn log_ending_at(last: Position) -> Terms {
    let mut terms = Terms::new(Position::default());
    (1..=last.index.0).for_each(|index| terms.push(at(last.term.0, index)));
    terms
}

pub fn entries(term: u64, indexes: RangeInclusive<u64>) -> Vec<Entry> {
    let entry =
        |index| Entry { index: Index(index), term: Term(term), kind: 0, payload: Bytes::new() };
    indexes.map(entry).collect()
}

fn config(mode: Mode, nodes: u64) -> Config {
    Config {
        name: name(0),
        initial_cluster: (0..nodes).map(|node| (name(node), format!("n{node}:1"))).collect(),
        client_address: String::new(),
        mode,
        host: crate::Host::default(),
        join: false,
        record: None,
        joined: None,
        has_data_set_aside: false,
        listen_ticks: 5,
        newest_version: crate::ClusterVersion::NEWEST,
        silence_max: std::time::Duration::MAX,
        window: ACK_WINDOW,
        retain_bytes: 1000,
        pin_bytes_max: 500,
        recent_bytes_max: 1000,
        uncommitted_extra_bytes: 0,
        backlog_bytes_max: 1000,
        lag_entries_max: 2,
        spare_secret: crate::Secret([1; 16]),
        seed: 0,
    }
}

/// An empty disk, which has no cluster yet.
pub fn blank_context(nodes: u64) -> Context {
    let identity = Identity::blank(name(0), disk(0), false);
    Context::new(config(Mode::Strict, nodes), identity, Term(0), None, log_ending_at(at(0, 0)))
}

/// A follower in term 1 that has just restarted. Its log ends at index 10.
pub fn context(mode: Mode, voters: u64) -> Context {
    let voter = |node| Member::voter(disk(node), name(node), format!("n{node}:1"));
    let mut identity = Identity::blank(name(0), disk(0), true);
    identity.has_joined = true;
    identity.opens = 2;
    identity.membership = Membership {
        cluster: Some(ClusterConfig { cluster_id: 1, mode, window: ACK_WINDOW, epoch: 0 }),
        position: at(1, 1),
        members: (0..voters).map(voter).collect(),
        ..Membership::default()
    };
    let mut cx =
        Context::new(config(mode, voters), identity, Term(1), None, log_ending_at(at(1, 10)));
    adoption::resume(&mut cx);
    cx.sample(at(1, 10));
    cx.raft.handle_log_read(Index(10), &entries(1, 10..=10));
    cx.actions.clear();
    cx
}

/// The leader of term 2, whose first entry, at index 11, has yet to be stored.
pub fn leader_context(mode: Mode, voters: u64) -> Context {
    let mut cx = context(mode, voters);
    cx.raft.campaign();
    for grant in [MessageType::MsgRequestPreVoteResponse, MessageType::MsgRequestVoteResponse] {
        (1..=voters / 2).for_each(|node| cx.raft.step(message_from(node, grant, 2)));
    }
    cx
}

/// Puts raft-rs's new entries in the log, without submitting them.
pub fn store_new_entries(cx: &mut Context) {
    let entries = cx.raft.take_new_entries();
    cx.raft.store(&entries);
}

pub fn message_from(node: u64, msg_type: MessageType, term: u64) -> RaftMessage {
    RaftMessage { msg_type, from: disk(node).0, to: disk(0).0, term, ..Default::default() }
}

/// The status of a healthy peer that is as far along as `cx`.
pub fn status(cx: &Context, node: u64) -> PeerStatus {
    let mut status = PeerStatus::blank(disk(node), cx.mode());
    status.stamp.tick = cx.now;
    status.peer_address = format!("n{node}:1");
    status.membership = cx.membership().clone();
    status.is_verified = true;
    status.is_confirmed = true;
    status.has_complete_state = true;
    status.last = cx.last();
    status.samples = vec![Sample { position: cx.last(), hash: None }];
    status.applied = cx.last().index;
    status
}

/// Lets `cx` hear a peer's [`status`], with some changes.
pub fn hear(cx: &mut Context, node: u64, change: impl FnOnce(&mut PeerStatus)) {
    let mut status = status(cx, node);
    change(&mut status);
    cx.peers.note_opens(status.stamp.disk, status.progress.opens, cx.now);
    cx.peers.note_answer(&name(node), cx.now, Box::new(status));
}
