//! Lets a node size the cache of its tables' blocks.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::config::StoreConfig;
use crate::rows::rocks::Cache;
use crate::rows::rocks::options::block_cache_bytes;

/// A handle on a store's cache. It keeps no file open.
#[derive(Clone)]
pub struct BlockCache {
    cache: Cache,
    usual_bytes: u64,
    index_bytes: Arc<AtomicU64>,
}

impl BlockCache {
    pub(crate) fn new(cache: Cache, config: &StoreConfig) -> Self {
        Self { cache, usual_bytes: block_cache_bytes(config) as u64, index_bytes: Arc::default() }
    }

    /// Notes the size of all filters and indexes.
    pub(crate) fn note_index_bytes(&self, bytes: u64) {
        self.index_bytes.store(bytes, Relaxed);
    }

    /// Its share of the store's memory, which is its size at first.
    pub fn usual_bytes(&self) -> u64 {
        self.usual_bytes
    }

    /// The size at which it holds all filters and indexes, with a quarter more for its own records and for rows.
    pub fn wanted_bytes(&self) -> u64 {
        self.usual_bytes.max(self.index_bytes.load(Relaxed) / 4 * 5)
    }

    /// Frees at once what no longer fits.
    pub fn resize(&self, bytes: u64) {
        if self.cache.capacity() as u64 != bytes {
            self.cache.set_capacity(bytes as usize);
        }
    }
}
