//! An entry in a segment.
//!
//! ```text
//! check u32 | stamp 3 | kind u8 | payload length u32 | index u64 | term u64 | payload
//! ```
//!
//! `check` is the CRC-32C of everything from `kind` on, XOR the low half of the salt. `stamp` is
//! three more bytes of the salt: it tells a torn record from what an earlier use of the file left.
//! A record follows the one before it directly or, after a sync, at the next block.

use crc_fast::{CrcAlgorithm, Digest};

use super::Salt;
use crate::{Entry, Index, Position, Term};

pub(crate) const HEADER: usize = 28;
const CHECKED_FROM: usize = 7;

pub(crate) fn len(entry: &Entry) -> usize {
    HEADER + entry.payload.len()
}

fn stamp(salt: Salt) -> [u8; 3] {
    let [.., a, b, c] = salt.0.to_le_bytes();
    // Never zero, so that padding cannot look like a record.
    [a | 1, b, c]
}

fn put_fields(entry: &Entry, header: &mut [u8]) {
    header[7] = entry.kind;
    header[8..12].copy_from_slice(&(entry.payload.len() as u32).to_le_bytes());
    header[12..20].copy_from_slice(&entry.index.0.to_le_bytes());
    header[20..28].copy_from_slice(&entry.term.0.to_le_bytes());
}

fn check(record: &[u8], salt: Salt) -> [u8; 4] {
    (crc_fast::crc32_iscsi(&record[CHECKED_FROM..]) ^ salt.0 as u32).to_le_bytes()
}

/// Fills `record`, which has exactly the entry's [`len`].
pub(crate) fn encode(entry: &Entry, salt: Salt, record: &mut [u8]) {
    record[4..7].copy_from_slice(&stamp(salt));
    put_fields(entry, record);
    record[HEADER..].copy_from_slice(&entry.payload);
    let check = check(record, salt);
    record[..4].copy_from_slice(&check);
}

/// Whether these bytes begin as a record of this use of the file does.
pub(crate) fn is_stamped(bytes: &[u8], salt: Salt) -> bool {
    bytes.get(4..7) == Some(&stamp(salt))
}

pub(crate) fn is_intact(record: &[u8], salt: Salt) -> bool {
    record[..4] == check(record, salt)
}

/// The difference between the checksum that a record has and the one that it should have.
pub(crate) fn syndrome(record: &[u8], salt: Salt) -> u32 {
    let stored = *record.first_chunk().expect("a record has a header");
    u32::from_le_bytes(stored) ^ u32::from_le_bytes(check(record, salt))
}

/// What a record says of itself, before its checksum is checked.
#[derive(Clone, Copy)]
pub(crate) struct Header {
    pub position: Position,
    pub kind: u8,
    /// The length of the whole record.
    pub len: usize,
}

impl Header {
    pub fn decode(bytes: &[u8], salt: Salt) -> Option<Self> {
        let bytes = bytes.first_chunk::<HEADER>().filter(|bytes| is_stamped(*bytes, salt))?;
        let index = Index(u64::from_le_bytes(*bytes[12..].first_chunk()?));
        let term = Term(u64::from_le_bytes(*bytes[20..].first_chunk()?));
        let len = HEADER + u32::from_le_bytes(*bytes[8..].first_chunk()?) as usize;
        Some(Self { position: Position { term, index }, kind: bytes[7], len })
    }
}

impl Entry {
    /// Returns a CRC-32C of all four fields, which is the same on every node. It is the checksum
    /// that the entry's record has before the segment's salt is mixed in.
    pub fn checksum(&self) -> u32 {
        let mut header = [0; HEADER];
        put_fields(self, &mut header);
        let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
        digest.update(&header[CHECKED_FROM..]);
        digest.update(&self.payload);
        digest.finalize() as u32
    }
}
