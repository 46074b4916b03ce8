//! Tidemark's state machine: requests to effects, with no I/O. `tidemark-store` keeps them.
//!
//! **The leader evaluates; the log holds effects.** A write travels like this:
//!
//! 1. [`Request::validate`], where it enters the cluster.
//! 2. [`Sequencer::begin`] on the leader, then [`prefetch`] on any thread, from a [`View`].
//! 3. [`Sequencer::evaluate`] gives its [`Response`] and its [`Effects`], the payload of an entry.
//! 4. Once that is committed, every node applies it, reading nothing.
//!
//! All work is charged to a [`Meter`]. A write that costs more than the sequencer has time for is
//! evaluated on another thread instead, as a [`Draft`].
//!
//! A request that cannot write needs only [`read`] and a view, on any node. A write's revision is
//! its log index. Apart from that, the answers are those of etcd 3.4.

mod budget;
mod compare;
mod conflicts;
mod draft;
mod effects;
mod evaluate;
mod key_set;
pub mod kind;
mod layer;
mod memory;
mod meter;
mod metered;
mod prefetch;
mod progress;
mod range;
mod refusal;
mod request;
mod response;
pub mod sabotage;
mod sequencer;
mod span;
#[cfg(any(test, feature = "test-util"))]
pub mod testing;
#[cfg(test)]
mod tests;
mod txn;
mod validate;
mod view;

pub use budget::RESPONSE_BYTES_MAX;
pub use draft::{Draft, DraftReply};
pub use effects::{Effect, Effects, UnreadableEffects, revision};
pub use evaluate::{read, read_within};
pub use memory::MemoryState;
pub use meter::{Cancellation, Cost, Meter};
pub use prefetch::{Prefetched, prefetch, prefetch_within};
pub use progress::{HASH_INTERVAL, Membership, Progress};
pub use refusal::Refusal;
pub use request::Request;
pub use response::{EncodedResponse, Response};
pub use sequencer::{DraftTicket, Outcome, ReadTicket, Sequencer};
pub use span::Span;
pub use view::{Keys, Meta, Row, ValueId, View, Visitor};
