//! What a node does when its state has stalled or its disk is nearly full.
//!
//! None of these rules bears on safety. They choose who leads, and which requests are refused.

use super::Replica;
use crate::health::Health;
use crate::{Member, Mutant, Space, Stall};

impl Replica {
    /// Says which work on the disk has stopped making progress, if any. Call it before each tick.
    pub fn set_stall(&mut self, stall: Option<Stall>) {
        let stall = stall.filter(|_| crate::lacks(Mutant::IgnoreStall));
        self.gossip.news |= stall.is_some() != self.stall().is_some();
        self.stalls.note(stall, self.now);
    }

    /// Says how much room the disk has.
    pub fn set_space(&mut self, space: Space) {
        self.gossip.news |= space != self.space;
        self.space = space;
    }

    /// The work on this node's disk that has stopped making progress, if any.
    pub fn stall(&self) -> Option<Stall> {
        self.stalls.current()
    }

    /// How much room a member's disk has, if that member is this node or answers now.
    pub fn space_of(&self, member: &Member) -> Option<Space> {
        self.health_of(member).map(|health| health.space)
    }

    /// Whether puts must be refused, because no majority has room for them.
    ///
    /// Were they taken, a majority of the disks would fill up, and then not even the deletes that
    /// make room could commit. Voters that are merely silent do not set this off.
    pub fn refuses_puts(&self) -> bool {
        let is_low = |voter: &Member| self.space_of(voter).is_some_and(|it| it >= Space::Low);
        self.membership().voters().any(is_low) && !self.majority_has_room()
    }

    /// Whether this node takes no new entries, because its disk is nearly full and the others do
    /// not need it. They go on taking puts, which would use up the room that it needs to restart.
    pub fn is_sitting_out(&self) -> bool {
        self.space == Space::Critical && self.majority_has_room()
    }

    pub(super) fn health(&self) -> Health {
        Health {
            stalled: self.stall().is_some(),
            on_probation: self.stalls.is_on_probation(self.now),
            space: self.space,
        }
    }

    /// Whether that voter answers, and could do work as the leader that this node cannot.
    pub(super) fn is_healthier(&self, voter: &Member) -> bool {
        let Some(report) = self.peers.present(voter, self.now) else { return false };
        let has_more_room = self.should_not_lead_for_lack_of_room(self.space)
            && report.health.space.has_room_for_puts();
        report.whole
            && self.can_take_over(report.health)
            && (has_more_room || self.stalls.is_better_off(report.health, self.now))
    }

    /// Whether a voter in this health may be asked to lead. It would only hand over again.
    ///
    /// A stalled leader takes any voter that is not stalled: to be short of room is the lesser evil.
    pub(super) fn can_take_over(&self, health: Health) -> bool {
        !health.stalled
            && (self.stall().is_some() || !self.should_not_lead_for_lack_of_room(health.space))
    }

    /// While a majority has room, puts are taken, and the leader has to write every one.
    fn should_not_lead_for_lack_of_room(&self, space: Space) -> bool {
        !space.has_room_for_puts() && self.majority_has_room()
    }

    fn majority_has_room(&self) -> bool {
        let has_room = |voter: &&Member| self.space_of(voter).is_some_and(Space::has_room_for_puts);
        self.membership().voters().filter(has_room).count() >= self.membership().majority()
    }

    fn health_of(&self, member: &Member) -> Option<Health> {
        if member.disk == self.identity.disk {
            return Some(self.health());
        }
        self.peers.present(member, self.now).map(|report| report.health)
    }
}
