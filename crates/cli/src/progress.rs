//! Shows on standard error how far a long copy or check has come.

use std::io::{IsTerminal, Write};
use std::time::{Duration, Instant};

use bytesize::ByteSize;

/// Counts bytes, and prints the total when it is dropped.
pub struct Progress {
    doing: &'static str,
    total_bytes: Option<u64>,
    done_bytes: u64,
    started: Instant,
    shown: Instant,
    /// A terminal gets one line that is rewritten, and a log file a new one now and then.
    terminal: bool,
}

impl Progress {
    pub fn start(doing: &'static str, total_bytes: Option<u64>) -> Self {
        let (now, terminal) = (Instant::now(), std::io::stderr().is_terminal());
        Self { doing, total_bytes, done_bytes: 0, started: now, shown: now, terminal }
    }

    pub fn advance(&mut self, bytes: usize) {
        self.done_bytes += bytes as u64;
        if self.shown.elapsed() > Duration::from_millis(if self.terminal { 200 } else { 5000 }) {
            self.shown = Instant::now();
            self.show(if self.terminal { "   \r" } else { "\n" });
        }
    }

    /// Corrects the total, by saying how much is still to come.
    pub fn expect_more(&mut self, bytes: u64) {
        self.total_bytes = Some(self.done_bytes + bytes);
    }

    fn show(&self, end: &str) {
        let of = self.total_bytes.map_or(String::new(), |total| format!(" of {}", ByteSize(total)));
        let rate = ByteSize((self.done_bytes as f64 / self.started.elapsed().as_secs_f64()) as u64);
        let _ = write!(
            std::io::stderr(),
            "{}: {}{of}, at {rate}/s{end}",
            self.doing,
            ByteSize(self.done_bytes)
        );
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.show("\n");
    }
}
