//! Keeps long values outside RocksDB, in the order of the log, so that compaction never copies them.
//!
//! A *blob* is a value that is too long to be kept in its row. The row identifies it by the effect
//! that put it (a [`ValueId`](tidemark_kv::ValueId)), so a blob can move without its row changing.
//!
//! 1. When its entry is applied, a blob goes into a [`BlobBuffer`] in memory.
//! 2. It is then *flushed* to a *blob file*. That is a pair of files: `.values` has the bytes, and
//!    `.slots` says where each blob is. The `.values` file is usually a hard link to a sealed
//!    segment of the log, so that the blob is written to disk only once.
//! 3. When a later effect replaces it, a *blob tombstone* is written along with the rows.
//! 4. Garbage collection rewrites blob files without the blobs that have tombstones, and merges
//!    small files.
//!
//! A blob that is corrupt or unreadable is fetched from a peer, and its file is rewritten. `repair`
//! has the rules, `peers` and `donor` have the call, and `damage` keeps what is known. With the
//! same call, `mirror` copies the values of a whole state.
//!
//! The [`BlobList`], in the file `VALUES`, says which blob files belong to the state.
//!
//! Invariants:
//! - Every blob up to some index is in a blob file, and every later one is in a buffer.
//! - Before rows become durable, the list on disk covers every blob that they refer to.
//! - A blob is dropped only once it has been replaced in the last snapshot, and at the floor of every open view.
//!   The list records how far that has gone, so rows that are older than that count as corrupt.
//! - A blob file is deleted only when the list on disk no longer names it.
//! - A blob's hash never changes, and a rewrite drops no byte of a live blob without a verified copy.
//!
//! This module knows nothing of RocksDB, and its I/O goes through the
//! [`Disk`](tidemark_disk::Disk) seam. So its tests can cut the power at every step.

mod buffer;
mod candidate;
mod catalog;
mod census;
mod collect;
#[cfg(feature = "computed")]
pub(crate) mod computed;
mod context;
mod convert;
mod copy;
mod damage;
mod debt;
mod donor;
mod file;
mod flush;
mod horizon;
mod kept;
mod list;
mod lister;
mod logged;
mod mirror;
mod page_cache;
mod peers;
mod policy;
mod read_back;
mod readable;
mod relist;
mod repair;
mod retained;
mod salvage;
mod search;
mod segment;
mod store;
mod survey;
mod tally;
#[cfg(test)]
pub(crate) mod tests;
mod tombstones;
mod writer;
#[cfg(feature = "computed")]
mod zero_hash;

pub(crate) use self::buffer::{BlobBuffer, is_blob};
pub(crate) use self::census::{
    Reference, Rows, Stream, check_rows_have_values, files_add_up_to, find_orphans, tally_in_turn,
};
pub(crate) use self::context::BlobContext;
pub use self::damage::DamageReport;
pub(crate) use self::damage::{DAMAGE_FILE, damage_in};
pub(crate) use self::file::BlobRead;
pub(crate) use self::list::{BlobList, LIST_FILE};
pub(crate) use self::lister::{TakeValue, ValueSource};
pub(crate) use self::mirror::Mirror;
pub(crate) use self::peers::fitting;
pub use self::peers::{Answered, Holding, Peers, SlotList, ValueReply, ValueRequest, Waiter};
pub(crate) use self::read_back::{ReadBack, WrittenFiles};
pub(crate) use self::readable::{NewBlobs, ReadableBlobs, Trust};
pub(crate) use self::search::Copies;
pub(crate) use self::store::{BlobStore, recorded_damage};
pub(crate) use self::survey::{SlotSums, Survey, UpdatedBlobs};
pub(crate) use self::tally::Tally;
pub(crate) use self::tombstones::BlobTombstones;
pub(crate) use crate::slot::{NO_CHECK, Slot, SlotChecker};
