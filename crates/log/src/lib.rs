#![doc = include_str!("../README.md")]
//!
//! # Terms
//!
//! - The *host* is the program that embeds the log.
//! - A *segment* is one file of entries. It is *sealed* once it is durable and takes no more.
//! - The *base* is the position just before the first entry.
//! - The *ack mark* is the last entry that may have been acknowledged. A log that ends before its
//!   ack mark has lost entries, and its node is then *in doubt* until it has them again.
//!
//! # The host's duties
//!
//! 1. Acknowledge on [`Notice::Durable`] in the strict [`Mode`], and no sooner than
//!    [`Notice::Written`] in the relaxed one. Send nothing that depends on a term or vote before
//!    its [`Op::Save`] is durable. ([`Notice::Synced`] comes sooner, and has duties of its own.)
//! 2. On [`Verdict::PossiblyLost`], put the doubt into the [`Meta`] given to [`Found::open`]: the
//!    next open will find a repaired log. If an earlier doubt is still there, keep the higher mark.
//!    Until it has caught up, the node must not help to elect a leader that lacks what it may have
//!    acknowledged.
//! 3. If [`Found::copied`] or [`Found::had_predecessor`] is set, votes may be forgotten too. The
//!    node must come back as a new member.
//! 4. After [`Notice::Failed`], stop. Only a new open can tell what reached the disk.
//!
//! # The source
//!
//! `format` encodes and decodes the files. `open` examines a directory, reaches a verdict and
//! repairs the log. `engine` holds the queue and the three workers, without threads: [`Log`] runs
//! them on threads, and `SteppedLog` runs them one step at a time. `salvage` recovers entries that
//! lie beyond a damaged one, and `emptied` keeps those that a reset removes.

mod bad_blocks;
mod catalog;
mod config;
mod cuts;
mod emptied;
mod engine;
mod entry;
mod error;
mod format;
mod handle;
mod layout;
mod lease;
mod log;
mod mark_copy;
mod mirrored;
mod mode;
mod mutex;
mod notify;
mod op;
mod open;
mod position;
mod progress;
mod read_ahead;
mod reader;
mod record_search;
mod runtime;
mod salvage;
mod scanner;
mod shared_segment;
mod spare;
mod stall;
mod stats;
#[cfg(feature = "test-util")]
mod stepped;
mod sync_clock;
mod terms;
mod turn;
mod wait;
mod workers;

pub use bytes::Bytes;
pub use config::Config;
pub use emptied::{Emptied, Files};
pub use entry::Entry;
pub use error::{Error, Result};
pub use handle::Handle;
pub use log::Log;
pub use mode::Mode;
pub use op::{Meta, Notice, Op, Ticket};
pub use open::{Copied, Found, Inspection, Loss, Tail, Verdict};
pub use position::{Index, Position, Term};
pub use read_ahead::{ReadAhead, ReadEntries};
pub use reader::Reader;
pub use runtime::Unvouched;
pub use salvage::{Cut, KeptLog, Salvage};
pub use shared_segment::{SealedSegment, SegmentPart};
pub use stats::{Histogram, Stats};
#[cfg(feature = "test-util")]
pub use stepped::{Step, SteppedLog};
pub use sync_clock::SyncTotals;
pub use terms::Terms;
/// All that is needed to implement [`Disk`].
pub use tidemark_disk as disk;
#[cfg(feature = "test-util")]
pub use tidemark_disk::FaultDisk;
pub use tidemark_disk::{Disk, RealDisk};
pub use turn::Turn;
pub use wait::Wait;
