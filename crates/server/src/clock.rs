//! The clock by which the age of a standby's state is measured.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// A monotonic clock that goes on while the machine is suspended, where there is one.
pub(crate) fn since_boot() -> Duration {
    #[cfg(target_os = "linux")]
    let now = clock_gettime(ClockId::Boottime);
    #[cfg(not(target_os = "linux"))]
    let now = clock_gettime(ClockId::Monotonic);
    Duration::new(now.tv_sec as u64, now.tv_nsec as u32)
}
