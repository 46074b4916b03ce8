//! Opening a log, in two phases: a survey and a verdict that change nothing, then the repair.

mod aside;
mod found;
mod inspection;
mod repair;
mod survey;
mod verdict;

pub(crate) use aside::set_aside;
pub use found::{Copied, Found};
pub use inspection::Inspection;
pub use survey::Tail;
pub use verdict::{Loss, Verdict};

use std::io;
use std::path::Path;

use tidemark_disk::{Disk, Lock};

use crate::error::Context;
use crate::{Error, Result};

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
