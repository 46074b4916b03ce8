//! The values of one batch of entries, while they are only in memory.

use bytes::Bytes;
use tidemark_kv::{Effect, ValueId};
use tidemark_log::{Entry, Index};

use crate::rocks::layout::is_blob;

#[derive(Default)]
pub(crate) struct BlobBuffer {
    pub(super) last: Index,
    /// Of the whole entries, whose memory the values share.
    pub(super) bytes: usize,
    pub(super) values: Vec<Blob>,
    /// The entry and the length of each value that these entries replace.
    pub(super) replaced: Vec<(Index, u64)>,
}

pub(super) struct Blob {
    pub id: ValueId,
    /// Where it begins in its entry's payload.
    pub offset: u32,
    pub bytes: Bytes,
}

impl BlobBuffer {
    pub fn entry(&mut self, entry: &Entry) {
        self.last = entry.index;
        self.bytes += entry.payload.len();
    }

    pub fn effect(&mut self, entry: &Entry, Effect { content, replaced, .. }: Effect) {
        if let Some((meta, bytes)) = content.filter(|(_, value)| is_blob(value.len())) {
            let offset = (bytes.as_ptr().addr() - entry.payload.as_ptr().addr()) as u32;
            self.values.push(Blob { id: meta.value_id(), offset, bytes });
            self.bytes += size_of::<Blob>();
        }
        if let Some((id, len)) = replaced.filter(|(_, len)| is_blob(*len)) {
            self.replaced.push((id.index, len as u64));
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.values.is_empty() && self.replaced.is_empty()
    }

    pub(super) fn find(&self, id: ValueId) -> Option<Bytes> {
        let at = self.values.binary_search_by_key(&id, |value| value.id).ok()?;
        Some(self.values[at].bytes.clone())
    }
}
