//! Extends a rebooted voter's log from a longer one that cannot be elected.
//!
//! Rebooted voters [wait for the longest log](awaited_logs), since it may have the last copy of a write. But its disk may
//! take no write, or its node may be a learner. So a voter that has waited takes the entries that follow its last one.
//!
//! This keeps what Raft's elections rest on. Every log stays the start of some leader's log, and its node's term is
//! no earlier than that leader's. Nothing is removed, acknowledged or committed.

use std::collections::BTreeMap;

use raft::eraftpb::{self, MessageType};
use tidemark_kv::link;
use tidemark_log::{Entry, Index, Position};
use tidemark_mutant::mutant;

use crate::config::{ELECTION_TICKS, STATUS_TICKS};
use crate::node::consensus::APPEND_BYTES_MAX;
use crate::node::context::Context;
use crate::node::log_view::take_fitting;
use crate::protocol::message::{Content, RaftMessage, position};
use crate::protocol::status::PeerStatus;
use crate::safety::quorum::{awaited_logs, expected_voices, is_quorum};
use crate::safety::{rollback, version};
use crate::{Action, DiskId};

/// How long an ordinary election is given first.
const WAIT_TICKS: u64 = 4 * ELECTION_TICKS;
/// The most that is kept of the log's end.
const READ_BYTES_MAX: usize = 4 << 20;

#[derive(Default)]
pub(crate) struct Extension {
    /// For how long since the last leader this log has had [donors].
    waited_ticks: u64,
    /// How many requests have been made. The donors take turns.
    attempts: usize,
    next_attempt_at: u64,
    /// The voters for which this log is being read, and from which index.
    reads: BTreeMap<DiskId, Index>,
    /// The first entry that was not known to be committed at a reboot, with those that were read from there on.
    /// They can be passed on even if the disk then hangs.
    end_at_boot: Option<(Index, Vec<Entry>)>,
}

impl Extension {
    /// For a node that has just recalled its commit index.
    pub fn after_start(cx: &mut Context) -> Self {
        let (from, through) = (cx.raft.commit_index() + 1, cx.last().index);
        if cx.identity.doubt.is_confirmed() || from > through {
            return Self::default();
        }
        cx.actions.push(Action::ReadLog { from, through, bytes_max: READ_BYTES_MAX });
        Self { end_at_boot: Some((from, Vec::new())), ..Self::default() }
    }

    /// Asks for the next entries, if it is time.
    pub fn tick(&mut self, cx: &mut Context) {
        if cx.raft.leader().is_some() {
            self.waited_ticks = 0;
        }
        self.end_at_boot.take_if(|_| cx.identity.doubt.is_confirmed());
        let donors = donors(cx);
        if donors.is_empty() {
            return;
        }
        self.waited_ticks += 1;
        let is_due = self.waited_ticks >= WAIT_TICKS && cx.now >= self.next_attempt_at;
        if is_due && cx.durability.unwritten_bytes() == 0 {
            cx.send(donors[self.attempts % donors.len()], Content::AskForExtension);
            self.attempts += 1;
            self.next_attempt_at = cx.now + STATUS_TICKS;
        }
    }

    /// Sends a voter what follows the end of its log, if this log has that index. The voter checks that they fit.
    pub fn handle_request(&mut self, cx: &mut Context, voter: DiskId, end: Position) {
        let (from, through) = (end.index + 1, cx.last().index);
        // With this log, a voter that cannot hear the longest could be elected without that.
        let is_outranked = !awaited_logs(cx, &expected_voices(cx)).is_empty();
        if from <= cx.log().base().index || from > through || is_outranked {
            return;
        }
        let kept = self.end_at_boot.iter().flat_map(|(_, entries)| entries);
        let at_hand = if from >= cx.log().first_recent() {
            take_fitting(cx.log().sendable(from, through), APPEND_BYTES_MAX)
        } else {
            take_fitting(kept.skip_while(|entry| entry.index != from), APPEND_BYTES_MAX)
        };
        if !send(cx, voter, at_hand) && !self.reads.contains_key(&voter) {
            self.reads.insert(voter, from);
            cx.actions.push(Action::ReadLog {
                from,
                through,
                bytes_max: APPEND_BYTES_MAX as usize,
            });
        }
    }

    /// Takes the entries that were read from the log, whoever has asked for them.
    pub fn handle_log_read(&mut self, cx: &mut Context, from: Index, entries: &[Entry]) {
        if let Some((first, kept)) = &mut self.end_at_boot
            && *first == from
            && entries.len() > kept.len()
        {
            *kept = entries.to_vec();
        }
        for (voter, _) in self.reads.extract_if(.., |_, wanted| *wanted == from) {
            send(cx, voter, take_fitting(entries.iter(), APPEND_BYTES_MAX));
        }
    }
}

/// The disks that may continue this log, if enough voters answer and only its length keeps it from being elected.
///
/// A log that ends before its ack mark has none. Its first append would give up the entries that were cut off behind its damage, which
/// may be the last copies.
fn donors(cx: &Context) -> Vec<DiskId> {
    mutant!(NeverExtend => return Vec::new());
    let mut statuses = cx.membership().voters().filter_map(|voter| cx.status_of(voter));
    let may_extend = cx.raft.leader().is_none()
        && !cx.identity.doubt.reaches_beyond(cx.last())
        && cx.peers.forked(cx.now).next().is_none()
        && !statuses.any(|status| status.has_leader)
        && is_quorum(expected_voices(cx));
    if !may_extend {
        return Vec::new();
    }
    let longer = awaited_logs(cx, &expected_voices(cx)).into_iter().map(|(_, status)| status);
    longer.filter(|status| can_give(cx, status)).map(|status| status.stamp.disk).collect()
}

/// Whether that log may continue this one.
fn can_give(cx: &Context, status: &PeerStatus) -> bool {
    let last = cx.last();
    (status.base.index..status.last.index).contains(&last.index) && !rollback::exposes(cx, status)
}

/// Sends entries, and returns whether this log still has them. They may have been read before a truncation.
fn send(cx: &mut Context, voter: DiskId, entries: Vec<eraftpb::Entry>) -> bool {
    let (Some(first), Some(last)) = (entries.first(), entries.last()) else { return false };
    let last = position(last.term, last.index);
    // A term that is not durable could be led a second time.
    let stands = cx.log().holds(last) && last.term <= cx.durability.ballot().0;
    let previous = cx.log().position(Index(first.index - 1)).filter(|_| stands);
    let Some(previous) = previous else { return false };
    cx.send(voter, Content::Extension(message(cx, previous, entries)));
    true
}

fn message(cx: &Context, previous: Position, entries: Vec<eraftpb::Entry>) -> RaftMessage {
    RaftMessage {
        msg_type: MessageType::MsgAppend,
        term: cx.raft.term().0,
        log_term: previous.term.0,
        index: previous.index.0,
        entries: entries.into(),
        ..Default::default()
    }
}

/// Appends entries, if they follow the very last one here, and are still needed.
///
/// C ends in a sale that never committed, and A has another entry there. If C took what follows A's, it could be
/// elected, and would commit both.
pub(crate) fn append(cx: &mut Context, extension: &RaftMessage) {
    let (Some(first), Some(ours)) = (extension.entries.first(), cx.sample(cx.last())) else {
        return;
    };
    let has_forked = ours.hash.zip(link::split(&first.data).0).is_some_and(|(a, b)| a != b);
    let follows = || {
        mutant!(ExtendAnyLog => return extension.index == ours.position.index.0);
        position(extension.log_term, extension.index) == ours.position && !has_forked
    };
    let is_readable =
        version::memberships_in(extension).all(|it| version::why_refused(cx, &it).is_none());
    if follows() && is_readable && !donors(cx).is_empty() {
        let count = extension.entries.len();
        tracing::info!(
            "no leader can be elected, so this log takes {count} entries after {}",
            ours.position
        );
        cx.raft.extend(&extension.entries);
    }
}

#[cfg(test)]
mod tests {
    use tidemark_kv::kind::Kind;
    use tidemark_log::{Mode, Term};

    use super::*;
    use crate::testing::{at, context, hear, store_new_entries};

    fn after(previous: Option<u64>, position: Position) -> Entry {
        let payload = link::join(previous, "nonce".into());
        Entry { index: position.index, term: position.term, kind: Kind::Empty as u8, payload }
    }

    /// Offers entry 12 to a rebooted voter whose log ends at entry 11.
    fn is_taken(previous: Position, link: Option<u64>, ack_mark: Option<Position>) -> bool {
        let (mut cx, last) = (context(Mode::Strict, 3), after(None, at(1, 11)));
        cx.raft.extend(&take_fitting([&last].into_iter(), 0));
        store_new_entries(&mut cx);
        cx.identity.doubt.note_reboot();
        cx.identity.doubt.enter(ack_mark);
        hear(&mut cx, 1, |status| status.is_confirmed = false);
        hear(&mut cx, 2, |status| status.last = at(2, 12));
        let next = after(link.or(Some(link::hash_of(&last))), at(2, 12));
        let extension = message(&cx, previous, take_fitting([next].iter(), 0));
        append(&mut cx, &extension);
        let is_taken = cx.raft.next_index() > Index(12);
        assert_eq!(cx.raft.term() == Term(2), is_taken);
        is_taken
    }

    #[test]
    fn an_extension_must_follow_the_very_last_entry() {
        assert!(is_taken(at(1, 11), None, None));
        assert!(!is_taken(at(2, 11), None, None) && !is_taken(at(1, 11), Some(1), None));
    }

    #[test]
    fn a_log_that_ends_before_its_ack_mark_is_not_extended() {
        assert!(is_taken(at(1, 11), None, Some(at(1, 11))));
        assert!(!is_taken(at(1, 11), None, Some(at(2, 13))));
    }
}
