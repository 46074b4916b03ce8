//! Moves an unusable log into a subdirectory, so that a new one can be created in its place.
//!
//! Creating `aside.new` is the commit point. From then on the directory counts as a fresh log with
//! a predecessor, whatever is still in it. The next open finishes a move that a crash interrupted.

use std::path::Path;

use tidemark_disk::Disk;

use crate::error::Context;
use crate::layout::{self, ASIDE_UNFINISHED};
use crate::{Config, Result};

pub(crate) fn set_aside(disk: &dyn Disk, config: &Config) -> Result<()> {
    let dir = &config.dir;
    let _lock = super::lock(disk, dir)?;
    let unfinished = dir.join(ASIDE_UNFINISHED);
    disk.create_dir_all(&unfinished).context("create", &unfinished)?;
    disk.sync_dir(dir).context("sync", dir)?;
    finish(disk, dir)
}

/// Completes a move, if one has begun.
pub(super) fn finish(disk: &dyn Disk, dir: &Path) -> Result<()> {
    let names = disk.list(dir).context("list", dir)?;
    if !names.iter().any(|name| name == ASIDE_UNFINISHED) {
        return Ok(());
    }
    // An earlier log that was set aside may be the only copy of its entries, so it is kept.
    let earlier = names.iter().filter_map(|name| layout::aside_number(name)).max().unwrap_or(0);
    let (unfinished, aside) =
        (dir.join(ASIDE_UNFINISHED), dir.join(layout::aside_name(earlier + 1)));
    for name in names.iter().filter(|name| !layout::is_harmless(name)) {
        disk.rename(&dir.join(name), &unfinished.join(name)).context("move", &dir.join(name))?;
    }
    // No old file may come back once the directory no longer says that it is being emptied,
    disk.sync_dir(dir).context("sync", dir)?;
    disk.rename(&unfinished, &aside).context("move", &unfinished)?;
    // and it must not say so again once a new log is in it.
    disk.sync_dir(dir).context("sync", dir)
}
