//! The calls that only Linux has.

use std::io::IoSliceMut;
use std::num::NonZeroU64;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::path::Path;
use std::{fs, io, ptr};

use rustix::fs::{Advice, FallocateFlags, OFlags, SeekFrom};
use rustix::io::{ReadWriteFlags, retry_on_intr};
use rustix::time::ClockId;

pub(crate) const DIRECT_FLAG: Option<i32> = Some(OFlags::DIRECT.bits().cast_signed());
pub(crate) const UPTIME_CLOCK: ClockId = ClockId::Boottime;

pub(crate) fn disable_read_ahead(file: &fs::File) {
    // It is only advice.
    let _ = rustix::fs::fadvise(file, 0, None, Advice::Random);
}

/// Whether the page cache has all these bytes. It says no before Linux 6.5, and where the call is forbidden.
pub(crate) fn is_cached(file: BorrowedFd<'_>, offset: u64, len: usize) -> bool {
    /// Its number is the same on every architecture that Tidemark runs on.
    const CACHESTAT: libc::c_long = 451;
    let (range, mut pages) = ([offset, len as u64], [0_u64; 5]);
    #[expect(unsafe_code, reason = "rustix does not wrap this system call")]
    // SAFETY: The two arrays have the layouts of `cachestat_range` and `cachestat`, and outlive the call.
    let (status, page_bytes) = unsafe {
        let status = libc::syscall(CACHESTAT, file.as_raw_fd(), &range, &mut pages, 0);
        (status, libc::sysconf(libc::_SC_PAGESIZE) as u64)
    };
    status == 0 && pages[0] >= (offset % page_bytes + len as u64).div_ceil(page_bytes)
}

/// Whether it has filled `buf` without waiting. FUSE and tmpfs never do.
pub(crate) fn read_at_once(file: BorrowedFd<'_>, offset: u64, buf: &mut [u8]) -> bool {
    let len = buf.len();
    rustix::io::preadv2(file, &mut [IoSliceMut::new(buf)], offset, ReadWriteFlags::NOWAIT)
        == Ok(len)
}

pub(crate) fn start_read(file: BorrowedFd<'_>, offset: u64, len: usize) {
    // It is only advice.
    let _ = rustix::fs::fadvise(file, offset, NonZeroU64::new(len as u64), Advice::WillNeed);
}

pub(crate) fn evict_from(file: &fs::File, offset: u64) -> io::Result<()> {
    Ok(rustix::fs::fadvise(file, offset, None, Advice::DontNeed)?)
}

/// An error in writing the bytes is kept for the next sync, since this does not wait for them.
pub(crate) fn start_writeback(file: &fs::File, offset: u64) {
    let (fd, offset) = (file.as_raw_fd(), offset.cast_signed());
    #[expect(unsafe_code, reason = "rustix does not wrap this system call")]
    // SAFETY: The call takes no pointer, and `file` keeps the descriptor open.
    let _refusal = unsafe { libc::sync_file_range(fd, offset, 0, libc::SYNC_FILE_RANGE_WRITE) };
}

pub(crate) fn await_writeback(file: &fs::File) -> io::Result<()> {
    let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE;
    #[expect(unsafe_code, reason = "rustix does not wrap this system call")]
    // SAFETY: The call takes no pointer, and `file` keeps the descriptor open.
    if unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, flags) } == 0 {
        return Ok(());
    }
    let error = io::Error::last_os_error();
    // A sandbox may lack the call, or forbid it.
    if matches!(error.raw_os_error(), Some(libc::ENOSYS | libc::EPERM)) {
        Ok(())
    } else {
        Err(error)
    }
}

/// A mapping of a file's first bytes, which is never read or written. It exists because `msync` is Linux's only system
/// call for an `fdatasync` of a range.
#[derive(Debug)]
pub(crate) struct MappedPrefix {
    address: usize,
    len: usize,
}

#[expect(unsafe_code, reason = "rustix has no safe form of these system calls")]
impl MappedPrefix {
    /// It fails on a file system without shared mappings, and for a descriptor that cannot write, whose `msync` would
    /// do nothing.
    pub fn new(file: &fs::File, len: usize) -> Option<Self> {
        let (access, fd) = (libc::PROT_READ | libc::PROT_WRITE, file.as_raw_fd());
        // SAFETY: The kernel chooses an address that nothing uses, and no reference to that memory is ever made.
        let address = unsafe { libc::mmap(ptr::null_mut(), len, access, libc::MAP_SHARED, fd, 0) };
        (address != libc::MAP_FAILED).then(|| Self { address: address.expose_provenance(), len })
    }

    /// Returns `None` if it does not cover so many bytes.
    pub fn sync(&self, len: usize) -> Option<io::Result<()>> {
        let address = ptr::with_exposed_provenance_mut(self.address);
        // SAFETY: The range lies within our own mapping.
        let status = (len <= self.len).then(|| unsafe { libc::msync(address, len, libc::MS_SYNC) });
        Some(if status? == 0 { Ok(()) } else { Err(io::Error::last_os_error()) })
    }
}

#[expect(unsafe_code, reason = "rustix has no safe form of this system call")]
impl Drop for MappedPrefix {
    fn drop(&mut self) {
        // SAFETY: This is our own mapping, and nothing refers to it.
        unsafe { libc::munmap(ptr::with_exposed_provenance_mut(self.address), self.len) };
    }
}

pub(crate) fn allocate(file: &fs::File, len: u64) -> io::Result<()> {
    Ok(retry_on_intr(|| rustix::fs::fallocate(file, FallocateFlags::empty(), 0, len))?)
}

/// Blocks that are allocated and were never written count as a hole, unless they are cached.
pub(crate) fn first_hole(file: &fs::File) -> Option<u64> {
    rustix::fs::seek(file, SeekFrom::Hole(0)).ok()
}

pub(crate) fn free_bytes(file: &fs::File) -> Option<u64> {
    let disk = rustix::fs::fstatvfs(file).ok().filter(|disk| disk.f_blocks > 0)?;
    Some(disk.f_bavail.saturating_mul(disk.f_frsize))
}

pub(crate) fn boot_uuid() -> Option<String> {
    fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()
}

/// Whether `path` is on tmpfs or ramfs, if it can be examined.
pub(crate) fn is_in_memory(path: &Path) -> Option<bool> {
    const TMPFS_MAGIC: u32 = 0x0102_1994;
    const RAMFS_MAGIC: u32 = 0x8584_58f6;
    Some(matches!(rustix::fs::statfs(path).ok()?.f_type as u32, TMPFS_MAGIC | RAMFS_MAGIC))
}
