//! The blobs of one batch of entries, while they are only in memory.

use bytes::Bytes;
use tidemark_kv::{Effect, ValueId};
use tidemark_log::{Entry, Index};

/// Whether a value of this length is kept in a blob file. This is part of the stored format. A
/// shorter value costs less in its row than its slot and its tombstone would.
pub(crate) fn is_blob(value_len: usize) -> bool {
    value_len > 128
}

/// The blobs that one batch of entries puts, and those that it replaces.
#[derive(Default)]
pub(crate) struct BlobBuffer {
    /// The last entry of the batch.
    pub(super) last: Index,
    /// The memory that this keeps alive. It counts whole entries, since the blobs point into them.
    pub(super) bytes: usize,
    pub(super) blobs: Vec<Blob>,
    /// The entry and the length of each blob that these entries replace.
    pub(super) replaced: Vec<(Index, u64)>,
}

pub(super) struct Blob {
    pub id: ValueId,
    /// Where it begins in its entry's payload.
    pub offset: u32,
    pub bytes: Bytes,
}

impl BlobBuffer {
    pub fn add_entry(&mut self, entry: &Entry) {
        self.last = entry.index;
        self.bytes += entry.payload.len();
    }

    pub fn add_effect(&mut self, entry: &Entry, Effect { content, replaced, .. }: &Effect) {
        if let Some((meta, bytes)) = content.as_ref().filter(|(_, value)| is_blob(value.len())) {
            let offset = (bytes.as_ptr().addr() - entry.payload.as_ptr().addr()) as u32;
            self.blobs.push(Blob { id: meta.value_id(), offset, bytes: bytes.clone() });
            self.bytes += size_of::<Blob>();
        }
        if let Some((id, len)) = replaced.filter(|(_, len)| is_blob(*len)) {
            self.replaced.push((id.index, len as u64));
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.blobs.is_empty() && self.replaced.is_empty()
    }

    pub(super) fn find(&self, id: ValueId) -> Option<Bytes> {
        let at = self.blobs.binary_search_by_key(&id, |blob| blob.id).ok()?;
        Some(self.blobs[at].bytes.clone())
    }
}
