//! The Tidemark server: the threads, sockets and files around the core.
//!
//! Every decision about consensus and about clients' requests is made in `tidemark-core`, which
//! does no I/O. One thread, the *driver*, feeds events to the core and hands its outputs to the
//! parts below. Those parts send their results back through a `Mailbox`, and none of them imports
//! the driver. The *state* is the key-value data that results from applying the log.
//!
//! - [`config`] holds the flags, and `sizing` derives the bounds of every queue from them.
//! - [`run()`], `node`, `storage` and `open` start a node and stop it.
//! - `polling` decides whether the driver looks for work for a moment before it sleeps.
//! - [`api`] serves clients, and `gate` tells it how many calls an overloaded node has room for.
//! - [`peer`] connects the members to each other, and transfers the state between them.
//! - [`net`] has what those two share: listening sockets, TLS and limits on connections. `moving` moves
//!   their connections between threads.
//! - [`workers`] does whatever may wait for the disk: applying, reading and scrubbing.
//! - [`observe`] produces the status and the metrics.
//! - [`recover`] and [`formats`] work on the directory of a stopped node.

pub mod api;
mod blocking;
pub mod config;
mod cpu_time;
mod directory_lock;
mod driver;
mod error;
mod event;
#[cfg(test)]
mod fixture;
pub mod formats;
mod gate;
mod host;
mod mailbox;
mod moving;
pub mod net;
mod node;
pub mod observe;
mod open;
pub mod peer;
mod pending;
mod polling;
pub mod recover;
mod run;
mod runtime_thread;
mod sizing;
mod storage;
pub mod workers;

pub use api::probes::Probes;
pub use directory_lock::DirectoryLock;
pub use error::{Exit, NodeError};
pub use run::run;
