//! A process that never outlives the measurement that needs it.

use std::process::{Command, Stdio};

use anyhow::{Context, Result};

pub(crate) struct Child(pub std::process::Child);

impl Child {
    /// It stays in this process group, so that Ctrl-C ends it too.
    pub(crate) fn spawn(command: &mut Command) -> Result<Self> {
        let child = command.stdin(Stdio::null()).spawn();
        Ok(Self(
            child.with_context(|| format!("cannot start {}", command.get_program().display()))?,
        ))
    }
}

impl Drop for Child {
    fn drop(&mut self) {
        // Either fails only if the process is gone already.
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}
