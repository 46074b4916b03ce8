//! A node from start to stop.

use crate::config::Config;

/// Why a node ended without an error.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    /// It was asked to.
    Stopped,
    /// It must be started again, on the same command line.
    Restart,
}

/// Runs a node until SIGTERM or SIGINT.
#[expect(clippy::needless_pass_by_value, reason = "the node will own it")]
pub fn run(config: Config) -> std::io::Result<Exit> {
    Err(std::io::Error::other(format!("{}: the node is not assembled yet", config.name)))
}
