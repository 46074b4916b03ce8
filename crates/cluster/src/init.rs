//! `tidemark init`, run as an operator would run it to create a cluster.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};

use crate::{Process, command_that_dies_with_parent};

/// On a crowded machine, or under faults, the nodes may take longer to start than the usual 30 s.
const TIMEOUT: Duration = Duration::from_mins(5);

/// A running `tidemark init`. Dropping it kills the command.
pub struct Init {
    process: Process,
    log_path: PathBuf,
}

impl Init {
    /// Starts the command, with its output in `dir`. The nodes need not be running yet.
    pub fn spawn(binary: &Path, endpoints: &[String], flags: &str, dir: &Path) -> Result<Self> {
        let mut command = command_that_dies_with_parent(binary);
        command.args(["init", "--endpoints", &endpoints.join(",")]);
        command.args(["--timeout", &TIMEOUT.as_secs().to_string()]).args(flags.split_whitespace());
        let log_path = dir.join("init.log");
        fs::create_dir_all(dir)?;
        fs::write(&log_path, "")?;
        Ok(Self { process: Process::spawn(command, &log_path)?, log_path })
    }

    /// Waits for the command to end, and fails with its output unless it created the cluster.
    pub fn finish(mut self) -> Result<()> {
        let succeeded = self.process.wait(2 * TIMEOUT).is_some_and(|status| status.success());
        ensure!(succeeded, "init failed: {}", fs::read_to_string(&self.log_path)?.trim());
        Ok(())
    }
}
