//! Bounds the rate of one kind of log line, so that no client can fill the disk or drown the other lines.

use std::collections::BTreeMap;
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

/// A [`LogLimit`] for each source of lines, so that one's flood hides no other's.
///
/// While `sources_max` have yet to earn back their bursts, all further sources share one limit.
pub(crate) struct LogLimits<S> {
    sources_max: usize,
    own: Mutex<BTreeMap<S, LogLimit>>,
    shared: LogLimit,
}

impl<S: Ord> LogLimits<S> {
    pub const fn new(sources_max: usize, burst: u32, interval: Duration) -> Self {
        Self {
            sources_max,
            own: Mutex::new(BTreeMap::new()),
            shared: LogLimit::new(burst, interval),
        }
    }

    /// Like [`LogLimit::admit`]. The count includes the skipped lines of a source that this one displaces.
    pub fn admit(&self, source: S, now: Instant) -> Option<u64> {
        let (mut own, mut displaced) = (self.own.lock(), 0);
        if own.len() == self.sources_max && !own.contains_key(&source) {
            own.retain(|_, limit| {
                let State { rested_at, skipped } = *limit.state.get_mut();
                let is_busy = rested_at > Some(now);
                displaced += if is_busy { 0 } else { skipped };
                is_busy
            });
            if own.len() == self.sources_max {
                return self.shared.admit(now);
            }
        }
        let new = || LogLimit::new(self.shared.burst, self.shared.interval);
        Some(own.entry(source).or_insert_with(new).admit(now)? + displaced)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn surplus_sources_share_a_limit_until_another_has_rested() {
        let (limits, start) = (LogLimits::new(2, 3, Duration::from_secs(1)), Instant::now());
        let flood = |(source, second)| {
            let now = start + Duration::from_secs(second);
            (0..10).filter_map(|_| limits.admit(source, now)).collect::<Vec<_>>()
        };
        let lines = [('a', 0), ('b', 1), ('c', 1), ('d', 1), ('d', 3)].map(flood);
        assert_eq!(lines, [&[0; 3][..], &[0; 3], &[0; 3], &[], &[7, 0, 0]]);
    }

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
