//! The work that may wait for the disk, and so must stay off the driver's thread.
//!
//! - [`apply`] writes committed entries to the state and takes snapshots, which `snapshot_barrier`
//!   holds back until the log is durable.
//! - `readers` reads the state for clients' requests, on the threads of several `pool`s.
//! - [`scheduling`] informs the scheduler that shares the disk among them.
//! - [`scrub`] rereads the log and the state to find corruption.
//! - `space` watches the free disk space.

pub mod apply;
pub mod headroom;
pub(crate) mod pool;
pub(crate) mod readers;
pub mod scheduling;
pub mod scrub;
pub(crate) mod snapshot_barrier;
pub(crate) mod space;
