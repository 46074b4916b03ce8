//! Turns FUSE requests into operations on a [`FaultDisk`].
//!
//! Files bypass the kernel's page cache. The disk has a cache of its own, and only that one can
//! lose power.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use fuser::{
    Errno, FallocateFlags, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, Generation,
    INodeNo, InitFlags, KernelConfig, LockOwner, Mode, OpenFlags, Owner, RenameFlags, ReplyAttr,
    ReplyCreate, ReplyData, ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyOpen, ReplyStatfs,
    ReplyStatx, ReplyWrite, Request, SecurityContext, SetAttr, StatxAttr, StatxMask, WriteFlags,
};
use parking_lot::Mutex;
use tidemark_disk::{Disk, FaultDisk};

use super::blob_events::BlobEventCounts;
use super::gate::{Access, Gate};
use super::inodes::{Inode, Inodes};

/// Every change comes through this mount, so what the kernel remembers of names stays true.
const TTL: Duration = Duration::from_hours(1);
const OPENED: FopenFlags = FopenFlags::FOPEN_DIRECT_IO.union(FopenFlags::FOPEN_NOFLUSH);

type Listing = Vec<(INodeNo, FileType, String)>;

pub(super) struct DiskFilesystem {
    disk: FaultDisk,
    gate: Arc<Gate>,
    blob_events: Arc<BlobEventCounts>,
    inodes: Inodes,
    /// An open directory is listed once, so that removing names while reading it skips none.
    listings: Mutex<HashMap<FileHandle, Listing>>,
    next_listing: AtomicU64,
}

impl DiskFilesystem {
    pub(super) fn new(disk: FaultDisk, gate: Arc<Gate>, blob_events: Arc<BlobEventCounts>) -> Self {
        let inodes = Inodes::new(disk.clone());
        Self {
            disk,
            gate,
            blob_events,
            inodes,
            listings: Mutex::default(),
            next_listing: AtomicU64::new(1),
        }
    }

    fn inode(&self, access: Access, number: INodeNo) -> io::Result<Inode> {
        self.gate.pass(access, &self.inodes.get(number)?.path)?;
        self.inodes.get(number)
    }

    fn child(&self, access: Access, parent: INodeNo, name: &OsStr) -> io::Result<PathBuf> {
        self.gate.pass(access, &self.inodes.get(parent)?.path.join(name))?;
        Ok(self.inodes.get(parent)?.path.join(name))
    }

    fn add_name(
        &self,
        parent: INodeNo,
        name: &OsStr,
        add: impl FnOnce(&PathBuf) -> io::Result<()>,
    ) -> io::Result<FileAttr> {
        let path = self.child(Access::Create, parent, name)?;
        add(&path)?;
        self.inodes.look_up(path)
    }

    fn list(&self, dir: INodeNo) -> io::Result<Listing> {
        let dir = self.inode(Access::Read, dir)?.path;
        let entries = self.disk.list(&dir)?.into_iter().filter_map(|name| {
            let stat = self.disk.stat(&dir.join(&name)).ok()?;
            let kind = if stat.is_dir { FileType::Directory } else { FileType::RegularFile };
            Some((INodeNo(stat.inode), kind, name))
        });
        Ok(entries.collect())
    }
}

/// Answers with `$ok`, or with the error's number.
macro_rules! answer {
    ($reply:ident, $result:expr, |$value:pat_param| $ok:expr) => {
        match $result {
            Ok($value) => $ok,
            Err(error) => $reply.error(Errno::from(error)),
        }
    };
}

impl Filesystem for DiskFilesystem {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        // Only etcd maps files. An older kernel refuses this, and still serves Tidemark.
        let _ = config.add_capabilities(InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP);
        Ok(())
    }

    fn lookup(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let found = self.child(Access::Read, parent, name).and_then(|at| self.inodes.look_up(at));
        answer!(reply, found, |found| reply.entry(&TTL, &found, Generation(0)));
    }

    fn forget(&self, _: &Request, number: INodeNo, lookups: u64) {
        self.inodes.forget(number, lookups);
    }

    fn getattr(&self, _: &Request, number: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        answer!(reply, self.inodes.attributes(number), |found| reply.attr(&TTL, &found));
    }

    fn statx(
        &self,
        _: &Request,
        number: INodeNo,
        _: Option<FileHandle>,
        _: StatxMask,
        reply: ReplyStatx,
    ) {
        answer!(reply, self.inodes.attributes(number), |found| {
            let mut extended = StatxAttr::from(found);
            extended.btime = Some(found.crtime);
            reply.statx(&TTL, &extended);
        });
    }

    fn setattr(
        &self,
        _: &Request,
        number: INodeNo,
        wanted: SetAttr,
        _: Option<FileHandle>,
        _: bool,
        reply: ReplyAttr,
    ) {
        let resize = |len| self.inode(Access::Write, number)?.file()?.set_len(len);
        let changed = wanted.size.map_or(Ok(()), resize);
        let changed = changed.and_then(|()| self.inodes.attributes(number));
        answer!(reply, changed, |changed| reply.attr(&TTL, &changed));
    }

    fn mkdir(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        _: Mode,
        _: Mode,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let made = self.add_name(parent, name, |path| self.disk.create_dir(path));
        answer!(reply, made, |made| reply.entry(&TTL, &made, Generation(0)));
    }

    fn create(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        _: Mode,
        _: Mode,
        _: OpenFlags,
        _: bool,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyCreate,
    ) {
        let create =
            |path: &PathBuf| self.disk.open(path, tidemark_disk::OpenMode::Create).map(drop);
        answer!(reply, self.add_name(parent, name, create), |made| {
            reply.created(&TTL, &made, Generation(0), FileHandle(0), OPENED);
        });
    }

    fn link(&self, _: &Request, number: INodeNo, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let linked = self.add_name(parent, name, |path| {
            self.inodes.link(number, path).inspect(|()| self.blob_events.note_link(path))
        });
        answer!(reply, linked, |linked| reply.entry(&TTL, &linked, Generation(0)));
    }

    fn unlink(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let path = self.child(Access::Remove, parent, name);
        answer!(reply, path.and_then(|path| self.disk.remove_file(&path)), |()| reply.ok());
    }

    fn rmdir(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let path = self.child(Access::Remove, parent, name);
        answer!(reply, path.and_then(|path| self.disk.remove_dir(&path)), |()| reply.ok());
    }

    fn rename(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        new_parent: INodeNo,
        new_name: &OsStr,
        flags: RenameFlags,
        _: Option<Owner>,
        reply: ReplyEmpty,
    ) {
        if !flags.is_empty() {
            return reply.error(Errno::EINVAL);
        }
        let renamed = self.child(Access::Rename, parent, name).and_then(|from| {
            let to = self.inodes.get(new_parent)?.path.join(new_name);
            self.inodes.rename(&from, &to).inspect(|()| self.blob_events.note_rename(&from, &to))
        });
        answer!(reply, renamed, |()| reply.ok());
    }

    fn open(&self, _: &Request, number: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        // Advice to drop cached pages does not reach us. A kernel may drop them at any time.
        let evicted = self.inode(Access::Read, number).and_then(|inode| inode.file()?.evict());
        answer!(reply, evicted, |()| reply.opened(FileHandle(0), OPENED));
    }

    fn read(
        &self,
        _: &Request,
        number: INodeNo,
        _: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let mut bytes = vec![0; size as usize];
        let inode = self.inode(Access::Read, number);
        let read = inode.and_then(|inode| inode.file()?.read_at(offset, &mut bytes));
        answer!(reply, read, |length| reply.data(&bytes[..length]));
    }

    fn write(
        &self,
        _: &Request,
        number: INodeNo,
        _: FileHandle,
        offset: u64,
        bytes: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let inode = self.inode(Access::Write, number);
        let written = inode.and_then(|inode| inode.file()?.write_at(offset, bytes));
        answer!(reply, written, |()| reply.written(bytes.len() as u32));
    }

    fn fallocate(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        _: u64,
        _: u64,
        _: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        reply.error(Errno::EOPNOTSUPP);
    }

    fn fsync(&self, _: &Request, number: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        let inode = self.inodes.get(number);
        let synced = inode.and_then(|inode| self.gate.sync(&inode.path, || inode.file()?.sync()));
        answer!(reply, synced, |()| reply.ok());
    }

    fn fsyncdir(&self, _: &Request, number: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        let sync = || self.disk.sync_dir(&self.inodes.get(number)?.path);
        let synced = self.inodes.get(number).and_then(|dir| self.gate.sync(&dir.path, sync));
        answer!(reply, synced, |()| reply.ok());
    }

    fn opendir(&self, _: &Request, number: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        answer!(reply, self.list(number), |listing| {
            let handle = FileHandle(self.next_listing.fetch_add(1, Relaxed));
            self.listings.lock().insert(handle, listing);
            reply.opened(handle, FopenFlags::empty());
        });
    }

    fn readdir(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        mut reply: ReplyDirectory,
    ) {
        let listings = self.listings.lock();
        let entries = (1..).zip(listings.get(&handle).into_iter().flatten());
        for (next, (number, kind, name)) in entries.skip(offset as usize) {
            if reply.add(*number, next, *kind, name) {
                break;
            }
        }
        reply.ok();
    }

    fn releasedir(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        reply: ReplyEmpty,
    ) {
        self.listings.lock().remove(&handle);
        reply.ok();
    }

    /// Always reports plenty of space, so that a disk which is made full gives no warning.
    fn statfs(&self, _: &Request, _: INodeNo, reply: ReplyStatfs) {
        let blocks = 1 << 28;
        reply.statfs(blocks, blocks, blocks, blocks, blocks, 4096, 255, 4096);
    }
}
