//! Doubles a node's timeouts while most voters are too far away for them.
//!
//! A leader steps down unless a majority answers it within one election timeout, so members whose round trip
//! is longer would keep no leader. A node that has lacked one and measures such a round trip counts only every
//! second tick, until the round trip is short again. No safety rule depends on the length of a tick.

use std::collections::BTreeMap;

use crate::config::ELECTION_TICKS;
use crate::ids::DiskId;
use crate::node::context::Context;

/// The round trips are judged after so many counted ticks.
const WINDOW_TICKS: u64 = 2 * ELECTION_TICKS;

#[derive(Default)]
pub(crate) struct Distance {
    /// Each member's quickest echo in this window. That includes its wait for that member's next status.
    quickest: BTreeMap<DiskId, u64>,
    has_lacked_leader: bool,
    /// The windows in a row in which the majority was far. One may be due to a stall.
    far_windows: u32,
    has_skipped: bool,
}

impl Distance {
    /// A member has echoed a tick for the first time, so many ticks later.
    pub fn note_echo(&mut self, member: DiskId, ticks: u64) {
        self.quickest.entry(member).and_modify(|it| *it = ticks.min(*it)).or_insert(ticks);
    }

    /// Takes one of the host's ticks, and returns whether the replica counts it.
    pub fn counts_tick(&mut self, cx: &Context) -> bool {
        self.has_skipped = self.is_far() && !self.has_skipped;
        self.has_lacked_leader |= cx.leader().is_none();
        if !self.has_skipped && cx.now.is_multiple_of(WINDOW_TICKS) {
            self.judge(cx);
        }
        !self.has_skipped
    }

    pub fn is_far(&self) -> bool {
        self.far_windows >= 2
    }

    fn judge(&mut self, cx: &Context) {
        let quickest = std::mem::take(&mut self.quickest);
        let has_lacked_leader = std::mem::take(&mut self.has_lacked_leader);
        let ticks_of =
            |disk| if disk == cx.disk() { Some(0) } else { quickest.get(&disk).copied() };
        let reached =
            cx.membership().majority_reached(|it| ticks_of(it.disk).map(std::cmp::Reverse));
        let Some(std::cmp::Reverse(ticks)) = reached else { return };
        if self.is_far() {
            if ticks < ELECTION_TICKS / 2 {
                tracing::info!("the members are near again, so the timeouts are as configured");
                self.far_windows = 0;
            }
        } else if ticks >= ELECTION_TICKS && has_lacked_leader {
            self.far_windows += 1;
            if self.is_far() {
                tracing::warn!(
                    "a round trip to a majority takes about --election-timeout or longer, so this node \
                     doubles its timeouts. Set --election-timeout above ten round trips"
                );
            }
        } else {
            self.far_windows = 0;
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_log::Mode;

    use super::*;
    use crate::testing::{context, disk};

    #[test]
    fn ticks_are_skipped_only_while_a_majority_is_far() {
        let (mut cx, mut distance) = (context(Mode::Strict, 3), Distance::default());
        let mut counted = |near: u64| {
            let counts: Vec<bool> = (0..200)
                .map(|_| {
                    distance.note_echo(disk(1), near);
                    distance.note_echo(disk(2), 100);
                    let counts = distance.counts_tick(&cx);
                    cx.now += u64::from(counts);
                    counts
                })
                .collect();
            counts[100..].iter().filter(|it| **it).count()
        };
        assert_eq!([11, 14, 8, 4].map(&mut counted), [100, 50, 50, 100]);
    }
}
