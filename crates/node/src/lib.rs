//! A Tidemark node: the threads and sockets around the replica, the log and the ledger.

pub mod api;
pub mod apply;
pub mod backend;
pub mod config;
pub mod failure;
pub mod metrics;
pub mod pace;
mod run;
pub mod scrub;
pub mod status;
pub mod tls;
pub mod transfer;

pub use run::{Exit, run};
