#![doc = include_str!("../README.md")]
//!
//! # If entries are possibly lost
//!
//! raft-rs assumes that they never are: such a follower panics, and its vote can elect a leader
//! that lacks a committed entry. That is why this crate offers a node and not a bare `Storage`. A
//! node in [doubt](Node::doubt) records it on disk, grants no vote to a log below what it may have
//! acknowledged, does not campaign, and has its leader send the lost entries again. So the host
//! must only:
//!
//! - run a [`Node`] on every member, and never tick, step or campaign through [`Node::raw_mut`];
//! - tell the operator. If the extent of the loss is unknown, the doubt lasts until
//!   the next term: transferring leadership between two other members ends it.
//!
//! If too many are in doubt to elect anyone, see [`Start::AcceptLoss`]. It begins a new cluster, whose
//! first entries remove every other member. They reach the host as `ConfChange`s without a context.
//! The node sends those members a message now and then, which stops them. It leads once each has answered, or is named
//! in [`Settings::fence`].
//!
//! # If the disk is empty or a copy
//!
//! [`Node::open`] refuses it, as it does a log with no readable vote. Remove that member from the
//! cluster, call [`Log::set_aside`](tidemark_log::Log::set_aside), and add a [`Start::New`] one
//! under a new id. It also refuses the log of another member.
//!
//! # After a reboot
//!
//! A disk that was rolled back then looks like an honest one. So a member that has rebooted, moved, or been stopped
//! for longer than the [`LEASE`] first [sits out](SIT_OUT). Like a new one, it [is unconfirmed](Node::is_confirmed) until
//! it has caught up, and a majority that needs it needs one voter more. If that voter is gone for good, or the member
//! is the only one, see [`Settings::vouch_for_disk`]. [`Node::awaited`] says what the member waits for.
//!
//! # If other members have lost entries
//!
//! A member whose leader lacks an entry that it knows to be committed stops with [`Error::Diverged`], and keeps that
//! entry. For this, a snapshot's message must arrive with its `entries`.
//!
//! # Limits
//!
//! - Only the strict mode.
//! - Entries older than the last 16 MiB are read on the caller's thread, and
//!   ahead of a follower that catches up. If one is corrupt,
//!   [`Node::poll`] returns the log's error, and the member must be replaced.
//! - A snapshot's data is kept with the vote, so it must be under 1 MiB. For a larger state, let
//!   it name a file that the host has synced, and send that file before the message.

// Data is `Bytes` under rust-protobuf and `Vec<u8>` under prost.
#![allow(clippy::useless_conversion)]

mod announcement;
mod divergence;
mod entry;
mod members;
mod node;
mod record;
mod seed;
mod settings;
mod store;
mod tally;
mod unconfirmed;

pub use node::{Node, Output};
pub use raft;
pub use settings::Settings;
pub use slog;
pub use store::Store;
pub use tidemark_log::{self, Bytes, Config, Disk, Log, Position, RealDisk, Stats, Verdict};
pub use tidemark_log_member::{Awaited, Error, LEASE, Place, Result, SIT_OUT, Start, groups};
