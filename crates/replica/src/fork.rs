//! Keeps two logs apart that have different entries at one position.
//!
//! A leader that is restored from a snapshot with its memory gives a second entry the term and index
//! of the first. That is a *fork*. Raft takes the two for one entry, so it would never notice. A
//! process that is still running usually sees that it has [lost time](crate::lost_time), but clocks
//! show nothing after a reboot.
//!
//! So whatever names an entry to another node also gives its hash, which [covers](tidemark_kv::link) all
//! the entries before it. The two make a [`Sample`]. A node acts on no message whose sample differs
//! from its own log, so the two sides of a fork never vote for, follow or acknowledge each other.

use std::collections::{BTreeMap, VecDeque};

use raft::eraftpb::MessageType;
use serde::{Deserialize, Serialize};
use tidemark_kv::link;
use tidemark_log::{Entry, Index, Position};
use tidemark_mutant::mutant;

use crate::action::Action;
use crate::consensus::RaftRole;
use crate::context::Context;
use crate::ids::Name;
use crate::log_view::kind_of;
use crate::membership::Member;
use crate::message::{Content, RaftMessage, position};
use crate::status::PeerStatus;

/// How many hashes of committed entries stay in memory. Those of uncommitted ones all do.
const NEWEST_MAX: usize = 1 << 16;
/// How many entries that were read back from the log are remembered.
const READS_MAX: usize = 64;
/// How many samples a status has.
const SAMPLES_MAX: usize = 4;

/// Names one entry beyond doubt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Sample {
    /// Its position.
    pub position: Position,
    /// Its hash, unless its node cannot read it. It then counts as any entry at that position.
    pub hash: Option<u64>,
}

/// What a sample shows about this node's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    /// Nothing speaks against it.
    Passed,
    /// Our own entry is being read.
    Pending,
    /// The two logs have forked at or before this position.
    Forked(Position),
}

/// What the read of one entry has shown. Both are absent if it failed.
#[derive(Clone, Copy, Default)]
struct Read {
    link: Option<u64>,
    hash: Option<u64>,
}

/// The hashes of a log's entries, as far as they are in memory.
#[derive(Default)]
pub(crate) struct Hashes {
    /// Those of the entries that this process has appended, without gaps and up to the end of the log.
    newest: VecDeque<u64>,
    /// Each is `None` while it is being read.
    reads: BTreeMap<Index, Option<Read>>,
}

impl Hashes {
    /// `is_first` says that the log holds no other entry, so that only the link tells of its base.
    pub fn append(&mut self, entry: &Entry, is_first: bool) {
        if is_first && self.newest.is_empty() {
            self.newest.extend(link::split(&entry.payload).0);
        }
        self.newest.push_back(link::hash_of(entry));
    }

    /// The log, which ended at `last`, loses its entries from `from` on.
    pub fn truncate_suffix(&mut self, from: Index, last: Index) {
        let removed = (last.0 + 1).saturating_sub(from.0) as usize;
        self.newest.truncate(self.newest.len().saturating_sub(removed));
        self.reads.split_off(&from);
    }

    pub fn evict(&mut self, uncommitted: u64) {
        self.newest.drain(..self.newest.len().saturating_sub(NEWEST_MAX + uncommitted as usize));
    }

    /// Takes the entries that were read from `from` on, or none if they could not be read.
    pub fn handle_log_read(&mut self, from: Index, entries: &[Entry]) {
        if let Some(slot @ None) = self.reads.get_mut(&from) {
            let read = |it: &Entry| Read {
                link: link::split(&it.payload).0,
                hash: Some(link::hash_of(it)),
            };
            *slot = Some(entries.first().map(read).unwrap_or_default());
        }
    }

    /// The hash at `index`, in a log that starts after `base` and ends at `last`. If that is not in
    /// memory, the error is the entry that must be read.
    pub fn get(&self, index: Index, base: Index, last: Index) -> Result<Option<u64>, Index> {
        let from_end = (last.0 - index.0) as usize;
        if from_end < self.newest.len() {
            return Ok(Some(self.newest[self.newest.len() - 1 - from_end]));
        }
        let read = |index: Index| self.reads.get(&index).copied().flatten().ok_or(index);
        if index > base {
            Ok(read(index)?.hash)
        } else if from_end > self.newest.len() && base > Index(0) {
            Ok(read(index + 1)?.link)
        } else {
            Ok(None)
        }
    }

    /// Returns whether that entry is not being read already.
    fn begin_read(&mut self, index: Index) -> bool {
        if self.reads.contains_key(&index) {
            return false;
        }
        if self.reads.len() >= READS_MAX {
            self.reads.retain(|_, read| read.is_none());
        }
        self.reads.len() < READS_MAX && self.reads.insert(index, None).is_none()
    }
}

/// Our sample at a position that the log holds, or `None` while that entry is being read.
pub(crate) fn sample(cx: &mut Context, position: Position) -> Option<Sample> {
    let hash = cx.log().hash(position.index).inspect_err(|&index| {
        if cx.raft.hashes_mut().begin_read(index) {
            cx.actions.push(Action::ReadLog { from: index, through: index });
        }
    });
    Some(Sample { position, hash: hash.ok()? })
}

/// Whether an entry is worth a read merely because a peer has named it. Once ours is committed, it is
/// for the peer to find out when it follows a leader.
fn is_at_hand(cx: &Context, position: Position) -> bool {
    cx.log().holds(position)
        && (position.index > cx.raft.commit_index() || cx.log().hash(position.index).is_ok())
}

/// The samples in a status. Only a member gets any, because each may cost a read.
///
/// The one at the end of that member's log lets the shorter log see a fork too. Those at the start
/// of ours let it take these positions for committed.
pub(crate) fn samples_for(cx: &mut Context, to: &Name, floor: Position) -> Vec<Sample> {
    if !cx.membership().has_name(to) {
        return Vec::new();
    }
    let shared = cx.occupant(to).map(|it| it.last).filter(|it| is_at_hand(cx, *it));
    let mut positions = vec![cx.log().base(), floor, shared.unwrap_or(cx.last()), cx.last()];
    positions.dedup();
    positions.into_iter().filter_map(|it| sample(cx, it)).collect()
}

/// Where a member's status shows that its log has forked from ours, if it does.
pub(crate) fn find_in(cx: &mut Context, status: &PeerStatus) -> Option<Position> {
    let last = Sample { position: status.last, hash: None };
    let mut samples = status.samples.iter().copied().take(SAMPLES_MAX).chain([last]);
    samples.find(|it| matches!(judge(cx, *it), Verdict::Forked(_))).map(|it| it.position)
}

/// The sample that goes with a message. An append names the entry that it follows, and any other
/// message the end of the log.
pub(crate) fn sample_in(cx: &mut Context, content: &Content) -> Option<Sample> {
    let Some(append) = as_append(content) else { return sample(cx, cx.last()) };
    let position = position(append.log_term, append.index);
    match append.entries.first() {
        Some(first) => Some(Sample { position, hash: link::split(&first.data).0 }),
        None if cx.log().holds(position) => sample(cx, position),
        None => None,
    }
}

/// Judges a member's message, which came with the sample `theirs`.
pub(crate) fn judge_message(cx: &mut Context, content: &Content, theirs: Sample) -> Verdict {
    if let Some(append) = as_append(content) {
        return judge_append(cx, append, theirs);
    }
    if let Content::Raft(message, _) = content
        && let MessageType::MsgRequestPreVoteResponse | MessageType::MsgRequestVoteResponse =
            message.msg_type
    {
        return judge_vote(cx, theirs);
    }
    // A leader has the hashes of all that it counts in memory. To read one for each acknowledgement
    // would hold up a follower that is catching up.
    mutant!(CountForkedAck => return Verdict::Passed);
    let is_on_disk =
        cx.log().holds(theirs.position) && cx.log().hash(theirs.position.index).is_err();
    if is_on_disk { Verdict::Passed } else { judge(cx, theirs) }
}

/// A follower compares the last entry of an append that it holds already, which raft-rs would skip.
///
/// B holds a sale as entry 10, and the leader holds another. If B stored the leader's entry 11, it
/// would apply its own entry 10.
fn judge_append(cx: &mut Context, append: &RaftMessage, previous: Sample) -> Verdict {
    mutant!(AppendToFork => return Verdict::Passed);
    let held = append.entries.iter().take_while(|it| cx.log().holds(position(it.term, it.index)));
    let theirs = held.last().map_or(previous, |it| Sample {
        position: position(it.term, it.index),
        hash: Some(link::hash_of_parts(kind_of(it), &it.data)),
    });
    compare(cx, theirs)
}

/// A vote counts only if the voter's log is a part of the candidate's, or ends in an entry that Raft
/// knows to be replaced.
///
/// A, B and C commit a sale as entry 10. A is restored, and gives entries 10 and 11 to D. D's log is
/// then longer than B's, and lacks that sale.
fn judge_vote(cx: &mut Context, voters_last: Sample) -> Verdict {
    mutant!(CountForkedVote => return Verdict::Passed);
    judge(cx, voters_last)
}

/// Judges a sample of a member's log that asks nothing of ours.
fn judge(cx: &mut Context, theirs: Sample) -> Verdict {
    if has_forgotten_proposal(cx, theirs.position) {
        Verdict::Forked(theirs.position)
    } else if is_at_hand(cx, theirs.position) {
        compare(cx, theirs)
    } else {
        Verdict::Passed
    }
}

/// Only a restore makes a leader forget an entry of its own term.
///
/// A commits entry 10 with B, and is restored to before it. If B then confirmed A's term, A would
/// serve reads that lack that entry.
fn has_forgotten_proposal(cx: &Context, theirs: Position) -> bool {
    mutant!(IgnoreLongerLog => return false);
    cx.raft.role() == RaftRole::Leader && theirs.term == cx.raft.term() && theirs > cx.last()
}

/// Only two hashes that are known and differ are a fork.
fn compare(cx: &mut Context, theirs: Sample) -> Verdict {
    mutant!(NeverCompareEntries => return Verdict::Passed);
    if theirs.hash.is_none() || !cx.log().holds(theirs.position) {
        return Verdict::Passed;
    }
    match sample(cx, theirs.position) {
        None => Verdict::Pending,
        Some(ours) if ours.hash.is_none() || ours == theirs => Verdict::Passed,
        Some(_) => Verdict::Forked(theirs.position),
    }
}

/// Whether this log has all that a member held of the leader's entries, when it first answered.
///
/// A commits a sale with B, and is restored. C boots, and catches up with A. If B's word that it knows
/// no later term confirmed C, A and C would sell that slot again.
pub(crate) fn has_caught_up_with(cx: &mut Context, member: &Member) -> bool {
    mutant!(ConfirmBesideFork => return true);
    cx.peers.first_end(member).is_some_and(|end| {
        end.position.term < cx.raft.term()
            || (end.position <= cx.last() && compare(cx, end) == Verdict::Passed)
    })
}

/// Takes a peer's word that an entry is committed, if this log holds that very entry. Returns
/// whether it holds it, or has trimmed it.
///
/// B holds a sale that never committed as entry 10. D has trimmed its log up to another entry 10. If
/// B went by the position, it would apply its sale.
pub(crate) fn commit_if_same(cx: &mut Context, theirs: Sample) -> bool {
    let Sample { position, .. } = theirs;
    mutant!(CommitByPosition => return cx.raft.commit_if_held(position));
    if position.index < cx.log().base().index {
        return true;
    }
    let is_news = position.index > cx.raft.commit_index();
    (!is_news || compare(cx, theirs) == Verdict::Passed) && cx.raft.commit_if_held(position)
}

fn as_append(content: &Content) -> Option<&RaftMessage> {
    let Content::Raft(message, _) = content else { return None };
    (message.msg_type == MessageType::MsgAppend).then_some(message)
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use tidemark_log::Mode;

    use super::*;
    use crate::testing::{at, context, entries, leader_context, store_new_entries};

    fn reads(cx: &mut Context) -> Vec<u64> {
        let from = |it| if let Action::ReadLog { from, .. } = it { Some(from.0) } else { None };
        cx.actions.drain(..).filter_map(from).collect()
    }

    /// The verdicts on a peer's entry 8, before and after we have read our own.
    fn verdicts(theirs: Option<&Entry>, ours: &[Entry]) -> [Verdict; 2] {
        let mut cx = context(Mode::Strict, 3);
        let theirs = Sample { position: at(1, 8), hash: theirs.map(link::hash_of) };
        let unread = judge(&mut cx, theirs);
        cx.raft.hashes_mut().handle_log_read(Index(8), ours);
        [unread, judge(&mut cx, theirs)]
    }

    #[test]
    fn only_two_entries_that_can_be_read_and_differ_are_a_fork() {
        use Verdict::{Forked, Passed, Pending};
        let ours = entries(1, 8..=8);
        let other = Entry { payload: "other".into(), ..ours[0].clone() };
        assert_eq!(verdicts(Some(&other), &ours), [Pending, Forked(at(1, 8))]);
        assert_eq!(verdicts(Some(&ours[0]), &ours), [Pending, Passed]);
        assert_eq!(verdicts(None, &ours), [Passed, Passed]);
        assert_eq!(verdicts(Some(&other), &[]), [Pending, Passed]);
    }

    #[test]
    fn an_entry_is_read_once_and_only_while_it_is_uncommitted() {
        let mut cx = context(Mode::Strict, 3);
        cx.raft.commit_if_held(at(1, 5));
        for index in [5, 8, 8] {
            judge(&mut cx, Sample { position: at(1, index), hash: Some(0) });
        }
        assert_eq!(reads(&mut cx), [8]);
    }

    #[test]
    fn the_hash_of_the_base_is_the_link_of_the_first_entry() {
        let linked = |index| Entry {
            payload: link::join(Some(index), Bytes::new()),
            ..entries(1, index..=index).remove(0)
        };
        let mut cx = context(Mode::Strict, 3);
        cx.raft.commit_if_held(at(1, 5));
        cx.raft.truncate_prefix(Index(5));
        assert_eq!((sample(&mut cx, at(1, 5)), reads(&mut cx)), (None, vec![6]));
        cx.raft.hashes_mut().handle_log_read(Index(6), &[linked(6)]);
        assert_eq!(cx.log().hash(Index(5)), Ok(Some(6)));

        cx.raft.reset_log(at(1, 20));
        assert_eq!(cx.log().hash(Index(20)), Ok(None));
        cx.raft.store(&[linked(21)]);
        assert_eq!(cx.log().hash(Index(20)), Ok(Some(21)));
    }

    #[test]
    fn each_entry_of_a_leader_links_to_the_one_before() {
        let mut cx = leader_context(Mode::Strict, 3);
        cx.raft.append_as_leader(1, "first".into());
        cx.raft.append_as_leader(1, "second".into());
        store_new_entries(&mut cx);
        cx.raft.append_as_leader(1, "third".into());
        store_new_entries(&mut cx);
        for entry in cx.log().recent(Index(11), Index(14)) {
            let link = link::split(&entry.payload).0;
            assert!(link.is_some() && Ok(link) == cx.log().hash(entry.index - 1), "{entry:?}");
        }
    }
}
