//! Measures how far garbage collection has fallen behind the writes.
//!
//! While the collector works off a [backlog](super::policy::Policy::backlog_bytes), each byte that
//! is flushed to a blob file adds one and a half to its *debt*, and each byte of backlog that it
//! clears pays one. The debt sets the collector's urgency, and beyond that slows the clients.
//!
//! | Debt, as a share of [`StoreConfig::collection_debt_bytes_max`] | The collector | The clients |
//! |---|---|---|
//! | Up to 1/8 | It works in its turns, and yields to the log. | They are not slowed. |
//! | From 1/8 to 3/8 | Its floor rises, also out of turn. | They are not slowed. |
//! | From 3/8 to 1/2 | It has no limit. | They are not slowed, so a short stall costs them nothing. |
//! | From 1/2 to 1 | It has no limit. | The pressure rises evenly to 1. |
//!
//! The backlog itself would not do for this. One range delete can turn a terabyte into garbage, and
//! the clients would then be stopped for hours, although slowing them frees none of it. The debt
//! only makes the backlog shrink at half the rate of the writes, or faster.

use parking_lot::Mutex;

use crate::config::{StoreConfig, ramp};

/// The collector's debt. The flusher adds to it, the collector pays it, and any thread may read it.
pub(super) struct CollectionDebt {
    bytes_max: u64,
    /// This is `None` while the collector has no backlog that it can work on.
    bytes: Mutex<Option<u64>>,
}

impl CollectionDebt {
    pub fn new(config: &StoreConfig) -> Self {
        Self { bytes_max: config.collection_debt_bytes_max, bytes: Mutex::default() }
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

    /// How soon the clients will be slowed, from 0 to 1.
    pub fn urgency(&self) -> f32 {
        ramp(self.bytes(), (self.bytes_max / 8, self.bytes_max * 3 / 8))
    }

    /// How much to slow the clients, from 0 to 1.
    pub fn pressure(&self) -> f32 {
        ramp(self.bytes(), (self.bytes_max / 2, self.bytes_max))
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
        let urgencies = [0.0, 0.0, 0.5, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0];
        let pressures = [0.0, 0.0, 0.0, 0.0, 0.0, 0.25, 0.5, 0.75, 1.0, 1.0];
        for expected in urgencies.into_iter().zip(pressures) {
            assert_eq!((debt.urgency(), debt.pressure()), expected);
            debt.charge(100);
        }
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
