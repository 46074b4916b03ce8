//! What the blobs need from the rows: the record of which blobs have been replaced.

use std::ops::RangeInclusive;

use tidemark_kv::ValueId;
use tidemark_log::Index;

use crate::error::StoreError;

/// The place where blob tombstones are kept. In a server that is RocksDB.
pub(crate) trait BlobTombstones {
    /// The replaced blobs of the entries from `first` to `last`, sorted, each with the entry that
    /// replaced it.
    fn scan(&self, first: Index, last: Index) -> Result<Vec<(ValueId, Index)>, StoreError>;

    /// The id, the length and the check of each blob among `ids` that the newest rows refer to. It reads all rows.
    fn referenced(
        &self,
        ids: &RangeInclusive<ValueId>,
    ) -> Result<Vec<(ValueId, u32, u64)>, StoreError>;

    /// Deletes tombstones. This need not be durable: a tombstone without its blob does no harm.
    fn delete(&self, ids: &[ValueId]) -> Result<(), StoreError>;

    /// Whether the database has failed, so that collection should stop.
    fn has_failed(&self) -> bool;

    /// Is told of each rewrite, and of how many bytes it copied.
    fn note_rewrite(&self, copied_bytes: u64);

    /// Starts a snapshot of the rows, so that the horizon passes the tombstones so far.
    fn request_snapshot(&self) {}
}
