//! Measures how far garbage collection has fallen behind the writes.
//!
//! While the collector works off a [backlog](super::policy::Policy::backlog_bytes), each byte that
//! is flushed to a blob file adds one and a half to its *debt*, and each byte of backlog that it
//! clears pays one. The debt sets the collector's urgency, and beyond that slows the clients.
//!
//! | Debt, as a share of its limit | The collector | The clients |
//! |---|---|---|
//! | Up to 1/8 of the least limit | It works in its turns, and yields to the log. | They are not slowed. |
//! | From there to 3/8 | Its floor rises, also out of turn. | They are not slowed. |
//! | From 3/8 to 1/2 | It has no limit. | They are not slowed, so a short stall costs them nothing. |
//! | From 1/2 to 1 | It has no limit. | The pressure rises evenly to 1. |
//!
//! The least limit is [`StoreConfig::collection_debt_bytes_max`]. Debt is garbage on the disk, so a large state
//! with room to spare has a higher one. Its collector then changes its pace gently, and may stall for longer.
//!
//! The backlog itself would not do for this. One range delete can turn a terabyte into garbage, and
//! the clients would then be stopped for hours, although slowing them frees none of it. The debt
//! only makes the backlog shrink at half the rate of the writes, or faster.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;

use crate::config::{StoreConfig, ramp};

/// The limit may rise to one part in so many of the blob files, and of the disk's free space.
const STATE_PARTS: u64 = 256;
const FREE_PARTS: u64 = 16;

/// The collector's debt. The flusher adds to it, the collector pays it, and any thread may read it.
pub(super) struct CollectionDebt {
    least_limit: u64,
    limit: AtomicU64,
    /// This is `None` while the collector has no backlog that it can work on.
    bytes: Mutex<Option<u64>>,
}

impl CollectionDebt {
    pub fn new(config: &StoreConfig) -> Self {
        let least_limit = config.collection_debt_bytes_max;
        Self { least_limit, limit: least_limit.into(), bytes: Mutex::default() }
    }

    /// Derives the limit from the size of all blob files, and from the free space on their disk.
    pub fn set_limit(&self, file_bytes: u64, free_bytes: u64) {
        let limit = (file_bytes / STATE_PARTS).min(free_bytes / FREE_PARTS);
        self.limit.store(limit.max(self.least_limit), Relaxed);
    }

    /// Notes that blob files of this size have been flushed.
    pub fn charge(&self, flushed_bytes: u64) {
        if let Some(bytes) = &mut *self.bytes.lock() {
            *bytes += flushed_bytes + flushed_bytes / 2;
        }
    }

    /// Notes that the collector has cleared this much of its backlog.
    pub fn pay(&self, cleared_bytes: u64) {
        if let Some(bytes) = &mut *self.bytes.lock() {
            *bytes = bytes.saturating_sub(cleared_bytes);
        }
    }

    /// Notes the backlog that the collector is about to work on. The debt is never more than that.
    pub fn set_backlog(&self, backlog_bytes: u64) {
        let mut bytes = self.bytes.lock();
        *bytes = (backlog_bytes > 0).then(|| bytes.unwrap_or(0).min(backlog_bytes));
    }

    pub fn bytes(&self) -> u64 {
        self.bytes.lock().unwrap_or(0)
    }

    /// How soon the clients will be slowed, from 0 to 1. Each doubling of the debt adds as much, so the collector's
    /// floor is a power of the debt.
    pub fn urgency(&self) -> f32 {
        let start = (self.least_limit / 8).max(1);
        let full = (self.limit.load(Relaxed) * 3 / 8).max(start + 1);
        let doublings = |bytes: u64| (bytes.max(start) as f64 / start as f64).log2();
        (doublings(self.bytes()) / doublings(full)).min(1.0) as f32
    }

    /// How much to slow the clients, from 0 to 1.
    pub fn pressure(&self) -> f32 {
        let limit = self.limit.load(Relaxed);
        ramp(self.bytes(), (limit / 2, limit))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn debt_with_backlog(backlog_bytes: u64) -> CollectionDebt {
        let config = StoreConfig { collection_debt_bytes_max: 1200, ..StoreConfig::small() };
        let debt = CollectionDebt::new(&config);
        debt.set_backlog(backlog_bytes);
        debt
    }

    #[test]
    fn the_collector_stops_pausing_before_the_clients_are_slowed() {
        let debt = debt_with_backlog(10_000);
        let urgencies = [0.0, 0.0, 2_f64.log(3.0) as f32, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0];
        let pressures = [0.0, 0.0, 0.0, 0.0, 0.0, 0.25, 0.5, 0.75, 1.0, 1.0];
        for expected in urgencies.into_iter().zip(pressures) {
            assert_eq!((debt.urgency(), debt.pressure()), expected);
            debt.charge(100);
        }
    }

    #[test]
    fn a_large_state_may_owe_more_but_only_while_its_disk_has_room() {
        let debt = debt_with_backlog(1 << 40);
        debt.charge(800);
        let with = |file_bytes, free_bytes| {
            debt.set_limit(file_bytes, free_bytes);
            (debt.urgency(), debt.pressure())
        };
        assert_eq!(with(25_600 * STATE_PARTS, u64::MAX), (0.5, 0.0));
        assert_eq!(with(25_600 * STATE_PARTS, 1600 * FREE_PARTS), (1.0, 0.5));
        assert_eq!(with(25_600 * STATE_PARTS, 0), (1.0, 1.0));
        assert_eq!(with(0, u64::MAX), (1.0, 1.0));
    }

    #[test]
    fn a_huge_backlog_is_no_debt_while_the_collector_outruns_the_writes() {
        let debt = debt_with_backlog(1 << 40);
        for _ in 0..100 {
            debt.charge(200);
            debt.pay(300);
            debt.set_backlog(1 << 40);
        }
        assert_eq!(debt.bytes(), 0);
    }

    #[test]
    fn no_more_is_owed_than_the_backlog_and_nothing_without_one() {
        let debt = debt_with_backlog(100);
        debt.charge(1000);
        debt.set_backlog(100);
        assert_eq!(debt.bytes(), 100);
        debt.set_backlog(0);
        debt.charge(1000);
        assert_eq!(debt.bytes(), 0);
    }
}
