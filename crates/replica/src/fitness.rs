//! Decides what a node does when its state has stalled or its disk is nearly full.
//!
//! None of these rules bears on safety. They choose who leads, and which requests are refused.

use tidemark_mutant::mutant;

use crate::context::Context;
use crate::health::{Health, Space, Stall, StallHistory};
use crate::membership::Member;

/// This node's own health, as the host has reported it.
#[derive(Default)]
pub(crate) struct Fitness {
    stalls: StallHistory,
    space: Space,
}

impl Fitness {
    /// Returns whether a stall has begun or ended.
    pub fn set_stall(&mut self, stall: Option<Stall>, now: u64) -> bool {
        mutant!(IgnoreStall => return false);
        let has_changed = stall.is_some() != self.stall().is_some();
        self.stalls.note(stall, now);
        has_changed
    }

    /// Returns whether it has changed.
    pub fn set_space(&mut self, space: Space) -> bool {
        std::mem::replace(&mut self.space, space) != space
    }

    pub fn stall(&self) -> Option<Stall> {
        self.stalls.current()
    }

    pub fn space(&self) -> Space {
        self.space
    }

    pub fn health(&self, now: u64) -> Health {
        Health {
            stalled: self.stall().is_some(),
            on_probation: self.stalls.is_on_probation(now),
            space: self.space,
        }
    }

    /// How much room a member's disk has, if that member is this node or answers now.
    pub fn space_of(&self, cx: &Context, member: &Member) -> Option<Space> {
        if member.disk == cx.disk() {
            return Some(self.space);
        }
        cx.status_of(member).map(|status| status.health.space)
    }

    /// Puts are refused when no majority has room for them.
    ///
    /// Were they taken, a majority of the disks would fill up, and then not even the deletes that
    /// make room could commit. Voters that are merely silent do not set this off.
    pub fn refuses_puts(&self, cx: &Context) -> bool {
        let is_low = |voter: &Member| self.space_of(cx, voter).is_some_and(|it| it >= Space::Low);
        cx.membership().voters().any(is_low) && !self.majority_has_room(cx)
    }

    /// A node takes no new entries while its disk is nearly full and the others do not need it.
    /// They go on taking puts, which would use up the room that it needs to restart.
    pub fn is_sitting_out(&self, cx: &Context) -> bool {
        self.space == Space::Critical && self.majority_has_room(cx)
    }

    /// Whether that voter answers, and could do work as the leader that this node cannot.
    pub fn is_healthier(&self, cx: &Context, voter: &Member) -> bool {
        let Some(status) = cx.status_of(voter) else { return false };
        let has_more_room =
            self.is_too_full_to_lead(cx, self.space) && status.health.space.has_room_for_puts();
        status.has_complete_state
            && self.can_take_over(cx, status.health)
            && (has_more_room || self.stalls.is_better_off(status.health, cx.now))
    }

    /// Whether a voter in this health may be asked to lead. Any other would only hand over again.
    ///
    /// A stalled leader takes any voter that is not stalled: to be short of room is the lesser evil.
    pub fn can_take_over(&self, cx: &Context, health: Health) -> bool {
        !health.stalled && (self.stall().is_some() || !self.is_too_full_to_lead(cx, health.space))
    }

    /// While a majority has room, puts are taken, and the leader has to write every one.
    fn is_too_full_to_lead(&self, cx: &Context, space: Space) -> bool {
        !space.has_room_for_puts() && self.majority_has_room(cx)
    }

    fn majority_has_room(&self, cx: &Context) -> bool {
        let has_room =
            |voter: &&Member| self.space_of(cx, voter).is_some_and(Space::has_room_for_puts);
        cx.membership().voters().filter(has_room).count() >= cx.membership().majority()
    }
}

#[cfg(test)]
mod tests {
    use tidemark_log::Mode;

    use super::*;
    use crate::testing::{context, hear};

    #[test]
    fn a_full_node_sits_out_while_a_majority_has_room_and_refuses_puts_otherwise() {
        let mut cx = context(Mode::Strict, 3);
        let mut fitness = Fitness::default();
        assert!(!fitness.refuses_puts(&cx), "silence alone refuses nothing");
        assert!(fitness.set_space(Space::Critical));
        hear(&mut cx, 1, |_| {});
        assert_eq!((fitness.is_sitting_out(&cx), fitness.refuses_puts(&cx)), (false, true));
        hear(&mut cx, 2, |_| {});
        assert_eq!((fitness.is_sitting_out(&cx), fitness.refuses_puts(&cx)), (true, false));
        assert!(fitness.is_healthier(&cx, &cx.membership().members[1]));
    }
}
