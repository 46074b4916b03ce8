//! Runs the real code of a node, as the server's driver and threads do.

pub mod boot;
pub mod log;
pub mod process;
pub mod state;
