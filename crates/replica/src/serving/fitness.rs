//! Decides what a node does when its state has stalled, its log hangs or its disk is nearly full.
//!
//! None of these rules bears on safety. They choose who leads, and which requests are refused.

use tidemark_log::Index;
use tidemark_mutant::mutant;

use crate::config::ELECTION_TICKS;
use crate::node::context::Context;
use crate::protocol::health::{Health, Space, Stall, StallHistory};
use crate::saved::membership::{Member, Membership};
use crate::serving::log_room::LogRoom;

/// How long the others may fail to commit before a full node joins in: 1.2 s by default.
const SIT_OUT_TICKS_MAX: u64 = 4 * ELECTION_TICKS;

/// This node's own health, as the host has reported it, and whether the cluster gets on.
#[derive(Default)]
pub(crate) struct Fitness {
    stalls: StallHistory,
    space: Space,
    /// The entries that this node has missed cannot fit on its disk.
    lacks_room_for_log: bool,
    /// Whether the cluster's state would fit on this disk, and leave it more room than it has.
    state_frees_room: bool,
    pub log_room: LogRoom,
    /// It has dropped an append for lack of room, and has yet to [ask again](Self::asks_again).
    has_dropped_append: bool,
    /// The leader's commit index at the last tick.
    leaders_commit: Index,
    /// For how long the leader has had entries to commit, and has committed none.
    uncommitted_ticks: u64,
    /// For how long the voters with room have been a majority only with a log that is stuck.
    stuck_room_ticks: u64,
}

impl Fitness {
    pub fn tick(&mut self, cx: &Context) {
        self.log_room.tick();
        let count = |ticks: u64, goes_on: bool| if goes_on { ticks + 1 } else { 0 };
        let (committed, last) = leaders_commit_and_last(cx).unwrap_or_default();
        let has_moved = std::mem::replace(&mut self.leaders_commit, committed) != committed;
        self.uncommitted_ticks = count(self.uncommitted_ticks, committed < last && !has_moved);

        let is_stuck = |voter: &Member| {
            (voter.disk == cx.disk() && cx.durability.is_stuck())
                || cx.status_of(voter).is_some_and(|status| status.is_log_stuck)
        };
        let with_room = || cx.membership().voters().filter(|voter| self.has_room(cx, voter));
        let needs_stuck_log = with_room().any(is_stuck)
            && with_room().filter(|voter| !is_stuck(voter)).count() < cx.membership().majority();
        self.stuck_room_ticks = count(self.stuck_room_ticks, needs_stuck_log);
    }

    /// For how many ticks the leader has had entries to commit, and has committed none.
    pub fn uncommitted_ticks(&self) -> u64 {
        self.uncommitted_ticks
    }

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

    pub fn set_lacks_room_for_log(&mut self, lacks_room: bool) {
        self.lacks_room_for_log = lacks_room;
    }

    pub fn set_state_frees_room(&mut self, frees_room: bool) {
        self.state_frees_room = frees_room;
    }

    /// Returns whether there is room for an append.
    pub fn takes_append(&mut self, cx: &Context, bytes: impl FnOnce() -> u64) -> bool {
        let takes = !self.is_sitting_out(cx) && self.log_room.admit(bytes);
        self.has_dropped_append |= !takes;
        takes
    }

    /// Returns whether to tell the leader now that appends were dropped. Call it at each tick.
    ///
    /// C takes one append of a window, and drops the rest. If it said nothing, the leader would wait
    /// for two election timeouts before it sent more, and so again after each measurement.
    pub fn asks_again(&mut self, cx: &Context) -> bool {
        mutant!(DropAppendsSilently => return false);
        !self.is_sitting_out(cx) && std::mem::take(&mut self.has_dropped_append)
    }

    /// A full member asks its leader how large the state is, and deletes show in that only after a snapshot.
    pub fn is_snapshot_due_for_full_member(&self, cx: &Context) -> bool {
        let mut others = cx.membership().members.iter().filter_map(|it| cx.status_of(it));
        cx.now.is_multiple_of(4 * ELECTION_TICKS)
            && self.space == Space::Ample
            && others.any(|it| it.health.space == Space::Critical)
    }

    pub fn stall(&self) -> Option<Stall> {
        self.stalls.current()
    }

    pub fn space(&self) -> Space {
        self.space
    }

    /// A node asks for the state only while its own is complete. It would otherwise skip past each checkpoint.
    pub fn health(&self, cx: &Context, has_complete_state: bool) -> Health {
        Health {
            stalled: self.stall().is_some(),
            on_probation: self.stalls.is_on_probation(cx.now),
            space: self.space,
            wants_state: self.state_frees_room
                && has_complete_state
                && (self.is_sitting_out(cx) || self.log_room.overdue_bytes().is_some()),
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
        // This is asked for each put, and looking up each voter by its name would take longer.
        let may_be_low = self.space >= Space::Low
            || cx.peers.last_statuses().any(|status| status.health.space >= Space::Low);
        may_be_low && cx.membership().voters().any(is_low) && !self.majority_has_room(cx)
    }

    /// A node takes no new entries while its disk is nearly full and the others do not need it.
    /// They go on taking puts, which would use up the room that it needs to restart.
    ///
    /// Nor does it take any if what it has missed cannot fit. C is full and far behind, and B restarts.
    /// C could help no commit. If it tried, it would be left without the room to record a vote, and
    /// the next election that needed its vote would never end.
    pub fn is_sitting_out(&self, cx: &Context) -> bool {
        let is_spared = self.majority_has_room(cx) && !self.may_be_needed();
        self.space == Space::Critical && (is_spared || self.lacks_room_for_log)
    }

    /// The others have shown that they do not need this node only while they commit without it.
    ///
    /// C sits out, and A proposes B's removal, which commits only on A and C. C cannot know that, since
    /// it does not take the entry. If it went by the room on A and B, nothing would commit again.
    fn may_be_needed(&self) -> bool {
        mutant!(SitOutWhileNeeded => return false);
        self.uncommitted_ticks >= SIT_OUT_TICKS_MAX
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

    /// Whether puts are taken now, and would be refused once `next` is the membership.
    pub fn would_lose_room(&self, cx: &Context, next: &Membership) -> bool {
        let is_low = |voter: &Member| cx.is_up(voter) && !self.has_room(cx, voter);
        self.majority_has_room(cx) && next.voters().any(is_low) && !self.has_room_in(cx, next)
    }

    /// Whether the voters with room are enough to commit. Room behind a log that hangs is of no use.
    fn majority_has_room(&self, cx: &Context) -> bool {
        mutant!(CountRoomOfHungLog => return self.has_room_in(cx, cx.membership()));
        self.has_room_in(cx, cx.membership())
            && cx.pending_pair().is_none_or(|pair| self.has_room_in(cx, pair))
            && self.stuck_room_ticks < SIT_OUT_TICKS_MAX
    }

    fn has_room_in(&self, cx: &Context, membership: &Membership) -> bool {
        membership.voters().filter(|voter| self.has_room(cx, voter)).count()
            >= membership.majority()
    }

    fn has_room(&self, cx: &Context, voter: &Member) -> bool {
        self.space_of(cx, voter).is_some_and(Space::has_room_for_puts)
    }
}

/// The leader's commit index and the end of its log, if this node leads or hears its leader.
pub(crate) fn leaders_commit_and_last(cx: &Context) -> Option<(Index, Index)> {
    let leader = cx.leader()?;
    if leader.disk == cx.disk() {
        return Some((cx.raft.commit_index(), cx.last().index));
    }
    let status = cx.status_of(leader)?;
    Some((status.directive.as_ref()?.committed, status.last.index))
}

#[cfg(test)]
mod tests {
    use tidemark_log::Mode;

    use super::*;
    use crate::testing::{context, hear};

    #[test]
    fn a_full_node_that_is_needed_sits_out_only_if_what_it_has_missed_cannot_fit() {
        let (cx, mut fitness) = (context(Mode::Strict, 3), Fitness::default());
        fitness.set_space(Space::Critical);
        assert!(!fitness.is_sitting_out(&cx));
        fitness.set_lacks_room_for_log(true);
        assert!(fitness.is_sitting_out(&cx));
    }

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
