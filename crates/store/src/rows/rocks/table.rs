//! Reads what can be read of one of RocksDB's tables, and says where it has had to skip.
//!
//! RocksDB stops at a table's first bad block, cannot say which keys that block held, and does not open a
//! table whose filter is bad. So a rescue parses the format itself, as do a [lookup](super::resident) in a large state and a
//! [merge](super::merge). It knows only what [our options](super::options) produce, and the tests compare it with RocksDB.
//!
//! ```text
//! table  = block* footer                        the blocks of records, filters, indexes and the metaindex
//! block  = contents compression u8, check u32   the check is XXH3, mixed with the block's offset
//! footer = 9 bytes, context u32, metaindex_len u32, 36 bytes
//! ```
//!
//! The metaindex lies just before the footer, and leads to the top index. That leads to the index's
//! partitions, and those to the blocks of records. Every block is verified, so a bad footer misleads nobody.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidemark_disk::{Disk, File, OpenMode, RealDisk};

use super::block::{self, Handle, KEY_TAIL_BYTES, TRAILER_BYTES, Version};
use super::block::{handles_in, unpacked, value_in, versions_in};
use crate::error::{StoreError, twice, unless_bad};
use crate::files::durable::read_exact;
use crate::varint::numbers;

const FOOTER_BYTES: u64 = 53;
pub(super) const INDEX_NAME: &[u8] = b"rocksdb.index";
const DATA_SIZE_NAME: &[u8] = b"rocksdb.data.size";
const PROPERTIES_NAME: &[u8] = b"rocksdb.properties";
/// The name of the label.
pub(super) const LABEL_NAME: &[u8] = b"tidemark.membership";
/// The name of the copy of the far-reaching records.
pub(super) const COPY_NAME: &[u8] = b"tidemark.clears";
/// The name of a property which says that the copy has more than the range tombstones.
pub(super) const WIDE_COPY_NAME: &[u8] = b"tidemark.copies";

/// What comes next in a table.
pub(super) enum Piece {
    /// The versions in one block, by key, and the later of two first.
    Block(Vec<Version>),
    /// Any number of versions that cannot be read.
    Unreadable,
}

/// A table that is read from start to end.
pub(super) struct Table {
    path: PathBuf,
    file: Option<Arc<dyn File>>,
    size: u64,
    context: u32,
    /// The blocks still to read, last first. `None` stands for those of an unreadable part of the index.
    blocks: Vec<Option<Handle>>,
    /// The last bytes of the file, if they have been read ahead.
    end: Vec<u8>,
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

    /// Opens it for its meta blocks and properties. It then has no pieces.
    pub fn without_index(path: &Path, size: u64) -> Result<Self, StoreError> {
        let file = unless_bad(twice(|| RealDisk.open(path, OpenMode::Read)), path)?;
        Ok(Self {
            path: path.to_owned(),
            file,
            size,
            context: 0,
            blocks: Vec::new(),
            end: Vec::new(),
        })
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

    /// Reads all that follows the records, with a few large reads instead of one for each block.
    pub fn read_ahead_meta_blocks(&mut self) {
        const PIECE_BYTES: usize = 256 << 10;
        let Ok(Some(start)) = self.number(DATA_SIZE_NAME) else { return };
        let Some(file) = &self.file else { return };
        let mut end = vec![0; self.size.saturating_sub(start) as usize];
        let mut pieces = (start..).step_by(PIECE_BYTES).zip(end.chunks_mut(PIECE_BYTES));
        if pieces.all(|(offset, piece)| read_exact(&**file, offset, piece).is_ok()) {
            self.end = end;
        }
    }

    pub fn forget_meta_blocks(&mut self) {
        self.end = Vec::new();
    }

    /// Its [label](super::label), if it has one that can be read.
    pub fn label(&mut self) -> Result<Option<Vec<u8>>, StoreError> {
        self.property(LABEL_NAME)
    }

    /// All its versions of far-reaching records, if it has a [copy](super::label) of them that can be read.
    pub fn far_reaching_versions(&mut self) -> Result<Option<Vec<Version>>, StoreError> {
        Ok(self.property(COPY_NAME)?.as_deref().and_then(versions_in))
    }

    /// Whether that copy is known to cover all of them. That of version 0.1 has only the range tombstones.
    pub fn has_wide_copy(&mut self) -> Result<bool, StoreError> {
        Ok(self.property(WIDE_COPY_NAME)?.is_some())
    }

    fn property(&mut self, name: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        let properties = self.meta_block(PROPERTIES_NAME)?;
        Ok(properties.and_then(|block| value_in(&block, name).map(Vec::from)))
    }

    pub fn number(&mut self, property: &[u8]) -> Result<Option<u64>, StoreError> {
        Ok(self.property(property)?.and_then(|bytes| numbers(&mut &bytes[..])).map(|[it]| it))
    }

    /// How many bytes follow each key in its indexes. They have tails only if the versions of some key lie in two blocks.
    ///
    /// It is `None` if the table has any of RocksDB's range deletions, which only RocksDB reads. We write none.
    pub fn index_tail_bytes(&mut self) -> Result<Option<usize>, StoreError> {
        let is_plain = self.number(b"rocksdb.num.range-deletions")? == Some(0);
        let has_no_tails = self.number(b"rocksdb.index.key.is.user.key")?.filter(|_| is_plain);
        Ok(has_no_tails.map(|it| if it == 0 { KEY_TAIL_BYTES } else { 0 }))
    }

    /// The blocks that may have the keys from `first` to `last`, in order, if its index can be read.
    pub fn blocks_between(
        &mut self,
        [first, last]: [&[u8]; 2],
    ) -> Result<Option<Vec<Handle>>, StoreError> {
        let top = self.meta_block(INDEX_NAME)?;
        let Some((top, tail_bytes)) = top.zip(self.index_tail_bytes()?) else { return Ok(None) };
        let between = |index: &[u8]| block::handles_between(index, tail_bytes, [first, last]);
        let (Some(partitions), mut blocks) = (between(&top), Vec::new()) else { return Ok(None) };
        for partition in partitions {
            let Some(handles) = self.block(partition)?.and_then(|it| between(&it)) else {
                return Ok(None);
            };
            blocks.extend(handles);
        }
        Ok(Some(blocks))
    }

    /// What its blocks' checksums are mixed with, once a meta block has been read.
    pub fn context(&self) -> u32 {
        self.context
    }

    fn partitions(&mut self) -> Result<Option<Vec<Handle>>, StoreError> {
        Ok(self.meta_block(INDEX_NAME)?.as_deref().and_then(handles_in))
    }

    /// The block that has this name in the metaindex.
    pub fn meta_block(&mut self, name: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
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
    pub fn block(&self, handle: Handle) -> Result<Option<Vec<u8>>, StoreError> {
        let stored = self.read(handle.offset, handle.len + TRAILER_BYTES)?;
        Ok(stored.and_then(|bytes| unpacked(&bytes, handle.offset, self.context)))
    }

    /// The same, with one try, for a block that is asked for by a key. A thread that must not wait fails if it would.
    pub fn block_of_key(&self, Handle { offset, len }: Handle) -> io::Result<Option<Vec<u8>>> {
        let stored_len = len.saturating_add(TRAILER_BYTES);
        let is_within = offset.saturating_add(stored_len) <= self.size;
        let Some(file) = self.file.as_ref().filter(|_| is_within) else { return Ok(None) };
        let mut bytes = vec![0; stored_len as usize];
        match read_exact(&**file, offset, &mut bytes) {
            Ok(()) => Ok(unpacked(&bytes, offset, self.context)),
            Err(_) => tidemark_disk::may_wait().map(|()| None),
        }
    }

    fn read(&self, offset: u64, len: u64) -> Result<Option<Vec<u8>>, StoreError> {
        let is_within = offset.saturating_add(len) <= self.size;
        let Some(file) = self.file.as_ref().filter(|_| is_within) else { return Ok(None) };
        if let Some(at) = offset.checked_sub(self.size - self.end.len() as u64) {
            return Ok(Some(self.end[at as usize..][..len as usize].to_vec()));
        }
        let mut bytes = vec![0; len as usize];
        let read = twice(|| read_exact(&**file, offset, &mut bytes));
        Ok(unless_bad(read, &self.path)?.map(|()| bytes))
    }
}

/// How many bytes the blocks of records take in the table in `path`, if it says so. Its filters and indexes follow them.
pub(crate) fn records_bytes_of(path: &Path, size: u64) -> Result<Option<u64>, StoreError> {
    Table::without_index(path, size)?.number(DATA_SIZE_NAME)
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
