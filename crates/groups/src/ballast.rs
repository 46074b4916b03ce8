//! Holds the space with which a full disk can be opened and trimmed.
//!
//! A plain log needs no space for either. Here both write records. So an open that finds the disk full gives up the *ballast*:
//!
//! | File | Its size | What the open does with it |
//! |---|---|---|
//! | `stream.ballast`, `votes.ballast` | A segment of that log | Makes it the next segment, so that no other program can take the space |
//! | `spare.ballast` | A segment, and several copies of all summaries | Deletes it, so that large headers fit, and a whole segment can be carried |
//!
//! The groups may then append no entries until the ballast is back, since those would use up the room for the trim. The empty
//! file `spent.ballast` tells later opens so. A disk that cannot spare the ballast gets none, and all its room is for entries.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use tidemark_log::disk::OpenMode;
use tidemark_log::{Disk, Found};

use crate::Config;

/// A disk is full if it has less free than this, and less than four segments.
const MARGIN_BYTES_MAX: u64 = 8 << 20;
/// An open writes all headers to the vote log. Opening the groups writes them to both logs, and each may then write them all anew.
const COPIES_AT_AN_OPEN: u64 = 5;

/// A disk gets a ballast only if it has so many times that for the log.
const DISK_FACTOR: u64 = 4;

/// What has become of the ballast.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Supply {
    #[default]
    Absent,
    Held,
    /// An open has given it up.
    Spent,
}

/// What is known of the room on the disk.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Room {
    pub ballast: Supply,
    pub host_is_short: bool,
    /// Up to this count of its bytes, the stream writes into the segment that the open has given it.
    pub given_until: u64,
    /// The size of all summaries up to which the ballast need not grow.
    pub summary_bytes: u64,
}

impl Room {
    /// Whether the stream must delete the segments that a trim has freed, and not keep them for reuse.
    pub fn is_short(&self) -> bool {
        self.host_is_short || self.is_full()
    }

    /// Whether what is left must be kept for a trim.
    pub fn is_full(&self) -> bool {
        self.ballast == Supply::Spent
    }
}

pub(crate) struct Ballast<'a> {
    disk: &'a dyn Disk,
    dir: &'a Path,
    /// The stream's, the vote log's and the spare one, each with its least size.
    files: [(PathBuf, u64); 3],
    margin_bytes: u64,
}

impl<'a> Ballast<'a> {
    pub fn of(disk: &'a dyn Disk, config: &'a Config) -> Self {
        let dir = &config.log.dir;
        let [stream, votes] = [config.of_stream(), config.of_votes()]
            .map(|log| (log.dir.with_extension("ballast"), log.file_len()));
        let spare = (dir.join("spare.ballast"), stream.1);
        let margin_bytes = (4 * config.log.segment_size).min(MARGIN_BYTES_MAX);
        Self { disk, dir, files: [stream, votes, spare], margin_bytes }
    }

    /// Whether the disk is too full for an open, or has been since the ballast was last whole. If so, this frees the spare file.
    pub fn begin_open(&self) -> bool {
        let (spare, len_min) = &self.files[2];
        let has_any = self.files.iter().any(|(path, _)| self.len_of(path) > 0);
        let is_full = self.disk.stat(&self.spent()).is_ok()
            || (has_any && !self.leaves_room(self.len_of(spare).saturating_sub(*len_min)));
        if is_full {
            _ = self.disk.remove_file(spare);
            _ = self.disk.open(&self.spent(), OpenMode::Create);
        }
        is_full
    }

    fn spent(&self) -> PathBuf {
        self.dir.join("spent.ballast")
    }

    /// Returns how many bytes of records that holds, apart from their padding.
    pub fn give_to_stream(&self, log: &mut Found) -> u64 {
        self.give(&self.files[0].0, log);
        self.len_of(&self.files[0].0).min(self.files[0].1) / 8 * 7
    }

    pub fn give_to_votes(&self, log: &mut Found) {
        self.give(&self.files[1].0, log);
    }

    fn give(&self, path: &Path, log: &mut Found) {
        // Its spare segments would otherwise take the room that has just been freed.
        log.begin_short_of_space();
        if self.len_of(path) > 0 {
            log.donate_file(path.to_owned());
        }
    }

    /// Makes all of it whole, if there is room beside the `log_bytes` that the log takes. Returns what has become of it.
    ///
    /// Any other failure, such as a file system that cannot reserve space, only leaves the log without a ballast.
    pub fn refill(&self, supply: Supply, log_bytes: u64) -> Supply {
        let whole: u64 = self.files.iter().map(|(_, len)| len).sum();
        let missing = self.files.iter().map(|(path, len)| len.saturating_sub(self.len_of(path)));
        let missing: u64 = missing.sum();
        let has_room = match supply {
            // With only the margin left, the next open would spend it again.
            Supply::Spent => self.leaves_room(missing + self.margin_bytes),
            _ if missing == 0 => true,
            _ => {
                let to_spare = (DISK_FACTOR * whole).saturating_sub(log_bytes + whole - missing);
                let file = self.disk.open(&self.files[2].0, OpenMode::Create);
                let free_bytes = file.ok().and_then(|it| it.free_bytes());
                free_bytes.is_none_or(|free| free >= to_spare) && self.leaves_room(2 * missing)
            }
        };
        if !has_room || self.files.iter().any(|(path, len)| is_full(&self.extend(path, *len))) {
            return supply;
        }
        if supply == Supply::Spent {
            _ = self.disk.remove_file(&self.spent());
        }
        Supply::Held
    }

    /// Has the spare file grow for summaries of this size and a quarter more, if the disk has room for twice that. Returns
    /// the size of the summaries at which to call this again.
    pub fn grow_for(&self, summary_bytes: u64) -> u64 {
        let (path, len_min) = &self.files[2];
        // Small summaries fit into the segments that the open is given.
        let covered = summary_bytes + summary_bytes / 4;
        let given = self.files[1].1 / COPIES_AT_AN_OPEN;
        if covered <= given {
            return given;
        }
        let len = len_min + COPIES_AT_AN_OPEN * covered;
        if self.leaves_room(2 * len.saturating_sub(self.len_of(path))) {
            _ = self.extend(path, len);
        }
        covered
    }

    /// Whether so many `bytes` can be written, and leave room to open a log with these summaries and to trim it. The log has
    /// `reserved` some already.
    pub fn leaves_room_for_a_trim(&self, bytes: u64, reserved: u64, summary_bytes: u64) -> bool {
        let for_trim =
            COPIES_AT_AN_OPEN * summary_bytes + self.margin_bytes.min(self.files[0].1 / 4);
        self.has_free((bytes + for_trim).saturating_sub(reserved))
    }

    /// Whether the disk would not be full after so many more bytes.
    fn leaves_room(&self, bytes: u64) -> bool {
        self.has_free(bytes + self.margin_bytes)
    }

    fn has_free(&self, wanted: u64) -> bool {
        let trial = || -> io::Result<()> {
            let file = self.disk.open(&self.files[2].0, OpenMode::Create)?;
            if file.free_bytes().is_some_and(|free| free < wanted) {
                return Err(ErrorKind::StorageFull.into());
            }
            // The free space says nothing of a quota.
            let len = file.stat()?.len;
            let allocated = file.allocate(len + wanted);
            file.set_len(len).and(allocated)
        };
        wanted == 0 || !is_full(&trial())
    }

    fn extend(&self, path: &Path, len: u64) -> io::Result<()> {
        let file = self.disk.open(path, OpenMode::Create)?;
        let former_len = file.stat()?.len;
        // A copy of the file may have holes, so this also runs for one that is long enough.
        file.allocate(len.max(former_len)).inspect_err(|_| _ = file.set_len(former_len))?;
        file.sync()?;
        self.disk.sync_dir(self.dir)
    }

    fn len_of(&self, path: &Path) -> u64 {
        self.disk.stat(path).map_or(0, |it| it.len)
    }
}

fn is_full(outcome: &io::Result<()>) -> bool {
    outcome
        .as_ref()
        .is_err_and(|it| matches!(it.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded))
}
