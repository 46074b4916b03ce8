//! Decides when requests are due, and wakes up for them.
//!
//! The schedule is fixed beforehand. Neither an answer nor the lack of one moves it.

use std::io;
use std::ops::ControlFlow;
use std::time::{Duration, Instant};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::net::unix::pipe;

/// A sender that is behind still yields to incoming answers after this many requests.
const FIRINGS_IN_A_ROW_MAX: usize = 64;

/// The rate is `factor` times as high for the last `length` of each `period`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Bursts {
    pub factor: f64,
    pub length: Duration,
    pub period: Duration,
}

impl Bursts {
    pub const NONE: Self =
        Self { factor: 1.0, length: Duration::ZERO, period: Duration::from_secs(1) };

    /// The rate so many seconds after the start, as a multiple of that between bursts.
    pub fn factor_at(self, seconds: f64) -> f64 {
        let left = self.period.as_secs_f64() - seconds % self.period.as_secs_f64();
        if left <= self.length.as_secs_f64() { self.factor } else { 1.0 }
    }

    /// Likewise the mean rate.
    pub fn mean_factor(self) -> f64 {
        1.0 + (self.factor - 1.0) * self.length.div_duration_f64(self.period)
    }

    /// Likewise the rate that lasts for a second or more. A sender must keep up with that.
    pub fn lasting_factor(self) -> f64 {
        let lasts = self.length >= self.period.min(Duration::from_secs(1));
        if lasts { self.factor } else { 1.0 }
    }
}

/// Times since the start, `rate` a second between the bursts.
///
/// Each falls at random within its own slot. So threads never march in step, and yet a long gap
/// between acknowledgements is never the schedule's doing, as it could be with Poisson arrivals.
pub(crate) fn schedule(
    rate: f64,
    bursts: Bursts,
    length: Duration,
) -> impl Iterator<Item = Duration> {
    let mut rng = fastrand::Rng::new();
    let mut slot_start = 0.0_f64;
    std::iter::repeat_with(move || {
        let slot = 1.0 / (rate * bursts.factor_at(slot_start));
        let due = slot_start + slot * rng.f64();
        slot_start += slot;
        Duration::from_secs_f64(due)
    })
    .take_while(move |due| *due < length)
}

/// Calls `fire` with each group of times of the schedule, as soon as the last of those has come. `group_size` is
/// given the first time of the group.
///
/// Tokio's timers tick once a millisecond, which would add half of that to every latency, and
/// spinning would take cores from the cluster. A timer descriptor does neither.
pub(crate) async fn pace(
    start: Instant,
    mut schedule: impl Iterator<Item = Duration>,
    group_size: impl Fn(Duration) -> usize,
    mut fire: impl FnMut(&[Instant]) -> ControlFlow<()>,
) -> io::Result<()> {
    let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
    let timer = timerfd_create(TimerfdClockId::Monotonic, flags)?;
    // The timer is not a pipe, but this is how tokio waits for an owned descriptor without
    // `unsafe`.
    let timer = pipe::Receiver::from_owned_fd_unchecked(timer)?;
    let mut in_a_row = 0;
    let mut group = Vec::new();
    while let Some(first) = schedule.next() {
        group.clear();
        let rest = schedule.by_ref().take(group_size(first) - 1);
        group.extend([first].into_iter().chain(rest).map(|offset| start + offset));
        let due = group[group.len() - 1];
        while let wait = due.saturating_duration_since(Instant::now())
            && !wait.is_zero()
        {
            let it_value = Timespec::try_from(wait).map_err(io::Error::other)?;
            let once = Itimerspec { it_interval: Timespec::default(), it_value };
            // Setting the timer also clears it, so tokio can be told that there is nothing to read.
            timerfd_settime(&timer, TimerfdTimerFlags::empty(), &once)?;
            timer.readable().await?;
            let _ = timer.try_io(|| Err::<(), _>(io::ErrorKind::WouldBlock.into()));
            in_a_row = 0;
        }
        if fire(&group).is_break() {
            break;
        }
        in_a_row += group.len();
        if in_a_row >= FIRINGS_IN_A_ROW_MAX {
            in_a_row = 0;
            tokio::task::yield_now().await;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bursts_of_any_length_come_on_top_of_the_rate() {
        for (length_ms, period_ms) in [(100, 1000), (2000, 5000)] {
            let [length, period] = [length_ms, period_ms].map(Duration::from_millis);
            let bursts = Bursts { factor: 3.0, length, period };
            let due: Vec<_> = schedule(1000.0, bursts, 2 * period).collect();
            let calm_ms = period_ms - length_ms;
            let is_calm = |due: &&Duration| due.as_millis() as u64 % period_ms < calm_ms;
            let calm = due.iter().filter(is_calm).count() as u64;
            assert!(due.is_sorted());
            assert!(calm.abs_diff(2 * calm_ms) <= 10, "{calm}");
            assert!((due.len() as u64 - calm).abs_diff(6 * length_ms) <= 10, "{}", due.len());
        }
    }

    #[tokio::test]
    async fn nothing_fires_early_and_a_stall_skips_nothing() {
        let start = Instant::now();
        let offsets: Vec<_> = schedule(5000.0, Bursts::NONE, Duration::from_millis(50)).collect();
        let mut fired = Vec::new();
        let fire = |group: &[Instant]| {
            assert!(group.iter().all(|due| Instant::now() >= *due));
            if fired.len() == 12 {
                std::thread::sleep(Duration::from_millis(20));
            }
            fired.extend(group.iter().map(|due| *due - start));
            ControlFlow::Continue(())
        };
        pace(start, offsets.iter().copied(), |_| 3, fire).await.unwrap();
        assert_eq!(fired, offsets);
    }
}
