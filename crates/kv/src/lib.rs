//! Tidemark's key-value state machine. This crate does no I/O, starts no thread and reads no clock,
//! so the server and the simulator run the same code. `tidemark-store` keeps the state on disk.
//!
//! **The leader evaluates each write, and the log holds only the result.** That result is called the
//! write's *effects*: the rows that it sets or deletes in each [`Table`], with their new contents. A
//! write takes these steps:
//!
//! 1. The node that receives it calls [`Request::validate`].
//! 2. The leader calls [`Sequencer::begin`]. Then any thread makes a [`Prefetched`] batch: it reads from
//!    a [`View`] of the state all that each write could need, and prepares the entry of a plain one.
//! 3. [`Sequencer::order`] returns the response, and the [`Effects`] that become the payload
//!    of a log entry.
//! 4. Once that entry has committed, every node applies it, as the blind writes of [`writes_of`]. The
//!    changed rows are among the node's [`RecentRows`] at once, and reach the store later.
//!
//! All work is charged to a [`Meter`]. A write that costs more than the sequencer has time for is
//! evaluated on another thread instead, as a [`Draft`]. One that deletes many keys only hides them, with a [`RangeTombstone`].
//!
//! A request that cannot write needs only [`read`] and a view, and any node can evaluate it. The
//! revision of a write is its log index, and earlier ones are read from the view's [`History`].
//! Apart from that, the answers are those of etcd 3.4.
//!
//! The modules form layers. Each uses only those below it.
//!
//! | Modules | Their job |
//! |---|---|
//! | `sequencer`, `recent` | The leader's order of writes; every node's latest committed rows |
//! | `prefetch` | Reading what a batch of writes needs, and preparing their entries |
//! | `evaluate` | One request against a set of keys, at present or at a past revision |
//! | `request` | Requests and responses, their encodings, and the rights that they need |
//! | `commands` | Leases, users, compaction and sweeps |
//! | `state` | Views of a state, and what applying an entry does to it |
//! | `auth` | Users, roles and tokens |
//! | `ops`, `entry` | Single operations; the bytes of a log entry |
//! | `rows` | Tables, rows, effects, large deletes and the cost of reads |

pub mod auth;
mod commands;
mod context;
mod entry;
mod evaluate;
pub mod fork;
mod ops;
mod prefetch;
mod recent;
mod refusal;
mod request;
mod rows;
mod sequencer;
mod state;
#[cfg(any(test, feature = "test-util"))]
pub mod testing;
#[cfg(test)]
mod tests;

pub use commands::compact::{COMPACTED_KEY, compacted_in};
pub use commands::{
    ChangeStandbys, Command, Compacted, GetCompacted, MarkTime, ReleaseSpans, lease, sweep, users,
};
pub use context::{Context, LeaderTime};
pub use entry::frame::written_at;
pub use entry::{Effects, Integrity, UnreadableEffects, has_corrupt_effects};
pub use entry::{kind, link};
pub use evaluate::past::Past;
pub use evaluate::{read, read_within};
pub use ops::contender::{contender_key, unused_since};
pub use ops::quarantine::Quarantine;
pub use ops::range::NOT_COUNTED;
pub use prefetch::{Prefetched, prefetch};
pub use recent::{NamedRows, Patch, RecentRows};
pub use refusal::Refusal;
pub use request::Request;
pub use request::authorise::changes_policy;
pub use request::heading::Heading;
pub use request::receipt::{RECEIPT_REPLY_BYTES_MAX, Receipt};
pub use request::record::{Record, RecordRef, RecordStart, Records, WriteMethod};
pub use request::response::{EncodedResponse, Response, ResponseRef};
pub use request::source::Source;
pub use rows::attachments::has_unswept_key;
pub use rows::budget::RESPONSE_BYTES_MAX;
pub use rows::effect::{Effect, Previous, remove_key};
pub use rows::keys::{Keys, Meta, Row, ValueId, Visitor, is_long, revision, scan_while};
pub use rows::meter::{Cancellation, Cost, Meter};
pub use rows::range_tombstones::{RangeTombstone, RangeTombstones};
pub use rows::span::Span;
pub use rows::table::{Table, attachment_key};
pub use rows::visible::Visible;
pub use sequencer::draft::Draft;
pub use sequencer::draft_reply::DraftReply;
pub use sequencer::{DraftTicket, Outcome, ReadTicket, Sequencer, Turn};
pub use state::memory::MemoryState;
pub use state::progress::{HASH_INTERVAL, Progress};
pub use state::view::{History, Undo, UndoCursor, View};
pub use state::writes::{Content, Membership, Opening, Write, Writes, writes_of};
pub use tidemark_log::disk::OnMiss;
