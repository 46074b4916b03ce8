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
//! | `sparse` | Builds huge states for benchmarks. It is compiled only with the feature `sparse` |
//! | `snapshot`, `scrub`, `compare` | Copying the state to a peer or a backup; looking for corruption, and for rows that differ from a peer's |
//! | `unswept` | Deleting the rows that the leader of a sweep has lacked |
//! | `readable`, `loss` | Verifying a stopped state, and rescuing what can be read of it; naming the rest |
//! | `view`, `stats`, `job`, `format` | Reads; measurements; background work; the version check |
//! | `database` | One RocksDB together with its blobs |
//! | `differences`, `trail` | The rows that are known to differ from a peer's; the recent running hashes |
//! | `history` | How far back past revisions can be read |
//! | `backfill` | Adding hashes to the rows that have none |
//! | `warming` | Keeping the tables' filters and indexes cached |
//! | `recheck` | Which files have been read since the open, so that the log may drop their entries |
//! | `rocks` | The rows: their encoding, RocksDB's options and the repair of its MANIFEST |
//! | `memtable` | The records that have changed since the last snapshot |
//! | `blobs` | Blob buffers, blob files, their garbage collection and their repair |
//! | `migration` | Reading what earlier versions wrote |
//! | `slot` | Where a blob is in its file, and the hash that identifies it |
//! | `deleter`, `directory`, `space` | Slow deletion; the directory's layout; free disk space |
//! | `checksum`, `durable`, `varint`, `parallel`, `config`, `error` | Building blocks |

mod backfill;
mod blobs;
mod block_cache;
mod checksum;
mod compare;
mod config;
mod database;
mod deleter;
mod deletion_room;
mod differences;
mod directory;
mod durable;
mod error;
mod format;
mod history;
mod holes;
mod job;
mod loss;
mod memtable;
mod migration;
mod page;
mod parallel;
mod readable;
mod recheck;
mod renumbering;
mod rocks;
mod scrub;
mod slot;
mod snapshot;
mod space;
#[cfg(feature = "sparse")]
pub mod sparse;
mod stats;
mod store;
#[cfg(test)]
mod tests;
mod trail;
mod unswept;
mod varint;
mod view;
mod warming;

pub use blobs::{
    Answered, DamageReport, Holding, Peers, SlotList, ValueReply, ValueRequest, Waiter,
};
pub use block_cache::BlockCache;
pub use checksum::{CheckedFile, FileInfo, PIECE_BYTES};
pub use compare::{Compared, FIRST_ROW};
pub use config::StoreConfig;
pub use database::SnapshotGuard;
pub use differences::list_of_differences;
pub use error::StoreError;
pub use format::{FormatFileStatus, check_state_format, cluster_version_in};
pub use loss::{KeySpan, LostValue};
pub use page::Page;
pub use readable::{
    ReadableState, Tail, replace_state, rescue_state, set_damaged_state_aside, verify_state,
};
pub use scrub::{Scrub, damage_in_state};
pub use snapshot::{
    Backup, Changes, Donors, FetchPlan, Incoming, IncomingFile, Listing, REQUESTS_MAX, RowReply,
    RowRequest, StagedCheckpoint, StateReply, StateRequest, Summary, copy_raw_files,
};
pub use stats::StoreStats;
pub use store::Store;
pub use view::StoreView;
