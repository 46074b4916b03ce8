//! Serves the old files of a computed state over FUSE: `N.sst`, `N.slots` and `N.values`.
//!
//! The size of `sst.reads`, `slots.reads` or `values.reads` is the number of reads of that kind so far.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result};
use fuser::{
    Config, Errno, FileAttr, FileHandle, FileType, Filesystem, Generation, INodeNo, InitFlags,
    KernelConfig, LockOwner, OpenFlags, ReplyAttr, ReplyData, ReplyEmpty, ReplyEntry, ReplyOpen,
    Request, Session, SessionACL,
};
use tidemark_store::computed::{ComputedState, ZeroBlob};

use super::poller::{POLLING_THREADS, Poller};
use super::shape::Shape;
use super::table::Blocks;
use super::{BLOCKS, KEYS, STATE};

/// The extensions of the old files.
pub const KINDS: [&str; 3] = ["sst", "slots", "values"];
const READS: &str = "reads";
const FOR_EVER: Duration = Duration::from_hours(24 * 365);
const IN_FLIGHT_MAX: u16 = 1024;
const ROOT: u64 = 1;
/// The files are not behind a loop device. With the way through FUSE, these make a read take the 80 us of a quick SSD.
const READ_TIME: Duration = Duration::from_micros(50);
const POLLED_READ_TIME: Duration = Duration::from_micros(75);
const SHORT_READ_BYTES_MAX: u32 = 32 << 10;
const COMPUTING_THREADS: usize = 32;

/// How many reads of each of the [`KINDS`] the mount at `dir` has served.
pub fn reads_at(dir: &Path) -> Result<[u64; KINDS.len()]> {
    let [tables, slots, values] =
        KINDS.map(|kind| fs::metadata(dir.join(format!("{kind}.{READS}"))));
    Ok([tables?.len(), slots?.len(), values?.len()])
}

/// The folder of a generated state that has its tables.
pub(super) fn database_in(path: &Path) -> Result<PathBuf> {
    let mut entries = fs::read_dir(path.join(STATE))?.flatten().map(|entry| entry.path());
    entries.find(|path| path.join("CURRENT").exists()).context("the state has no database")
}

#[derive(Clone, Copy)]
enum Name {
    Table(u64),
    Slots(u64),
    Values(u64),
    Reads(usize),
}

impl Name {
    fn parse(name: &OsStr) -> Option<Self> {
        Some(match name.to_str()?.split_once('.')? {
            (number, "sst") => Self::Table(number.parse().ok()?),
            (number, "slots") => Self::Slots(number.parse().ok()?),
            (number, "values") => Self::Values(number.parse().ok()?),
            (kind, READS) => Self::Reads(KINDS.iter().position(|it| *it == kind)?),
            _ => return None,
        })
    }

    fn inode(self) -> u64 {
        let (number, kind) = match self {
            Self::Table(number) => (number, 0),
            Self::Slots(number) => (number, 1),
            Self::Values(number) => (number, 2),
            Self::Reads(kind) => (kind as u64, 3),
        };
        4 * (number + 1) + kind
    }

    fn of_inode(inode: u64) -> Self {
        let number = inode / 4 - 1;
        [
            Self::Table(number),
            Self::Slots(number),
            Self::Values(number),
            Self::Reads(number as usize),
        ][inode as usize % 4]
    }
}

struct Table {
    stored: File,
    size: u64,
    blocks: Blocks,
}

/// The old files of one node.
pub struct OldFiles {
    shape: Shape,
    tables: HashMap<u64, Table>,
    reads: [AtomicU64; KINDS.len()],
}

impl OldFiles {
    /// Opens the state that was generated in `path`.
    pub fn open(path: &Path) -> Result<Self> {
        let (database, mut tables) = (database_in(path)?, HashMap::new());
        for entry in fs::read_dir(path.join(BLOCKS))? {
            let entry = entry?;
            if let Some(Name::Table(number)) = Name::parse(&entry.file_name()) {
                let stored = File::open(database.join(entry.file_name()))?;
                let blocks = rmp_serde::from_slice(&fs::read(entry.path())?)?;
                tables.insert(number, Table { size: stored.metadata()?.len(), stored, blocks });
            }
        }
        let shape = Shape::new(fs::read_to_string(path.join(KEYS))?.parse()?);
        Ok(Self { shape, tables, reads: Default::default() })
    }

    /// Serves them on `fuse`, on threads of their own. `turn` says when a read of so many bytes has had the disk's bandwidth.
    pub fn serve(
        self,
        fuse: OwnedFd,
        turn: impl Fn(Instant, u32) -> Instant + Send + Sync + 'static,
    ) -> Result<()> {
        let are_rows_stored = self.tables.values().all(|table| table.blocks.end() == 0);
        let poller = are_rows_stored.then(|| fuse.try_clone()).transpose()?.map(Poller::start);
        let mut config = Config::default();
        config.n_threads = Some(if are_rows_stored { POLLING_THREADS } else { COMPUTING_THREADS });
        config.clone_fd = true;
        let mount = Mount { files: Arc::new(self), poller, turn: Box::new(turn) };
        let session = Session::from_fd(mount, fuse, SessionACL::All, config)?;
        std::thread::spawn(move || session.run());
        Ok(())
    }

    fn size_of(&self, name: Name) -> Option<u64> {
        match name {
            Name::Table(number) => Some(self.tables.get(&number)?.size),
            Name::Slots(file) | Name::Values(file) if file >= self.shape.files() => None,
            Name::Slots(file) => Some((self.shape.slots_in(file) * ZeroBlob::SLOT_BYTES) as u64),
            Name::Values(_) => Some(ComputedState::FILE_BYTES),
            Name::Reads(kind) => Some(self.reads[kind].load(Relaxed)),
        }
    }

    /// A file's attributes, and for how long they hold.
    fn attributes(&self, inode: u64) -> Option<(FileAttr, Duration)> {
        let name = (inode != ROOT).then(|| Name::of_inode(inode));
        let size = name.map_or(Some(0), |name| self.size_of(name))?;
        let attributes = FileAttr {
            ino: INodeNo(inode),
            size,
            blocks: size / 512,
            atime: UNIX_EPOCH,
            mtime: UNIX_EPOCH,
            ctime: UNIX_EPOCH,
            crtime: UNIX_EPOCH,
            kind: if name.is_some() { FileType::RegularFile } else { FileType::Directory },
            perm: 0o700,
            // A node then deletes its link, and does not try to shorten the file.
            nlink: 2,
            uid: 0,
            gid: 0,
            rdev: 0,
            blksize: 4096,
            flags: 0,
        };
        Some((
            attributes,
            if matches!(name, Some(Name::Reads(_))) { Duration::ZERO } else { FOR_EVER },
        ))
    }

    fn bytes_of(&self, name: Name, offset: u64, size: u32) -> io::Result<Vec<u8>> {
        let len = self.size_of(name).unwrap_or(0).saturating_sub(offset).min(size.into()) as usize;
        match name {
            Name::Table(number) => {
                let (Table { stored, blocks, .. }, mut bytes) =
                    (&self.tables[&number], vec![0; len]);
                let computed = (blocks.end().saturating_sub(offset) as usize).min(len);
                blocks.fill(&self.shape, offset, &mut bytes[..computed]);
                stored.read_exact_at(&mut bytes[computed..], offset + computed as u64)?;
                Ok(bytes)
            }
            Name::Slots(file) if len > 0 => {
                let (offset, each, mut bytes) = (offset as usize, ZeroBlob::SLOT_BYTES, Vec::new());
                let slots = offset / each..(offset + len).div_ceil(each);
                slots.for_each(|slot| self.shape.slot(file, slot).put_slot(&mut bytes));
                Ok(bytes[offset % each..][..len].to_vec())
            }
            Name::Slots(_) | Name::Values(_) | Name::Reads(_) => Ok(vec![0; len]),
        }
    }
}

struct Mount {
    files: Arc<OldFiles>,
    /// A few threads cannot compute the rows of all reads, so it has this only if they are stored.
    poller: Option<Poller>,
    turn: Box<dyn Fn(Instant, u32) -> Instant + Send + Sync>,
}

impl Mount {
    fn note_received(&self) {
        self.poller.iter().for_each(Poller::note_received);
    }

    fn await_request(&self) {
        self.poller.iter().for_each(Poller::await_request);
    }
}

fn answer(reply: ReplyData, bytes: io::Result<Vec<u8>>) {
    match bytes {
        Ok(bytes) => reply.data(&bytes),
        Err(_) => reply.error(Errno::EIO),
    }
}

impl Filesystem for Mount {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        // A kernel that lacks these is only slower.
        let _ = config
            .add_capabilities(InitFlags::FUSE_NO_OPEN_SUPPORT | InitFlags::FUSE_PARALLEL_DIROPS);
        config.set_max_background(IN_FLIGHT_MAX).expect("it is not zero");
        config.set_congestion_threshold(IN_FLIGHT_MAX).expect("it is not zero");
        Ok(())
    }

    fn lookup(&self, _: &Request, _: INodeNo, name: &OsStr, reply: ReplyEntry) {
        self.note_received();
        match Name::parse(name).and_then(|name| self.files.attributes(name.inode())) {
            Some((attributes, time)) => reply.entry(&time, &attributes, Generation(0)),
            None => reply.error(Errno::ENOENT),
        }
        self.await_request();
    }

    fn getattr(&self, _: &Request, inode: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        self.note_received();
        match self.files.attributes(inode.0) {
            Some((attributes, time)) => reply.attr(&time, &attributes),
            None => reply.error(Errno::ENOENT),
        }
        self.await_request();
    }

    /// The kernel then opens files by itself, and keeps their pages.
    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        reply.error(Errno::ENOSYS);
    }

    fn fsync(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        reply.ok();
    }

    fn read(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        self.note_received();
        let (turn, files) = ((self.turn)(Instant::now(), size), self.files.clone());
        if let Some(reads) = files.reads.get(inode.0 as usize % 4) {
            reads.fetch_add(1, Relaxed);
        }
        let read = move || files.bytes_of(Name::of_inode(inode.0), offset, size);
        if let Some(poller) = self.poller.as_ref().filter(|_| size <= SHORT_READ_BYTES_MAX) {
            let bytes = read();
            poller.answer_at(turn + POLLED_READ_TIME, move || answer(reply, bytes));
            return poller.await_request();
        }
        let job = move || {
            let bytes = read();
            std::thread::sleep((turn + READ_TIME).saturating_duration_since(Instant::now()));
            answer(reply, bytes);
        };
        match &self.poller {
            Some(poller) => poller.hand_over(job),
            None => job(),
        }
        self.await_request();
    }
}

#[cfg(test)]
mod tests {
    use tidemark_kv::{Keys, Span, Table as Rows};
    use tidemark_store::{Store, StoreConfig, verify_state};

    use super::*;
    use crate::computed::{self, generate};

    /// It writes the computed bytes to real files, so it needs no mount.
    #[test]
    fn every_checksum_holds_and_every_key_has_its_value() {
        assert_is_whole(computed::Rows::Computed);
        assert_is_whole(computed::Rows::Stored);
    }

    fn assert_is_whole(rows: computed::Rows) {
        let dir = tempfile::tempdir().unwrap();
        let shape = Shape::with_levels_of(Shape::KEYS_MIN as u32, 500.0);
        assert_eq!(shape.levels.len(), 3);
        generate(&shape, rows, dir.path()).unwrap();
        let files = OldFiles::open(dir.path()).unwrap();
        let (database, mut rng) = (database_in(dir.path()).unwrap(), fastrand::Rng::with_seed(1));
        let mut write = |name: String| {
            let (parsed, mut bytes) = (Name::parse(name.as_ref()).unwrap(), Vec::new());
            while (bytes.len() as u64) < files.size_of(parsed).unwrap() {
                bytes.extend(
                    files.bytes_of(parsed, bytes.len() as u64, rng.u32(1..20_000)).unwrap(),
                );
            }
            fs::write(database.join(name), bytes).unwrap();
        };
        files.tables.keys().for_each(|number| write(format!("{number:06}.sst")));
        for file in 0..shape.files() {
            write(format!("{file:06}.slots"));
            let values = File::create(database.join(format!("{file:06}.values"))).unwrap();
            values.set_len(ComputedState::FILE_BYTES).unwrap();
        }

        let path = dir.path().join(STATE);
        verify_state(&path, |_| {}).unwrap();
        let store = Store::open(&path, StoreConfig::small(), Arc::new(|_| true)).unwrap();
        let (view, mut rows) = (store.view(), 0);
        view.scan(Rows::Keys, Span::From(b""), &mut |row| {
            rows += 1;
            assert!(view.value(row.key, row.meta)?.len() >= 200);
            Ok(())
        })
        .unwrap();
        assert_eq!(rows, shape.keys());
    }
}
