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
/// The same goes once the operator has made it a seed.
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
    let seed = cx.occupant(&voter.name).and_then(|it| it.bootstrap.as_ref()?.seed.as_ref());
    let is_our_seed = seed.is_some_and(|it| Some(it.cluster_id) == cx.membership().cluster_id());
    (is_unseated || is_our_seed).then(|| Waiting::LongerState(voter.name.clone()))
}

#[cfg(test)]
mod tests {
    use tidemark_log::Mode;

    use super::*;
    use crate::protocol::status::{BootstrapOffer, PeerStatus};
    use crate::saved::membership::Membership;
    use crate::saved::seed::Seed;
    use crate::testing::{at, context, disk, hear};

    fn is_awaited(alter: fn(&mut PeerStatus)) -> bool {
        let mut cx = context(Mode::Relaxed, 3);
        hear(&mut cx, 1, |status| {
            status.stamp.disk = disk(9);
            status.last = at(1, 11);
            alter(status);
        });
        holds_more(&cx, &cx.membership().members[1], cx.last()).is_some()
    }

    #[test]
    fn a_longer_disk_of_this_cluster_is_awaited_even_as_a_seed_but_not_as_a_member() {
        assert!(is_awaited(|_| {}));
        assert!(!is_awaited(|it| it.last = at(1, 10)));
        assert!(!is_awaited(|it| it.membership.members[1].disk = disk(9)));
        assert!(!is_awaited(|it| it.membership = Membership::default()));
        assert!(is_awaited(|it| {
            let seed = Seed::of_state(&std::mem::take(&mut it.membership), it.last);
            let (names, claims) = Default::default();
            it.bootstrap = Some(BootstrapOffer { names, has_listened: true, claims, seed });
        }));
    }
}
