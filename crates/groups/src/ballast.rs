//! Holds the space of one segment for each of the two logs, so that a full disk can be opened and trimmed.
//!
//! A plain log needs no space for either. Here both write records. So an open that finds the disk full moves each
//! *ballast* into its log as the next segment, and no other program gets a chance to take that space. The groups may then
//! append no entries until both ballasts are back, since those would use up the room for the trim.

use std::io::{self, ErrorKind};
use std::path::PathBuf;

use tidemark_log::disk::OpenMode;
use tidemark_log::{Disk, Found};

use crate::Config;

/// A disk is full if it has less free than this, and less than four segments.
const MARGIN_BYTES_MAX: u64 = 8 << 20;

/// What is known of the room on the disk.
#[derive(Debug, Default)]
pub(crate) struct Room {
    pub has_ballast: bool,
    pub host_is_short: bool,
}

impl Room {
    /// Whether the stream must delete the segments that a trim has freed, and not keep them for reuse.
    pub fn is_short(&self) -> bool {
        self.host_is_short || !self.has_ballast
    }
}

#[derive(Debug)]
pub(crate) struct Ballast {
    path: PathBuf,
    len: u64,
    margin_bytes: u64,
}

impl Ballast {
    /// That of the stream, and that of the vote log.
    pub fn both(config: &Config) -> [Self; 2] {
        let margin_bytes = (4 * config.log.segment_size).min(MARGIN_BYTES_MAX);
        [config.of_stream(), config.of_votes()].map(|log| Self {
            path: log.dir.with_extension("ballast"),
            len: log.file_len(),
            margin_bytes,
        })
    }

    /// Gives it to the log that is about to be opened, if the disk is full.
    pub fn give_if_full(&self, disk: &dyn Disk, log: &mut Found) {
        if disk.stat(&self.path).is_ok_and(|it| it.len > 0) && !self.refill(disk) {
            log.donate_file(self.path.clone());
        }
    }

    /// Makes it whole, unless the disk would then be full. Returns `false` in that case.
    ///
    /// Any other failure, such as a file system that cannot reserve space, only leaves the log without a ballast.
    pub fn refill(&self, disk: &dyn Disk) -> bool {
        let refill = || -> io::Result<()> {
            let file = disk.open(&self.path, OpenMode::Create)?;
            let (len, with_margin) = (file.stat()?.len, self.len + self.margin_bytes);
            if file.free_bytes().is_some_and(|free| len + free < with_margin) {
                return Err(ErrorKind::StorageFull.into());
            }
            // The free space says nothing of a quota.
            let allocated = file.allocate(with_margin);
            file.set_len(if allocated.is_ok() { self.len } else { len })?;
            allocated?;
            file.sync()?;
            self.path.parent().map_or(Ok(()), |dir| disk.sync_dir(dir))
        };
        !refill()
            .is_err_and(|it| matches!(it.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded))
    }
}
