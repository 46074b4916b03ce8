//! The real file system, on Linux and macOS. What differs between them is in `platform`.
//!
//! On macOS, the standard library's `sync_data` and `sync_all` use `F_FULLFSYNC`, which also empties
//! the drive's own cache.

use std::fs;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::UNIX_EPOCH;

use crate::anchor::{LockedDir, reach};
use crate::{BLOCK, Disk, File, Lock, OpenMode, Stat, platform, waiting};

/// Entries may be confidential, so only the owner may use what is created here.
const FILE_MODE: u32 = 0o600;
const DIR_MODE: u32 = 0o700;

/// The machine's own file system. It creates files with mode 0600 and directories with mode 0700.
///
/// While it has a directory locked, every path in that leads into the directory that was locked, whatever is mounted there
/// meanwhile. That needs Linux and `/proc`.
#[derive(Clone, Copy, Debug, Default)]
pub struct RealDisk;

#[derive(Debug)]
struct RealFile {
    file: fs::File,
    direct: bool,
    /// What the first call of `sync_prefix` has mapped, if it could.
    prefix: OnceLock<Option<platform::MappedPrefix>>,
}

impl RealFile {
    fn new(file: fs::File, direct: bool) -> Self {
        Self { file, direct, prefix: OnceLock::new() }
    }
}

impl Lock for LockedDir {}

impl Disk for RealDisk {
    fn open(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>> {
        waiting::may_wait()?;
        let path = &reach(path);
        let mut options = fs::OpenOptions::new();
        options.read(true).write(!matches!(mode, OpenMode::Read | OpenMode::ReadDirect));
        options.create(mode == OpenMode::Create).mode(FILE_MODE);
        let wants_direct = matches!(mode, OpenMode::ReadDirect | OpenMode::WriteDirect);
        if let Some(flag) = platform::DIRECT_FLAG.filter(|_| wants_direct) {
            match options.clone().custom_flags(flag).open(path) {
                // This file system has no direct I/O.
                Err(error) if error.kind() == io::ErrorKind::InvalidInput => {}
                opened => return Ok(Arc::new(RealFile::new(opened?, true))),
            }
        }
        let file = options.open(path)?;
        if mode == OpenMode::Read {
            // Readers ask for as much as they want. The kernel may add megabytes, and hold up a sync.
            platform::disable_read_ahead(&file);
        }
        Ok(Arc::new(RealFile::new(file, false)))
    }

    fn stat(&self, path: &Path) -> io::Result<Stat> {
        fs::metadata(reach(path)).map(|metadata| stat(&metadata))
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        let mut names = fs::read_dir(reach(dir))?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect::<io::Result<Vec<_>>>()?;
        names.sort();
        Ok(names)
    }

    fn create_dir(&self, path: &Path) -> io::Result<()> {
        fs::DirBuilder::new().mode(DIR_MODE).create(reach(path))
    }

    fn remove_dir(&self, path: &Path) -> io::Result<()> {
        fs::remove_dir(reach(path))
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(reach(path))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(reach(from), reach(to))
    }

    fn hard_link(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::hard_link(reach(from), reach(to))
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        fs::File::open(reach(dir))?.sync_all()
    }

    fn lock(&self, dir: &Path) -> io::Result<Box<dyn Lock>> {
        // On macOS the first call starts a process. It must not inherit the lock, or the lock could
        // outlive this process if it is killed just then.
        platform::boot_uuid();
        Ok(Box::new(LockedDir::take(dir)?))
    }

    fn nonce(&self) -> u64 {
        // The standard library keys each of these from the system's random source.
        RandomState::new().hash_one(0)
    }

    fn boot_id(&self) -> u64 {
        let text = platform::boot_uuid().unwrap_or_default();
        u128::from_str_radix(&text.trim().replace('-', ""), 16).unwrap_or(0) as u64
    }

    fn remove_all(&self, path: &Path) -> io::Result<()> {
        // Unlike the provided method, this never follows a symbolic link.
        let path = &reach(path);
        match fs::symlink_metadata(path) {
            Ok(metadata) if metadata.is_dir() => fs::remove_dir_all(path),
            Ok(_) => fs::remove_file(path),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            Err(error) => Err(error),
        }
    }
}

impl File for RealFile {
    fn read_at(&self, offset: u64, buf: &mut [u8]) -> io::Result<usize> {
        if self.direct {
            waiting::may_wait()?;
        } else if waiting::on_miss().is_some() {
            return waiting::read_cached(self.file.as_fd(), offset, buf).map(|()| buf.len());
        }
        let mut filled = 0;
        // A direct read that stops inside a block has met the end, and cannot go on from there.
        while filled < buf.len() && (!self.direct || filled.is_multiple_of(BLOCK)) {
            match self.file.read_at(&mut buf[filled..], offset + filled as u64) {
                Ok(0) => break,
                Ok(len) => filled += len,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(filled)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    fn sync_all(&self) -> io::Result<()> {
        self.file.sync_all()
    }

    fn sync_prefix(&self, len: usize) -> io::Result<()> {
        let prefix = self.prefix.get_or_init(|| platform::MappedPrefix::new(&self.file, len));
        prefix.as_ref().and_then(|prefix| prefix.sync(len)).unwrap_or_else(|| self.sync())
    }

    fn set_len(&self, len: u64) -> io::Result<()> {
        self.file.set_len(len)
    }

    fn allocate(&self, len: u64) -> io::Result<()> {
        platform::allocate(&self.file, len)
    }

    fn written_len(&self) -> io::Result<u64> {
        platform::first_hole(&self.file).map_or_else(|| Ok(self.stat()?.len), Ok)
    }

    fn free_bytes(&self) -> Option<u64> {
        platform::free_bytes(&self.file)
    }

    fn stat(&self) -> io::Result<Stat> {
        self.file.metadata().map(|metadata| stat(&metadata))
    }

    fn start_writeback(&self, offset: u64) {
        platform::start_writeback(&self.file, offset);
    }

    fn await_writeback(&self) -> io::Result<()> {
        platform::await_writeback(&self.file)
    }

    fn evict(&self) -> io::Result<()> {
        self.evict_from(0)
    }

    fn evict_from(&self, offset: u64) -> io::Result<()> {
        platform::evict_from(&self.file, offset)
    }
}

fn stat(metadata: &fs::Metadata) -> Stat {
    let birth = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    Stat {
        is_dir: metadata.is_dir(),
        len: metadata.len(),
        inode: metadata.ino(),
        birth_ns: birth.map(|since| since.as_nanos() as u64).filter(|&ns| ns != 0),
        links: metadata.nlink() as u32,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_files_and_directories_are_private() {
        let root = tempfile::tempdir().unwrap();
        let dir = root.path().join("data/log");
        RealDisk.create_dir_all(&dir).unwrap();
        RealDisk.open(&dir.join("file"), OpenMode::Create).unwrap();
        let mode = |path: &Path| fs::metadata(path).unwrap().mode() & 0o777;
        assert_eq!(mode(&root.path().join("data")), 0o700);
        assert_eq!(mode(&dir), 0o700);
        assert_eq!(mode(&dir.join("file")), 0o600);
    }
}
