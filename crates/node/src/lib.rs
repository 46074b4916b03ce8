//! A Tidemark node: the threads and sockets around the replica, the log and the ledger.

pub mod api;
pub mod backend;
pub mod config;
pub mod failure;
pub mod metrics;
mod run;
pub mod status;
pub mod tls;

pub use run::{Exit, run};
