//! Whether a node can do its work: whether its state answers, and whether its disk has room.
//!
//! The host measures both, and every status carries them. So each member knows which of the others
//! could take over from it, and whether a majority still has room for puts.

use serde::{Deserialize, Serialize};

use crate::config::ELECTION_TICKS;

/// For this long after a stall, a node is a poor successor: five minutes at the default timeout.
const PROBATION_TICKS: u64 = 1000 * ELECTION_TICKS;
/// A leader that has been stalled for this long accepts even a poor successor.
const LONG_STALL_TICKS: u64 = 9 * ELECTION_TICKS;

/// Work on the disk that has stopped making progress.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stall {
    /// Committed entries are not being applied.
    Applying,
    /// A read of the state has not returned.
    Reading,
    /// A snapshot of the state does not finish.
    Snapshotting,
    /// The log or the state has run out of disk space or file descriptors.
    Exhausted,
}

/// How much room a node's disk has, from most to least.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Space {
    /// There is nothing to do.
    #[default]
    Ample,
    /// The reserve is near. The node gives up whatever it keeps only for convenience.
    Tight,
    /// Less than the reserve is free. This is etcd's `NOSPACE` alarm.
    Low,
    /// The reserve is nearly used up. What is left is kept for restarts and deletes.
    Critical,
}

impl Space {
    /// Whether the reserve is untouched.
    pub fn has_room_for_puts(self) -> bool {
        self < Self::Low
    }
}

/// What a node tells the others about its health.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Health {
    pub stalled: bool,
    /// It is stalled, or was not long ago.
    pub on_probation: bool,
    pub space: Space,
    /// It is too full to take entries, and asks to be treated as behind the log, since the state would free room.
    pub wants_state: bool,
}

/// This node's own stalls. Times are in ticks.
#[derive(Default)]
pub(crate) struct StallHistory {
    /// The present stall, and when it began.
    current: Option<(Stall, u64)>,
    probation_ends: u64,
}

impl StallHistory {
    pub fn note(&mut self, stall: Option<Stall>, now: u64) {
        let began = self.current.map_or(now, |(_, began)| began);
        self.current = stall.map(|stall| (stall, began));
        if stall.is_some() {
            self.probation_ends = now + PROBATION_TICKS;
        }
    }

    pub fn current(&self) -> Option<Stall> {
        self.current.map(|(stall, _)| stall)
    }

    pub fn is_on_probation(&self, now: u64) -> bool {
        now < self.probation_ends
    }

    /// Whether a stalled leader should hand over to a voter in this health.
    ///
    /// Only the leader reads the state for writes. So when every disk is slow, or the load is too
    /// much for any of them, each node looks well as soon as it stops leading. Without probation,
    /// leadership would go round for as long as that lasted.
    pub fn is_better_off(&self, voter: Health, now: u64) -> bool {
        let Some((_, began)) = self.current else { return false };
        !voter.stalled && (!voter.on_probation || now >= began + LONG_STALL_TICKS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WELL: Health =
        Health { stalled: false, on_probation: false, space: Space::Ample, wants_state: false };
    const RECOVERED: Health = Health { on_probation: true, ..WELL };
    const STALLED: Health = Health { stalled: true, ..RECOVERED };

    #[test]
    fn only_a_long_stall_is_worth_a_successor_that_stalled_lately() {
        let mut history = StallHistory::default();
        let verdicts = |history: &StallHistory, now| {
            [WELL, RECOVERED, STALLED].map(|voter| history.is_better_off(voter, now))
        };
        assert_eq!(verdicts(&history, 0), [false, false, false]);
        history.note(Some(Stall::Reading), 10);
        assert_eq!(verdicts(&history, 10), [true, false, false]);
        history.note(Some(Stall::Applying), 10 + LONG_STALL_TICKS);
        assert_eq!(verdicts(&history, 10 + LONG_STALL_TICKS), [true, true, false]);
    }

    #[test]
    fn probation_outlasts_the_stall_and_then_ends() {
        let mut history = StallHistory::default();
        assert!(!history.is_on_probation(0));
        history.note(Some(Stall::Reading), 10);
        history.note(None, 11);
        assert!(history.is_on_probation(9 + PROBATION_TICKS));
        assert!(!history.is_on_probation(10 + PROBATION_TICKS));
    }
}
