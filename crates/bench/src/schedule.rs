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

/// The part of each second that a burst takes.
pub(crate) const BURST_SHARE: f64 = 0.1;
/// A sender that is behind still yields to incoming answers after this many requests.
const FIRINGS_IN_A_ROW_MAX: usize = 64;

/// Times since the start, `rate` a second, and `burst` times as many in each second's last 100 ms.
///
/// Each falls at random within its own slot. So threads never march in step, and yet a long gap
/// between acknowledgements is never the schedule's doing, as it could be with Poisson arrivals.
pub(crate) fn schedule(rate: f64, burst: f64, length: Duration) -> impl Iterator<Item = Duration> {
    let mut rng = fastrand::Rng::new();
    let mut slot_start = 0.0_f64;
    std::iter::repeat_with(move || {
        let bursting = slot_start.fract() >= 1.0 - BURST_SHARE;
        let slot = 1.0 / if bursting { rate * burst } else { rate };
        let due = slot_start + slot * rng.f64();
        slot_start += slot;
        Duration::from_secs_f64(due)
    })
    .take_while(move |due| *due < length)
}

/// Calls `fire` with each group of times of the schedule, as soon as the last of those has come.
///
/// Tokio's timers tick once a millisecond, which would add half of that to every latency, and
/// spinning would take cores from the cluster. A timer descriptor does neither.
pub(crate) async fn pace(
    start: Instant,
    mut schedule: impl Iterator<Item = Duration>,
    group_size: usize,
    mut fire: impl FnMut(&[Instant]) -> ControlFlow<()>,
) -> io::Result<()> {
    let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
    let timer = timerfd_create(TimerfdClockId::Monotonic, flags)?;
    // The timer is not a pipe, but this is how tokio waits for an owned descriptor without
    // `unsafe`.
    let timer = pipe::Receiver::from_owned_fd_unchecked(timer)?;
    let mut in_a_row = 0;
    let mut group = Vec::new();
    loop {
        group.clear();
        group.extend(schedule.by_ref().take(group_size).map(|offset| start + offset));
        let Some(&due) = group.last() else { break };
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
    fn bursts_come_on_top_of_the_rate() {
        let due: Vec<_> = schedule(1000.0, 3.0, Duration::from_secs(2)).collect();
        let in_burst = due.iter().filter(|due| due.subsec_millis() >= 900).count();
        assert!(due.is_sorted());
        assert!(in_burst.abs_diff(600) <= 10, "{in_burst}");
        assert!((due.len() - in_burst).abs_diff(1800) <= 10, "{}", due.len());
    }

    #[tokio::test]
    async fn nothing_fires_early_and_a_stall_skips_nothing() {
        let start = Instant::now();
        let offsets: Vec<_> = schedule(5000.0, 1.0, Duration::from_millis(50)).collect();
        let mut fired = Vec::new();
        let fire = |group: &[Instant]| {
            assert!(group.iter().all(|due| Instant::now() >= *due));
            if fired.len() == 12 {
                std::thread::sleep(Duration::from_millis(20));
            }
            fired.extend(group.iter().map(|due| *due - start));
            ControlFlow::Continue(())
        };
        pace(start, offsets.iter().copied(), 3, fire).await.unwrap();
        assert_eq!(fired, offsets);
    }
}
