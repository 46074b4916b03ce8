//! Keeps one copy of the bytes that several streams have yet to send.
//!
//! Hundreds of paused watchers want one large event. With a copy each they would fill the pool many times over, and a
//! prompt watcher behind them would wait for one eviction after another.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use crc_fast::CrcAlgorithm::Crc64Nvme;
use parking_lot::Mutex;

use super::pool::{Pool, Pools};

/// The shared parts of unsent batches, by their checksums.
pub(super) struct SharedBatches {
    pools: Arc<Pools>,
    by_checksum: Mutex<BTreeMap<u64, Weak<Shared>>>,
}

/// One copy. It holds its own length of [`Pool::Batches`], until its last stream has sent it.
struct Shared {
    bytes: Bytes,
    checksum: u64,
    among: Arc<SharedBatches>,
}

struct Handle(Arc<Shared>);

impl SharedBatches {
    pub fn new(pools: Arc<Pools>) -> Arc<Self> {
        Arc::new(Self { pools, by_checksum: Mutex::default() })
    }

    /// Returns equal bytes, and takes over as much of the pool from the caller.
    pub fn share(self: &Arc<Self>, bytes: Bytes) -> Bytes {
        let checksum = crc_fast::checksum(Crc64Nvme, &bytes);
        let found = self.by_checksum.lock().get(&checksum).and_then(Weak::upgrade);
        if let Some(shared) = found.filter(|it| it.bytes == bytes) {
            self.pools[Pool::Batches].release(bytes.len());
            return Bytes::from_owner(Handle(shared));
        }
        let shared = Arc::new(Shared { bytes, checksum, among: Arc::clone(self) });
        self.by_checksum.lock().insert(checksum, Arc::downgrade(&shared));
        Bytes::from_owner(Handle(shared))
    }
}

impl AsRef<[u8]> for Handle {
    fn as_ref(&self) -> &[u8] {
        &self.0.bytes
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.among.pools[Pool::Batches].release(self.bytes.len());
        let mut by_checksum = self.among.by_checksum.lock();
        if by_checksum.get(&self.checksum).is_some_and(|it| it.strong_count() == 0) {
            by_checksum.remove(&self.checksum);
        }
    }
}
