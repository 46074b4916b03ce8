//! Shows on standard error how far a long copy, check or replay has come.

use std::io::{IsTerminal, Write};
use std::time::{Duration, Instant};

use bytesize::ByteSize;

const BAR_WIDTH: u64 = 20;

/// Counts bytes or revisions, and prints the total when it is dropped.
pub struct Progress {
    doing: &'static str,
    describe: fn(u64) -> String,
    total: Option<u64>,
    done: u64,
    started: Instant,
    shown: Instant,
    /// A terminal gets one line that is rewritten, and a log file a new one now and then.
    terminal: bool,
}

impl Progress {
    pub fn start(doing: &'static str, total_bytes: Option<u64>) -> Self {
        Self::counting(doing, total_bytes, |bytes| ByteSize(bytes).to_string())
    }

    pub fn of_revisions(doing: &'static str, total: u64) -> Self {
        Self::counting(doing, Some(total), |count| format!("{count} revisions"))
    }

    fn counting(doing: &'static str, total: Option<u64>, describe: fn(u64) -> String) -> Self {
        let (now, terminal) = (Instant::now(), std::io::stderr().is_terminal());
        Self { doing, describe, total, done: 0, started: now, shown: now, terminal }
    }

    pub fn advance(&mut self, count: usize) {
        self.done += count as u64;
        if self.shown.elapsed() > Duration::from_millis(if self.terminal { 200 } else { 5000 }) {
            self.shown = Instant::now();
            self.show(if self.terminal { "   \r" } else { "\n" });
        }
    }

    /// Corrects the total, by saying how much is still to come.
    pub fn expect_more(&mut self, count: u64) {
        self.total = Some(self.done + count);
    }

    fn show(&self, end: &str) {
        let of =
            self.total.map_or(String::new(), |total| format!(" of {}", (self.describe)(total)));
        let rate =
            (self.describe)((self.done as f64 / self.started.elapsed().as_secs_f64()) as u64);
        let bar = self.total.filter(|_| self.terminal).map_or(String::new(), |total| {
            let filled = BAR_WIDTH.min(self.done.saturating_mul(BAR_WIDTH) / total.max(1));
            format!("[{:1$}] ", "#".repeat(filled as usize), BAR_WIDTH as usize)
        });
        let _ = write!(
            std::io::stderr(),
            "{}: {bar}{}{of}, at {rate}/s{end}",
            self.doing,
            (self.describe)(self.done)
        );
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.show("\n");
    }
}
