//! Reads that wait for this node's state to apply an index: a confirmed read index, or for a
//! serializable read, the last write that this node knows of.

use std::collections::VecDeque;

use tidemark_log::Index;

use crate::call::Call;

/// A follower that would have to apply more entries than this first forwards the read instead.
const WAIT_ENTRIES_MAX: u64 = 1024;
/// A follower also forwards a linearizable read that has waited for this many ticks.
const WAIT_TICKS_MAX: u64 = 2;

/// Whether a follower is near enough to a read index to serve the read itself.
pub(crate) fn is_worth_waiting_for(read_index: Index, applied: Index) -> bool {
    read_index <= applied + WAIT_ENTRIES_MAX
}

pub(crate) struct ApplyWaits {
    waiting: VecDeque<Wait>,
}

struct Wait {
    read_index: Index,
    /// The tick at which the wait began.
    since: u64,
    read: Call,
}

/// A read that has waited too long.
pub(crate) enum Overdue {
    /// Its deadline has passed.
    Expired(Call),
    /// The leader would serve it sooner.
    BetterOnLeader(Call),
}

impl ApplyWaits {
    pub fn new() -> Self {
        Self { waiting: VecDeque::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn push(&mut self, read_index: Index, read: Call, now: u64) {
        self.waiting.push_back(Wait { read_index, since: now, read });
    }

    /// Removes the oldest read if the state has applied its read index. Served any sooner, it could
    /// miss a write that was acknowledged before the read began.
    pub fn pop_applied(&mut self, applied: Index) -> Option<Call> {
        self.waiting.pop_front_if(|wait| wait.read_index <= applied).map(|wait| wait.read)
    }

    /// Removes the reads that have waited too long. One that `is_best_here` waits until its deadline, and so
    /// does one that the state has `applied` enough for.
    pub fn take_overdue(
        &mut self,
        now: u64,
        applied: Index,
        is_best_here: impl Fn(&Call) -> bool,
    ) -> Vec<Overdue> {
        let mut overdue = Vec::new();
        for wait in std::mem::take(&mut self.waiting) {
            let is_late = wait.since + WAIT_TICKS_MAX <= now && applied < wait.read_index;
            if wait.read.is_expired(now) {
                overdue.push(Overdue::Expired(wait.read));
            } else if is_late && !is_best_here(&wait.read) {
                overdue.push(Overdue::BetterOnLeader(wait.read));
            } else {
                self.waiting.push_back(wait);
            }
        }
        overdue
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{DEADLINE, read};

    #[test]
    fn a_read_is_released_only_once_its_index_is_applied() {
        let mut waits = ApplyWaits::new();
        waits.push(Index(5), read(1), 0);
        assert!(waits.pop_applied(Index(4)).is_none());
        assert!(waits.pop_applied(Index(5)).is_some());
    }

    #[test]
    fn a_follower_soon_gives_a_read_up_but_the_leader_keeps_it_until_its_deadline() {
        let mut waits = ApplyWaits::new();
        waits.push(Index(5), read(1), 0);
        assert!(waits.take_overdue(WAIT_TICKS_MAX - 1, Index(4), |_| false).is_empty());
        let overdue = waits.take_overdue(WAIT_TICKS_MAX, Index(4), |_| false);
        assert!(matches!(overdue[..], [Overdue::BetterOnLeader(_)]));

        waits.push(Index(5), read(2), 0);
        assert!(waits.take_overdue(DEADLINE - 1, Index(4), |_| true).is_empty());
        assert!(matches!(
            waits.take_overdue(DEADLINE, Index(4), |_| true)[..],
            [Overdue::Expired(_)]
        ));
    }
}
