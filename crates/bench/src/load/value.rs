//! Values that do not compress, and that show which write made them for which key.
//!
//! A value is its write's id, followed by a random stream that is seeded with that id, the key and
//! the length. So any value, from any run, can be checked without remembering it.

use bytes::Bytes;

use super::key::hash;

const ID_BYTES: usize = 8;
/// A thin value has only zeroes after this many bytes.
const THIN_BYTES: usize = 2 * ID_BYTES;

/// One attempt to write. No two share an id.
#[derive(Clone, Copy, Debug)]
pub(super) struct Write {
    pub id: u64,
    pub value_bytes: usize,
    /// The value is nearly all zeroes, which an emulated disk need not keep. A node never compresses values.
    pub is_thin: bool,
}

impl Write {
    pub(super) fn value(self, key: &[u8]) -> Bytes {
        let seed = key.iter().fold(self.id, |seed, byte| seed.wrapping_mul(257) ^ u64::from(*byte));
        let mut value = vec![0; self.value_bytes];
        value[..ID_BYTES].copy_from_slice(&self.id.to_le_bytes());
        let end = if self.is_thin { THIN_BYTES } else { self.value_bytes };
        fastrand::Rng::with_seed(hash(seed) ^ self.value_bytes as u64)
            .fill(&mut value[ID_BYTES..end]);
        value.into()
    }

    /// The write that made this value for this key, unless it is damaged or misplaced.
    pub(super) fn of(key: &[u8], value: &[u8], is_thin: bool) -> Option<Self> {
        let id = u64::from_le_bytes(*value.first_chunk()?);
        let write = Self { id, value_bytes: value.len(), is_thin };
        (value.len() >= THIN_BYTES && write.value(key) == value).then_some(write)
    }
}
