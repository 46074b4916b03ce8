//! The rows of the state, in RocksDB.
//!
//! RocksDB runs without its own write-ahead log, because Tidemark's log already has every entry.
//! So a write is durable only once its memtable has been flushed. Each batch includes the position
//! of its last entry, and memtables are flushed in order. Whatever survives a crash is therefore
//! the state at some index, and says which. We call that a *snapshot*.

mod events;
mod files;
mod instance;
mod label;
pub(crate) mod layout;
mod link;
mod manifest;
pub(crate) mod options;
mod pace;
mod records;
mod repair;
mod salvage;
pub(crate) mod scan;
mod table;
pub(crate) mod undo;
pub(crate) mod undo_record;
mod write_hook;

pub(crate) use self::files::{TableFiles, check_tables, snapshot_progress, table_checksums};
pub(crate) use self::instance::Rocks;
pub(crate) use self::link::link_snapshot;
pub(crate) use self::records::{Record, Records};
pub(crate) use self::repair::ManifestRepair;
pub(crate) use self::salvage::SalvagedRecords;
