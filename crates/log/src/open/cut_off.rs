//! Keeps the segments that a repair is about to take entries from, for a salvage or a person.
//!
//! They go into `cut-off/`, durably, before the repair saves its list. Once that list is saved, the
//! log shortens and reuses what it no longer names, although that may be the only copy of an entry.
//! Nothing in `cut-off/` is ever replaced or deleted, so a repair can be repeated after a crash.

use std::io::{self, ErrorKind};
use std::path::Path;

use tidemark_disk::Disk;

use crate::error::Context;
use crate::format::list::SegmentId;
use crate::{Error, Result, layout};

/// Gives each of these segments a second name. The log never changes a file that has one.
pub(super) fn keep_damaged(disk: &dyn Disk, dir: &Path, segments: &[SegmentId]) -> Result<()> {
    let name = |&id: &SegmentId| {
        (layout::segment_name(id.number), layout::cut_off_name(id.number, id.salt.0))
    };
    keep(disk, dir, segments.iter().map(name), |from, to| disk.hard_link(from, to))
}

/// Moves every segment, for a log whose list is lost. `nonce` must be new.
pub(super) fn keep_unlisted(disk: &dyn Disk, dir: &Path, nonce: u64) -> Result<()> {
    let numbers = disk.list(dir).context("list", dir)?;
    let numbers = numbers.iter().filter_map(|name| layout::segment_number(name));
    let name = |number| (layout::segment_name(number), layout::unlisted_name(number, nonce));
    keep(disk, dir, numbers.map(name), |from, to| disk.rename(from, to))?;
    // An old name that came back would be a free segment, with the same contents as the kept one.
    disk.sync_dir(dir).context("sync", dir)
}

fn keep(
    disk: &dyn Disk,
    dir: &Path,
    names: impl Iterator<Item = (String, String)>,
    put: impl Fn(&Path, &Path) -> io::Result<()>,
) -> Result<()> {
    let kept = dir.join(layout::CUT_OFF);
    match disk.create_dir_all(&kept).context("create", &kept) {
        // A full disk must not keep the node down for this.
        Err(Error::Full { .. }) => return Ok(()),
        created => created?,
    }
    disk.sync_dir(dir).context("sync", dir)?;
    for (from, to) in names {
        let from = dir.join(from);
        match put(&from, &kept.join(to)) {
            Err(error) if may_go_on(error.kind()) => {}
            outcome => outcome.context("keep", &from)?,
        }
    }
    disk.sync_dir(&kept).context("sync", &kept)
}

/// Whether the segment is gone, is kept already, or can never be kept on this disk. After any
/// other error the open fails, and the next one tries again.
fn may_go_on(kind: ErrorKind) -> bool {
    let is_full = matches!(kind, ErrorKind::StorageFull | ErrorKind::QuotaExceeded);
    let has_no_links = matches!(kind, ErrorKind::Unsupported | ErrorKind::PermissionDenied);
    matches!(kind, ErrorKind::NotFound | ErrorKind::AlreadyExists) || is_full || has_no_links
}
