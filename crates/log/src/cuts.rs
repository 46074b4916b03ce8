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
//! truncation must work during a shortage. Only a salvage without a list relies on it. So an open that
//! cannot read it makes it again from the list, and a log that is first opened on a full disk goes without it until
//! there is room.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::BufMut;
use tidemark_disk::{Disk, OpenMode};

use crate::bad_blocks::BadBlocks;
use crate::error::{Context, unless_shortage};
use crate::format::frame::{Fields, Magic};
use crate::format::list::{List, Segment, SegmentId};
use crate::format::{Salt, head};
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
    /// The numbers of the files that a salvage still reads, although they may have moved to `cut-off/`.
    kept: Vec<u64>,
}

impl Cuts {
    /// The record as it is. It counts as empty if it cannot be read.
    pub fn inspect(disk: &Arc<dyn Disk>, dir: &Path) -> Result<Self> {
        Self::read(disk, dir, Access::Inspect)
    }

    /// The record for a log that is being opened with `list`.
    pub fn open(disk: &Arc<dyn Disk>, dir: &Path, list: &List) -> Result<Self> {
        let kept = || list.kept.iter().filter(|kept| !kept.is_abandoned);
        // Nothing else knows the cuts of a list that was lost, so a passing read error must not erase them.
        let access = if kept().all(|it| it.was_listed) { Access::Inspect } else { Access::Recover };
        let mut cuts = Self::read(disk, dir, access)?;
        cuts.kept = kept().map(|it| it.id.number).collect();
        if cuts.files.unreadable.len() == layout::CUTS.len() {
            cuts.by_file = cuts_by(&**disk, dir, list)?;
        }
        Ok(cuts)
    }

    fn read(disk: &Arc<dyn Disk>, dir: &Path, access: Access) -> Result<Self> {
        let decode = |mut fields: Fields<'_>| {
            let next = || Some((fields.u64()?, (Salt(fields.u64()?), Index(fields.u64()?))));
            Some(std::iter::from_fn(next).collect())
        };
        let (files, cuts) = MirroredFile::read(disk, dir, (layout::CUTS, MAGIC), access, decode)?;
        Ok(Self {
            disk: disk.clone(),
            dir: dir.to_owned(),
            files,
            by_file: cuts.unwrap_or_default(),
            kept: Vec::new(),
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
            self.kept.contains(number)
                || !self.disk.stat(&layout::segment_path(&self.dir, *number)).is_err_and(is_gone)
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

/// The cuts that make a salvage without `list` find what one with it would.
fn cuts_by(disk: &dyn Disk, dir: &Path, list: &List) -> Result<BTreeMap<u64, (Salt, Index)>> {
    let mut cuts: BTreeMap<_, _> =
        list.sealed.iter().map(|it| (it.id.number, (it.id.salt, it.last))).collect();
    let kept = list.kept.iter().filter(|kept| !kept.is_abandoned);
    cuts.extend(kept.map(|it| (it.id.number, (it.id.salt, it.last))));
    for name in disk.list(dir).context("list", dir)? {
        if let Some(number) = layout::segment_number(&name).filter(|it| !cuts.contains_key(it)) {
            let (path, mut bytes) = (dir.join(name), vec![0; head::LEN as usize]);
            let file = disk.open(&path, OpenMode::Read).context("open", &path)?;
            let mut bad_blocks = BadBlocks::default();
            bad_blocks.read(&*file, 0, &mut bytes).context("read", &path)?;
            match head::decode_salt(&bytes) {
                Some(salt) => _ = cuts.insert(number, (salt, Index(0))),
                None => bad_blocks.cause.map_or(Ok(()), Err).context("read", &path)?,
            }
        }
    }
    Ok(cuts)
}
