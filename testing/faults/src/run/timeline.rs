//! What happened when, for a person to read beside the nodes' own logs.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use parking_lot::Mutex;

use crate::history::Clock;

/// A log file that is not buffered, so that it is complete even if the run hangs.
#[derive(Clone)]
pub struct Timeline {
    clock: Clock,
    file: Arc<Mutex<File>>,
}

impl Timeline {
    pub(super) fn create(path: &Path, clock: Clock) -> io::Result<Self> {
        Ok(Self { clock, file: Arc::new(Mutex::new(File::create(path)?)) })
    }

    /// Adds a line, with the time of the run and the time of day.
    pub fn note(&self, what: impl AsRef<str>) {
        let day = humantime::format_rfc3339_millis(SystemTime::now()).to_string();
        let line = format!("{:>10} {}  {}\n", self.clock.now(), &day[11..23], what.as_ref());
        // A full disk here must not be reported as a failure of the cluster.
        let _ = self.file.lock().write_all(line.as_bytes());
    }
}
