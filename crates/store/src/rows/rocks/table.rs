//! Reads what can be read of one of RocksDB's tables, and says where it has had to skip.
//!
//! RocksDB stops at a table's first bad block, cannot say which keys that block held, and does not open a
//! table whose filter is bad. So a rescue parses the format itself. It knows only what
//! [our options](super::options) produce, and the tests compare it with RocksDB.
//!
//! ```text
//! table  = block* footer                        the blocks of records, filters, indexes and the metaindex
//! block  = contents compression u8, check u32   the check is XXH3, mixed with the block's offset
//! footer = 9 bytes, context u32, metaindex_len u32, 36 bytes
//! ```
//!
//! The metaindex lies just before the footer, and leads to the top index. That leads to the index's
//! partitions, and those to the blocks of records. Every block is verified, so a bad footer misleads nobody.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use prost::encoding::decode_varint;
use tidemark_disk::{Disk, File, OpenMode, RealDisk};
use xxhash_rust::xxh3::xxh3_64;

use super::label::{COPY_NAME, LABEL_NAME, WIDE_COPY_NAME};
use crate::error::{StoreError, twice, unless_bad};
use crate::files::durable::read_exact;
use crate::varint::numbers;

const FOOTER_BYTES: u64 = 53;
const TRAILER_BYTES: u64 = 5;
const INDEX_NAME: &[u8] = b"rocksdb.index";
const PROPERTIES_NAME: &[u8] = b"rocksdb.properties";

/// One put or delete of a key.
pub(super) struct Version {
    pub key: Box<[u8]>,
    /// Of two versions of a key, the one with the higher number is the later.
    pub sequence: u64,
    /// `None` for a delete.
    pub value: Option<Box<[u8]>>,
}

/// What comes next in a table.
pub(super) enum Piece {
    /// The versions in one block, by key, and the later of two first.
    Block(Vec<Version>),
    /// Any number of versions that cannot be read.
    Unreadable,
}

/// Where a block's contents are.
#[derive(Clone, Copy)]
struct Handle {
    offset: u64,
    len: u64,
}

/// A table that is read from start to end.
pub(super) struct Table {
    path: PathBuf,
    file: Option<Arc<dyn File>>,
    size: u64,
    context: u32,
    /// The blocks still to read, last first. `None` stands for those of an unreadable part of the index.
    blocks: Vec<Option<Handle>>,
}

impl Table {
    /// Opens the table in `path`. One that is missing has a single piece, which is unreadable.
    pub fn open(path: &Path, size: u64) -> Result<Self, StoreError> {
        let mut table = Self::without_index(path, size)?;
        let Some(partitions) = table.partitions()? else {
            return Ok(Self { blocks: vec![None], ..table });
        };
        for partition in partitions.into_iter().rev() {
            match table.block(partition)?.as_deref().and_then(handles_in) {
                Some(handles) => table.blocks.extend(handles.into_iter().rev().map(Some)),
                None => table.blocks.push(None),
            }
        }
        Ok(table)
    }

    fn without_index(path: &Path, size: u64) -> Result<Self, StoreError> {
        let file = unless_bad(twice(|| RealDisk.open(path, OpenMode::Read)), path)?;
        Ok(Self { path: path.to_owned(), file, size, context: 0, blocks: Vec::new() })
    }

    pub fn next_piece(&mut self) -> Result<Option<Piece>, StoreError> {
        let Some(handle) = self.blocks.pop() else { return Ok(None) };
        let block = handle.map(|handle| self.block(handle)).transpose()?.flatten();
        Ok(Some(block.as_deref().and_then(versions_in).map_or(Piece::Unreadable, Piece::Block)))
    }

    /// Passes over most of the blocks before `key`. Unless it passes over none, the next piece has just been read.
    pub fn seek(&mut self, key: &[u8]) -> Result<(), StoreError> {
        let mut untried = 0..self.blocks.len();
        while !untried.is_empty() {
            let place = untried.start.midpoint(untried.end);
            let block = self.blocks[place].map(|handle| self.block(handle)).transpose()?.flatten();
            let versions = block.as_deref().and_then(versions_in).unwrap_or_default();
            if versions.first().is_some_and(|first| *first.key < *key) {
                self.blocks.truncate(place + 1);
                untried.end = place;
            } else {
                untried.start = place + 1;
            }
        }
        Ok(())
    }

    /// Its [label](super::label), if it has one that can be read.
    pub fn label(&mut self) -> Result<Option<Vec<u8>>, StoreError> {
        self.property(LABEL_NAME)
    }

    /// All its versions of far-reaching records, if it has a [copy](super::label) of them that can be read.
    pub fn far_reaching_versions(&mut self) -> Result<Option<Vec<Version>>, StoreError> {
        Ok(self.property(COPY_NAME)?.as_deref().and_then(versions_in))
    }

    /// Whether that copy is known to cover all of them. That of version 0.1 has only the clears.
    pub fn has_wide_copy(&mut self) -> Result<bool, StoreError> {
        Ok(self.property(WIDE_COPY_NAME)?.is_some())
    }

    fn property(&mut self, name: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        let properties = self.meta_block(PROPERTIES_NAME)?;
        Ok(properties.and_then(|block| value_in(&block, name).map(Vec::from)))
    }

    fn number(&mut self, property: &[u8]) -> Result<Option<u64>, StoreError> {
        Ok(self.property(property)?.and_then(|bytes| numbers(&mut &bytes[..])).map(|[it]| it))
    }

    fn partitions(&mut self) -> Result<Option<Vec<Handle>>, StoreError> {
        Ok(self.meta_block(INDEX_NAME)?.as_deref().and_then(handles_in))
    }

    /// The block that has this name in the metaindex.
    fn meta_block(&mut self, name: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        let footer_offset = self.size.saturating_sub(FOOTER_BYTES);
        let Some(footer) = self.read(footer_offset, FOOTER_BYTES)? else { return Ok(None) };
        let number = |at: usize| u32::from_le_bytes([0, 1, 2, 3].map(|byte| footer[at + byte]));
        self.context = number(9);
        let len = u64::from(number(13));
        let offset = footer_offset.saturating_sub(len + TRAILER_BYTES);
        let metaindex = self.block(Handle { offset, len })?;
        let place = metaindex.and_then(|block| numbers(&mut value_in(&block, name)?));
        place.map_or(Ok(None), |[offset, len]| self.block(Handle { offset, len }))
    }

    /// The contents of a block, if they match their checksum.
    fn block(&self, Handle { offset, len }: Handle) -> Result<Option<Vec<u8>>, StoreError> {
        const UNCOMPRESSED: u8 = 0;
        const LZ4: u8 = 4;
        let Some(bytes) = self.read(offset, len + TRAILER_BYTES)? else { return Ok(None) };
        let (contents, &[compression, check @ ..]) =
            bytes.split_last_chunk::<5>().expect("the trailer was read");
        let place = (offset as u32).wrapping_add((offset >> 32) as u32);
        let expected = (xxh3_64(contents) as u32
            ^ u32::from(compression).wrapping_mul(0x6b90_83d9))
        .wrapping_add(if self.context == 0 { 0 } else { self.context ^ place });
        Ok(match compression {
            _ if u32::from_le_bytes(check) != expected => None,
            UNCOMPRESSED => Some(contents.to_vec()),
            LZ4 => decompress(contents),
            _ => None,
        })
    }

    fn read(&self, offset: u64, len: u64) -> Result<Option<Vec<u8>>, StoreError> {
        let is_within = offset.saturating_add(len) <= self.size;
        let Some(file) = self.file.as_ref().filter(|_| is_within) else { return Ok(None) };
        let mut bytes = vec![0; len as usize];
        let read = twice(|| read_exact(&**file, offset, &mut bytes));
        Ok(unless_bad(read, &self.path)?.map(|()| bytes))
    }
}

/// How many bytes the blocks of records take in the table in `path`, if it says so. Its filters and indexes follow them.
pub(crate) fn records_bytes_of(path: &Path, size: u64) -> Result<Option<u64>, StoreError> {
    Table::without_index(path, size)?.number(b"rocksdb.data.size")
}

/// The size of the keys in the table in `path` before any compression, if it says so.
pub(crate) fn key_bytes_of(path: &Path, size: u64) -> Result<Option<u64>, StoreError> {
    Table::without_index(path, size)?.number(b"rocksdb.raw.key.size")
}

/// How many versions the table in `path` has, and how many of those are deletions, if it says so.
///
/// RocksDB's list of live files has zeroes there for the tables from before the open.
pub(crate) fn versions_and_deletions_of(
    path: &Path,
    size: u64,
) -> Result<Option<(u64, u64)>, StoreError> {
    let mut table = Table::without_index(path, size)?;
    Ok(table.number(b"rocksdb.num.entries")?.zip(table.number(b"rocksdb.deleted.keys")?))
}

/// A block ends with the offsets of some of its entries, and their count.
fn entries_of(block: &[u8]) -> Option<&[u8]> {
    // This bit says only that the keys are evenly spread. Any other flag gives too high a count.
    const UNIFORM: u32 = 1 << 29;
    let (rest, count) = block.split_last_chunk()?;
    let count = u32::from_le_bytes(*count) & !UNIFORM;
    rest.get(..rest.len().checked_sub(4 * count as usize)?)
}

/// The keys and values in a block. Each key begins with `shared` bytes of the one before it.
fn pairs_in(block: &[u8]) -> Option<Vec<(Vec<u8>, &[u8])>> {
    let (mut rest, mut key, mut pairs) = (entries_of(block)?, Vec::new(), Vec::new());
    while !rest.is_empty() {
        let [shared, unshared, value_len] = numbers(&mut rest)?.map(|it| it as usize);
        key.truncate(shared);
        key.extend_from_slice(rest.split_off(..unshared)?);
        pairs.push((key.clone(), rest.split_off(..value_len)?));
    }
    Some(pairs)
}

fn value_in<'a>(block: &'a [u8], key: &[u8]) -> Option<&'a [u8]> {
    pairs_in(block)?.into_iter().find_map(|(found, value)| (found == key).then_some(value))
}

/// The entries of an index share no bytes, and leave out the length of their values.
fn handles_in(index: &[u8]) -> Option<Vec<Handle>> {
    let (mut rest, mut handles) = (entries_of(index)?, Vec::new());
    while !rest.is_empty() {
        let [0, key_len] = numbers(&mut rest)? else { return None };
        rest.split_off(..key_len as usize)?;
        handles.push(numbers(&mut rest).map(|[offset, len]| Handle { offset, len })?);
    }
    Some(handles)
}

/// In a table, each key is followed by a byte for its kind, and seven for its sequence number.
fn versions_in(block: &[u8]) -> Option<Vec<Version>> {
    const DELETE: u8 = 0;
    const PUT: u8 = 1;
    let version = |(key, value): (Vec<u8>, &[u8])| {
        let (key, tail) = key.split_last_chunk::<8>()?;
        let value = match tail[0] {
            DELETE => None,
            PUT => Some(value.into()),
            _ => return None,
        };
        Some(Version { key: key.into(), sequence: u64::from_le_bytes(*tail) >> 8, value })
    };
    pairs_in(block)?.into_iter().map(version).collect()
}

/// Decodes the length of the result, and then LZ4's block format: runs of literal bytes, each followed
/// by a copy of earlier output.
fn decompress(mut input: &[u8]) -> Option<Vec<u8>> {
    let length = |input: &mut &[u8], nibble: u8| {
        let (mut length, mut goes_on) = (usize::from(nibble), nibble == 15);
        while goes_on {
            let byte = *input.split_off_first()?;
            length += usize::from(byte);
            goes_on = byte == 255;
        }
        Some(length)
    };
    let (expected, mut output) = (decode_varint(&mut input).ok()?, Vec::new());
    loop {
        let token = *input.split_off_first()?;
        let literals = length(&mut input, token >> 4)?;
        output.extend_from_slice(input.split_off(..literals)?);
        let Some(distance) = input.split_off(..2) else {
            return (output.len() as u64 == expected).then_some(output);
        };
        let from =
            output.len().checked_sub(u16::from_le_bytes([distance[0], distance[1]]).into())?;
        for at in from..from + 4 + length(&mut input, token & 15)? {
            output.push(*output.get(at)?);
        }
    }
}
