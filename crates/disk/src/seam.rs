//! The file system interface. All file I/O goes through these traits, so that tests can replace the
//! real disk with one that fails.
//!
//! Nothing is durable until it is synced: a file's bytes and length by [`File::sync`], and its name
//! by [`Disk::sync_dir`] on the directory that holds it.

use std::fmt::Debug;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

/// How to open a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OpenMode {
    /// Read an existing file.
    Read,
    /// Read and write an existing file.
    Write,
    /// Read and write a file, which is created if it is missing and never truncated.
    Create,
    /// As `Read`, past the page cache where the file system can. Offsets, lengths and addresses
    /// must be multiples of [`BLOCK`](crate::BLOCK).
    ReadDirect,
    /// As `Write`, with the rules of `ReadDirect`. Writes still need a sync.
    WriteDirect,
}

/// What is known of a file or directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stat {
    /// Whether it is a directory.
    pub is_dir: bool,
    /// Its length in bytes.
    pub len: u64,
    /// Its inode number.
    pub inode: u64,
    /// When it was created, in nanoseconds since 1970, if the file system says.
    pub birth_ns: Option<u64>,
    /// How many names it has.
    pub links: u32,
}

/// An exclusive lock, released when it is dropped or its process dies.
pub trait Lock: Debug + Send + Sync {}

/// An open file.
pub trait File: Debug + Send + Sync {
    /// Fills `buf` from `offset`, and returns how much it read: less only at the end of the file.
    fn read_at(&self, offset: u64, buf: &mut [u8]) -> io::Result<usize>;
    /// Writes all of `bytes` at `offset`. After an error, any part of them may have been written.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Makes the file's bytes and length durable. After an error the page cache may hold bytes
    /// that will never reach the disk, even if a later sync succeeds.
    #[track_caller]
    fn sync(&self) -> io::Result<()>;
    /// Also makes the rest of the file's metadata durable, such as the number of its names. This
    /// is `fsync`, where [`Self::sync`] is `fdatasync`.
    #[track_caller]
    fn sync_all(&self) -> io::Result<()> {
        self.sync()
    }
    /// Makes the first `len` bytes durable, and need not wait for the others. An error is that of a failed
    /// [`sync`](Self::sync), and may concern any of the file's bytes.
    #[track_caller]
    fn sync_prefix(&self, _len: usize) -> io::Result<()> {
        self.sync()
    }
    /// Truncates the file, or extends it with a hole.
    fn set_len(&self, len: u64) -> io::Result<()>;
    /// Extends the file to at least `len` bytes, and reserves the space for all of them. The new
    /// bytes read as zeroes. After an error, the file may have been extended by any part of them.
    ///
    /// It fails with [`io::ErrorKind::Unsupported`] where space cannot be reserved.
    fn allocate(&self, _len: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
    /// How much of the file has been written, as opposed to only allocated. It is an estimate, on
    /// which nothing but speed may depend.
    fn written_len(&self) -> io::Result<u64> {
        Ok(self.stat()?.len)
    }
    /// The free space on the file's file system, if that is known.
    fn free_bytes(&self) -> Option<u64> {
        None
    }
    /// Describes the file, even if it has no name any more.
    fn stat(&self) -> io::Result<Stat>;
    /// Starts to write the bytes from `offset` on to the disk, and does not wait for that. It makes
    /// nothing durable. It is only advice, and does nothing unless it is overridden.
    fn start_writeback(&self, _offset: u64) {}
    /// Waits for the writes to the disk that have been started. It makes nothing durable, and does nothing unless it
    /// is overridden. Treat an error as a failed sync, because the next sync may not report it again.
    fn await_writeback(&self) -> io::Result<()> {
        Ok(())
    }
    /// Drops the file's clean pages from the page cache.
    fn evict(&self) -> io::Result<()>;
    /// Drops those from `offset` on. It is only advice, and does nothing unless it is overridden.
    fn evict_from(&self, _offset: u64) -> io::Result<()> {
        Ok(())
    }
}

/// A file system. It also supplies random numbers, the boot id and the uptime, so that a simulation
/// controls everything that is not deterministic.
pub trait Disk: Debug + Send + Sync {
    /// Opens a file.
    fn open(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>>;
    /// Describes a file or directory.
    fn stat(&self, path: &Path) -> io::Result<Stat>;
    /// The names in a directory, sorted.
    fn list(&self, dir: &Path) -> io::Result<Vec<String>>;
    /// Creates a directory whose parent exists.
    fn create_dir(&self, path: &Path) -> io::Result<()>;
    /// Removes an empty directory.
    fn remove_dir(&self, path: &Path) -> io::Result<()>;
    /// Removes one name of a file. Open handles keep working.
    fn remove_file(&self, path: &Path) -> io::Result<()>;
    /// Renames a file or directory atomically, replacing a file or an empty directory at `to`.
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()>;
    /// Gives the file at `from` a second name.
    fn hard_link(&self, from: &Path, to: &Path) -> io::Result<()>;
    /// Makes the names in a directory durable.
    #[track_caller]
    fn sync_dir(&self, dir: &Path) -> io::Result<()>;
    /// Locks a directory, or fails with [`io::ErrorKind::WouldBlock`]. Until the lock ends, paths in `dir` must lead into
    /// that same directory, even if a volume is mounted over it.
    fn lock(&self, dir: &Path) -> io::Result<Box<dyn Lock>>;
    /// A number that nobody can predict.
    fn nonce(&self) -> u64;
    /// A number that changes when the machine restarts, or 0 if the machine does not say.
    fn boot_id(&self) -> u64;

    /// Whether `path` is on a file system that lives in memory alone, or will be once it is created.
    fn is_in_memory(&self, path: &Path) -> bool {
        let path = Path::new(".").join(path);
        path.ancestors().find_map(crate::platform::is_in_memory).unwrap_or(false)
    }

    /// The time since the machine started, including any for which it was suspended. It must not wait for the disk.
    fn uptime(&self) -> Duration {
        let now = rustix::time::clock_gettime(crate::platform::UPTIME_CLOCK);
        now.try_into().expect("an uptime is not negative")
    }

    /// Creates a directory and its missing parents, syncing none of them.
    fn create_dir_all(&self, path: &Path) -> io::Result<()> {
        if path.as_os_str().is_empty() || self.stat(path).is_ok_and(|stat| stat.is_dir) {
            return Ok(());
        }
        if let Some(parent) = path.parent() {
            self.create_dir_all(parent)?;
        }
        match self.create_dir(path) {
            Err(_) if self.stat(path).is_ok_and(|stat| stat.is_dir) => Ok(()),
            created => created,
        }
    }

    /// Removes a file, or a directory with all that it holds. A missing one is no error.
    fn remove_all(&self, path: &Path) -> io::Result<()> {
        match self.stat(path) {
            Ok(stat) if stat.is_dir => {
                for name in self.list(path)? {
                    self.remove_all(&path.join(name))?;
                }
                self.remove_dir(path)
            }
            Ok(_) => self.remove_file(path),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Reads a whole file.
    fn read(&self, path: &Path) -> io::Result<Vec<u8>> {
        let file = self.open(path, OpenMode::Read)?;
        let mut bytes = vec![0; file.stat()?.len as usize];
        let len = file.read_at(0, &mut bytes)?;
        bytes.truncate(len);
        Ok(bytes)
    }
}
