//! Lets a node whose disk has no room for a checkpoint give up its own state, to make that room.
//!
//! That happens in two ways. A node that has fallen behind the log has an old state, and the disk
//! may not hold both that and the new one. And a node that takes no entries because its disk is
//! nearly full never gets the deletes that have shrunk the others' states. It asks for a checkpoint
//! now and then, and so learns whether the present state would fit.
//!
//! A node that gives up its state restarts as if its state directory had been lost. It keeps its
//! log, its term and its vote.

use tidemark_log::Index;

use crate::config::ELECTION_TICKS;
use crate::context::Context;
use crate::health::Space;
use crate::membership::Member;

/// Each try costs the donor a snapshot. So the time between two tries is as long as the node has
/// been sitting out, within these bounds.
const TRY_TICKS_MIN: u64 = 10 * ELECTION_TICKS;
const TRY_TICKS_MAX: u64 = 1000 * ELECTION_TICKS;

/// Says when a node that is sitting out asks for a checkpoint.
#[derive(Default)]
pub(crate) struct SittingOut {
    /// When it began to sit out, and when it last asked.
    times: Option<(u64, u64)>,
}

impl SittingOut {
    /// Call this at every tick. Returns whether to ask now.
    pub fn tick(&mut self, is_sitting_out: bool, now: u64) -> bool {
        self.times = is_sitting_out.then(|| self.times.unwrap_or((now, now)));
        let Some((began, asked)) = &mut self.times else { return false };
        let is_due = now >= *asked + (*asked - *began).clamp(TRY_TICKS_MIN, TRY_TICKS_MAX);
        if is_due {
            *asked = now;
        }
        is_due
    }
}

/// A node gives up its state only while a majority of the voters, not counting itself, durably
/// holds everything in that state and has no reason to give up its own.
///
/// A, B and C hold entry 10, which has left their logs. B's disk dies, and C falls behind. If C
/// dropped its state now, the loss of A would take every key with it. And if two nodes that are
/// both nearly full counted on each other, they could drop their states at the same moment.
pub(crate) fn may_give_up_state(cx: &Context, applied: Index) -> bool {
    let holds_it = |voter: &&Member| {
        cx.status_of(voter).filter(|_| voter.disk != cx.disk()).is_some_and(|status| {
            let is_fit = !status.health.stalled && status.health.space < Space::Critical;
            let reached = status.applied.min(status.progress.durable_commit);
            status.is_verified && status.is_intact() && is_fit && reached >= applied
        })
    };
    cx.membership().voters().filter(holds_it).count() >= cx.membership().majority()
}

#[cfg(test)]
mod tests {
    use tidemark_log::Mode;

    use super::*;
    use crate::status::PeerStatus;
    use crate::testing::{at, context, hear};

    #[test]
    fn a_state_is_given_up_only_while_a_majority_of_sound_peers_has_it() {
        let verdict = |flaw: fn(&mut PeerStatus)| {
            let mut cx = context(Mode::Strict, 3);
            hear(&mut cx, 1, |status| status.progress.durable_commit = Index(10));
            assert!(!may_give_up_state(&cx, Index(8)), "one peer of two is no majority");
            hear(&mut cx, 2, |status| {
                status.progress.durable_commit = Index(10);
                flaw(status);
            });
            may_give_up_state(&cx, Index(8))
        };
        assert!(verdict(|_| {}));
        assert!(!verdict(|status| status.has_complete_state = false));
        assert!(!verdict(|status| status.ack_mark = Some(at(1, 11))));
        assert!(!verdict(|status| status.is_verified = false));
        assert!(!verdict(|status| status.applied = Index(7)));
        assert!(!verdict(|status| status.progress.durable_commit = Index(7)));
        assert!(!verdict(|status| status.health.stalled = true));
        assert!(!verdict(|status| status.health.space = Space::Critical));
    }

    #[test]
    fn a_node_that_sits_out_asks_less_and_less_often() {
        let (mut sitting_out, first) = (SittingOut::default(), TRY_TICKS_MIN);
        let asked: Vec<_> = (0..=8 * first).filter(|now| sitting_out.tick(true, *now)).collect();
        assert_eq!(asked, [first, 2 * first, 4 * first, 8 * first]);
        assert!(!sitting_out.tick(false, 100 * first));
        assert!(!sitting_out.tick(true, 101 * first));
    }
}
