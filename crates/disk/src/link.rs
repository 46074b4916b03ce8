//! Gives a file a second name, also on a file system without hard links, such as exFAT or an SMB share.

use std::io::{self, ErrorKind};
use std::path::Path;

use crate::{Disk, OpenMode};

const PIECE_BYTES: usize = 1 << 20;

/// Whether a hard link has failed for a reason that does not stop a copy.
pub fn is_link_refused(error: &io::Error) -> bool {
    use ErrorKind::{CrossesDevices, PermissionDenied, TooManyLinks, Unsupported};
    matches!(error.kind(), CrossesDevices | PermissionDenied | TooManyLinks | Unsupported)
}

/// Gives the file `from`, which no longer changes, the new name `to`. Where it cannot be linked, this makes a copy and
/// syncs that. The name is durable once its directory is synced. An error comes with the path that it concerns.
pub fn link_or_copy<'a>(
    disk: &dyn Disk,
    from: &'a Path,
    to: &'a Path,
) -> Result<(), (&'a Path, io::Error)> {
    match disk.hard_link(from, to) {
        Err(error) if is_link_refused(&error) => {}
        linked => return linked.map_err(|error| (from, error)),
    }
    let (reading, writing) = (|error| (from, error), |error| (to, error));
    let source = disk.open(from, OpenMode::Read).map_err(reading)?;
    let target = disk.open(to, OpenMode::Create).map_err(writing)?;
    let copy = || {
        if target.stat().map_err(writing)?.len > 0 {
            target.set_len(0).map_err(writing)?;
        }
        let (mut piece, mut offset) = (vec![0; PIECE_BYTES], 0);
        while let len @ 1.. = source.read_at(offset, &mut piece).map_err(reading)? {
            target.write_at(offset, &piece[..len]).map_err(writing)?;
            offset += len as u64;
        }
        target.sync_all().map_err(writing)
    };
    copy().inspect_err(|_| drop(disk.remove_file(to)))
}
