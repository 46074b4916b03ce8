//! The calls that only Linux has.

use std::os::fd::AsRawFd;
use std::path::Path;
use std::{fs, io};

use rustix::fs::{Advice, FallocateFlags, OFlags, SeekFrom};
use rustix::io::retry_on_intr;
use rustix::time::ClockId;

pub(crate) const DIRECT_FLAG: Option<i32> = Some(OFlags::DIRECT.bits().cast_signed());
pub(crate) const UPTIME_CLOCK: ClockId = ClockId::Boottime;

pub(crate) fn disable_read_ahead(file: &fs::File) {
    // It is only advice.
    let _ = rustix::fs::fadvise(file, 0, None, Advice::Random);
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
