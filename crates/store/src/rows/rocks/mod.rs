//! The rows of the state, in RocksDB.
//!
//! RocksDB's write path is not used: neither its log, since Tidemark's has every entry, nor its skip lists. Writes go
//! to [memtables of our own](crate::rows::memtable), and a *flush* [hands those over](handover) to become one table.
//! Each batch includes the position of its last entry, and memtables are flushed in order. Whatever survives a
//! crash is therefore the state at some index, and says which. We call that a *snapshot*.

mod block;
mod cache;
mod contents;
mod counted;
mod counts;
mod events;
mod file_checksum;
mod files;
pub(crate) mod filters;
mod handover;
mod instance;
mod label;
mod layers;
pub(crate) mod layout;
mod link;
mod long_keys;
mod manifest;
pub(crate) mod merge;
pub(crate) mod options;
mod records;
mod repair;
mod resident;
mod salvage;
pub(crate) mod scan;
mod sealed;
mod table;
pub(crate) mod undo;
pub(crate) mod undo_record;
mod unwaiting;
mod view;
mod write_hook;

pub use self::block::check_block;
pub(crate) use self::cache::Cache;
pub(crate) use self::counted::CountedView;
pub(crate) use self::files::{TableFiles, check_tables, snapshot_progress, table_checksums};
pub(crate) use self::instance::Rocks;
pub(crate) use self::link::link_snapshot;
pub(crate) use self::records::{Record, Records};
pub(crate) use self::repair::ManifestRepair;
pub(crate) use self::resident::ResidentLimits;
pub(crate) use self::salvage::SalvagedRecords;
pub(crate) use self::table::{key_bytes_of, records_bytes_of, versions_and_deletions_of};
pub(crate) use self::view::{Purpose, RecordView, Step, Value};
