//! Decides whether the leader's link is the limit, and whether relaying has helped.
//!
//! The leader cannot see its link, only that entries wait although its own disk keeps up. Slow
//! followers and a long round trip look the same. So it tries relaying, and goes back if that
//! neither ends the wait nor raises the rate. Nothing here bears on safety.

/// For how many ticks in a row the followers must lag. A stall does not count, since nothing
/// commits during one.
const SATURATED_TICKS: u64 = 6;
/// Relaying is judged after each period of this many ticks.
const PERIOD_TICKS: u64 = 64;
/// Relaying is given up after this many periods in a row in which it has not helped. To give it up
/// wrongly refuses writes, and to keep it wrongly only adds a hop, so one bad period is not enough.
const UNHELPFUL_PERIODS_MAX: u64 = 4;
/// How long relaying is not tried again after it has failed to help.
const PAUSE_TICKS: u64 = 8 * PERIOD_TICKS;
/// After this many ticks the leader finds out whether it still needs relays, in case the cause was
/// a passing one. That costs a moment of high latency, so each time the interval grows.
const RECHECK_TICKS: [u64; 3] = [2_000, 20_000, 120_000];

/// What the leader saw during one tick.
#[derive(Clone, Copy, Debug)]
pub(super) struct Observation {
    /// The size of the entries that committed.
    pub bytes: u64,
    /// Whether an entry has been uncommitted for a whole tick, and is synced on the leader.
    pub followers_lag: bool,
}

/// The sum of some consecutive observations.
#[derive(Clone, Copy, Debug, Default)]
struct Period {
    ticks: u64,
    bytes: u64,
    lagging_ticks: u64,
}

impl Period {
    fn add(&mut self, observation: Observation) {
        self.ticks += 1;
        self.bytes += observation.bytes;
        self.lagging_ticks += u64::from(observation.followers_lag);
    }

    fn bytes_per_tick(self) -> u64 {
        self.bytes / self.ticks
    }
}

#[derive(Clone, Copy, Debug)]
enum State {
    Direct,
    /// `direct_rate` is the bytes that committed in each tick while the link was full.
    Relaying {
        direct_rate: u64,
        until: u64,
    },
    Paused {
        until: u64,
    },
}

pub(super) struct SaturationDetector {
    bytes_per_tick_min: u64,
    state: State,
    period: Period,
    unhelpful_periods: u64,
    rechecks: usize,
}

impl SaturationDetector {
    /// A link that carries fewer bytes of entries than this to each follower is never taken as full.
    pub fn new(bytes_per_tick_min: u64) -> Self {
        Self {
            bytes_per_tick_min,
            state: State::Direct,
            period: Period::default(),
            unhelpful_periods: 0,
            rechecks: 0,
        }
    }

    /// Takes the observation of tick `now`, and returns whether to relay.
    pub fn tick(&mut self, now: u64, observation: Observation) -> bool {
        self.period.add(observation);
        if let Some(state) = self.end_period(now, observation) {
            self.state = state;
            self.period = Period::default();
        }
        matches!(self.state, State::Relaying { .. })
    }

    /// The state for the next period, if this one is over.
    fn end_period(&mut self, now: u64, observation: Observation) -> Option<State> {
        let (period, rate) = (self.period, self.period.bytes_per_tick());
        match self.state {
            State::Paused { until } => (now >= until).then_some(State::Direct),
            State::Direct if !observation.followers_lag || observation.bytes == 0 => {
                Some(State::Direct)
            }
            State::Direct if period.ticks < SATURATED_TICKS => None,
            State::Direct if rate < self.bytes_per_tick_min => Some(State::Direct),
            State::Direct => {
                tracing::info!("the link seems full; followers will relay entries");
                let until = now + RECHECK_TICKS[self.rechecks];
                Some(State::Relaying { direct_rate: rate, until })
            }
            State::Relaying { .. } if period.ticks < PERIOD_TICKS => None,
            State::Relaying { direct_rate, until } => {
                let still_lags = period.lagging_ticks > period.ticks * 3 / 4;
                if !still_lags || rate >= direct_rate + direct_rate / 8 {
                    self.unhelpful_periods = 0;
                } else if self.unhelpful_periods + 1 < UNHELPFUL_PERIODS_MAX {
                    self.unhelpful_periods += 1;
                    return Some(self.state);
                } else {
                    self.unhelpful_periods = 0;
                    tracing::info!("relaying entries has not helped; sending them directly");
                    return Some(State::Paused { until: now + PAUSE_TICKS });
                }
                if now >= until {
                    self.rechecks = (self.rechecks + 1).min(RECHECK_TICKS.len() - 1);
                } else if rate >= direct_rate * 3 / 4 {
                    return Some(self.state);
                }
                tracing::info!("the link may have room again; sending entries directly");
                Some(State::Direct)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Leader(SaturationDetector, u64);

    impl Leader {
        fn new() -> Self {
            Self(SaturationDetector::new(100), 0)
        }

        fn saturated() -> Self {
            let mut leader = Self::new();
            assert!(leader.relays_after(SATURATED_TICKS, 1000, true));
            leader
        }

        fn relays_after(&mut self, ticks: u64, bytes: u64, followers_lag: bool) -> bool {
            let tick = |_, _| {
                self.1 += 1;
                self.0.tick(self.1, Observation { bytes, followers_lag })
            };
            (0..ticks).fold(false, tick)
        }
    }

    #[test]
    fn a_high_rate_a_stall_a_short_lag_or_a_lag_at_a_low_rate_is_not_saturation() {
        let mut leader = Leader::new();
        assert!(!leader.relays_after(100, 1000, false));
        assert!(!leader.relays_after(100, 0, true));
        assert!(!leader.relays_after(SATURATED_TICKS - 1, 1000, true));
        assert!(!leader.relays_after(1, 1000, false));
        assert!(!leader.relays_after(100, 99, true));
    }

    #[test]
    fn relaying_goes_on_if_it_ends_the_lag_or_raises_the_rate() {
        assert!(Leader::saturated().relays_after(10 * PERIOD_TICKS, 1000, false));
        assert!(Leader::saturated().relays_after(10 * PERIOD_TICKS, 1500, true));
    }

    #[test]
    fn relaying_that_does_not_help_is_given_up_for_a_while() {
        let mut leader = Leader::saturated();
        assert!(leader.relays_after((UNHELPFUL_PERIODS_MAX - 1) * PERIOD_TICKS, 700, true));
        assert!(!leader.relays_after(PERIOD_TICKS, 1000, true));
        assert!(!leader.relays_after(PAUSE_TICKS, 1000, true));
        assert!(leader.relays_after(SATURATED_TICKS, 1000, true));
    }

    #[test]
    fn relaying_ends_when_the_load_falls_and_is_questioned_ever_less_often() {
        assert!(!Leader::saturated().relays_after(PERIOD_TICKS, 700, false));
        let mut leader = Leader::saturated();
        assert!(!leader.relays_after(RECHECK_TICKS[0] + PERIOD_TICKS, 1400, false));
        assert!(leader.relays_after(SATURATED_TICKS, 1000, true));
        assert!(leader.relays_after(2 * RECHECK_TICKS[0], 1400, false));
    }
}
