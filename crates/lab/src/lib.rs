//! Tidemark's proving ground. Nothing depends on this crate, and nothing in it ships.
//!
//! Each subcommand of `tidemark-lab` is a module with an `Args` and a `run`:
//!
//! - [`faults`] plays stories on real processes, and [`fleet`] does so on many clusters at once.
//! - [`scenario`] times a cluster, and [`logbench`] the log alone.
//!
//! A fault run puts a [`cluster`] on [`trial`], each node on a [`mount`] that can lose power. The
//! [`load`] records a [`history`], which is held against the promises by [`check`].

pub mod check;
pub mod cluster;
pub mod faults;
pub mod fleet;
pub mod history;
pub mod load;
pub mod logbench;
pub mod mount;
pub mod runtime;
pub mod scenario;
pub mod trial;
