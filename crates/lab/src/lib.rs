//! Tidemark's proving ground. Nothing depends on this crate, and nothing in it ships.
//!
//! Each subcommand of `tidemark-lab` is a module with an `Args` and a `run`.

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
pub mod sim;
pub mod trial;
