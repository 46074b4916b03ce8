//! The seam on a [`FaultDisk`]: what a process sees of it.

use std::collections::BTreeMap;
use std::io;
use std::panic::Location;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::MutexGuard;
use rustix::io::Errno;

use super::content::Content;
use super::tree::Body;
use super::{Fault, FaultDisk, State, broken};
use crate::{BLOCK, Disk, File, Lock, OpenMode, Stat};

#[derive(Debug)]
struct Handle {
    disk: FaultDisk,
    process: u64,
    inode: u64,
    path: PathBuf,
    mode: OpenMode,
}

#[derive(Debug)]
struct DirLock {
    disk: FaultDisk,
    process: u64,
    inode: u64,
}

impl FaultDisk {
    fn looking(&self) -> io::Result<MutexGuard<'_, State>> {
        let state = self.0.lock();
        state.alive()?;
        Ok(state)
    }

    fn changing(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.0.lock();
        state.begin_change()?;
        state.inject(Fault::Write)?;
        Ok(state)
    }
}

impl Disk for FaultDisk {
    fn open(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>> {
        let mut state = self.looking()?;
        state.take_descriptor()?;
        let inode = match state.tree.find(path) {
            Err(error) if mode == OpenMode::Create && error.kind() == io::ErrorKind::NotFound => {
                state.begin_change()?;
                state.inject(Fault::Write)?;
                state.tree.create(path, Body::File(Content::default()))?
            }
            found => found?,
        };
        state.tree.content(inode)?;
        state.tree.inode(inode).handles += 1;
        let (disk, path) = (self.clone(), path.to_owned());
        Ok(Arc::new(Handle { disk, process: state.process, inode, path, mode }))
    }

    fn stat(&self, path: &Path) -> io::Result<Stat> {
        let tree = &self.looking()?.tree;
        Ok(tree.stat(tree.find(path)?))
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        let state = self.looking()?;
        state.take_descriptor()?;
        Ok(state.tree.names(state.tree.find(dir)?)?.keys().cloned().collect())
    }

    fn create_dir(&self, path: &Path) -> io::Result<()> {
        self.changing()?.tree.create(path, Body::Dir(BTreeMap::new())).map(drop)
    }

    fn remove_dir(&self, path: &Path) -> io::Result<()> {
        self.changing()?.tree.remove(path, true)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.changing()?.tree.remove(path, false)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.changing()?.tree.rename(from, to)
    }

    fn hard_link(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.changing()?.tree.link(from, to)
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        let mut state = self.0.lock();
        state.take_descriptor()?;
        state.begin_change()?;
        let inode = state.tree.find(dir)?;
        state.inject(Fault::Sync)?;
        if state.keeps_sync(Location::caller(), dir) {
            state.tree.sync_where(|dir| dir == inode);
        }
        Ok(())
    }

    fn lock(&self, dir: &Path) -> io::Result<Box<dyn Lock>> {
        let mut state = self.looking()?;
        let inode = state.tree.find(dir)?;
        if !state.locked.insert(inode) {
            return Err(Errno::WOULDBLOCK.into());
        }
        Ok(Box::new(DirLock { disk: self.clone(), process: state.process, inode }))
    }

    fn nonce(&self) -> u64 {
        self.0.lock().rng.u64(..)
    }

    fn boot_id(&self) -> u64 {
        self.0.lock().boot.unwrap_or(0)
    }

    fn is_in_memory(&self, path: &Path) -> bool {
        let tree = &self.0.lock().tree;
        let existing = path.ancestors().find_map(|path| tree.find(path).ok());
        existing.is_some_and(|number| tree.inodes[&number].volatile)
    }

    fn uptime(&self) -> Duration {
        *self.1.lock()
    }
}

impl Handle {
    fn looking(&self) -> io::Result<MutexGuard<'_, State>> {
        let state = self.disk.looking()?;
        if state.process == self.process { Ok(state) } else { Err(broken()) }
    }

    fn changing(&self) -> io::Result<MutexGuard<'_, State>> {
        if matches!(self.mode, OpenMode::Read | OpenMode::ReadDirect) {
            return Err(Errno::BADF.into());
        }
        let mut state = self.looking()?;
        state.begin_change()?;
        Ok(state)
    }

    #[track_caller]
    fn sync_with(&self, sync: impl FnOnce(&mut Content)) -> io::Result<()> {
        while self.looking()?.hanging_dir.as_ref().is_some_and(|dir| self.path.starts_with(dir)) {
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
        let state = &mut *self.looking()?;
        state.begin_change()?;
        if let Err(error) = state.inject(Fault::Sync) {
            state.tree.content(self.inode)?.fail_sync(&mut state.rng);
            return Err(error);
        }
        if state.keeps_sync(Location::caller(), &self.path) {
            sync(state.tree.content(self.inode)?);
        }
        Ok(())
    }

    fn is_direct(&self) -> bool {
        matches!(self.mode, OpenMode::ReadDirect | OpenMode::WriteDirect)
    }

    fn check_alignment(&self, offset: u64, buf: &[u8]) -> io::Result<()> {
        let bits = offset as usize | buf.len() | buf.as_ptr().addr();
        if self.is_direct() && !bits.is_multiple_of(BLOCK) {
            return Err(Errno::INVAL.into());
        }
        Ok(())
    }
}

impl File for Handle {
    fn read_at(&self, offset: u64, buf: &mut [u8]) -> io::Result<usize> {
        self.check_alignment(offset, buf)?;
        let mut state = self.looking()?;
        state.reads += 1;
        state.inject(Fault::Read)?;
        let content = state.tree.content(self.inode)?;
        if !content.is_readable(offset, buf.len()) {
            return Err(broken());
        }
        Ok(content.read(offset, buf, self.is_direct()))
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.check_alignment(offset, bytes)?;
        let mut state = self.changing()?;
        state.reserve(self.inode, offset.checked_add(bytes.len() as u64).ok_or(Errno::FBIG)?)?;
        let outcome = state.inject(Fault::Write);
        let len = if outcome.is_ok() { bytes.len() } else { state.rng.usize(..=bytes.len()) };
        state.tree.content(self.inode)?.write(offset, &bytes[..len]);
        outcome
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_with(Content::sync)
    }

    fn sync_prefix(&self, len: usize) -> io::Result<()> {
        self.sync_with(|content| content.sync_prefix(len as u64))
    }

    fn set_len(&self, len: u64) -> io::Result<()> {
        let mut state = self.changing()?;
        state.inject(Fault::Write)?;
        state.reserve(self.inode, len)?;
        state.tree.content(self.inode)?.set_len(len);
        Ok(())
    }

    fn allocate(&self, len: u64) -> io::Result<()> {
        // A hole counts towards this disk's capacity, so extending a file reserves its space.
        self.set_len(len.max(self.stat()?.len))
    }

    fn written_len(&self) -> io::Result<u64> {
        Ok(self.looking()?.tree.content(self.inode)?.written_len())
    }

    fn free_bytes(&self) -> Option<u64> {
        let state = self.looking().ok()?;
        state.capacity_bytes.map(|capacity| capacity.saturating_sub(state.tree.used_bytes()))
    }

    fn stat(&self) -> io::Result<Stat> {
        Ok(self.looking()?.tree.stat(self.inode))
    }

    fn evict(&self) -> io::Result<()> {
        self.looking()?.tree.content(self.inode)?.evict();
        Ok(())
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        let mut state = self.disk.0.lock();
        if state.process == self.process {
            state.tree.inode(self.inode).handles -= 1;
            state.tree.collect(self.inode);
        }
    }
}

impl Lock for DirLock {}

impl Drop for DirLock {
    fn drop(&mut self) {
        let mut state = self.disk.0.lock();
        if state.process == self.process {
            state.locked.remove(&self.inode);
        }
    }
}
