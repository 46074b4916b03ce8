//! The calls that only Linux has.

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
