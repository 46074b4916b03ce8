//! What macOS does in place of Linux's calls. **This has never been compiled for macOS, or run on it.**
//!
//! There is no direct I/O, and nothing is evicted from the page
//! cache. So after a failed fsync, restart the machine before opening the log again: the cache may
//! hold entries that the disk does not.

use std::os::fd::BorrowedFd;
use std::path::Path;
use std::process::Command;
use std::sync::OnceLock;
use std::{fs, io};

use rustix::time::ClockId;

pub(crate) const DIRECT_FLAG: Option<i32> = None;
/// Unlike on Linux, this clock runs on while the machine sleeps.
pub(crate) const UPTIME_CLOCK: ClockId = ClockId::Monotonic;

pub(crate) fn disable_read_ahead(_file: &fs::File) {}

pub(crate) fn is_cached(_file: BorrowedFd<'_>, _offset: u64, _len: usize) -> bool {
    false
}

pub(crate) fn read_at_once(_file: BorrowedFd<'_>, _offset: u64, _buf: &mut [u8]) -> bool {
    false
}

pub(crate) fn start_read(_file: BorrowedFd<'_>, _offset: u64, _len: usize) {}

#[expect(clippy::unnecessary_wraps, reason = "it can fail on Linux")]
pub(crate) fn evict_from(_file: &fs::File, _offset: u64) -> io::Result<()> {
    Ok(())
}

pub(crate) fn start_writeback(_file: &fs::File, _offset: u64) {}

pub(crate) fn await_writeback(_file: &fs::File) -> io::Result<()> {
    Ok(())
}

/// There is none, because `msync` does not empty the drive's cache here.
#[derive(Debug)]
pub(crate) enum MappedPrefix {}

impl MappedPrefix {
    pub fn new(_file: &fs::File, _len: usize) -> Option<Self> {
        None
    }

    pub fn sync(&self, _len: usize) -> Option<io::Result<()>> {
        match *self {}
    }
}

pub(crate) fn allocate(_file: &fs::File, _len: u64) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

pub(crate) fn first_hole(_file: &fs::File) -> Option<u64> {
    None
}

pub(crate) fn free_bytes(_file: &fs::File) -> Option<u64> {
    None
}

/// It is asked for only once, because that starts a process.
pub(crate) fn boot_uuid() -> Option<String> {
    static UUID: OnceLock<Option<String>> = OnceLock::new();
    let ask = || {
        let output = Command::new("/usr/sbin/sysctl").args(["-n", "kern.bootsessionuuid"]).output();
        String::from_utf8(output.ok()?.stdout).ok()
    };
    UUID.get_or_init(ask).clone()
}

/// Whether `path` is on tmpfs, if it can be examined.
pub(crate) fn is_in_memory(path: &Path) -> Option<bool> {
    let name = rustix::fs::statfs(path).ok()?.f_fstypename;
    Some(name.map(i8::cast_unsigned).starts_with(b"tmpfs\0"))
}
