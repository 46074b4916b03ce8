//! A relay's work: it rebuilds the leader's appends from its own log, and passes them on.

use std::collections::VecDeque;

use raft::eraftpb::MessageType;
use tidemark_mutant::mutant;

use crate::context::Context;
use crate::ids::DiskId;
use crate::log_view::raft_entry;
use crate::message::{Content, RaftMessage, RelayRequest};

/// A request can arrive just before its entries. If they have not come after this long, it is
/// dropped, which the leader handles like any lost append.
const WAIT_TICKS_MAX: u64 = 2;
/// This is far more than the appends that a leader has in flight to one follower.
const WAITING_MAX: usize = 256;

/// The requests that wait for their entries, oldest first.
#[derive(Default)]
pub(crate) struct RelayQueue {
    waiting: VecDeque<Waiting>,
}

struct Waiting {
    leader: DiskId,
    leader_opens: u64,
    request: RelayRequest,
    expires: u64,
}

impl RelayQueue {
    pub fn push(&mut self, cx: &Context, leader: DiskId, request: RelayRequest) {
        if let Some(leader_opens) = cx.peers.opens(leader)
            && self.waiting.len() < WAITING_MAX
        {
            let expires = cx.now + WAIT_TICKS_MAX;
            self.waiting.push_back(Waiting { leader, leader_opens, request, expires });
        }
    }

    /// Passes on what it can, in order. It waits for no fsync, since it promises nothing.
    pub fn poll(&mut self, cx: &mut Context) {
        while let Some(&Waiting { leader, leader_opens, request, expires }) = self.waiting.front() {
            if let Some(append) = rebuild(cx, leader, request) {
                cx.send(request.to, Content::Relayed { leader_opens, append });
            } else if cx.now < expires {
                break;
            }
            self.waiting.pop_front();
        }
    }
}

/// The append that the leader made, if all of its entries are in memory here.
fn rebuild(cx: &Context, leader: DiskId, request: RelayRequest) -> Option<RaftMessage> {
    let RelayRequest { to, term, previous, last, commit } = request;
    if !has_the_leaders_entries(cx, request) || previous.index + 1 < cx.log().first_recent() {
        return None;
    }
    let entries = (cx.log().recent(previous.index + 1, last.index))
        .map(|entry| raft_entry(entry.position(), entry.kind, entry.payload.clone()));
    Some(RaftMessage {
        msg_type: MessageType::MsgAppend,
        from: leader.0,
        to: to.0,
        term: term.0,
        log_term: previous.term.0,
        index: previous.index.0,
        entries: entries.collect(),
        commit: commit.0,
        ..Default::default()
    })
}

/// A relay passes entries on only if it holds the last of them with the term that the leader names.
/// Two logs that share an entry share all the earlier ones, so the entries are then the leader's.
///
/// A asks B to pass entry 10 on to C. Before the request arrives, a new leader replaces entry 10
/// on B. If B sent whatever it had at that index, C would store it as if it came from A.
fn has_the_leaders_entries(cx: &Context, request: RelayRequest) -> bool {
    mutant!(RelayAnyEntries => return cx.last().index >= request.last.index);
    cx.log().holds(request.last)
}

#[cfg(test)]
mod tests {
    use tidemark_log::{Index, Mode, Position, Term};

    use super::*;
    use crate::Action;
    use crate::testing::{at, context, disk, entries, hear};

    /// A follower whose log has entries 11 and 12 of term 1 in memory, and a request from node 1.
    fn asked(previous: Position, last: Position) -> (Context, RelayQueue) {
        let (mut cx, mut queue) = (context(Mode::Strict, 3), RelayQueue::default());
        hear(&mut cx, 1, |_| {});
        cx.raft.store(&entries(1, 11..=12));
        let request = RelayRequest { to: disk(2), term: Term(2), previous, last, commit: Index(9) };
        queue.push(&cx, disk(1), request);
        (cx, queue)
    }

    /// The last index of each append that a poll passes on.
    fn passed_on(cx: &mut Context, queue: &mut RelayQueue) -> Vec<Option<Index>> {
        queue.poll(cx);
        let last = |it| if let Action::Send(_, it) = it { Some(it.last_entry()) } else { None };
        cx.actions.drain(..).filter_map(last).collect()
    }

    #[test]
    fn a_request_waits_for_its_entries() {
        let (mut cx, mut queue) = asked(at(1, 11), at(2, 13));
        assert_eq!(passed_on(&mut cx, &mut queue), []);
        cx.raft.store(&entries(2, 13..=14));
        assert_eq!(passed_on(&mut cx, &mut queue), [Some(Index(13))]);
    }

    #[test]
    fn an_append_without_entries_is_passed_on_too() {
        let (mut cx, mut queue) = asked(at(1, 12), at(1, 12));
        assert_eq!(passed_on(&mut cx, &mut queue), [None]);
    }

    #[test]
    fn entries_of_another_term_or_out_of_memory_are_never_passed_on() {
        for (previous, last) in [(at(1, 10), at(2, 12)), (at(1, 9), at(1, 12))] {
            let (mut cx, mut queue) = asked(previous, last);
            cx.now += WAIT_TICKS_MAX;
            assert_eq!(passed_on(&mut cx, &mut queue), []);
            assert!(queue.waiting.is_empty());
        }
    }
}
