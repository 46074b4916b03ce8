//! Opens a log in two phases. The first scans the files and reaches a verdict without changing
//! them. The second, which begins once the host has accepted the verdict, repairs the log.

mod aside;
mod cut_off;
mod found;
mod inspection;
mod repair;
mod staged_tail;
mod survey;
mod verdict;

pub use found::{Copied, Found};
pub use inspection::Inspection;
pub use verdict::{Loss, Tail, Verdict};

use std::io;
use std::path::Path;
use std::sync::Arc;

use tidemark_disk::{Disk, Lock};

use crate::error::Context;
use crate::{Config, Error, Log, Result};

/// Locks the directory itself, so that there is no lock file to create, damage or copy.
pub(crate) fn lock(disk: &dyn Disk, dir: &Path) -> Result<Box<dyn Lock>> {
    disk.create_dir_all(dir).context("create", dir)?;
    match disk.lock(dir) {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
            Err(Error::Locked { dir: dir.to_owned() })
        }
        locked => locked.context("lock", dir),
    }
}

impl Log {
    /// The first half of opening: locks the directory, and finds out what it holds.
    ///
    /// It changes nothing, except that it creates a missing directory and syncs what a killed
    /// process left. Of all damage, only [`Error::MetaLost`] makes it fail, and a read error in
    /// the only good copy of the meta record or of the segment list.
    pub fn examine(disk: Arc<dyn Disk>, config: Config) -> Result<Found> {
        Found::examine(disk, config)
    }

    /// Creates `dir` if it is missing, and locks it. It is public for logs that are built on this one.
    pub fn lock(disk: &dyn Disk, dir: &Path) -> Result<Box<dyn Lock>> {
        lock(disk, dir)
    }

    /// Describes the log in `dir` without locking or changing it, however damaged it is.
    pub fn inspect(disk: Arc<dyn Disk>, dir: &Path) -> Result<Inspection> {
        Inspection::take(disk, dir)
    }

    /// Moves everything in the log's directory into `aside` within it, or into `aside.2`, `aside.3`
    /// and so on if earlier calls left those. The log never deletes them.
    ///
    /// The next [`examine`](Self::examine) finds a fresh log that had a predecessor.
    #[expect(clippy::needless_pass_by_value, reason = "it takes what `examine` does")]
    pub fn set_aside(disk: Arc<dyn Disk>, config: Config) -> Result<()> {
        aside::set_aside(&*disk, &config)
    }

    /// Completes a [`set_aside`](Self::set_aside) that was interrupted, if there is one. The next open would do that too.
    pub fn finish_setting_aside(disk: &dyn Disk, dir: &Path) -> Result<()> {
        if disk.stat(&dir.join(crate::layout::ASIDE_UNFINISHED)).is_err() {
            return Ok(());
        }
        let _lock = lock(disk, dir)?;
        aside::finish(disk, dir)
    }
}
