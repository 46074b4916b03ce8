//! The memory in which the sequencer lays out the entries that were not prepared.

use bytes::{Bytes, BytesMut};

/// Whoever keeps one entry keeps its whole chunk, so a chunk is small.
const CHUNK_BYTES: usize = 16 << 10;
/// A longer entry has an allocation of its own. So at most an eighth of a chunk is left unused.
pub(crate) const SHARED_BYTES_MAX: usize = CHUNK_BYTES / 8;

/// Gives short payloads the consecutive parts of one allocation. Every thread that reads the log then
/// reads memory in order, and they are freed together.
#[derive(Debug, Default)]
pub(crate) struct Chunks {
    /// The unused end of the present chunk.
    rest: BytesMut,
}

impl Chunks {
    /// The payload of `len` bytes that `fill` appends.
    pub fn lay_out(&mut self, len: usize, fill: impl FnOnce(&mut BytesMut)) -> Bytes {
        if len > SHARED_BYTES_MAX {
            let mut own = BytesMut::with_capacity(len);
            fill(&mut own);
            return own.freeze();
        }
        if self.rest.capacity() < len {
            // One pass brings all of it into the cache. Otherwise each entry would wait for its own lines.
            self.rest = BytesMut::with_capacity(CHUNK_BYTES);
            self.rest.resize(CHUNK_BYTES, u8::MAX);
            self.rest.clear();
        }
        fill(&mut self.rest);
        self.rest.split().freeze()
    }
}
