//! Records a second time where the entries of a segment end, if records that no longer count lie behind that.
//!
//! A truncation changes only the list, and the records stay in their files until those are reused. If both
//! copies of the list were then lost, a salvage would bring the truncated entries back. The segments cannot
//! hold the record, since the log must not change one that it shares with its host.
//!
//! ```text
//! "TDMKcuts": mirror header | (number u64 | salt u64 | last index u64) ...
//! ```
//!
//! It is [mirrored](crate::mirrored) like the list, and has its room and its descriptors ahead of time, since a
//! truncation must work during a shortage. Only a salvage without a list relies on it. So it counts as empty if
//! it cannot be read, and a log that is first opened on a full disk goes without it until there is room.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::BufMut;
use tidemark_disk::Disk;

use crate::error::unless_shortage;
use crate::format::Salt;
use crate::format::frame::{Fields, Magic};
use crate::format::list::{Segment, SegmentId};
use crate::mirrored::{Access, MirroredFile};
use crate::{Index, Result, layout};

const MAGIC: Magic = b"TDMKcuts";
const CUT_BYTES: usize = 24;

#[derive(Debug)]
pub(crate) struct Cuts {
    disk: Arc<dyn Disk>,
    dir: PathBuf,
    files: MirroredFile,
    /// For each file, the use of it that was cut, and the last entry that counts.
    by_file: BTreeMap<u64, (Salt, Index)>,
}

impl Cuts {
    pub fn read(disk: &Arc<dyn Disk>, dir: &Path) -> Result<Self> {
        let decode = |mut fields: Fields<'_>| {
            let next = || Some((fields.u64()?, (Salt(fields.u64()?), Index(fields.u64()?))));
            Some(std::iter::from_fn(next).collect())
        };
        let (files, cuts) =
            MirroredFile::read(disk, dir, (layout::CUTS, MAGIC), Access::Inspect, decode)?;
        Ok(Self {
            disk: disk.clone(),
            dir: dir.to_owned(),
            files,
            by_file: cuts.unwrap_or_default(),
        })
    }

    /// The copies that are there, and cannot be read. A log of an earlier release has none.
    pub fn damaged_copies(self) -> Vec<PathBuf> {
        self.files.unreadable.into_iter().filter(|path| self.disk.stat(path).is_ok()).collect()
    }

    /// The last entry that counts in the segment with this salt.
    pub fn last_in(&self, salt: Salt) -> Index {
        self.by_file
            .values()
            .find(|(cut, _)| *cut == salt)
            .map_or(Index(u64::MAX), |(_, last)| *last)
    }

    /// Makes sure that this many more segments can be cut without any further space, if there is room for that.
    pub fn reserve(&mut self, segments: usize) -> Result<()> {
        unless_shortage(self.files.reserve((self.by_file.len() + segments) * CUT_BYTES)).map(drop)
    }

    /// Records that no entry after `last` counts in these `segments`. Call it before the list says so.
    pub fn record(&mut self, segments: &[SegmentId], last: Index) -> Result<()> {
        if segments.is_empty() {
            return Ok(());
        }
        for id in segments {
            let earlier = self.by_file.get(&id.number).filter(|(salt, _)| *salt == id.salt);
            let last = earlier.map_or(last, |(_, earlier)| last.min(*earlier));
            self.by_file.insert(id.number, (id.salt, last));
        }
        self.save()
    }

    /// Takes back the cuts that a crash kept from reaching the list, which has the `sealed` segments. Each open
    /// calls this, which also repairs both copies.
    ///
    /// Otherwise the log would go on with entries that a later salvage leaves out.
    pub fn take_back(&mut self, sealed: &[Segment]) -> Result<()> {
        for segment in sealed {
            if let Some((salt, last)) = self.by_file.get_mut(&segment.id.number)
                && *salt == segment.id.salt
            {
                *last = segment.last.max(*last);
            }
        }
        self.save()?;
        self.reserve(sealed.len())
    }

    fn save(&mut self) -> Result<()> {
        let is_gone = |error: io::Error| error.kind() == io::ErrorKind::NotFound;
        self.by_file.retain(|number, _| {
            !self.disk.stat(&layout::segment_path(&self.dir, *number)).is_err_and(is_gone)
        });
        let mut record = Vec::new();
        for (number, (salt, last)) in &self.by_file {
            for field in [*number, salt.0, last.0] {
                record.put_u64_le(field);
            }
        }
        unless_shortage(self.files.save(&record)).map(drop)
    }
}
