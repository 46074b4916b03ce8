//! Makes RocksDB's reads of tables obey [`tidemark_disk::without_waiting`].
//!
//! RocksDB itself can only keep to its own cache. It can neither take a block from the page cache alone, nor begin a read
//! and return.
#![expect(unsafe_code, reason = "it calls unwaiting.cc")]

use std::ffi::c_int;
use std::os::fd::BorrowedFd;

use rust_librocksdb_sys::rocksdb_options_t;
use rust_rocksdb::{AsRawPtr, Options};

#[repr(C)]
struct Hooks {
    may_wait: extern "C" fn() -> bool,
    must_not_wait: extern "C" fn() -> bool,
    read_cached: unsafe extern "C" fn(fd: c_int, offset: u64, buffer: *mut u8, len: usize) -> bool,
}

unsafe extern "C" {
    fn tidemark_set_read_hooks(options: *mut rocksdb_options_t, hooks: Hooks);
}

/// This replaces the environment of `options` by one that shares the default one's threads.
pub(super) fn add_to(options: &mut Options) {
    extern "C" fn may_wait() -> bool {
        tidemark_disk::may_wait().is_ok()
    }
    extern "C" fn must_not_wait() -> bool {
        tidemark_disk::on_miss().is_some()
    }
    unsafe extern "C" fn read_cached(fd: c_int, offset: u64, buffer: *mut u8, len: usize) -> bool {
        // SAFETY: RocksDB keeps the file open during the read, and has lent it `len` bytes, which are now initialized.
        let (file, buffer) = unsafe {
            buffer.write_bytes(0, len);
            (BorrowedFd::borrow_raw(fd), std::slice::from_raw_parts_mut(buffer, len))
        };
        tidemark_disk::read_cached(file, offset, buffer).is_ok()
    }

    let hooks = Hooks { may_wait, must_not_wait, read_cached };
    // SAFETY: the options are borrowed mutably.
    unsafe { tidemark_set_read_hooks(options.as_raw_ptr(), hooks) }
}
