//! A Tidemark node: the threads and sockets around the replica, the log and the ledger.

pub mod api;
pub mod clerk;
pub mod config;
mod driver;
mod event;
pub mod failure;
#[cfg(test)]
mod fixture;
pub mod formats;
pub mod net;
pub mod observe;
mod open;
pub mod peer;
pub mod recover;
mod run;
mod sizing;
pub mod status;
pub mod watchdog;
mod worker;
pub mod workers;

pub use run::{Exit, NodeError, run};
