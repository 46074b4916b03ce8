//! Reads from Linux's scheduler how long a thread has run, and how long it has waited for a core.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use tidemark_core::CpuTime;

/// The scheduler's statistics of one thread. Reading them does not touch the disk.
pub(crate) struct ThreadCpu {
    schedstat: Option<File>,
    rounds: u64,
}

impl ThreadCpu {
    pub fn of_this_thread() -> Self {
        Self { schedstat: File::open("/proc/thread-self/schedstat").ok(), rounds: 0 }
    }

    pub fn count_round(&mut self) {
        self.rounds += 1;
    }

    /// Returns `None` if the kernel keeps no such statistics. The waiting time includes the time
    /// for which a CPU quota held the thread back.
    pub fn read(&self) -> Option<CpuTime> {
        let mut buffer = [0; 96];
        let length = self.schedstat.as_ref()?.read_at(&mut buffer, 0).ok()?;
        let mut fields = str::from_utf8(&buffer[..length]).ok()?.split_whitespace();
        let mut next = || fields.next()?.parse().ok().map(Duration::from_nanos);
        Some(CpuTime { running: next()?, waiting: next()?, rounds: self.rounds })
    }
}
