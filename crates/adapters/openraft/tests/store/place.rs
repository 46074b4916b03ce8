//! Lets a test put its members into shared logs.

use std::cell::Cell;
use std::path::Path;
use std::sync::Arc;

use tidemark_log::{Config, FaultDisk, Result};
use tidemark_log_member::Place;
use tidemark_log_member::groups::{self, Groups};

thread_local! {
    pub static SHARES_LOG: Cell<bool> = const { Cell::new(false) };
}

/// A shared log is so small that it pages, summarizes and reads from the disk all the time.
pub fn place(disk: &FaultDisk, config: Config) -> Result<Place> {
    let disk = Arc::new(disk.clone());
    if !SHARES_LOG.get() {
        return Ok(Place::own(disk, config));
    }
    let mut shared = groups::Config::new("", "");
    (shared.log, shared.cache_bytes, shared.replay_bytes, shared.slack_bytes) =
        (config, 1 << 10, 1 << 10, 0);
    Ok(Place::Shared(Arc::new(Groups::examine(disk, shared)?.open()?), 7))
}

/// The directory with the entries.
pub fn entries_dir() -> &'static Path {
    Path::new(if SHARES_LOG.get() { "/log/stream" } else { "/log" })
}
