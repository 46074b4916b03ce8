//! Decides whether a disk that answers in a voter's place holds writes which a relaxed election would give up.

use tidemark_log::Position;
use tidemark_mutant::mutant;

use crate::node::context::Context;
use crate::saved::membership::Member;
use crate::serving::waiting::Waiting;

/// What the operator must be told, if the disk in that voter's seat is no member and has got further than `last`.
///
/// A, B and C commit entry 10, and A and B lose it in a power cut. C's directory has been moved, or C has lost its log
/// and kept its state, so it answers under a new id. If its disk counted as gone, the others would sell that slot again.
///
/// A learner is not awaited. Otherwise a power cut would need an operator whenever a new disk was catching up.
pub(super) fn holds_more(cx: &Context, voter: &Member, last: Position) -> Option<Waiting> {
    let (disk, end, adoptable_as, membership) = if voter.name == cx.config.name {
        (cx.disk(), cx.last(), cx.identity.adoptable_as(), cx.membership())
    } else {
        let status = cx.occupant(&voter.name)?;
        (status.stamp.disk, status.last, status.adoptable_as, &status.membership)
    };
    if disk == voter.disk || end <= last {
        return None;
    }
    if adoptable_as == Some(voter.disk) {
        mutant!(LongerCopyIsGone => return None);
        return Some(Waiting::LongerCopy(voter.name.clone()));
    }
    mutant!(LongerStateIsGone => return None);
    let is_unseated =
        membership.shares_history_with(cx.membership()) && membership.member(disk).is_none();
    is_unseated.then(|| Waiting::LongerState(voter.name.clone()))
}
