//! A small record that is mirrored in two files, which are overwritten one after the other.
//!
//! - While one copy is being written, the other is durable and up to date. A crash therefore leaves
//!   the old record or the new one.
//! - When a save returns, both copies are current, so damage to one of them loses nothing.
//! - A copy gets its name only once it is valid. An invalid copy has therefore been torn or
//!   damaged, and two invalid copies never mean that the log is new.
//! - Each file is kept a block longer than its record, so that a full disk does not stop a save.
//!
//! Each file holds one frame: `save count u64 | inode u64 | birth time u64 | record`.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::BufMut;
use tidemark_disk::{Disk, File, OpenMode, Stat};

use crate::bad_blocks::BadBlocks;
use crate::error::{Context, unless_shortage};
use crate::format::BLOCK;
use crate::format::frame::{self, Fields, Magic, Unreadable};
use crate::layout::TEMPORARY;
use crate::{Error, Result};

/// A list of a million segments is smaller. It bounds what damage can make us read.
const FILE_LEN_MAX: u64 = 64 << 20;

/// The save count, the inode number and the birth time.
const PREFIX_BYTES: usize = 24;

/// How a file that was left by an earlier process is read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Access {
    /// The file is read in order to recover from it. It is first synced, because a killed process
    /// leaves bytes that are written but not durable. It is then evicted from the page cache,
    /// because a failed fsync leaves cached bytes that will never reach the disk.
    Recover,
    /// The file is read only to describe it. Nothing is changed, and what cannot be read counts as
    /// damaged.
    Inspect,
}

impl Access {
    /// Opens a file, if it is there.
    pub fn open(self, disk: &dyn Disk, path: &Path) -> Result<Option<Arc<dyn File>>> {
        let file = match disk.open(path, OpenMode::Read) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            Err(_) if self == Self::Inspect => return Ok(None),
            opened => opened.context("open", path)?,
        };
        if self == Self::Recover {
            file.sync().context("sync", path)?;
            file.evict().context("evict", path)?;
        }
        Ok(Some(file))
    }

    /// Returns the outcome of a read. An error that is no [bad block](crate::bad_blocks) says
    /// nothing about the data, so recovery fails on it instead of truncating the log.
    pub fn read<T: Default>(self, outcome: io::Result<T>, path: &Path) -> Result<T> {
        match self {
            Self::Recover => outcome.context("read", path),
            Self::Inspect => Ok(outcome.unwrap_or_default()),
        }
    }
}

#[derive(Debug)]
pub(crate) struct MirroredFile {
    disk: Arc<dyn Disk>,
    dir: PathBuf,
    magic: Magic,
    /// In the order in which they are written.
    copies: [MirrorCopy; 2],
    /// How often the record has been saved.
    pub saves: u64,
    /// Whether the files have been copied: at least one is readable, and none has the inode that it
    /// was written to.
    pub moved: bool,
    /// The copies that were missing or invalid when they were read.
    pub unreadable: Vec<PathBuf>,
}

#[derive(Debug)]
struct MirrorCopy {
    path: PathBuf,
    file: Option<(Arc<dyn File>, Stat)>,
}

struct Reading<T> {
    saves: u64,
    same_file: bool,
    record: T,
}

impl MirroredFile {
    /// Reads the newest valid copy, if there is one.
    pub fn read<T>(
        disk: &Arc<dyn Disk>,
        dir: &Path,
        (names, magic): ([&str; 2], Magic),
        access: Access,
        decode: fn(Fields<'_>) -> Option<T>,
    ) -> Result<(Self, Option<T>)> {
        let mut mirrored = Self::new(disk, dir, (names, magic));
        let read = |side: &MirrorCopy| read_copy(&**disk, &side.path, magic, access, decode);
        let mut readings = match [read(&mirrored.copies[0]), read(&mirrored.copies[1])] {
            // A read error in one copy is tolerated if the other is valid. Otherwise it is
            // returned, since it may be temporary.
            [good @ Ok(Some(_)), Err(Error::Io { action: "read", .. })] => [good?, None],
            [Err(Error::Io { action: "read", .. }), good @ Ok(Some(_))] => [None, good?],
            [first, second] => [first?, second?],
        };
        let invalid =
            mirrored.copies.iter().zip(&readings).filter(|(_, reading)| reading.is_none());
        mirrored.unreadable = invalid.map(|(side, _)| side.path.clone()).collect();
        let saves = readings.each_ref().map(|reading| reading.as_ref().map(|r| r.saves));
        if saves[0] > saves[1] {
            mirrored.copies.reverse();
            readings.reverse();
        }
        mirrored.moved = readings[1].is_some() && readings.iter().flatten().all(|r| !r.same_file);
        let [_, newest] = readings;
        mirrored.saves = newest.as_ref().map_or(0, |reading| reading.saves);
        Ok((mirrored, newest.map(|reading| reading.record)))
    }

    /// A record that has never been saved.
    pub fn new(disk: &Arc<dyn Disk>, dir: &Path, (names, magic): ([&str; 2], Magic)) -> Self {
        let copies = names.map(|name| MirrorCopy { path: dir.join(name), file: None });
        Self {
            disk: disk.clone(),
            dir: dir.to_owned(),
            magic,
            copies,
            saves: 0,
            moved: false,
            unreadable: Vec::new(),
        }
    }

    /// Makes `record` durable in both copies.
    pub fn save(&mut self, record: &[u8]) -> Result<()> {
        self.saves += 1;
        for side in 0..2 {
            let path = &self.copies[side].path;
            let (file, stat) = match &self.copies[side].file {
                Some(open) => open.clone(),
                None => match self.open(path, OpenMode::Write) {
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {
                        self.copies[side].file = Some(self.create(path, record)?);
                        continue;
                    }
                    opened => opened.context("open", path)?,
                },
            };
            file.write_at(0, &self.encode(stat, record)).context("write", path)?;
            file.sync().context("sync", path)?;
            self.copies[side].file = Some((file, stat));
        }
        unless_shortage(self.reserve(record.len() + BLOCK as usize)).map(drop)
    }

    /// The longest record that fits into the blocks which `record_bytes` need.
    pub fn room_for(record_bytes: usize) -> usize {
        let overhead = frame::OVERHEAD + PREFIX_BYTES;
        (overhead + record_bytes).next_multiple_of(BLOCK as usize) - overhead
    }

    /// Lengthens both files, if need be, so that saving `record_bytes` will allocate nothing. It
    /// touches no block of the record, so unlike a save it can be repeated after a failure.
    pub fn reserve(&mut self, record_bytes: usize) -> Result<()> {
        let len = ((frame::OVERHEAD + PREFIX_BYTES + record_bytes) as u64).next_multiple_of(BLOCK);
        for MirrorCopy { path, file } in &mut self.copies {
            let Some((file, stat)) = file.as_mut().filter(|(_, stat)| stat.len < len) else {
                continue;
            };
            let end = file.stat().context("examine", path)?.len.next_multiple_of(BLOCK);
            if end < len {
                file.write_at(end, &vec![0; (len - end) as usize]).context("extend", path)?;
            }
            stat.len = len;
        }
        Ok(())
    }

    /// The bytes of a file that holds `record`, and was written to no inode.
    pub fn encode_for_a_copy(magic: Magic, record: &[u8]) -> Vec<u8> {
        frame::encode(magic, |body| {
            body.put_bytes(0, PREFIX_BYTES);
            body.put_slice(record);
        })
    }

    fn create(&self, path: &Path, record: &[u8]) -> Result<(Arc<dyn File>, Stat)> {
        let temporary = self.dir.join(TEMPORARY);
        let (file, stat) = self.open(&temporary, OpenMode::Create).context("create", &temporary)?;
        file.write_at(0, &self.encode(stat, record)).context("write", &temporary)?;
        file.sync().context("sync", &temporary)?;
        self.disk.rename(&temporary, path).context("create", path)?;
        self.disk.sync_dir(&self.dir).context("sync", &self.dir)?;
        Ok((file, stat))
    }

    fn open(&self, path: &Path, mode: OpenMode) -> io::Result<(Arc<dyn File>, Stat)> {
        let file = self.disk.open(path, mode)?;
        let stat = file.stat()?;
        Ok((file, stat))
    }

    fn encode(&self, stat: Stat, record: &[u8]) -> Vec<u8> {
        let mut bytes = frame::encode(self.magic, |body| {
            body.put_u64_le(self.saves);
            body.put_u64_le(stat.inode);
            body.put_u64_le(stat.birth_ns.unwrap_or(0));
            body.put_slice(record);
        });
        // The length then seldom changes, and a sync need not wait for the file system's journal.
        bytes.resize(bytes.len().next_multiple_of(BLOCK as usize), 0);
        bytes
    }
}

fn read_copy<T>(
    disk: &dyn Disk,
    path: &Path,
    magic: Magic,
    access: Access,
    decode: fn(Fields<'_>) -> Option<T>,
) -> Result<Option<Reading<T>>> {
    let Some(file) = access.open(disk, path)? else { return Ok(None) };
    let Some(stat) = access.read(file.stat().map(Some), path)? else { return Ok(None) };
    let mut bytes = vec![0; stat.len.min(FILE_LEN_MAX) as usize];
    let mut bad_blocks = BadBlocks::default();
    let len = access.read(bad_blocks.read(&*file, 0, &mut bytes), path)?;
    let reading = |mut fields: Fields<'_>| {
        let (saves, inode, birth_ns) = (fields.counter()?, fields.u64()?, fields.u64()?);
        let same_birth = birth_ns == 0 || stat.birth_ns.is_none_or(|now| now == birth_ns);
        Some(Reading {
            saves,
            same_file: inode == stat.inode && same_birth,
            record: decode(fields)?,
        })
    };
    match frame::decode(magic, &bytes[..len]) {
        Ok(fields) => Ok(reading(fields)),
        Err(Unreadable::Damaged) => access.read(bad_blocks.cause.map_or(Ok(None), Err), path),
        Err(Unreadable::Newer(version)) => Err(Error::Newer { path: path.to_owned(), version }),
    }
}
