//! One member of a Tidemark cluster: raft-rs, plus the rules for a disk that forgot.
//!
//! The replica does no I/O and reads no clock. Its host calls `handle_*` and [`Replica::tick`],
//! then [`Replica::poll`], and carries out the [`Action`]s in order. The rules are numbered as in
//! `docs/doubt.md`.
//!
//! | Module | What it holds |
//! |---|---|
//! | `boot` | What a starting node makes of its disk (rules 1, 7 and 8) |
//! | `identity`, `membership` | What is kept beside the term and vote |
//! | `init` | What it takes to create a cluster (rule 7) |
//! | `election` | Whose votes count (rules 3 and 4) |
//! | `durability` | What may be acknowledged (rule 5) |
//! | `early_commit` | Committing after one fsync, and what elections owe to that (rule 10) |
//! | `report`, `peers` | What members keep telling each other, and what they have heard |
//! | `succession` | Whether a node gives up its history for a recovered one (rule 9) |
//! | `audit` | The comparison of running hashes |
//! | `storage` | The log as raft-rs sees it |
//! | `message`, `wire` | What goes between members, and its bytes |
//! | `replica` | The state machine that ties them together |
//!
//! # The host's duties
//!
//! - Submit every [`Action::Log`] to the log, in order, and nothing else: the replica counts
//!   tickets as the log does.
//! - Make the log durable up to an index before the state at that index is flushed.
//! - Send to a name only at that name's address. Messages may be lost, repeated or reordered.
//! - On [`Action::Restart`], close everything and go through [`boot`] again.

mod action;
mod audit;
mod boot;
mod config;
mod doubt;
mod durability;
mod early_commit;
mod election;
mod health;
mod identity;
mod init;
mod membership;
mod message;
mod peers;
mod replica;
mod report;
mod storage;
mod succession;
mod waiting;
mod wire;

pub use action::Action;
pub use boot::{Boot, BootError, Start, StateFound, boot};
pub use config::{Config, ELECTION_TICKS, WINDOW_DEFAULT};
pub use doubt::Doubt;
pub use health::{Space, Stall};
pub use identity::{DiskId, FormerIdentity, Identity, Loss, Name, Rejoin};
pub use init::InitError;
pub use membership::{ClusterConfig, Member, Membership, RecoveryEpoch, Role};
pub use message::{Message, Pledge};
pub use replica::{
    Change, ChangeError, CommitStatus, Progress, Replica, Round, WatchLimit, WatchRefusal,
};
pub use succession::Refusal;
pub use tidemark_kv::kind::Kind;
pub use waiting::{Dispute, Waiting};
pub use wire::WireError;

use config::lacks;
use tidemark_mutant::Mutant;
