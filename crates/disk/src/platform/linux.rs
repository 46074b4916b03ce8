//! The calls that only Linux has.

use std::{fs, io};

use rustix::fs::{Advice, OFlags};

pub(crate) const DIRECT_FLAG: Option<i32> = Some(OFlags::DIRECT.bits().cast_signed());

pub(crate) fn disable_read_ahead(file: &fs::File) {
    // It is only advice.
    let _ = rustix::fs::fadvise(file, 0, None, Advice::Random);
}

pub(crate) fn evict_from(file: &fs::File, offset: u64) -> io::Result<()> {
    Ok(rustix::fs::fadvise(file, offset, None, Advice::DontNeed)?)
}

pub(crate) fn boot_uuid() -> Option<String> {
    fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()
}
