#![doc = include_str!("../README.md")]
//!
//! # The host's duties
//!
//! After a reboot, a disk may be an old snapshot of itself. The member's [`Gate`] keeps it out of every quorum until
//! the others have said what it may have forgotten. That protects against one old or damaged disk at a time, unless
//! it is the only voter's. After a mere restart, the gate opens without any answer, so the hosts can adopt it one by one.
//!
//! 1. Take [`LogStore::gate`], pass openraft's settings through [`Gate::settings`], and spawn [`Gate::run`].
//! 2. Add one call between members, which carries a [`Question`], and answer it with [`Gate::testify`].
//! 3. Refuse a request, as if the member were unreachable, unless the gate admits it:
//!    [`Gate::admits_candidate`] for `vote` and `pre_vote`, [`Gate::admits_leader`] for each append and snapshot, and
//!    [`Gate::is_open`] for `handle_transfer_leader`, `initialize` and a campaign that the host triggers.
//!
//! **A host without the gate can lose committed entries to one old disk.**
//!
//! # If entries are possibly lost
//!
//! The store comes as [`Opened::InDoubt`], at this open and every later one until it has caught
//! up. Its vote could elect a leader that lacks a committed entry, which the gate prevents. Until
//! [`Doubt::is_over`], a host without the gate must:
//!
//! 1. keep openraft's `enable_elect` off;
//! 2. refuse `vote`, `pre_vote` and `handle_transfer_leader` requests without passing them on.
//!
//! A host that forgets loses nothing: the store refuses to save the vote, and openraft stops. Set
//! `allow_log_reversion` on every member, or a leader will not send the lost entries again.
//!
//! If the extent of the loss is unknown, the doubt lasts until the next leader:
//! transferring leadership between two other members ends it. If too many are in doubt to elect
//! anyone, see [`LogStore::accept_loss`].
//!
//! # If the disk is empty or a copy
//!
//! [`LogStore::open_as`] refuses it, as it does a log with no readable vote. Remove that member from
//! the cluster, call [`Log::set_aside`](tidemark_log::Log::set_aside), empty the state machine, and
//! add a [`Start::New`] member under a new id. It also refuses the log of another member.
//!
//! # Limits
//!
//! - Only the strict mode.
//! - An entry that would not read back as it is, such as one with a `Some(None)`, is refused. That is
//!   an error of the storage, so openraft stops. Values that serde itself does not tell apart, such
//!   as two variants of an untagged enum with the same contents, read back as the first of them.
//! - The commit index is not saved, since that would cost two more syncs each time. With a state
//!   machine that a restart sets back, call `Raft::wait_for_recovery` before serving reads.
//! - openraft reads every unapplied entry before it starts, which the log's quick open cannot hide.

mod codec;
mod doubt;
mod entry;
mod fingerprint;
mod gate;
mod health;
mod probation;
mod reader;
mod record;
mod sign;
mod store;
mod succession;
mod term;
mod testimony;

pub use doubt::Doubt;
pub use gate::Gate;
pub use health::Health;
pub use openraft;
pub use reader::LogReader;
pub use store::{LogStore, Opened};
pub use testimony::{Question, Testimony};
pub use tidemark_log::{self, Config, Disk, Log, RealDisk, Stats, Verdict};
pub use tidemark_log_member::{Error, Result, Start};
