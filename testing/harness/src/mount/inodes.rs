//! The inodes that the kernel knows of. Their numbers are the disk's own, so they outlast a reboot.

use std::collections::HashMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use fuser::{FileAttr, FileType, INodeNo};
use parking_lot::Mutex;
use rustix::io::Errno;
use tidemark_disk::{Disk, FaultDisk, File, OpenMode, Stat};

/// A directory is reached by its path. A file is held open, since it may have many names or none.
#[derive(Clone)]
pub(super) struct Inode {
    pub(super) path: Arc<Path>,
    file: Option<Arc<dyn File>>,
    lookups: u64,
}

impl Inode {
    pub(super) fn file(&self) -> io::Result<&dyn File> {
        self.file.as_deref().ok_or_else(|| Errno::ISDIR.into())
    }
}

pub(super) struct Inodes {
    disk: FaultDisk,
    known: Mutex<HashMap<INodeNo, Inode>>,
}

impl Inodes {
    pub(super) fn new(disk: FaultDisk) -> Self {
        let root = Inode { path: Path::new("/").into(), file: None, lookups: 1 };
        Self { disk, known: Mutex::new([(INodeNo::ROOT, root)].into()) }
    }

    pub(super) fn get(&self, number: INodeNo) -> io::Result<Inode> {
        self.known.lock().get(&number).cloned().ok_or_else(|| Errno::STALE.into())
    }

    /// Counts one more reference by the kernel to whatever is at `path`.
    pub(super) fn look_up(&self, path: PathBuf) -> io::Result<FileAttr> {
        let stat = self.disk.stat(&path)?;
        let file = (!stat.is_dir).then(|| self.disk.open(&path, OpenMode::Write)).transpose()?;
        let mut known = self.known.lock();
        let inode = Inode { path: path.into(), file, lookups: 0 };
        known.entry(INodeNo(stat.inode)).or_insert(inode).lookups += 1;
        Ok(attributes(stat))
    }

    pub(super) fn forget(&self, number: INodeNo, lookups: u64) {
        let mut known = self.known.lock();
        if let Some(inode) = known.get_mut(&number) {
            inode.lookups = inode.lookups.saturating_sub(lookups);
            if inode.lookups == 0 {
                known.remove(&number);
            }
        }
    }

    pub(super) fn attributes(&self, number: INodeNo) -> io::Result<FileAttr> {
        let inode = self.get(number)?;
        inode.file.map_or_else(|| self.disk.stat(&inode.path), |file| file.stat()).map(attributes)
    }

    /// Gives a file another name. The name that we remember may be gone while another is left.
    pub(super) fn link(&self, number: INodeNo, to: &Path) -> io::Result<()> {
        let remembered = self.get(number)?.path.to_path_buf();
        let mut candidates = vec![PathBuf::from("/"), remembered];
        while let Some(path) = candidates.pop() {
            match self.disk.stat(&path) {
                Ok(stat) if stat.inode == number.0 => return self.disk.hard_link(&path, to),
                Ok(stat) if stat.is_dir => {
                    let names = self.disk.list(&path).unwrap_or_default();
                    candidates.extend(names.into_iter().map(|name| path.join(name)));
                }
                _ => {}
            }
        }
        Err(Errno::NOENT.into())
    }

    pub(super) fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        let mut known = self.known.lock();
        self.disk.rename(from, to)?;
        for inode in known.values_mut() {
            if let Ok(rest) = inode.path.strip_prefix(from) {
                inode.path = to.components().chain(rest.components()).collect::<PathBuf>().into();
            }
        }
        Ok(())
    }
}

fn attributes(stat: Stat) -> FileAttr {
    let born = UNIX_EPOCH + Duration::from_nanos(stat.birth_ns.unwrap_or(0));
    FileAttr {
        ino: INodeNo(stat.inode),
        size: stat.len,
        blocks: stat.len.div_ceil(512),
        atime: born,
        mtime: born,
        ctime: born,
        crtime: born,
        kind: if stat.is_dir { FileType::Directory } else { FileType::RegularFile },
        perm: if stat.is_dir { 0o700 } else { 0o600 },
        nlink: stat.links,
        uid: rustix::process::getuid().as_raw(),
        gid: rustix::process::getgid().as_raw(),
        rdev: 0,
        blksize: 4096,
        flags: 0,
    }
}
