//! Limits background I/O to a fixed rate, so that the disk has time left for appends to the log.
//!
//! Catch-up reads, state transfers, backups and the scrubber share one budget of bytes a second,
//! and ask [`IoThrottle`] before each piece. RocksDB's compactions have a limit of their own.
//!
//! Pieces are served in turn, except that old entries for a follower [go first](IoThrottle::take_first).

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Unused time that may be made up for. Timers fire up to this late, which must not cost rate.
const CREDIT_MAX: Duration = Duration::from_millis(2);
/// How soon whoever is waiting notices a suspension. At a low rate, one wait may last minutes.
const NAP_MAX: Duration = Duration::from_millis(20);

/// The size of the budget.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ThrottleConfig {
    /// This is `--background-rate`, and 0 means no limit. Keep it well above the rate at which the
    /// log grows, because a catch-up that is slower than the writes never ends.
    pub bytes_per_sec: u64,
}

impl Default for ThrottleConfig {
    fn default() -> Self {
        Self { bytes_per_sec: 512 << 20 }
    }
}

/// A node's budget for background I/O.
#[derive(Debug)]
pub struct IoThrottle {
    bytes_per_sec: u64,
    suspended: AtomicBool,
    /// The time at which all reservations so far will have been used up.
    free_at: Mutex<Instant>,
    /// The same for those of [`Self::take_first`] alone.
    first_free_at: Mutex<Instant>,
}

impl IoThrottle {
    /// Creates a throttle with nothing reserved.
    pub fn new(ThrottleConfig { bytes_per_sec }: ThrottleConfig) -> Self {
        let now = Instant::now();
        Self {
            bytes_per_sec,
            suspended: false.into(),
            free_at: now.into(),
            first_free_at: now.into(),
        }
    }

    /// Creates a throttle that never makes anyone wait.
    #[cfg(test)]
    pub fn off() -> Self {
        Self::new(ThrottleConfig { bytes_per_sec: 0 })
    }

    /// Turns throttling off while writes wait for a catch-up, and ends the waits that have begun. There
    /// is then nobody to yield to, and every wait lengthens the outage.
    pub fn set_suspended(&self, suspended: bool) {
        self.suspended.store(suspended, Ordering::Relaxed);
    }

    /// Whether throttling has been turned off.
    fn is_suspended(&self) -> bool {
        self.suspended.load(Ordering::Relaxed)
    }

    /// Counts I/O that could not wait. Those who come later wait for it instead.
    pub fn charge(&self, bytes: u64) {
        self.reserve(bytes as usize);
    }

    /// Blocks until `bytes` may be read or written. Pieces should be a megabyte or less.
    pub fn take(&self, bytes: usize) {
        self.naps(self.reserve(bytes)).for_each(std::thread::sleep);
    }

    /// Like [`Self::take`], but waits only for pieces of its own kind. All others wait for it.
    ///
    /// Hundreds of watchers may each have a piece in the queue. A follower that took turns with them would
    /// fall further and further behind.
    pub fn take_first(&self, bytes: usize) {
        self.naps(self.reserve_first(bytes)).for_each(std::thread::sleep);
    }

    fn reserve_first(&self, bytes: usize) -> Duration {
        self.charge(bytes as u64);
        self.reserve_at(&self.first_free_at, Instant::now(), bytes)
    }

    /// Waits as [`Self::take`] does, without blocking the thread.
    pub async fn take_async(&self, bytes: usize) {
        for nap in self.naps(self.reserve(bytes)) {
            tokio::time::sleep(nap).await;
        }
    }

    /// Cuts a wait into short pieces, which end with a suspension.
    fn naps(&self, wait: Duration) -> impl Iterator<Item = Duration> {
        let began = Instant::now();
        std::iter::repeat_with(move || wait.saturating_sub(began.elapsed()).min(NAP_MAX))
            .take_while(|nap| !nap.is_zero() && !self.is_suspended())
    }

    /// Reserves `bytes` of the budget, and returns how long to wait before using them.
    pub fn reserve(&self, bytes: usize) -> Duration {
        self.reserve_at(&self.free_at, Instant::now(), bytes)
    }

    fn reserve_at(&self, free_at: &Mutex<Instant>, now: Instant, bytes: usize) -> Duration {
        if self.bytes_per_sec == 0 || self.is_suspended() {
            return Duration::ZERO;
        }
        let mut free_at = free_at.lock();
        let start = (*free_at).max(now.checked_sub(CREDIT_MAX).unwrap_or(now));
        *free_at = start + Duration::from_secs_f64(bytes as f64 / self.bytes_per_sec as f64);
        start.saturating_duration_since(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_greedy_reader_gets_the_rate_however_long_it_was_idle_and_although_timers_are_late() {
        let throttle = IoThrottle::new(ThrottleConfig::default());
        let mut now = Instant::now() + Duration::from_mins(1);
        let (end, mut mib) = (now + Duration::from_secs(1), 0_u64);
        while now < end {
            now += throttle.reserve_at(&throttle.free_at, now, 1 << 20) + Duration::from_millis(1);
            mib += 1;
        }
        assert!(mib.abs_diff(512) <= 2, "{mib}");
    }

    #[test]
    fn a_follower_keeps_to_the_rate_and_delays_the_others_but_never_waits_for_them() {
        let throttle = IoThrottle::new(ThrottleConfig { bytes_per_sec: 1 });
        throttle.charge(3600);
        assert_eq!(throttle.reserve_first(3600), Duration::ZERO);
        let hours = |wait: Duration| wait.as_secs().div_ceil(3600);
        assert_eq!([throttle.reserve_first(0), throttle.reserve(0)].map(hours), [1, 2]);
    }

    #[test]
    fn what_is_charged_delays_the_next_piece() {
        let throttle = IoThrottle::new(ThrottleConfig::default());
        throttle.charge(1 << 40);
        assert!(throttle.reserve(1) > Duration::from_mins(1));
    }

    #[test]
    fn what_is_sent_while_it_is_suspended_neither_waits_nor_is_charged_later() {
        let throttle = IoThrottle::new(ThrottleConfig::default());
        throttle.set_suspended(true);
        assert_eq!([throttle.reserve(1 << 40), throttle.reserve(1 << 40)], [Duration::ZERO; 2]);
        throttle.set_suspended(false);
        assert_eq!(throttle.reserve(1 << 40), Duration::ZERO);
        assert!(throttle.reserve(1) > Duration::from_mins(1));
    }

    #[test]
    fn a_suspension_ends_a_wait_that_has_begun() {
        let throttle = IoThrottle::new(ThrottleConfig::default());
        throttle.charge(1 << 40);
        let mut naps = throttle.naps(throttle.reserve(1));
        assert_eq!(naps.next(), Some(NAP_MAX));
        throttle.set_suspended(true);
        assert_eq!(naps.next(), None);
    }

    #[test]
    fn switched_off_it_never_waits() {
        let throttle = IoThrottle::off();
        assert_eq!([throttle.reserve(1 << 40), throttle.reserve(1 << 40)], [Duration::ZERO; 2]);
    }
}
