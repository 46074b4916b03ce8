//! Notices that the process has been paused, for a host whose safety depends on that.
//!
//! B is frozen, and a copy of its disk waits out B's lease and acknowledges entry 10. If B woke and went on, it would help
//! to elect a leader without that entry. So a lease that has lapsed is never renewed, and the log stops.

use std::time::Duration;

use crate::{Error, Result};

#[derive(Clone, Copy, Debug)]
pub(crate) struct Lease {
    /// The uptime at which the process was last known to run.
    pub ran_at: Duration,
    /// The longest pause that the host allows, if it holds a lease.
    pub length: Option<Duration>,
}

impl Lease {
    pub fn since(ran_at: Duration) -> Self {
        Self { ran_at, length: None }
    }

    pub fn check(&self, now: Duration) -> Result<()> {
        let paused = now.saturating_sub(self.ran_at);
        match self.length {
            Some(lease) if paused > lease => Err(Error::LeaseLapsed { paused, lease }),
            _ => Ok(()),
        }
    }

    pub fn renew(&mut self, now: Duration) -> Result<()> {
        self.check(now)?;
        self.ran_at = now;
        Ok(())
    }
}
