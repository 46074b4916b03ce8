//! A Tidemark node: the threads and sockets around the replica, the log and the ledger.

pub mod api;
pub mod apply;
pub mod backend;
pub mod clerk;
pub mod config;
pub mod failure;
pub mod metrics;
pub mod pace;
mod run;
mod catch_up;
mod door;
mod driver;
mod event;
mod gate;
mod net;
mod open;
mod pool;
mod publisher;
mod readers;
mod sizing;
mod stopwatch;
pub mod scrub;
pub mod status;
pub mod tls;
pub mod transfer;

pub use run::{Exit, NodeError, run};
