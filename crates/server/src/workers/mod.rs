//! The work that may wait for the disk, and so must stay off the driver's thread.

pub mod apply;
mod pool;
pub(crate) mod readers;
pub mod scrub;
pub(crate) mod snapshot_barrier;
pub(crate) mod space;
pub mod throttle;
