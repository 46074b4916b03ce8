//! The blobs of one batch of entries, while they are only in memory.

use std::ops::Deref;

use bytes::Bytes;
use tidemark_kv::{Content, ValueId, Write};
use tidemark_log::{Entry, Index};

use super::context::BlobContext;
use super::logged::logged_value;
use super::peers::Holding;
use crate::slot::Slot;

/// Whether a value of this length is kept in a blob file. This is part of the stored format. A
/// shorter value costs less in its row than its slot and its tombstone would.
pub(crate) fn is_blob(value_len: usize) -> bool {
    tidemark_kv::is_long(value_len)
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

#[derive(Clone)]
pub(super) struct Blob {
    pub id: ValueId,
    /// Where it begins in its entry's payload.
    pub offset: u32,
    pub bytes: Bytes,
    pub check: u64,
}

impl Blob {
    /// A slot with the hash that it had when it was applied.
    pub fn slot(&self) -> Slot {
        Slot::with_check(self.id, 0, self.bytes.len() as u32, self.check)
    }

    /// Its bytes, or else the log's, if they still have that hash.
    pub fn verified(&self, context: &BlobContext) -> Option<Bytes> {
        let slot = self.slot();
        if slot.matches(&self.bytes) {
            return Some(self.bytes.clone());
        }
        tidemark_disk::may_wait().ok()?;
        tracing::error!(
            "a value of entry {} is corrupt in memory; reading it from the log",
            self.id.index
        );
        match logged_value(context, slot.id, slot.len) {
            Holding::Intact(value) | Holding::Unconfirmed(value) if slot.matches(&value) => {
                Some(value)
            }
            _ => None,
        }
    }
}

impl BlobBuffer {
    pub fn add_entry(&mut self, entry: &Entry) {
        self.last = entry.index;
        self.bytes += entry.payload.len();
    }

    pub fn add_write(&mut self, entry: &Entry, write: &Write<impl Deref<Target = [u8]>>) {
        match *write {
            Write::Row(_, _, Some(Content { meta, ref value, blob_check: Some(check) })) => {
                let offset = (value.as_ptr().addr() - entry.payload.as_ptr().addr()) as u32;
                let bytes = entry.payload.slice_ref(value);
                self.blobs.push(Blob { id: meta.value_id(), offset, bytes, check });
                self.bytes += size_of::<Blob>();
            }
            Write::Garbage(id, len) => self.replaced.push((id.index, len as u64)),
            Write::Row(..) | Write::Undo(_) | Write::Membership(_) | Write::Opening(_) => {}
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.blobs.is_empty() && self.replaced.is_empty()
    }

    pub(super) fn find(&self, id: ValueId) -> Option<Blob> {
        let at = self.blobs.binary_search_by_key(&id, |blob| blob.id).ok()?;
        Some(self.blobs[at].clone())
    }
}
