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
    grown_bytes_max: u64,
    index_bytes: Arc<AtomicU64>,
}

impl BlockCache {
    pub(crate) fn new(cache: Cache, config: &StoreConfig) -> Self {
        let (usual_bytes, grown_bytes_max) =
            (block_cache_bytes(config) as u64, config.grown_cache_bytes_max);
        Self { cache, usual_bytes, grown_bytes_max, index_bytes: Arc::default() }
    }

    /// Notes the size of all filters and indexes. The first time, it makes room for them at once, since they are about to be read.
    pub(crate) fn note_index_bytes(&self, bytes: u64) {
        if self.index_bytes.swap(bytes, Relaxed) == 0 && self.wanted_bytes() > self.usual_bytes {
            self.resize(self.wanted_bytes());
        }
    }

    /// Its share of the store's memory, which is its size at first.
    pub fn usual_bytes(&self) -> u64 {
        self.usual_bytes
    }

    /// The size at which it holds all filters and indexes, with a quarter more for its own records and for rows,
    /// as far as it may grow.
    pub fn wanted_bytes(&self) -> u64 {
        (self.index_bytes.load(Relaxed) / 4 * 5).min(self.grown_bytes_max).max(self.usual_bytes)
    }

    /// The size of the blocks in it.
    pub fn used_bytes(&self) -> u64 {
        self.cache.get_usage() as u64
    }

    /// Its present size.
    pub fn capacity_bytes(&self) -> u64 {
        self.cache.capacity() as u64
    }

    /// The size of all filters and indexes.
    pub fn index_bytes(&self) -> u64 {
        self.index_bytes.load(Relaxed)
    }

    /// Frees at once what no longer fits.
    pub fn resize(&self, bytes: u64) {
        if self.cache.capacity() as u64 != bytes {
            self.cache.set_capacity(bytes as usize);
        }
    }
}

#[test]
fn it_has_room_for_a_large_states_filters_before_anybody_resizes_it() {
    let capacity_mib = |grown_mib_max: u64, index_mib: u64| {
        let config =
            StoreConfig { grown_cache_bytes_max: grown_mib_max << 20, ..StoreConfig::default() };
        let cache = BlockCache::new(crate::rows::rocks::options::block_cache(&config), &config);
        cache.note_index_bytes(index_mib << 20);
        cache.cache.capacity() >> 20
    };
    assert_eq!([100, 1200, 9000].map(|it| capacity_mib(1920, it)), [371, 1500, 1920]);
    assert_eq!(capacity_mib(0, 9000), 371);
}
