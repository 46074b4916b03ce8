//! Limits the memory that one request's response, or its prefetched rows, may take.

use tidemark_etcd::pb::KeyValue;

use crate::Refusal;

/// The most that one response may hold, counting keys, values and [`ROW_OVERHEAD_BYTES`] a key.
pub const RESPONSE_BYTES_MAX: usize = 32 << 20;

/// What a key costs in memory besides its own bytes and its value's.
pub(crate) const ROW_OVERHEAD_BYTES: usize = size_of::<KeyValue>();

/// How many more bytes a response may take.
pub(crate) struct ByteBudget(usize);

impl ByteBudget {
    pub fn new(bytes: usize) -> Self {
        Self(bytes)
    }

    pub fn remaining(&self) -> usize {
        self.0
    }

    /// Spends `bytes`, or refuses the request if fewer are left.
    pub fn take(&mut self, bytes: usize) -> Result<(), Refusal> {
        self.0 = self.0.checked_sub(bytes).ok_or(Refusal::RangeTooLarge)?;
        Ok(())
    }
}
