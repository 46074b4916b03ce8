//! Records a second time where the entries of a segment end, if records that no longer count lie behind that.
//!
//! A truncation changes only the list, and the records stay in their files until those are reused. If both
//! copies of the list were then lost, a salvage would bring the truncated entries back. The segments cannot
//! hold the record, since the log must not change one that it shares with its host.
//!
//! ```text
//! "TDMKcuts": (number u64 | salt u64 | last index u64) ...
//! ```
//!
//! Only a salvage without a list relies on this file. So it has one copy, counts as empty if it cannot be
//! read, and is not brought up to date while the disk has no room for that.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use bytes::BufMut;
use tidemark_disk::{Disk, OpenMode};

use crate::error::{Context, unless_shortage};
use crate::format::list::{Segment, SegmentId};
use crate::format::{Salt, frame};
use crate::{Index, Result, layout};

const MAGIC: frame::Magic = b"TDMKcuts";

/// For each file, the use of it that was cut, and the last entry that counts.
#[derive(Debug, Default)]
pub(crate) struct Cuts(BTreeMap<u64, (Salt, Index)>);

impl Cuts {
    pub fn read(disk: &dyn Disk, dir: &Path) -> Self {
        let bytes = disk.read(&dir.join(layout::CUTS)).unwrap_or_default();
        let Ok(mut fields) = frame::decode(MAGIC, &bytes) else { return Self::default() };
        let next = || Some((fields.u64()?, (Salt(fields.u64()?), Index(fields.u64()?))));
        Self(std::iter::from_fn(next).collect())
    }

    /// The last entry that counts in the segment with this salt.
    pub fn last_in(&self, salt: Salt) -> Index {
        self.0.values().find(|(cut, _)| *cut == salt).map_or(Index(u64::MAX), |(_, last)| *last)
    }

    /// Records that no entry after `last` counts in these `segments`. Call it before the list says so.
    pub fn record(disk: &dyn Disk, dir: &Path, segments: &[SegmentId], last: Index) -> Result<()> {
        if segments.is_empty() {
            return Ok(());
        }
        let mut cuts = Self::read(disk, dir);
        for id in segments {
            let earlier = cuts.0.get(&id.number).filter(|(salt, _)| *salt == id.salt);
            let last = earlier.map_or(last, |(_, earlier)| last.min(*earlier));
            cuts.0.insert(id.number, (id.salt, last));
        }
        let is_gone = |error: io::Error| error.kind() == io::ErrorKind::NotFound;
        cuts.0.retain(|number, _| {
            !disk.stat(&layout::segment_path(dir, *number)).is_err_and(is_gone)
        });
        unless_shortage(cuts.save(disk, dir)).map(drop)
    }

    /// Takes back the cuts that a crash kept from reaching the list, which has the `sealed` segments.
    ///
    /// Otherwise the log would go on with entries that a later salvage leaves out.
    pub fn take_back(disk: &dyn Disk, dir: &Path, sealed: &[Segment]) -> Result<()> {
        let (mut cuts, mut has_changed) = (Self::read(disk, dir), false);
        for segment in sealed {
            if let Some((salt, last)) = cuts.0.get_mut(&segment.id.number)
                && *salt == segment.id.salt
                && *last < segment.last
            {
                *last = segment.last;
                has_changed = true;
            }
        }
        if has_changed && unless_shortage(cuts.save(disk, dir))?.is_none() {
            let path = dir.join(layout::CUTS);
            disk.remove_file(&path).context("delete", &path)?;
            disk.sync_dir(dir).context("sync", dir)?;
        }
        Ok(())
    }

    fn save(&self, disk: &dyn Disk, dir: &Path) -> Result<()> {
        let bytes = frame::encode(MAGIC, |body| {
            for (number, (salt, last)) in &self.0 {
                for field in [*number, salt.0, last.0] {
                    body.put_u64_le(field);
                }
            }
        });
        let (unfinished, path) = (dir.join(layout::CUTS_UNFINISHED), dir.join(layout::CUTS));
        let write = || {
            disk.remove_all(&unfinished)?;
            let file = disk.open(&unfinished, OpenMode::Create)?;
            file.write_at(0, &bytes)?;
            file.sync()?;
            disk.rename(&unfinished, &path)?;
            disk.sync_dir(dir)
        };
        write().context("write", &path)
    }
}
