//! Chooses the *donor*, the peer from which a node without a complete state fetches a checkpoint.
//!
//! A fetch can take hours, and resumes only with the same donor. So the donor is saved with the
//! identity, and is given up only after a long silence, or after repeated failures without progress.

use tidemark_log::Index;

use crate::action::Action;
use crate::catch_up::StateTracker;
use crate::config::ELECTION_TICKS;
use crate::context::{Context, Urgency};
use crate::ids::{DiskId, Name};
use crate::membership::Member;

/// The failed fetches in a row after which another donor is tried.
const FAILURES_MAX: u32 = 3;
/// A donor that is silent or failing is awaited for as long as it has been sending, within these bounds.
const DONOR_WAIT_TICKS_MIN: u64 = 6 * ELECTION_TICKS;
const DONOR_WAIT_TICKS_MAX: u64 = 1000 * ELECTION_TICKS;

/// The attempts to fetch from the current donor.
#[derive(Default)]
pub(crate) struct Fetch {
    is_running: bool,
    began_at: u64,
    failed_at: Option<u64>,
    failures: u32,
    /// When the last fetch ended that had got somewhere.
    progressed_at: Option<u64>,
    /// How long the fetch may have run before this process started.
    earlier_ticks: u64,
}

impl Fetch {
    pub fn handle_ended(&mut self, succeeded: bool, now: u64) {
        self.is_running = false;
        self.failed_at = (!succeeded).then_some(now);
        self.failures = if succeeded { 0 } else { self.failures + 1 };
    }

    /// A fetch has broken off through no fault of its donor.
    pub fn handle_interrupted(&mut self, now: u64) {
        self.handle_ended(false, now);
        self.failures = 0;
        self.progressed_at = Some(now);
    }

    /// The last process left a transfer unfinished, which may have taken `ticks` so far.
    ///
    /// After a power cut, the donor may come back a minute later than this node. Without this, the
    /// node would wait for it no longer than for a donor that has sent nothing.
    pub fn note_unfinished(&mut self, ticks: u64, now: u64) {
        self.earlier_ticks = ticks;
        self.progressed_at = Some(now);
    }

    /// Starts a fetch if one is needed and there is a donor.
    pub fn tick(&mut self, cx: &mut Context, state: &StateTracker) {
        let has_just_failed = self.failed_at.is_some_and(|at| cx.now < at + ELECTION_TICKS);
        // The next boot would wipe a checkpoint from a disk that has yet to record its cluster.
        if self.is_running || has_just_failed || cx.durability.is_saving() {
            return;
        }
        let at_least = state.needed(cx);
        if state.is_complete(cx) {
            self.set_donor(cx, None);
        } else if let Some((from, disk)) = self.choose_donor(cx, at_least) {
            self.set_donor(cx, Some(from.clone()));
            self.is_running = true;
            cx.actions.push(Action::FetchState { from, disk, at_least });
        }
    }

    fn set_donor(&mut self, cx: &mut Context, donor: Option<Name>) {
        if donor != cx.identity.donor {
            cx.identity.donor = donor;
            cx.request_save(Urgency::Prompt);
            *self = Self { began_at: cx.now, ..Self::default() };
        }
    }

    fn choose_donor(&self, cx: &Context, needed: Index) -> Option<(Name, DiskId)> {
        let mut donors: Vec<&Member> = able_donors(cx, needed).collect();
        donors.sort_by_key(|voter| (Some(voter.disk) == cx.raft.leader(), &voter.name));

        let current = cx.identity.donor.as_ref();
        let chosen = match donors.iter().position(|voter| Some(&voter.name) == current) {
            Some(at) if self.failures < FAILURES_MAX || self.has_progressed_lately(cx.now) => at,
            Some(at) => (at + 1) % donors.len(),
            None if current.is_some() && self.awaits_silent_donor(cx.now) => return None,
            None => own_turn(cx, &donors),
        };
        donors.get(chosen).map(|voter| (voter.name.clone(), voter.disk))
    }

    fn awaits_silent_donor(&self, now: u64) -> bool {
        now < self.wait_ends(self.failed_at.unwrap_or(self.began_at))
    }

    /// A few seconds in which every connection is reset must not discard hours of transfer.
    fn has_progressed_lately(&self, now: u64) -> bool {
        self.progressed_at.is_some_and(|at| now < self.wait_ends(at))
    }

    fn wait_ends(&self, since: u64) -> u64 {
        let sending_ticks = self.earlier_ticks.saturating_add(since - self.began_at);
        since + sending_ticks.clamp(DONOR_WAIT_TICKS_MIN, DONOR_WAIT_TICKS_MAX)
    }
}

/// The chosen donor, unless it can no longer give a state that reaches `needed`.
pub(crate) fn current_donor(cx: &Context, needed: Index) -> Option<Name> {
    cx.identity.donor.clone().filter(|name| able_donors(cx, needed).any(|it| it.name == *name))
}

/// Only a voter may give its state, because what it has synced is in every later leader's log.
fn able_donors(cx: &Context, needed: Index) -> impl Iterator<Item = &Member> {
    cx.membership().voters().filter(move |voter| {
        cx.status_of(voter).is_some_and(|status| {
            // One that waits for a checkpoint itself may still have the state that we need.
            let soon = if status.has_complete_state { cx.config.lag_entries_max } else { 0 };
            status.applied + soon >= needed.max(Index(1)) && !status.health.stalled
        })
    })
}

/// Nodes that fetch at the same time take different followers, since each has one I/O budget.
fn own_turn(cx: &Context, donors: &[&Member]) -> usize {
    let followers = donors.iter().filter(|donor| Some(donor.disk) != cx.raft.leader()).count();
    let gives = |name: &Name| donors.iter().any(|donor| donor.name == *name);
    let is_ahead = |voter: &&Member| voter.name < cx.config.name && !gives(&voter.name);
    cx.membership().voters().filter(is_ahead).count() % followers.max(1)
}

#[cfg(test)]
mod tests {
    use tidemark_log::Mode;

    use super::*;
    use crate::testing::{context, hear, name};

    /// Lets these peers answer for a timeout, and returns the donor of a fetch that then fails.
    fn failed_fetch(fetch: &mut Fetch, cx: &mut Context, peers: &[u64]) -> Option<Name> {
        let mut state = StateTracker::new(Index(8));
        state.note_damaged();
        cx.now += 2 * ELECTION_TICKS;
        for node in peers {
            hear(cx, *node, |_| {});
        }
        fetch.tick(cx, &state);
        let Action::FetchState { from, .. } = cx.actions.pop()? else { panic!() };
        fetch.handle_ended(false, cx.now);
        Some(from)
    }

    #[test]
    fn another_donor_is_tried_after_three_failures() {
        let (mut fetch, mut cx) = (Fetch::default(), context(Mode::Strict, 3));
        let donors = [(); 4].map(|()| failed_fetch(&mut fetch, &mut cx, &[1, 2]));
        assert_eq!(donors, [1, 1, 1, 2].map(|node| Some(name(node))));
    }

    #[test]
    fn a_donor_is_kept_while_it_makes_progress_and_then_for_as_long_again() {
        let (mut fetch, mut cx) = (Fetch::default(), context(Mode::Strict, 3));
        for _ in 0..11 {
            assert_eq!(failed_fetch(&mut fetch, &mut cx, &[1, 2]), Some(name(1)));
            fetch.handle_interrupted(cx.now);
        }
        let donors = [(); 10].map(|()| failed_fetch(&mut fetch, &mut cx, &[1, 2]));
        assert_eq!(donors, [1, 1, 1, 1, 1, 1, 1, 1, 1, 2].map(|node| Some(name(node))));
    }

    #[test]
    fn the_donor_of_a_long_transfer_is_awaited_after_a_restart_too() {
        let (mut fetch, mut cx) = (Fetch::default(), context(Mode::Strict, 3));
        cx.identity.donor = Some(name(1));
        fetch.note_unfinished(cx.now + 20 * ELECTION_TICKS, cx.now);
        assert_eq!([(); 9].map(|()| failed_fetch(&mut fetch, &mut cx, &[2])), [const { None }; 9]);
        assert_eq!(failed_fetch(&mut fetch, &mut cx, &[1, 2]), Some(name(1)));
    }

    #[test]
    fn a_silent_donor_is_awaited_before_another_starts_over() {
        let (mut fetch, mut cx) = (Fetch::default(), context(Mode::Strict, 3));
        assert_eq!(failed_fetch(&mut fetch, &mut cx, &[1, 2]), Some(name(1)));
        let donors = [(); 3].map(|()| failed_fetch(&mut fetch, &mut cx, &[2]));
        assert_eq!(donors, [None, None, Some(name(2))]);
    }
}
