//! The server's host for a [standby](tidemark_core::standby). It has a member's storage, workers and API server, and its own driver.
//!
//! `open` prepares the directory, `start` connects the parts, `driver` runs the core, and `fetch` gets a state from a source.

mod driver;
mod fetch;
mod open;
mod start;

pub(crate) use self::open::restore_if_new;
pub(crate) use self::start::start;
