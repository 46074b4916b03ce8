//! RocksDB's cache of blocks, which favours filters and indexes.
//!
//! At 2 TB a node reads 100 MB of rows a second that it never reads again, and each piece of a filter only every few
//! seconds. RocksDB's C API protects only half of a cache from such rows.
#![expect(unsafe_code, reason = "it calls cache.cc")]

use std::sync::Arc;

use parking_lot::Mutex;
use rust_librocksdb_sys as ffi;
use rust_rocksdb::{AsRawPtr, Options};

/// Filters, indexes and blocks that were read twice may take this share, before any of them makes way for another block.
const FAVOURED_SHARE: f64 = 0.95;

unsafe extern "C" {
    fn tidemark_new_cache(bytes: usize, favoured_share: f64) -> *mut ffi::rocksdb_cache_t;
    fn tidemark_set_cache(options: *mut ffi::rocksdb_options_t, cache: *const ffi::rocksdb_cache_t);
}

/// Clones share one cache.
#[derive(Clone)]
pub(crate) struct Cache(Arc<Handle>);

struct Handle(*mut ffi::rocksdb_cache_t, Mutex<Room>);

/// The cache's size, and how much of that it has lent.
struct Room {
    bytes: usize,
    lent_bytes: usize,
}

/// Memory that the cache does without until this is dropped.
pub(super) struct Loan {
    cache: Cache,
    bytes: usize,
}

impl Loan {
    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.cache.change_room(|room| room.lent_bytes -= self.bytes);
    }
}

impl Room {
    /// Scans need the rest.
    fn lendable_bytes(&self) -> usize {
        self.bytes / 16 * 15
    }
}

// SAFETY: RocksDB's caches may be used by any number of threads.
unsafe impl Send for Handle {}
// SAFETY: likewise.
unsafe impl Sync for Handle {}

impl Drop for Handle {
    fn drop(&mut self) {
        // SAFETY: it came from `new`. Options and databases have their own references to the cache.
        unsafe { ffi::rocksdb_cache_destroy(self.0) }
    }
}

impl Cache {
    pub fn new(bytes: usize) -> Self {
        // SAFETY: it takes no pointer.
        let cache = unsafe { tidemark_new_cache(bytes, FAVOURED_SHARE) };
        Self(Arc::new(Handle(cache, Room { bytes, lent_bytes: 0 }.into())))
    }

    /// Call this once `options` have their block-based tables.
    pub(super) fn add_to(&self, options: &mut Options) {
        // SAFETY: the options are borrowed mutably, and no database uses their table factory yet.
        unsafe { tidemark_set_cache(options.as_raw_ptr(), self.0.0) }
    }

    /// Frees at once what no longer fits, unless that is lent.
    pub fn set_capacity(&self, bytes: usize) {
        self.change_room(|room| room.bytes = bytes);
    }

    fn change_room<T>(&self, change: impl FnOnce(&mut Room) -> T) -> T {
        let mut room = self.0.1.lock();
        let outcome = change(&mut room);
        let own_bytes = room.bytes - room.lent_bytes.min(room.lendable_bytes());
        // SAFETY: the handle is alive.
        unsafe { ffi::rocksdb_cache_set_capacity(self.0.0, own_bytes) };
        outcome
    }

    pub fn capacity(&self) -> usize {
        self.0.1.lock().bytes
    }

    /// Makes room for `bytes` elsewhere, if it can spare them.
    pub(super) fn lend(&self, bytes: usize) -> Option<Loan> {
        self.change_room(|room| {
            let fits = room.lent_bytes + bytes <= room.lendable_bytes();
            fits.then(|| room.lent_bytes += bytes)
        })?;
        Some(Loan { cache: self.clone(), bytes })
    }

    /// How much more it can lend. That is negative if it has shrunk since its loans.
    pub fn spare_bytes(&self) -> isize {
        let room = self.0.1.lock();
        room.lendable_bytes().cast_signed() - room.lent_bytes.cast_signed()
    }

    /// The memory that it takes or has lent.
    pub fn get_usage(&self) -> usize {
        // SAFETY: the handle is alive.
        (unsafe { ffi::rocksdb_cache_get_usage(self.0.0) }) + self.0.1.lock().lent_bytes
    }
}
