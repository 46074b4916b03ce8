//! Bounds the rate of one kind of log line, so that no client can fill the disk or drown the other lines.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Allows a burst of lines, and then one in each interval.
#[derive(Debug)]
pub(crate) struct LogLimit {
    burst: u32,
    interval: Duration,
    state: Mutex<State>,
}

#[derive(Debug)]
struct State {
    /// When a whole burst will be allowed again.
    rested_at: Option<Instant>,
    skipped: u64,
}

impl LogLimit {
    pub const fn new(burst: u32, interval: Duration) -> Self {
        Self { burst, interval, state: Mutex::new(State { rested_at: None, skipped: 0 }) }
    }

    /// If a line may be written now, returns how many have been skipped since the last.
    pub fn admit(&self, now: Instant) -> Option<u64> {
        let mut state = self.state.lock();
        let rested_at = state.rested_at.map_or(now, |at| at.max(now)) + self.interval;
        if rested_at > now + self.burst * self.interval {
            state.skipped += 1;
            return None;
        }
        state.rested_at = Some(rested_at);
        Some(std::mem::take(&mut state.skipped))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_passes_and_then_one_line_in_each_interval_which_counts_the_others() {
        let (limit, start) = (LogLimit::new(3, Duration::from_secs(2)), Instant::now());
        let flood = |second| {
            let now = start + Duration::from_secs(second);
            (0..100).filter_map(|_| limit.admit(now)).collect::<Vec<_>>()
        };
        assert_eq!([0, 1, 2, 1000].map(flood), [&[0, 0, 0][..], &[], &[197], &[99, 0, 0]]);
    }
}
