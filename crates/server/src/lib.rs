//! A Tidemark node: the threads and sockets around the replica, the log and the ledger.

mod admission;
pub mod api;
pub mod config;
mod driver;
mod error;
mod event;
#[cfg(test)]
mod fixture;
pub mod formats;
mod mailbox;
pub mod net;
mod node;
pub mod observe;
mod open;
pub mod peer;
mod pending;
pub mod recover;
mod run;
mod runtime_thread;
mod sizing;
mod storage;
pub mod workers;

pub use error::{Exit, NodeError};
pub use run::run;
