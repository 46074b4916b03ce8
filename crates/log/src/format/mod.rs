//! The encoding and decoding of everything on disk. This module does no I/O. Integers are
//! little-endian.
//!
//! Decoding trusts nothing: it returns `None` for whatever this code could not have written.

pub(crate) mod frame;
pub(crate) mod head;
pub(crate) mod list;
pub(crate) mod meta;
pub(crate) mod record;

/// Every write covers whole blocks, and a block of synced entries is never written again.
pub(crate) const BLOCK: u64 = tidemark_disk::BLOCK as u64;
/// So that offsets fit 32 bits.
pub(crate) const SEGMENT_SIZE_MAX: u64 = 1 << 30;
/// No record reaches beyond this offset.
pub(crate) const OFFSET_MAX: u64 = head::LEN + SEGMENT_SIZE_MAX;

/// A random number for one use of one segment file. Everything in the file is bound to it, so
/// nothing from an earlier use, or from another log, passes a checksum.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Salt(pub u64);
