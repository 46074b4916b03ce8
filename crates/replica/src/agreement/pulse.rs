//! Measures the gaps between a leader's ticks. If it is deposed, a long gap shows that it stood still, and
//! no long gap shows that the fault lay in the network or in another node.

use std::collections::VecDeque;

use crate::config::ELECTION_TICKS;
use crate::node::context::Context;

/// A leader hears of its successor within so many ticks of its own, unless it is cut off.
const TICKS_KEPT: usize = 2 * ELECTION_TICKS as usize;

/// The monotonic clock at each of the latest ticks.
#[derive(Default)]
pub(crate) struct Pulse(VecDeque<u64>);

impl Pulse {
    pub fn tick(&mut self, cx: &Context) {
        if self.0.len() == TICKS_KEPT {
            self.0.pop_front();
        }
        self.0.push_back(cx.clock);
    }

    /// The longest of those gaps in milliseconds, including the one that is still open.
    pub fn longest_gap(&self, cx: &Context) -> u64 {
        let later = self.0.iter().skip(1).chain([&cx.clock]);
        self.0.iter().zip(later).map(|(from, to)| to.saturating_sub(*from)).max().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use tidemark_log::Mode;

    use super::*;
    use crate::testing::context;

    #[test]
    fn a_gap_counts_while_it_is_open_and_for_two_election_timeouts_after() {
        let (mut cx, mut pulse) = (context(Mode::Strict, 3), Pulse::default());
        pulse.tick(&cx);
        cx.clock = 475;
        for _ in 0..TICKS_KEPT {
            assert_eq!(pulse.longest_gap(&cx), 475);
            pulse.tick(&cx);
            cx.clock += 25;
        }
        assert_eq!(pulse.longest_gap(&cx), 25);
    }
}
