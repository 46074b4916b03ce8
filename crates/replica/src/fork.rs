//! Finds out whether this node, as a leader, has given one position to two different entries.
//!
//! A leader that is restored from a snapshot with its memory does that, and the result is a *fork*.
//! Raft takes two entries with one term and index for the same, so it would never repair one. A
//! process that is still running usually sees that it has [lost time](crate::lost_time). But clocks
//! show nothing after a reboot, and the next process cannot tell a fork from a write that committed.
//!
//! So a node that holds uncommitted proposals of its own [compares](ForkCheck::compare) one of them
//! with each process that it meets, and ignores that process until then. The question and its answer
//! travel in statuses. A node that sees a difference is contradicted, since it cannot tell which side was restored.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_log::{Entry, Index, Position};
use tidemark_mutant::mutant;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::action::Action;
use crate::consensus::RaftRole;
use crate::context::Context;
use crate::ids::{DiskId, Name};
use crate::status::{PeerStatus, Sample};
use crate::{rollback, trust};

/// How many entries that were read back from the log are remembered.
const READS_MAX: usize = 64;

/// What a status shows about this node's own proposals.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    /// Nothing speaks against them.
    Passed,
    /// The answer to our question, or our own entry, has yet to arrive.
    Pending,
    /// The sender has an entry of our term that we do not remember proposing.
    Forked,
}

#[derive(Default)]
pub(crate) struct ForkCheck {
    /// The opens of members' disks that have passed.
    passed: BTreeSet<(DiskId, u64)>,
    /// The members that we ask for a sample.
    asked: BTreeSet<Name>,
    /// The nodes that ask us for one, each with the end of its log.
    questions: BTreeMap<Name, Position>,
    /// The entries that are no longer in memory. Each is `None` until it has been read.
    reads: BTreeMap<Position, Option<Sample>>,
    has_news: bool,
}

/// The first of the entries at the end of the log that this disk has proposed, and does not know to be
/// committed.
pub(crate) fn first_own_proposal(cx: &Context) -> Option<Index> {
    let opening = cx.identity.last_opening.filter(|it| it.term == cx.last().term)?;
    let first = opening.index.max(cx.raft.commit_index()) + 1;
    (first <= cx.last().index).then_some(first)
}

/// Only a restore makes a leader forget an entry of its own term.
///
/// A commits entry 10 with B, and is restored to before it. A meets B before it has proposed anything,
/// so there is nothing to compare. B would then acknowledge A's second entry 10 with its first.
fn has_forgotten_proposal(cx: &Context, theirs: Position) -> bool {
    mutant!(IgnoreLongerLog => return false);
    cx.raft.role() == RaftRole::Leader && theirs.term == cx.raft.term() && theirs > cx.last()
}

impl ForkCheck {
    /// Notes whether a node asks for a sample. Even one that is ignored gets it, or two could ignore each other for good.
    pub fn note_question(&mut self, cx: &Context, from: &Name, status: &PeerStatus) {
        if let Some(last) = status.sample_wanted {
            let is_new = self.questions.insert(from.clone(), last).is_none();
            self.has_news |= is_new && trust::believes(cx, from);
        } else {
            self.questions.remove(from);
        }
    }

    /// Whether this node may act on a message from that open of a member's disk.
    pub fn has_passed(&self, cx: &Context, sender: (DiskId, u64)) -> bool {
        mutant!(NeverCompareEntries => return true);
        first_own_proposal(cx).is_none() || self.passed.contains(&sender)
    }

    /// Compares the last entry that this log and the sender's share, if it is an uncommitted proposal of ours.
    ///
    /// A commits a sale as entry 10, is restored to before it, gives index 10 to another sale, and
    /// crashes. If A then followed a leader it would apply its own entry 10, and if it were elected
    /// the first sale would be lost.
    pub fn compare(&mut self, cx: &mut Context, from: &Name, status: &PeerStatus) -> Verdict {
        let is_member = cx.membership().member(status.stamp.disk).is_some()
            && cx.membership().shares_history_with(&status.membership);
        // Several disks that were rolled back can lead our term again. It is then they who have forked.
        let counts = is_member && !rollback::exposes(cx, status);
        let verdict =
            if counts && !cx.has_withdrawn() { self.judge(cx, status) } else { Verdict::Passed };
        if verdict == Verdict::Pending {
            self.has_news |= self.asked.insert(from.clone());
        } else {
            self.asked.remove(from);
        }
        verdict
    }

    fn judge(&mut self, cx: &mut Context, status: &PeerStatus) -> Verdict {
        if has_forgotten_proposal(cx, status.last) {
            return Verdict::Forked;
        }
        let sender = (status.stamp.disk, status.progress.opens);
        let first = first_own_proposal(cx).map(|index| Position { index, ..cx.last() });
        if let Some(first) = first.filter(|it| *it <= status.last && !self.has_passed(cx, sender)) {
            let theirs = status.sample.filter(|it| it.position.term == first.term);
            let Some(theirs) = theirs else { return Verdict::Pending };
            if theirs.position >= first {
                let Some(ours) = self.sample(cx, theirs.position) else { return Verdict::Pending };
                if ours.differs_from(theirs) {
                    return Verdict::Forked;
                }
            }
        }
        self.passed.insert(sender);
        Verdict::Passed
    }

    /// The end of this log, if that node is asked for a sample.
    pub fn question_for(&self, cx: &Context, name: &Name) -> Option<Position> {
        self.asked.contains(name).then(|| cx.last())
    }

    /// Our last entry of the term that this node has asked about, as far as its own log goes.
    ///
    /// Only a member gets a hash. A removed one could otherwise make us read any number of entries at once.
    pub fn answer_for(&mut self, cx: &mut Context, name: &Name) -> Option<Sample> {
        let theirs = *self.questions.get(name)?;
        let end = cx.log().terms().ends().iter().find(|end| end.term == theirs.term);
        let index = end.map_or(Index(0), |end| end.index.min(theirs.index));
        let position = Position { index, ..theirs };
        mutant!(SampleForAnyone => return self.sample(cx, position));
        if trust::believes(cx, name) {
            self.sample(cx, position)
        } else {
            Some(sample_of(position, None))
        }
    }

    /// Whether there is a question or an answer that should not wait for the next regular status.
    pub fn take_news(&mut self) -> bool {
        std::mem::take(&mut self.has_news)
    }

    /// Returns `None` while the entry is being read.
    fn sample(&mut self, cx: &mut Context, position: Position) -> Option<Sample> {
        let index = position.index;
        if index <= cx.log().base().index || !cx.log().holds(position) {
            return Some(sample_of(position, None));
        }
        if let Some(entry) = cx.log().recent(index, index).next() {
            return Some(sample_of(position, Some(entry)));
        }
        if self.reads.len() > READS_MAX {
            self.reads.clear();
        }
        *self.reads.entry(position).or_insert_with(|| {
            cx.actions.push(Action::ReadLog { from: index, through: index });
            None
        })
    }

    /// Takes the entries that were read from `from` on, or none if they could not be read.
    pub fn handle_log_read(&mut self, from: Index, entries: &[Entry]) {
        for (position, read) in &mut self.reads {
            if position.index == from && read.is_none() {
                *read = Some(sample_of(*position, entries.first()));
                self.has_news = true;
            }
        }
    }
}

fn sample_of(position: Position, entry: Option<&Entry>) -> Sample {
    let entry = entry.filter(|it| it.position() == position);
    Sample { position, hash: entry.map(|it| xxh3_64_with_seed(&it.payload, it.kind.into())) }
}

#[cfg(test)]
mod tests {
    use tidemark_log::Mode;

    use super::*;
    use crate::progress::DurableProgress;
    use crate::testing::{at, context, disk, entries, name, status};

    /// The log ends at entry 10 of term 1, which this disk led before a restart.
    fn former_leader() -> Context {
        let mut cx = context(Mode::Strict, 3);
        cx.identity.last_opening = Some(at(1, 1));
        cx
    }

    /// The verdicts on a peer that holds entry 8: before it answers, before we have read our own, and after.
    fn verdicts(theirs: Option<&Entry>, ours: &[Entry]) -> [Verdict; 3] {
        let (mut cx, mut check) = (former_leader(), ForkCheck::default());
        let mut status = PeerStatus { last: at(1, 8), ..status(&cx, 1) };
        let unanswered = check.compare(&mut cx, &name(1), &status);
        assert_eq!(check.question_for(&cx, &name(1)), Some(at(1, 10)));
        status.sample = Some(sample_of(at(1, 8), theirs));
        let unread = check.compare(&mut cx, &name(1), &status);
        assert!(!check.has_passed(&cx, (disk(1), status.progress.opens)));
        check.handle_log_read(Index(8), ours);
        [unanswered, unread, check.compare(&mut cx, &name(1), &status)]
    }

    #[test]
    fn only_two_entries_that_can_be_read_and_differ_are_a_fork() {
        use Verdict::{Forked, Passed, Pending};
        let ours = entries(1, 8..=8);
        let other = Entry { payload: "other".into(), ..ours[0].clone() };
        assert_eq!(verdicts(Some(&other), &ours), [Pending, Pending, Forked]);
        assert_eq!(verdicts(Some(&ours[0]), &ours), [Pending, Pending, Passed]);
        assert_eq!(verdicts(None, &ours), [Pending, Pending, Passed]);
        assert_eq!(verdicts(Some(&other), &[]), [Pending, Pending, Passed]);
    }

    #[test]
    fn a_node_does_not_give_way_to_a_disk_that_it_knows_to_be_old() {
        let (mut cx, mut check) = (former_leader(), ForkCheck::default());
        let status = PeerStatus { last: at(1, 8), ..status(&cx, 1) };
        let earlier = DurableProgress { process: !status.stamp.process, ..status.progress };
        cx.identity.witnessed.insert(disk(1), earlier);
        assert_eq!(check.compare(&mut cx, &name(1), &status), Verdict::Passed);
        assert!(!check.has_passed(&cx, (disk(1), status.progress.opens)));
    }

    #[test]
    fn nothing_is_asked_about_entries_that_are_committed_or_were_proposed_by_another() {
        let mut committed = former_leader();
        committed.raft.commit_if_held(at(1, 8));
        for mut cx in [committed, context(Mode::Strict, 3)] {
            let status = PeerStatus { last: at(1, 8), ..status(&cx, 1) };
            assert_eq!(ForkCheck::default().compare(&mut cx, &name(1), &status), Verdict::Passed);
        }
    }
}
