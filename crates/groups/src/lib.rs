#![doc = include_str!("../README.md")]
//!
//! # The source
//!
//! Two plain logs lie underneath. A *record* is an entry of one of them, and its index is its *sequence number*.
//!
//! - The **stream** has one record for each group's entry. A *control record* follows each batch, and says whose those are.
//! - The **vote log** has a second copy of each group's *header*: all that a damaged tail must not take.
//!
//! `places` is a group's index into the stream, `group` its state, and `change` what a control record holds. `stream`
//! and `votes` write the two logs, and `state` submits to both. `replay` and `open` recover, `read` reads, and `upkeep`
//! gives space back. `ballast` keeps the room for that. FORMAT.md says why a crash is safe.

mod ballast;
mod batch;
mod carry;
mod change;
mod codec;
mod config;
mod group;
mod handle;
mod open;
mod places;
mod read;
mod replay;
mod state;
mod stream;
mod upkeep;
mod votes;
mod wait;

pub use batch::Batch;
pub use config::Config;
pub use handle::{FoundGroup, Group, GroupHandle, Groups, Stats};
pub use open::Found;
pub use tidemark_log::{
    self, Bytes, Copied, Disk, Entry, Error, Index, Meta, Position, RealDisk, Result, Term, Terms,
    Ticket, Verdict,
};
pub use upkeep::Holder;
pub use wait::Wait;

/// The host's name for a group. Any number will do.
pub type GroupId = u64;
