//! Reads all records of one kind from a database that nobody is writing.

use std::ops::Range;
use std::path::Path;

use rust_rocksdb::{DB, IteratorMode, ReadOptions};
use tidemark_kv::{Row, ValueId};

pub(crate) use super::layout::Record;
use super::layout::{BLOB_TOMBSTONE, ROW, decode_blob_tombstone, decode_row_and_check};
use super::scan::tally_rows;
use crate::blobs::{Reference, Rows, Stream, Tally, tally_in_turn};
use crate::error::{At, StoreError};
use crate::parallel::both;
use crate::pass::Pass;

/// The records of a database.
pub(crate) trait Records {
    /// Those whose keys begin with one of these bytes, in order.
    fn with_prefixes(&self, prefixes: Range<u8>) -> Stream<'_, Record>;

    /// Those whose keys begin with `prefix`, in order.
    fn with_prefix(&self, prefix: u8) -> Stream<'_, Record> {
        self.with_prefixes(prefix..prefix + 1)
    }

    /// The database's directory.
    fn path(&self) -> &Path;

    /// RocksDB, if that reads them. Several threads may then read at once.
    fn as_db(&self) -> Option<&DB> {
        None
    }

    /// The value of `key`. It reads the earlier records with the same first byte.
    fn find(&self, key: &[u8]) -> Result<Option<Box<[u8]>>, StoreError> {
        let next = self.with_prefix(key[0]).find(|it| !it.as_ref().is_ok_and(|it| *it.0 < *key));
        Ok(next.transpose()?.filter(|it| *it.0 == *key).map(|(_, value)| value))
    }

    /// Decodes the record of a row.
    fn row<'a>(&self, record: &'a Record) -> Result<Row<'a>, StoreError> {
        self.row_and_check(record).map(|(row, _)| row)
    }

    /// Also returns the check of the row's blob.
    fn row_and_check<'a>(&self, (key, bytes): &'a Record) -> Result<(Row<'a>, u64), StoreError> {
        decode_row_and_check(key, bytes).ok_or_else(|| corrupt(self.path()))
    }
}

impl<T: Records + ?Sized> Rows for &T {
    fn references(&self) -> Stream<'_, Reference> {
        let reference = |record: Result<Record, _>| {
            let record = record?;
            let Row { meta, value, .. } = self.row(&record)?;
            Ok(value.is_none().then(|| (meta.value_id(), meta.value_len as u32)))
        };
        Box::new(self.with_prefix(ROW).map(reference).filter_map(Result::transpose))
    }

    fn replaced(&self) -> Stream<'_, ValueId> {
        Box::new(self.with_prefix(BLOB_TOMBSTONE).map(|record| {
            let (key, bytes) = record?;
            Ok(decode_blob_tombstone(&key, &bytes).ok_or_else(|| corrupt(self.path()))?.0)
        }))
    }

    fn tally(&self, empty: &Tally, meanwhile: &mut dyn FnMut()) -> Result<Tally, StoreError> {
        match self.as_db() {
            Some(db) => both(|| tally_rows(db, empty, &Pass::unwatched()), meanwhile).0,
            None => tally_in_turn(self.references(), empty).inspect(|_| meanwhile()),
        }
    }
}

impl Records for DB {
    fn with_prefixes(&self, prefixes: Range<u8>) -> Stream<'_, Record> {
        let mut options = ReadOptions::default();
        options.set_iterate_range(vec![prefixes.start]..vec![prefixes.end]);
        options.fill_cache(false);
        let records = self.iterator_opt(IteratorMode::Start, options);
        Box::new(records.map(|record| record.at(Records::path(self))))
    }

    fn path(&self) -> &Path {
        DB::path(self)
    }

    fn as_db(&self) -> Option<&DB> {
        Some(self)
    }
}

fn corrupt(path: &Path) -> StoreError {
    StoreError::damaged(path, "a record is corrupt or incomplete")
}
