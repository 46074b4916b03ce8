//! A Tidemark node: the threads and sockets around the replica, the log and the ledger.

pub mod api;
pub mod config;
mod driver;
mod event;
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
mod worker;
pub mod workers;

pub use run::{Exit, NodeError, run};
