//! Lets a thread try reads that must not wait for the disk.
//!
//! The mode belongs to the thread and not to a call, because it has to pass through RocksDB, which knows nothing of it.
//! A miss is remembered, so code in between may swallow the error, and its result is still discarded.

use std::cell::Cell;
use std::io;
use std::os::fd::BorrowedFd;

use crate::platform;

/// What a read that must not wait does about bytes that are not in memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OnMiss {
    /// Nothing. So even a disk that hangs cannot hold the thread up.
    GiveUp,
    /// It has the kernel begin to read them. One thread can so have many reads in flight, and wait once for all.
    /// This blocks only while the disk's queue is full.
    StartRead,
}

thread_local! {
    static ON_MISS: Cell<Option<OnMiss>> = const { Cell::new(None) };
    static HAS_MISSED: Cell<bool> = const { Cell::new(false) };
}

/// Runs `reads`, and returns their result unless one of them would have waited for the disk. Meanwhile
/// [`RealDisk`](crate::RealDisk) opens no file, and reads only from the page cache.
pub fn without_waiting<T>(on_miss: OnMiss, reads: impl FnOnce() -> T) -> Option<T> {
    struct Outer(Option<OnMiss>, bool);
    impl Drop for Outer {
        fn drop(&mut self) {
            ON_MISS.set(self.0);
            HAS_MISSED.set(self.0.is_some() && (self.1 || HAS_MISSED.get()));
        }
    }
    let _outer = Outer(ON_MISS.replace(Some(on_miss)), HAS_MISSED.replace(false));
    Some(reads()).filter(|_| !HAS_MISSED.get())
}

/// What this thread does about a miss, if it is inside [`without_waiting`].
pub fn on_miss() -> Option<OnMiss> {
    ON_MISS.get()
}

/// Call this before anything that may wait. Inside [`without_waiting`] it fails, and counts as a miss.
pub fn may_wait() -> io::Result<()> {
    if on_miss().is_none() {
        return Ok(());
    }
    HAS_MISSED.set(true);
    Err(io::ErrorKind::WouldBlock.into())
}

/// Fills all of `buf` from the page cache, or else counts as a miss. Call it only inside [`without_waiting`].
pub fn read_cached(file: BorrowedFd<'_>, offset: u64, buf: &mut [u8]) -> io::Result<()> {
    let on_miss = on_miss().expect("the thread must not wait");
    // Even a read that does not wait may ask the disk for what it lacks.
    let may_try = on_miss == OnMiss::StartRead || platform::is_cached(file, offset, buf.len());
    if buf.is_empty() || (may_try && platform::read_at_once(file, offset, buf)) {
        return Ok(());
    }
    if on_miss == OnMiss::StartRead {
        platform::start_read(file, offset, buf.len());
    }
    may_wait()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Disk, OpenMode, RealDisk};

    #[test]
    fn a_swallowed_miss_discards_the_result_and_reaches_an_outer_try() {
        let inner = || without_waiting(OnMiss::GiveUp, || may_wait().is_ok());
        assert_eq!(inner(), None);
        assert_eq!(without_waiting(OnMiss::StartRead, inner), None);
        assert_eq!(without_waiting(OnMiss::GiveUp, || 7), Some(7));
        assert!(may_wait().is_ok());
    }

    #[test]
    fn no_file_is_opened_and_a_read_gives_the_right_bytes_or_misses() {
        let dir = tempfile::tempdir().unwrap();
        let (path, bytes) = (dir.path().join("file"), [[1; 4096], [2; 4096]].concat());
        let file = RealDisk.open(&path, OpenMode::Create).unwrap();
        file.write_at(0, &bytes).and_then(|()| file.sync()).unwrap();
        for on_miss in [OnMiss::GiveUp, OnMiss::StartRead] {
            assert!(without_waiting(on_miss, || RealDisk.open(&path, OpenMode::Read)).is_none());
            let read = |offset| {
                let mut buf = [0; 2];
                without_waiting(on_miss, || file.read_at(offset, &mut buf).map(|_| buf).ok())
            };
            // Some file systems cannot read without waiting at all.
            assert!(matches!(read(4095), None | Some(Some([1, 2]))));
            assert_eq!(read(8191), None, "the end of the file");
        }
        file.evict().unwrap();
        assert!(without_waiting(OnMiss::GiveUp, || file.read_at(0, &mut [0])).is_none());
    }
}
