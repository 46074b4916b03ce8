//! A segmented write-ahead log for any Raft library.
//!
//! It keeps entries, the term and the vote. Appends never wait for the disk, and what arrives
//! during one flush shares the next. At open it reads its tail only, and says whether it may have
//! lost something that was acknowledged, which Raft must know and most logs cannot tell.
//!
//! ```
//! use std::sync::{Arc, mpsc};
//! use tidemark_log::{Config, Entry, Index, Log, Notice, Position, RealDisk, Term, Verdict};
//!
//! # let root = tempfile::tempdir()?;
//! # let (dir, runtime_dir) = (root.path().join("log"), root.path().join("run"));
//! let found = Log::examine(Arc::new(RealDisk), Config::new(dir, runtime_dir))?;
//! let mut meta = found.meta.clone();
//! if let Verdict::PossiblyLost { exact_mark, .. } = found.verdict {
//!     // Record the doubt before the repair hides it. Until this node has caught up, it must not
//!     // vote for a log that ends before the mark. If the mark is unknown, it is the term's end.
//!     let mark = exact_mark.unwrap_or(Position { term: meta.term, index: Index(u64::MAX) });
//!     // Big-endian bytes sort as positions do. An earlier doubt may be higher, so keep the maximum.
//!     let doubt = [mark.term.0.to_be_bytes(), mark.index.0.to_be_bytes()].concat();
//!     meta.host = meta.host.max(doubt.into());
//! }
//! let (sender, notices) = mpsc::channel();
//! let log = found.accept(meta, move |notice| drop(sender.send(notice)))?;
//!
//! let entry = Entry { index: Index(1), term: Term(1), kind: 0, payload: "berth 7".into() };
//! let wanted = log.append(vec![entry.clone()])?;
//! for notice in notices {
//!     match notice {
//!         Notice::Durable { ticket } if ticket >= wanted => break, // acknowledge now
//!         Notice::Failed(error) => return Err(error.into()),
//!         _ => {}
//!     }
//! }
//! assert_eq!(log.reader().entries(Index(1), Index(1), usize::MAX)?, [entry]);
//! log.close()?;
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```
//!
//! # The host's duties
//!
//! 1. Acknowledge on [`Notice::Durable`] in the strict [`Tier`], and no sooner than
//!    [`Notice::Written`] in the relaxed one. Send nothing that depends on a term or vote before
//!    its [`Op::Save`] is durable. ([`Notice::Synced`] comes sooner, and has duties of its own.)
//! 2. On [`Verdict::PossiblyLost`], put the doubt into the [`Meta`] given to [`Found::accept`]: the
//!    next open will find a repaired log. If an earlier doubt is still there, keep the higher mark.
//!    Until it has caught up, the node must not help to elect a leader that lacks what it may have
//!    acknowledged.
//! 3. If [`Found::copied`] or [`Found::had_predecessor`] is set, votes may be forgotten too. The
//!    node must come back as a new member.
//! 4. After [`Notice::Failed`], stop. Only a new open can tell what reached the disk.
//!
//! # The map
//!
//! `format` has the bytes. `open` turns a directory into a verdict, and repairs it. `engine` has
//! the queue and the three workers (writer, flusher, keeper), without threads or a clock: [`Log`]
//! runs them on threads, and [`SteppedLog`] when it is told to. The repository's `docs/log.md` has
//! the crash argument for each operation.

mod bell;
mod config;
mod engine;
mod entry;
mod error;
mod format;
mod handle;
mod layout;
mod loan;
mod log;
mod mutex;
mod op;
mod open;
mod position;
mod progress;
mod reader;
mod runtime;
mod salvage;
mod scanner;
mod stall;
mod stats;
#[cfg(feature = "test-util")]
mod stepped;
mod terms;
mod twin;
mod wait;

pub use bytes::Bytes;
pub use config::{Config, Tier};
pub use entry::Entry;
pub use error::{Error, Result};
pub use handle::Handle;
pub use loan::Sealed;
pub use log::Log;
pub use op::{Meta, Notice, Op, Ticket};
pub use open::{Copied, Found, Inspection, Loss, Tail, Verdict};
pub use position::{Index, Position, Term};
pub use reader::Reader;
pub use salvage::Salvage;
pub use stats::{Histogram, Stats};
#[cfg(feature = "test-util")]
pub use stepped::{Step, SteppedLog};
pub use terms::Terms;
/// All that is needed to implement [`Disk`].
pub use tidemark_disk as disk;
#[cfg(feature = "test-util")]
pub use tidemark_disk::FaultDisk;
pub use tidemark_disk::{Disk, RealDisk};
pub use wait::Wait;
