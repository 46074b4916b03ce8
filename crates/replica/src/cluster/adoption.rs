//! Puts a committed membership into effect on this node, which is called *adopting* it.

use tidemark_log::{Mode, Position};
use tidemark_mutant::mutant;

use crate::node::context::{Context, Urgency};
use crate::safety::trust;
use crate::saved::membership::{Member, Membership};

/// Puts the saved membership into effect on a node that has just started.
pub(crate) fn resume(cx: &mut Context) {
    configure(cx, &Membership::default());
}

/// Replaces the membership. No Raft message is sent until the new one is durable.
pub(crate) fn adopt(cx: &mut Context, membership: Membership) {
    assert!(membership.cluster.is_some(), "only a cluster has members");
    let members: Vec<String> = (membership.members.iter())
        .map(|member| format!("{}={}/{:?}", member.name, member.disk, member.role))
        .chain(membership.vacancies.iter().map(|it| format!("{}/Vacant", it.id)))
        .collect();
    tracing::info!(index = membership.position.index.0, "members: {}", members.join(" "));

    cx.identity.witnessed.retain(|disk, _| membership.member(*disk).is_some());
    cx.identity.reported.retain(|disk, _| membership.member(*disk).is_some());
    cx.identity.clocks.keep_only(&membership);
    cx.identity.meetings.keep_only(&membership);
    cx.note_losses(&membership.losses);
    let previous = std::mem::replace(&mut cx.identity.membership, membership);
    cx.identity.known_names = trust::known_names(cx);
    cx.identity.ever_used = true;
    cx.membership_since = cx.now + 1;
    cx.is_membership_saved = false;
    if cx.me().is_some() {
        cx.identity.has_joined = true;
        cx.identity.former = None;
    }
    cx.request_save(Urgency::Binding);
    configure(cx, &previous);
}

/// Whether a majority of the voters has saved the membership at `position`, or a later one. Only
/// then is the operator told of a change.
///
/// A removes the dead D from four voters, says so, and dies before B and C have learnt of the commit.
/// They still count four voters, and wait for an operator although they are two of three.
pub(crate) fn is_adopted_by_majority(cx: &Context, position: Position) -> bool {
    mutant!(AnswerChangeAtCommit => return true);
    let adopted = |voter: &Member| {
        let theirs = if voter.disk == cx.disk() {
            cx.is_membership_saved.then(|| cx.membership())?
        } else {
            &cx.peers.latest(voter).filter(|status| !status.is_log_stuck)?.membership
        };
        Some(theirs.position.index)
    };
    cx.membership().majority_reached(adopted) >= Some(position.index)
}

/// A status shows only a membership that is saved, unless it also says that the log is stuck.
///
/// A removes itself from two voters, and tells the operator so on B's word. If B then crashed before it had saved
/// that, it would wait for A, which the operator has stopped.
pub(crate) fn may_send_status(cx: &Context) -> bool {
    mutant!(ShowUnsavedMembership => return true);
    cx.is_membership_saved || cx.durability.is_stuck()
}

fn configure(cx: &mut Context, previous: &Membership) {
    if cx.mode() == Mode::Relaxed {
        cx.durability.set_ack_window(relaxed_ack_window(cx));
    }
    cx.raft.change_membership(previous, &cx.identity.membership);
}

/// In relaxed mode, a node acknowledges at most a fixed number of entries past its durable log.
///
/// After a power cut, the next leader voids that many indexes. If a node had acknowledged more, the
/// revision of a lost write could be given to another write.
fn relaxed_ack_window(cx: &Context) -> u64 {
    mutant!(NoAckWindow => return u64::MAX);
    cx.ack_window()
}

/// A membership that another one follows in the log is committed, whatever the leader's commit
/// index says, because no leader proposes a change before it knows that the last is committed.
///
/// The voters A to E shrink to A to D, and A then proposes A to C. A restarts, which resets its
/// commit index, and is elected again. C stores both changes, and so helps to commit the second. If
/// C still counted five voters, D and E could elect it while A and B commit as two of three.
pub(crate) fn commit_superseded_memberships(cx: &mut Context) {
    mutant!(IgnoreSupersededMembership => return);
    let Some(latest) = cx.pending_memberships().max() else { return };
    if let Some(superseded) = cx.pending_memberships().filter(|it| *it < latest).max() {
        cx.raft.commit_if_held(superseded);
    }
}

/// Takes the next pending membership that is committed by now, and is newer than the adopted one.
pub(crate) fn take_committed(cx: &mut Context) -> Option<Membership> {
    loop {
        let at = cx.identity.pending.iter().position(|pending| {
            pending.position.index <= cx.raft.commit_index() && cx.log().holds(pending.position)
        })?;
        let membership = cx.identity.pending.remove(at);
        if membership.supersedes(cx.membership()) {
            return Some(membership);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{at, context};

    #[test]
    fn of_two_memberships_in_the_log_the_first_is_committed() {
        let mut cx = context(Mode::Strict, 3);
        let membership = |position| Membership { position, ..cx.membership().clone() };
        // The last one was replaced in the log, so it proves nothing.
        cx.identity.pending = [at(1, 5), at(1, 7), at(2, 9)].map(membership).into();
        commit_superseded_memberships(&mut cx);
        assert_eq!(take_committed(&mut cx).map(|it| it.position), Some(at(1, 5)));
        assert_eq!(take_committed(&mut cx), None);
    }
}
