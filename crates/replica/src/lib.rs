//! One member of a Tidemark cluster: raft-rs, with the rules that keep it safe when a disk has lost
//! entries, has been replaced, or has been rolled back.
//!
//! The replica does no I/O and reads no clock. Its host calls [`boot()`] and [`Replica::new`], and from
//! then on calls `handle_*` and [`Replica::tick`], then [`Replica::poll`], and carries out the
//! [`Action`]s in order. `docs/doubt.md` describes the rules as a whole.
//!
//! # The host's duties
//!
//! - Submit every [`Action::Log`] to the log, in order, and assert that it gets the expected ticket.
//! - Take a snapshot of the state only up to [`Replica::durable_commit`].
//! - Send to a name only at that name's address. Messages may be lost, repeated or reordered.
//! - On [`Action::Restart`], close everything and go through [`boot()`] again.
//!
//! # Where things are
//!
//! `replica` coordinates the components below, which share a `context`. Start with `doubt`.
//!
//! | Module | What it decides or holds |
//! |---|---|
//! | `boot` | What a starting node makes of its disk |
//! | `doubt` | What a node does when its log may have lost acknowledged entries |
//! | `quorum` | Which voters are enough, when some have rebooted |
//! | `election` | When to campaign, and whose votes count |
//! | `consensus`, `log_view` | raft-rs, and the log as it sees it |
//! | `log_writer` | In which order changes go to the log, and when it syncs |
//! | `durability` | How far the log has got, and so what may be acknowledged |
//! | `outbox` | When a Raft message may leave |
//! | `replication`, `read_index` | The leader's work for writes and for reads |
//! | `term_check` | Whether a majority confirms the leader's term, for a read on any node |
//! | `bootstrap` | When a cluster may be created |
//! | `seats`, `adoption` | How the membership changes, and when a change takes effect |
//! | `status_exchange`, `trust`, `peers` | Who is answered, who is believed, and what they have said |
//! | `rollback` | Whether this disk is an old copy |
//! | `lost_time` | Whether this machine was restored with its memory |
//! | `fork`, `hashes` | Whether two logs have different entries at one position |
//! | `history`, `history_exchange` | Whether a node that is behind the leader's log holds the same history |
//! | `seed`, `fence` | What a recovery hands to a new cluster, and when a node of the old one stops |
//! | `catch_up`, `fetch` | What to apply, what to drop from the log, and where to get a checkpoint |
//! | `audit` | Whether this node's state differs from a majority's |
//! | `health`, `fitness` | What a node does about a stalled state or a full disk |
//! | `watch_limit` | How far watchers may read the log |
//! | `diagnosis`, `waiting` | Why a node cannot serve |
//! | `identity`, `membership`, `loss` | What is saved beside the term and vote |
//! | `message`, `status`, `wire` | What goes between nodes, and the form in which it travels |

mod action;
mod adoption;
mod audit;
mod boot;
mod bootstrap;
mod catch_up;
mod config;
mod consensus;
mod context;
mod diagnosis;
mod doubt;
mod durability;
mod election;
mod fence;
mod fetch;
mod fitness;
mod fork;
mod hashes;
mod headway;
mod health;
mod history;
mod history_exchange;
mod identity;
mod ids;
mod log_view;
mod log_writer;
mod loss;
mod lost_time;
mod membership;
mod message;
mod outbox;
mod peers;
mod progress;
mod quorum;
mod read_index;
mod replica;
mod replication;
mod rollback;
mod saved_starts;
mod seats;
mod seed;
mod status;
mod status_exchange;
mod term_check;
#[cfg(test)]
mod testing;
mod trust;
mod waiting;
mod watch_limit;
mod wire;

pub use action::Action;
pub use boot::{AdoptError, Boot, BootError, ResumeError, Start, StateFound, adopt, boot, resume};
pub use bootstrap::InitError;
pub use config::{Config, ELECTION_TICKS, WINDOW_DEFAULT};
pub use doubt::Doubt;
pub use fence::SeededNode;
pub use hashes::Sample;
pub use health::{Space, Stall};
pub use identity::{FormerIdentity, Halt, Identity, Rejoin};
pub use ids::{DiskId, EmptyName, Name};
pub use loss::{Loss, Losses};
pub use membership::{ClusterConfig, Lineage, Member, Membership, Role, Vacancy};
pub use message::{Message, MessageKind, Pledge};
pub use progress::{CommitStatus, Progress};
pub use replica::Replica;
pub use seats::{Change, ChangeError};
pub use seed::Seed;
pub use status::{InitRequest, InitToken};
pub use status_exchange::RefusedCaller;
pub use term_check::{Electorate, Round, TermCheck, TermCheckStatus, is_worth_a_round};
pub use tidemark_kv::kind::Kind;
pub use waiting::Waiting;
pub use watch_limit::{WatchLimit, WatchRefusal};
pub use wire::{MessageHeader, WireEntry, WireError};
