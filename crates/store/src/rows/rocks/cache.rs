//! RocksDB's cache of blocks, which favours filters and indexes.
//!
//! At 2 TB a node reads 100 MB of rows a second that it never reads again, and each piece of a filter only every few
//! seconds. RocksDB's C API protects only half of a cache from such rows.
#![expect(unsafe_code, reason = "it calls cache.cc")]

use std::sync::Arc;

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

struct Handle(*mut ffi::rocksdb_cache_t);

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
        Self(Arc::new(Handle(unsafe { tidemark_new_cache(bytes, FAVOURED_SHARE) })))
    }

    /// Call this once `options` have their block-based tables.
    pub(super) fn add_to(&self, options: &mut Options) {
        // SAFETY: the options are borrowed mutably, and no database uses their table factory yet.
        unsafe { tidemark_set_cache(options.as_raw_ptr(), self.0.0) }
    }

    /// Frees at once what no longer fits.
    pub fn set_capacity(&self, bytes: usize) {
        // SAFETY: the handle is alive.
        unsafe { ffi::rocksdb_cache_set_capacity(self.0.0, bytes) }
    }

    pub fn capacity(&self) -> usize {
        // SAFETY: the handle is alive.
        unsafe { ffi::rocksdb_cache_get_capacity(self.0.0) }
    }

    pub fn get_usage(&self) -> usize {
        // SAFETY: the handle is alive.
        unsafe { ffi::rocksdb_cache_get_usage(self.0.0) }
    }
}
