//! Lets a node take memory back from the cache of its tables' blocks.

use rust_rocksdb::Cache;

/// A handle on a store's cache. It keeps no file open.
pub struct BlockCache {
    cache: Cache,
    full_bytes: usize,
    bytes: usize,
}

impl BlockCache {
    pub(crate) fn new(cache: Cache, full_bytes: usize) -> Self {
        Self { cache, full_bytes, bytes: full_bytes }
    }

    /// Gives the cache this share of its configured size, and frees at once what no longer fits.
    pub fn set_share(&mut self, share: f64) {
        let bytes = (self.full_bytes as f64 * share) as usize;
        if std::mem::replace(&mut self.bytes, bytes) != bytes {
            self.cache.set_capacity(bytes);
        }
    }
}
