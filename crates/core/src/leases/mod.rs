//! The leader's part in leases: it measures time, and ends the leases whose time is up. What a lease is,
//! and every decision about one, is in [`tidemark_kv::lease`].

mod expiry;
mod stopwatch;

pub(crate) use self::expiry::Expiry;
pub use self::stopwatch::CLOCK_INTERVAL_MAX;
pub(crate) use self::stopwatch::Stopwatch;
