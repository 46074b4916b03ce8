//! Runs the system's tools.

use std::process::Command;

use anyhow::{Context, Result, ensure};

/// Runs a command to its end, and returns what it printed. If it fails, the error quotes it.
pub fn output_of(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{command:?} failed: {}", complaint.trim());
    Ok(String::from_utf8_lossy(&output.stdout).trim().to_owned())
}
