//! A node's state on disk: rows in RocksDB, and long values in blob files beside it.
//!
//! The [`Store`] applies committed log entries, and serves reads from a [`StoreView`]. Applying only
//! changes memory. From time to time the store takes a *snapshot*, which makes everything applied so
//! far durable. After a crash it opens at its last snapshot, and the log supplies the rest.
//!
//! Invariants:
//! - Whatever survives a crash is the state at some index, and says which.
//! - A snapshot becomes durable only after the [`SnapshotGuard`] has passed an index at least that
//!   high, and after the blobs that it refers to are durable.
//! - A state that is unreadable or incomplete is reported. It is never taken for a smaller one.
//! - A bad value is no failure. It is fetched from one of the [`Peers`], and fails alone if none has it.
//! - After its first failure, a database takes no more writes. [`Store::install`] or
//!   [`Store::discard`] replaces it.
//!
//! The modules form layers. Each uses only those below it.
//!
//! | Modules | Their job |
//! |---|---|
//! | `store` | The public interface, and which database is live |
//! | `computed` | Builds huge states for benchmarks. It is compiled only with the feature `computed` |
//! | `unreconciled` | Guarding the rows of a state that version 0.1 may have left different from a peer's |
//! | `transfer` | Copying the state to a peer or a backup, and mending it from the peers |
//! | `repair` | Looking for corruption, and for rows that differ from a peer's; verifying a stopped state, and rescuing what can be read of it |
//! | `database` | One RocksDB together with its blobs: its views, its history and its background work |
//! | `rows` | The rows: the memtable, their encoding in RocksDB, its options and the repair of its MANIFEST |
//! | `blobs` | Blob buffers, blob files, their garbage collection and their repair |
//! | `format`, `migration` | The version check; reading what earlier versions wrote |
//! | `files` | The directory's layout, durable writes, checksums, slow deletion, free disk space, and files that are kept as objects |
//! | `slot` | Where a blob is in its file, and the hash that identifies it |
//! | `varint`, `parallel`, `config`, `error` | Building blocks |

mod blobs;
#[cfg(feature = "computed")]
pub mod computed;
mod config;
mod database;
mod error;
mod files;
mod format;
mod migration;
mod parallel;
mod pass;
mod repair;
mod rows;
mod slot;
mod store;
#[cfg(test)]
mod tests;
mod transfer;
mod unreconciled;
mod varint;

pub use blobs::{
    Answered, DamageReport, Holding, Peers, SlotList, ValueReply, ValueRequest, Waiter,
};
pub use config::StoreConfig;
pub use database::SnapshotGuard;
pub use database::differences::list_of_differences;
pub use database::page::Page;
pub use database::reconciliation::RECONCILED_VERSION;
pub use database::stats::StoreStats;
pub use database::view::StoreView;
pub use error::StoreError;
pub use files::checksum::{FileInfo, PIECE_BYTES};
pub use files::objects::{ObjectId, Objects, Sink};
pub use format::{FormatFileStatus, check_state_format, cluster_version_in};
pub use pass::Checked;
pub use repair::compare::{Compared, FIRST_ROW};
pub use repair::loss::{KeySpan, Losses, LostValue};
pub use repair::readable::{
    ReadableState, Tail, replace_state, rescue_state, set_damaged_state_aside, verify_state,
};
pub use repair::scrub::{Scrub, damage_in_state};
pub use rows::block_cache::BlockCache;
#[doc(hidden)]
pub use rows::rocks::check_block;
pub use store::{Run, Store};
pub use transfer::{
    Backup, Changes, Donors, FetchPlan, Listing, REQUESTS_MAX, RowReply, RowRequest,
    StagedCheckpoint, StateReply, StateRequest, StoredBackup, Summary, copy_raw_files,
};
