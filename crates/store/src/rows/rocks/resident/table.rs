//! One table, with its filter and its index in memory.

use std::io;
use std::path::Path;

use crate::rows::rocks::block::{self, Finding, handles_in};
use crate::rows::rocks::cache::{Cache, Loan};
use crate::rows::rocks::filters;
use crate::rows::rocks::table::{INDEX_NAME, Table};

const FILTER_NAME: &[u8] = b"partitionedfilter.rocksdb.BuiltinBloomFilter";

/// What a lookup has learnt.
#[derive(Debug, PartialEq, Eq)]
pub(in crate::rows::rocks) enum Answer {
    Put(Vec<u8>),
    Delete,
    Nothing,
    /// RocksDB must be asked.
    Unknown,
}

pub(super) struct ResidentTable {
    filter: Partitioned,
    index: Partitioned,
    tail_bytes: usize,
    table: Table,
    pub loan: Loan,
}

/// A filter or an index: its pieces, and the index that leads to them.
struct Partitioned {
    top: Vec<u8>,
    /// Where each piece begins in `pieces`, and where the last ends.
    starts: Vec<u32>,
    pieces: Vec<u8>,
}

impl Partitioned {
    fn read(table: &mut Table, name: &[u8], bytes: usize) -> Option<Self> {
        let top = table.meta_block(name).ok()??;
        let (mut starts, mut pieces) = (vec![0], Vec::with_capacity(bytes));
        for handle in handles_in(&top)? {
            pieces.extend(table.block(handle).ok()??);
            starts.push(pieces.len().try_into().ok()?);
        }
        Some(Self { top, starts, pieces })
    }

    fn piece_for(&self, key: &[u8], tail_bytes: usize) -> Option<&[u8]> {
        let (number, _) = block::seek(&self.top, tail_bytes, key)?;
        let &[start, end] = self.starts.get(number..)?.first_chunk()?;
        self.pieces.get(start as usize..end as usize)
    }
}

/// Why a table is not resident.
pub(super) enum Obstacle {
    NoRoom,
    /// It is damaged, gone, or of a form that only RocksDB reads.
    Unreadable,
}

/// The memory that the filter and the index of the table in `path` take.
pub(super) fn sizes_of(path: &Path, size: u64) -> Option<[usize; 2]> {
    let mut table = Table::without_index(path, size).ok()?;
    let [filter, index] = [&b"rocksdb.filter.size"[..], b"rocksdb.index.size"]
        .map(|name| Some(table.number(name).ok()?? as usize));
    Some([filter?, index?])
}

impl ResidentTable {
    /// Reads the table in `path`, which has these first and last `keys`, and a filter and an index of these `sizes`.
    pub fn read(
        (path, size): (&Path, u64),
        keys: [&[u8]; 2],
        sizes: [usize; 2],
        cache: &Cache,
    ) -> Result<Self, Obstacle> {
        let loan = cache.lend(sizes[0] + sizes[1]).ok_or(Obstacle::NoRoom)?;
        let read = || {
            let mut table = Table::without_index(path, size).ok()?;
            let tail_bytes = table.index_tail_bytes().ok()??;
            table.read_ahead_meta_blocks();
            let filter = Partitioned::read(&mut table, FILTER_NAME, sizes[0])?;
            let index = Partitioned::read(&mut table, INDEX_NAME, sizes[1])?;
            table.forget_meta_blocks();
            let resident = Self { filter, index, tail_bytes, table, loan };
            // A filter of anything but whole keys would show this.
            let has_its_keys = keys.iter().all(|key| resident.may_have(key) == Some(true));
            has_its_keys.then_some(resident)
        };
        read().ok_or(Obstacle::Unreadable)
    }

    fn may_have(&self, key: &[u8]) -> Option<bool> {
        Some(filters::may_have(self.filter.piece_for(key, self.tail_bytes)?, key))
    }

    /// Looks for the latest version of `key` up to `sequence_max`. It fails only if it would have to wait, and must not.
    pub fn get(&self, key: &[u8], sequence_max: u64) -> io::Result<Answer> {
        if self.may_have(key) == Some(false) {
            return Ok(Answer::Nothing);
        }
        let index = self.index.piece_for(key, self.tail_bytes);
        let Some((_, handle)) = index.and_then(|it| block::seek(it, self.tail_bytes, key)) else {
            return Ok(Answer::Unknown);
        };
        let records = self.table.block_of_key(handle)?;
        Ok(match records.as_deref().and_then(|it| block::find(it, key, sequence_max)) {
            Some(Finding::Put(value)) => Answer::Put(value.to_vec()),
            Some(Finding::Delete) => Answer::Delete,
            Some(Finding::Nothing) => Answer::Nothing,
            None => Answer::Unknown,
        })
    }
}
