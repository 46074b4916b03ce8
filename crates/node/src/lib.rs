//! A Tidemark node: the threads and sockets around the replica, the log and the ledger.

pub mod api;
pub mod apply;
pub mod backend;
mod catch_up;
pub mod clerk;
pub mod config;
mod connection_pool;
mod door;
mod driver;
mod event;
pub mod failure;
#[cfg(test)]
mod fixture;
pub mod formats;
mod gate;
pub mod metrics;
mod net;
mod open;
pub mod pace;
mod pool;
mod publisher;
mod readers;
pub mod recover;
pub mod restore;
mod run;
pub mod scrub;
mod set_aside;
mod sizing;
mod space;
pub mod status;
mod stopwatch;
pub mod tls;
pub mod transfer;
pub mod watchdog;
mod worker;

pub use run::{Exit, NodeError, run};
