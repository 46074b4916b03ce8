//! What the store knows about the free space on its disk.
//!
//! The server measures the disk and tells the store. The store then starts no rewrite that would
//! not fit. While the disk is *short of space*, the store frees all that it can, whatever the cost
//! in I/O.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

/// What a rewrite needs beyond its data, for lists, manifests and partly used blocks.
const SLACK_BYTES: u64 = 256 << 10;

/// The latest measurement of the disk. Until there is one, everything fits.
#[derive(Debug)]
pub(crate) struct FreeSpace {
    free_bytes: AtomicU64,
    is_short: AtomicBool,
}

impl Default for FreeSpace {
    fn default() -> Self {
        Self { free_bytes: u64::MAX.into(), is_short: false.into() }
    }
}

impl FreeSpace {
    pub fn set(&self, free_bytes: u64, is_short: bool) {
        self.free_bytes.store(free_bytes, Relaxed);
        self.is_short.store(is_short, Relaxed);
    }

    pub fn bytes(&self) -> u64 {
        self.free_bytes.load(Relaxed)
    }

    pub fn fits(&self, bytes: u64) -> bool {
        bytes.saturating_add(SLACK_BYTES) <= self.free_bytes.load(Relaxed)
    }

    /// The size of the blobs that [fit](Self::fits) with their slots, if space is short. The slots of the
    /// shortest blobs add over a fifth.
    pub fn room_bytes(&self) -> Option<u64> {
        self.is_short().then(|| self.free_bytes.load(Relaxed).saturating_sub(SLACK_BYTES) / 5 * 4)
    }

    /// The free space with which there is [room](Self::room_bytes) for blobs of this size.
    pub fn needed_for(blob_bytes: u64) -> u64 {
        blob_bytes.div_ceil(4) * 5 + SLACK_BYTES
    }

    pub fn is_short(&self) -> bool {
        self.is_short.load(Relaxed)
    }
}
