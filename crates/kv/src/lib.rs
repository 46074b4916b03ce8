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
//! evaluated on another thread instead, as a [`Draft`]. One that deletes many keys only hides them, with a [`Clear`].
//!
//! A request that cannot write needs only [`read`] and a view, and any node can evaluate it. The
//! revision of a write is its log index, and earlier ones are read from the view's [`History`].
//! Apart from that, the answers are those of etcd 3.4.

mod answer;
mod attachments;
pub mod auth;
mod authorise;
mod budget;
mod changed_rows;
mod chunks;
mod clears;
mod commands;
mod compare;
mod conflicts;
mod contended_step;
mod contender;
mod context;
mod differing_rows;
mod draft;
mod draft_reply;
mod effect;
mod entry;
mod evaluate;
mod heading;
mod key_set;
mod keys;
pub mod kind;
mod layer;
pub mod link;
mod memory;
mod meter;
mod metered;
mod missing_spans;
mod op;
mod overlay;
mod own_effects;
mod past;
mod prefetch;
mod progress;
mod range;
mod receipt;
mod recent;
mod record;
mod refusal;
mod request;
mod request_ref;
mod response;
mod sequencer;
mod source;
mod span;
mod survey;
mod table;
#[cfg(any(test, feature = "test-util"))]
pub mod testing;
#[cfg(test)]
mod tests;
mod txn;
mod unstored;
mod validate;
mod view;
mod visible;
mod writes;

pub use attachments::has_unswept_key;
pub use authorise::changes_policy;
pub use budget::RESPONSE_BYTES_MAX;
pub use clears::{Clear, Clears};
pub use commands::compact::{COMPACTED_KEY, compacted_in};
pub use commands::{Command, Compacted, GetCompacted, ReleaseSpans, lease, sweep, users};
pub use contender::contender_key;
pub use context::{Context, LeaderTime};
pub use draft::Draft;
pub use draft_reply::DraftReply;
pub use effect::{Effect, Previous, remove_key};
pub use entry::frame::written_at;
pub use entry::{Effects, UnreadableEffects, has_corrupt_body};
pub use evaluate::{read, read_within};
pub use heading::Heading;
pub use keys::{Keys, Meta, Row, ValueId, Visitor, is_long, revision, scan_while};
pub use memory::MemoryState;
pub use meter::{Cancellation, Cost, Meter};
pub use missing_spans::MissingSpans;
pub use past::Past;
pub use prefetch::{Prefetched, prefetch};
pub use progress::{HASH_INTERVAL, Progress};
pub use range::NOT_COUNTED;
pub use receipt::{RECEIPT_REPLY_BYTES_MAX, Receipt};
pub use recent::{Patch, RecentRows};
pub use record::{Record, RecordRef, RecordStart, Records, WriteMethod};
pub use refusal::Refusal;
pub use request::Request;
pub use response::{EncodedResponse, Response, ResponseRef};
pub use sequencer::{DraftTicket, Outcome, ReadTicket, Sequencer, Turn};
pub use source::Source;
pub use span::Span;
pub use table::{Table, attachment_key};
pub use view::{History, Undo, UndoCursor, View};
pub use visible::Visible;
pub use writes::{Content, Membership, Opening, Write, Writes, writes_of};
