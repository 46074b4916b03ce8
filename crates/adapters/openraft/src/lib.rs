#![doc = include_str!("../README.md")]
//!
//! # The host's duties
//!
//! After a reboot, a disk may be an old snapshot of itself. The member's [`Gate`] keeps it out of every quorum until
//! the others have said what it may have forgotten. The store does not run without it.
//!
//! 1. Take [`LogStore::gate`], pass openraft's settings through [`Gate::settings`], and spawn [`Gate::run`].
//! 2. Add one call between members, which carries a [`Question`], and answer it with [`Gate::testify`].
//! 3. Refuse a request, as if the member were unreachable, unless the gate admits it:
//!    [`Gate::admits_candidate`] for `vote` and `pre_vote`, [`Gate::admits_append`], [`Gate::admits_snapshot`], and
//!    [`Gate::is_open`] for `handle_transfer_leader`, `initialize` and a campaign that the host triggers.
//! 4. Show the operator [`Gate::awaited`] and [`Gate::check`], and offer [`Gate::vouch_for_disk`] and [`Gate::fence`].
//!
//! A member that has rebooted, moved, or been stopped for longer than the [`LEASE`] first [sits out](SIT_OUT).
//!
//! # If entries are possibly lost
//!
//! The store comes as [`Opened::InDoubt`], at this open and every later one until it has caught
//! up. Its vote could elect a leader that lacks a committed entry, which the gate prevents.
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
//! - openraft is not told its commit index at a restart. With a state machine that a restart
//!   sets back, call `Raft::wait_for_recovery` before serving reads.
//! - openraft reads every unapplied entry before it starts, which the log's quick open cannot hide.

mod admission;
mod codec;
mod commit;
mod doubt;
mod entry;
mod fingerprint;
mod gate;
mod health;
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
pub use tidemark_log_member::{Awaited, Error, LEASE, Place, Result, SIT_OUT, Start, groups};
