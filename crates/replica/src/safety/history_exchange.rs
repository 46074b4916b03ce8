//! Passes the [record of terms](crate::saved::history) between members.
//!
//! A node that has lost its log, or has crashed while it caught up, has a record that starts late. So
//! each status says where its sender's record starts, and a member whose own starts earlier sends it. A disk
//! that has given up its id always does, so that the members can tell whether it has another history.

use tidemark_log::{Mode, Position};
use tidemark_mutant::mutant;

use crate::ids::Name;
use crate::node::context::{Context, Urgency};
use crate::protocol::status::{LeaderDirective, PeerStatus};
use crate::saved::history::{History, Openings, RecordNews};

/// What a status to that node says about this node's record.
pub(crate) fn news_for(cx: &Context, to: &Name) -> RecordNews {
    let (history, openings) = (&cx.identity.history, &cx.identity.openings);
    let theirs = cx.occupant(to).map(|it| &it.record).filter(|it| !it.is_full);
    let is_wanted = theirs.and_then(|it| it.start).is_some_and(|it| history.leads_up_to(it));
    let is_unseated = cx.me().is_none() && !history.is_empty();
    RecordNews {
        start: history.start(),
        is_full: history.is_full(),
        record: (is_wanted || is_unseated).then(|| (history.clone(), openings.clone())),
    }
}

/// Whether the leader's record shows that it had another entry than this node's last `committed` one.
///
/// A relaxed cluster may lose what has committed, so its record has only who opened each term. X holds sales of term 3,
/// and the others are rolled back and open term 3 again. If X took their state, it would erase the only copy.
pub(crate) fn is_contradicted(
    cx: &Context,
    directive: &LeaderDirective,
    committed: Position,
) -> bool {
    let (theirs, ours) = (&directive.openings, &cx.identity.openings);
    match cx.mode() {
        Mode::Strict => {
            directive.history.contradicts(committed) || theirs.differ_in(ours, committed.term)
        }
        // Its commit index starts afresh at each start.
        Mode::Relaxed => theirs.differ_through(ours, committed.max(cx.identity.committed).term),
    }
}

/// Whether a status has a record with other committed entries than this node's.
///
/// A, B and C are rolled back, and sell slots again. D returns and exposes them. E returns later, and sees only their new
/// ids. If it did not compare the records, its seed would leave the second sales out of the loss that it reports.
pub(crate) fn shows_other_history(cx: &Context, status: &PeerStatus) -> bool {
    mutant!(IgnoreRecordOfUnseated => return false);
    let (ours, Some((history, openings))) = (&cx.identity, &status.record.record) else {
        return false;
    };
    let last_shared_term = ours.history.last_term().min(history.last_term());
    ours.history.differs_from(history)
        || last_shared_term.is_some_and(|term| ours.openings.differ_in(openings, term))
}

/// Completes this node's record from a member's status.
///
/// C loses its log, and later leads. With a record that began at that loss, it could show no follower
/// that has been away since before then whether the cluster has kept its entries.
pub(crate) fn learn_from(cx: &mut Context, status: &PeerStatus) {
    mutant!(KeepShortRecord => return);
    if let Some((history, openings)) = &status.record.record {
        take_earlier_part(cx, history, openings);
    }
}

/// Takes from a leader, with which this node has been compared, what a checkpoint would make it skip.
/// The save comes before any such checkpoint.
///
/// E takes a checkpoint with sales of term 3, and is killed. A majority that was rolled back leads term 3
/// again. If E had yet to save who opened it, it would take their state too.
pub(crate) fn learn_from_leader(cx: &mut Context, directive: &LeaderDirective) {
    let known = cx.identity.openings.clone();
    if directive.behind.is_some() {
        take_up(cx, &directive.history, &directive.openings);
    }
    mutant!(SaveOpeningsLate => return);
    cx.identity.openings.append(&directive.openings);
    if cx.identity.openings != known {
        cx.request_save(Urgency::Prompt);
    }
}

/// Takes up the leader's record in place of this node's, except for what only the latter remembers.
fn take_up(cx: &mut Context, history: &History, openings: &Openings) {
    if is_outdated(cx, history) {
        return;
    }
    let own_history = std::mem::replace(&mut cx.identity.history, history.clone());
    let own_openings = std::mem::replace(&mut cx.identity.openings, openings.clone());
    take_earlier_part(cx, &own_history, &own_openings);
}

/// A record that ends before this node's last commit has arrived late.
///
/// C is told that it is behind, catches up, and trims its log into a later term. If it then took up the
/// record in a late status, that would not reach its log, and C would forget every earlier term.
fn is_outdated(cx: &Context, history: &History) -> bool {
    mutant!(TakeUpOutdatedRecord => return false);
    history.end().is_some_and(|end| end < cx.raft.commit_index())
}

fn take_earlier_part(cx: &mut Context, history: &History, openings: &Openings) {
    let ours = &mut cx.identity;
    let Some(start) = ours.history.start() else { return };
    if !ours.openings.differ_in(openings, start.term) && ours.history.prepend(history) {
        ours.openings.prepend(openings, start.term);
        cx.request_save(Urgency::Lazy);
    }
}

/// The members that do not answer.
pub(crate) fn silent_members(cx: &Context) -> impl Iterator<Item = &Name> {
    let names = cx.membership().members.iter().map(|member| &member.name);
    names.filter(|name| **name != cx.config.name && cx.occupant(name).is_none())
}

/// Whether a member is about to complete the leader's `history` as far back as `committed`, or may do so
/// once it answers.
pub(crate) fn may_be_completed(cx: &Context, history: &History, committed: Position) -> bool {
    let Some(start) = history.start().filter(|_| !history.is_full()) else { return false };
    let mut statuses = cx.membership().members.iter().filter_map(|member| cx.status_of(member));
    statuses.any(|status| {
        status.record.start.is_some_and(|it| it.index <= committed.index)
            && status.progress.durable_commit >= start.index
            && !status.has_halted
    }) || silent_members(cx).next().is_some()
}

#[cfg(test)]
mod tests {
    use tidemark_log::{Index, Mode, Term};

    use super::*;
    use crate::testing::{at, context, hear, log_ending_at};

    #[test]
    fn a_node_that_is_not_behind_saves_the_openings_of_later_terms_at_once() {
        let mut cx = context(Mode::Strict, 3);
        cx.identity.openings.note(Term(1), 7);
        let mut openings = cx.identity.openings.clone();
        openings.note(Term(2), 8);
        let directive = LeaderDirective {
            opens: 2,
            target: at(2, 20),
            behind: None,
            history: History::default(),
            openings,
            skip_to: None,
            contradicted: None,
            committed: Index(20),
        };
        for urgency in [Some(Urgency::Prompt), None] {
            learn_from_leader(&mut cx, &directive);
            assert_eq!(cx.identity.openings, directive.openings);
            assert_eq!(cx.take_requested_save(), urgency);
        }
    }

    #[test]
    fn a_short_record_is_given_up_on_only_once_every_member_has_answered() {
        let (mut cx, mut history) = (context(Mode::Strict, 3), History::default());
        history.extend(&log_ending_at(at(5, 50)), at(5, 50));
        hear(&mut cx, 1, |_| {});
        assert!(may_be_completed(&cx, &history, at(1, 10)));
        hear(&mut cx, 2, |_| {});
        assert!(!may_be_completed(&cx, &history, at(1, 10)));
    }
}
