//! The state as RocksDB keys. Numbers are LEB128.
//!
//! ```text
//! 'k' key    create_revision mod_revision version value_len [value]   a row
//! 'v' key    value                                    if it is too long for its row
//! 'p'        term index hash                          the progress, written with every batch
//! 'm'        index payload                            the latest membership entry
//! ```
//!
//! Long values are apart so that a put, a claim or a count never reads one.

use bytes::Bytes;
use prost::encoding::{decode_varint, encode_varint};
use rust_rocksdb::WriteBatch;
use tidemark_log::{Index, Position, Term};

use crate::{Effect, Membership, Meta, Progress, Row};

pub(super) const ROW: u8 = b'k';
pub(super) const VALUE: u8 = b'v';
pub(super) const PROGRESS_KEY: &[u8] = b"p";
pub(super) const MEMBERSHIP_KEY: &[u8] = b"m";

/// Part of the format: a row with a longer value does not hold it.
const INLINE_BYTES_MAX: usize = 1024;
/// Values from this size go to blob files, which compaction seldom rewrites. No row is this long.
pub(super) const BLOB_BYTES_MIN: u64 = INLINE_BYTES_MAX as u64 + 64;

pub(super) fn prefixed(prefix: u8, key: &[u8]) -> Vec<u8> {
    [&[prefix], key].concat()
}

pub(super) fn decode_row<'a>(key: &'a [u8], mut bytes: &'a [u8]) -> Option<Row<'a>> {
    let [create_revision, mod_revision, version, value_len] = numbers(&mut bytes)?;
    let meta = Meta {
        create_revision: create_revision.cast_signed(),
        mod_revision: mod_revision.cast_signed(),
        version: version.cast_signed(),
        value_len: value_len as usize,
    };
    let value = (meta.value_len <= INLINE_BYTES_MAX).then_some(bytes);
    (bytes.len() == value.map_or(0, |_| meta.value_len)).then_some(Row { key, meta, value })
}

pub(super) fn decode_progress(mut bytes: &[u8]) -> Option<Progress> {
    let [term, index, hash] = numbers(&mut bytes)?;
    Some(Progress { position: Position { term: Term(term), index: Index(index) }, hash })
}

pub(super) fn decode_membership(mut bytes: &[u8]) -> Option<Membership> {
    let [index] = numbers(&mut bytes)?;
    Some(Membership { index: Index(index), payload: Bytes::copy_from_slice(bytes) })
}

pub(super) fn numbers<const N: usize>(bytes: &mut &[u8]) -> Option<[u64; N]> {
    let mut numbers = [0; N];
    for number in &mut numbers {
        *number = decode_varint(bytes).ok()?;
    }
    Some(numbers)
}

/// One atomic write. Its buffers are reused, so applying allocates nothing.
#[derive(Default)]
pub(super) struct Batch {
    pub rocks: WriteBatch,
    key: Vec<u8>,
    value: Vec<u8>,
}

impl Batch {
    pub fn effect(&mut self, effect: &Effect) {
        self.key.clear();
        self.key.push(ROW);
        self.key.extend_from_slice(&effect.key);
        let mut apart = None;
        if let Some((meta, value)) = &effect.content {
            let head =
                [meta.create_revision, meta.mod_revision, meta.version].map(i64::cast_unsigned);
            apart = Some(value).filter(|value| value.len() > INLINE_BYTES_MAX);
            let inline = if apart.is_some() { &[] } else { &value[..] };
            self.fill(&[head[0], head[1], head[2], value.len() as u64], inline);
            self.rocks.put(&self.key, &self.value);
        } else {
            self.rocks.delete(&self.key);
        }
        self.key[0] = VALUE;
        match apart {
            Some(value) => self.rocks.put(&self.key, value),
            None if effect.replaced_len > INLINE_BYTES_MAX => self.rocks.delete(&self.key),
            None => {}
        }
    }

    pub fn membership(&mut self, index: Index, payload: &[u8]) {
        self.fill(&[index.0], payload);
        self.rocks.put(MEMBERSHIP_KEY, &self.value);
    }

    pub fn progress(&mut self, Progress { position, hash }: Progress) {
        self.fill(&[position.term.0, position.index.0, hash], &[]);
        self.rocks.put(PROGRESS_KEY, &self.value);
    }

    fn fill(&mut self, numbers: &[u64], tail: &[u8]) {
        self.value.clear();
        for &number in numbers {
            encode_varint(number, &mut self.value);
        }
        self.value.extend_from_slice(tail);
    }
}
