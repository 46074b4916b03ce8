//! How much room a burst of deletes takes before any space comes back.
//!
//! A deletion repeats its key in the log and in a table. Deletes and expiries are never refused, so if the reserve
//! did not cover them they would fill the disk, and the snapshot and the compaction that free it could never run.

use std::path::Path;

use parking_lot::Mutex;

use crate::config::{COMPACTION_FILES_MAX, StoreConfig};
use crate::error::{At, StoreError};
use crate::rows::rocks::{Rocks, key_bytes_of};

/// One copy is the log's, one is the table's, and one is for indexes and history.
const COPIES_OF_KEY: u64 = 3;

/// What is known of the keys in one database's tables.
#[derive(Default)]
pub(crate) struct DeletionRoom(Mutex<Option<Measured>>);

#[derive(Clone, Copy)]
struct Measured {
    table_bytes: u64,
    key_bytes: u64,
}

impl DeletionRoom {
    /// The room that is needed. Whatever has been written since the last measurement counts as keys.
    ///
    /// The tables of a database that has just been opened count only once they have been measured, or each start
    /// could raise a false alarm.
    pub fn bytes(&self, table_bytes: u64, memtable_bytes: u64, config: &StoreConfig) -> u64 {
        let in_tables =
            self.0.lock().map_or(0, |it| it.key_bytes + table_bytes.saturating_sub(it.table_bytes));
        COPIES_OF_KEY * (in_tables.min(table_bytes) + memtable_bytes).min(burst_bytes_max(config))
    }

    /// Reads the tables' properties, if the tables have changed. One that cannot be read counts as all keys.
    pub fn measure(&self, rocks: &Rocks, config: &StoreConfig) -> Result<(), StoreError> {
        let table_bytes = rocks.property("rocksdb.live-sst-files-size");
        if self.0.lock().is_some_and(|it| it.table_bytes == table_bytes) {
            return Ok(());
        }
        let mut key_bytes = 0;
        for table in rocks.db().live_files().at(rocks.path())? {
            let (name, size) = (Path::new(table.name.trim_start_matches('/')), table.size as u64);
            key_bytes +=
                key_bytes_of(&rocks.path().join(name), size).ok().flatten().unwrap_or(size);
            if key_bytes >= burst_bytes_max(config) {
                break;
            }
        }
        *self.0.lock() = Some(Measured { table_bytes, key_bytes });
        Ok(())
    }
}

/// Deleting more keys than the largest compaction takes lasts so long that compactions free space meanwhile.
fn burst_bytes_max(config: &StoreConfig) -> u64 {
    COMPACTION_FILES_MAX * config.table_file_bytes()
}
