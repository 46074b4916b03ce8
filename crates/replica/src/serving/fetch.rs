//! Chooses the *donors*, the peers from which a node without a complete state fetches a checkpoint.
//!
//! The first donor gives the rows, and all of them give values. Values that have arrived are kept
//! whoever gave them, so a donor that is silent or keeps failing is simply replaced.

use tidemark_log::Index;

use crate::config::ELECTION_TICKS;
use crate::ids::{DiskId, Name};
use crate::node::action::Action;
use crate::node::context::Context;
use crate::saved::membership::Member;
use crate::serving::catch_up::StateTracker;

/// The failed fetches in a row after which another donor is put first.
const FAILURES_MAX: u32 = 3;

/// The attempts to fetch a state.
#[derive(Default)]
pub(crate) struct Fetch {
    /// The first donor.
    donor: Option<DiskId>,
    is_running: bool,
    /// The index that the checkpoint of the running fetch will have reached.
    expected: Index,
    failed_at: Option<u64>,
    failures: u32,
}

impl Fetch {
    pub fn expected(&self) -> Index {
        self.expected
    }

    pub fn note_expected(&mut self, index: Index) {
        assert!(self.is_running, "only a running fetch has a checkpoint to expect");
        self.expected = index;
    }

    pub fn handle_ended(&mut self, succeeded: bool, now: u64) {
        self.is_running = false;
        self.expected = Index(0);
        self.failed_at = (!succeeded).then_some(now);
        self.failures = if succeeded { 0 } else { self.failures + 1 };
    }

    /// Starts a fetch if one is needed and there is a donor.
    pub fn tick(&mut self, cx: &mut Context, state: &StateTracker) {
        let has_just_failed = self.failed_at.is_some_and(|at| cx.now < at + ELECTION_TICKS);
        // The next boot would wipe a checkpoint from a disk that has yet to record its cluster.
        if self.is_running || has_just_failed || cx.durability.is_saving() {
            return;
        }
        if state.is_complete(cx) {
            *self = Self::default();
            return;
        }
        let at_least = Self::wanted(cx, state);
        let donors = self.choose_donors(cx, at_least);
        let Some(&first) = donors.first() else { return };
        if self.donor.replace(first) != Some(first) {
            self.failures = 0;
        }
        self.is_running = true;
        cx.actions.push(Action::FetchState { donors, at_least });
    }

    /// The index that completes the state, if some voter can give that. Otherwise any that is of use.
    pub fn wanted(cx: &Context, state: &StateTracker) -> Index {
        let needed = state.needed(cx);
        if able_donors(cx, needed).next().is_some() { needed } else { state.useful(cx) }
    }

    /// The first donor, unless it can no longer give a state that reaches `needed`.
    pub fn current_donor(&self, cx: &Context, needed: Index) -> Option<Name> {
        able_donors(cx, needed).find(|it| Some(it.disk) == self.donor).map(|it| it.name.clone())
    }

    /// The leader has the least capacity to spare, so it gives values only if it gives the rows too.
    fn choose_donors(&self, cx: &Context, needed: Index) -> Vec<DiskId> {
        let mut able: Vec<&Member> = able_donors(cx, needed).collect();
        able.sort_by_key(|voter| (Some(voter.disk) == cx.raft.leader(), &voter.name));
        let first = match able.iter().position(|voter| Some(voter.disk) == self.donor) {
            Some(at) if self.failures < FAILURES_MAX => at,
            Some(at) => (at + 1) % able.len(),
            None => own_turn(cx, &able),
        };
        let Some(first) = able.get(first).map(|voter| voter.disk) else { return Vec::new() };
        let helps = |disk: &DiskId| *disk != first && Some(*disk) != cx.raft.leader();
        [first].into_iter().chain(able.iter().map(|voter| voter.disk).filter(helps)).collect()
    }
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

/// Nodes that fetch at the same time put different followers first, since each has one I/O budget.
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
    use crate::testing::{context, disk, hear};

    /// Lets these peers answer for a timeout, and returns the donors of a fetch that then fails.
    fn failed_fetch(fetch: &mut Fetch, cx: &mut Context, peers: &[u64]) -> Vec<DiskId> {
        let mut state = StateTracker::new(Index(8));
        state.note_damaged();
        cx.now += 2 * ELECTION_TICKS;
        for node in peers {
            hear(cx, *node, |_| {});
        }
        fetch.tick(cx, &state);
        let Some(Action::FetchState { donors, .. }) = cx.actions.pop() else { panic!() };
        fetch.handle_ended(false, cx.now);
        donors
    }

    #[test]
    fn another_donor_is_tried_after_three_failures() {
        let (mut fetch, mut cx) = (Fetch::default(), context(Mode::Strict, 3));
        let donors = [(); 4].map(|()| failed_fetch(&mut fetch, &mut cx, &[1, 2]));
        assert_eq!(donors, [[1, 2], [1, 2], [1, 2], [2, 1]].map(|nodes| nodes.map(disk)));
    }

    #[test]
    fn a_silent_donor_is_replaced_at_once() {
        let (mut fetch, mut cx) = (Fetch::default(), context(Mode::Strict, 3));
        assert_eq!(failed_fetch(&mut fetch, &mut cx, &[1, 2]), [disk(1), disk(2)]);
        assert_eq!(failed_fetch(&mut fetch, &mut cx, &[2]), [disk(2)]);
        assert_eq!(failed_fetch(&mut fetch, &mut cx, &[1, 2]), [disk(2), disk(1)]);
    }
}
