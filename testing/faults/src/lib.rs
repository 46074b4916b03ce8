//! Runs real clusters under load and faults, and checks what their clients saw.
//!
//! The runner uses only public interfaces: the etcd API, `/status`, the command line and the files
//! on disk.
//!
//! - [`runner`] injects faults into one cluster, as scripted by scenarios.
//! - [`fleet`] does so for many clusters at once, on one machine or on many.
//! - [`drill`] takes two regions through a mistaken delete, two moves and a loss.
//! - A [`run`] observes one cluster. Its [`load`] records a [`history`] of every request and
//!   answer.
//! - [`check`] compares that history with the promises in `docs/guarantees.md`.

pub mod check;
pub mod drill;
pub mod fleet;
pub mod history;
pub mod load;
pub mod run;
pub mod runner;
