//! One member of a Tidemark cluster: raft-rs, with the rules that keep it safe when a disk has lost
//! entries, has been replaced, or has been rolled back.
//!
//! The replica does no I/O and reads no clock. Its host calls [`boot()`] and [`Replica::new`], and from
//! then on calls `handle_*` and [`Replica::tick`], then [`Replica::poll`], and carries out the
//! [`Action`]s in order. `docs/design.md` gives the invariants that the rules keep.
//!
//! # The host's duties
//!
//! - Submit every [`Action::Log`] to the log, in order, and assert that it gets the expected ticket.
//! - Before those, give the log [`Replica::commit_for_log`].
//! - Take a snapshot of the state only up to [`Replica::durable_commit`].
//! - Send to a name only at that name's address. Messages may be lost, repeated or reordered.
//! - On [`Action::Restart`], close everything and go through [`boot()`] again.
//!
//! # Where things are
//!
//! `replica` coordinates the components. Each folder lists its modules, and uses only the folders
//! above it in this table. Start with `saved::doubt`.
//!
//! | Module | What it is for |
//! |---|---|
//! | `saved` | What a disk knows about itself and its cluster |
//! | `protocol` | What replicas say to each other |
//! | `node` | raft-rs, the log's progress, and the context that the components share |
//! | `safety` | Which disks, logs and peers may be believed, and which voters are enough |
//! | `serving` | Keeping the state level with the log, and whether it is fit to serve from |
//! | `cluster` | Creating the cluster, and changing its members |
//! | `agreement` | Elections, commits and reads |
//! | `wire` | The form in which a message travels |
//! | `boot` | What a starting node makes of its disk |
//! | `diagnosis` | Why a node cannot serve |

mod address;
mod agreement;
mod boot;
mod cluster;
mod config;
mod diagnosis;
mod ids;
mod node;
mod protocol;
mod replica;
mod runtime_dir;
mod safety;
mod saved;
mod serving;
#[cfg(test)]
mod testing;
pub mod wire;

pub use address::is_same_address;
pub use agreement::read_index::ReadBounds;
pub use agreement::term_check::{Electorate, Round, TermCheck, TermCheckStatus, is_worth_a_round};
pub use boot::{AdoptError, Boot, BootError, ResumeError, Start, StateFound, adopt, boot, resume};
pub use cluster::bootstrap::{CLOCK_SKEW_MICROS_MAX, InitError};
pub use cluster::promotion::{Handover, why_unfit};
pub use cluster::seats::{Change, ChangeError};
pub use cluster::status_exchange::{Invitation, RefusedCaller};
pub use config::{Config, ELECTION_TICKS, WINDOW_DEFAULT};
pub use ids::{DiskId, EmptyName, Name};
pub use node::action::Action;
pub use protocol::health::{Space, Stall};
pub use protocol::message::{Message, MessageKind, Pledge};
pub use protocol::status::{InitRequest, InitToken};
pub use protocol::trail::{TRAIL_UNKNOWN, TrailAction, TrailBytes, TrailOwner};
pub use replica::Replica;
pub use safety::fence::SeededNode;
pub use safety::vouching::{ProcessTag, RUNTIME_LEASE, VouchError};
pub use saved::doubt::Doubt;
pub use saved::hashes::Sample;
pub use saved::host::Host;
pub use saved::identity::{FormerIdentity, Halt, Identity, Rejoin};
pub use saved::known_commit::{CommitSource, KnownCommit};
pub use saved::loss::{Loss, Losses};
pub use saved::membership::{
    Candidate, ClusterConfig, Lineage, Member, Membership, Role, Succession, Successor, Vacancy,
};
pub use saved::progress::{CommitStatus, Progress};
pub use saved::record::MachineRecord;
pub use saved::secret::Secret;
pub use saved::seed::Seed;
pub use serving::waiting::Waiting;
pub use serving::watch_limit::{WatchLimit, WatchRefusal};
pub use tidemark_formats::ClusterVersion;
pub use tidemark_kv::kind::Kind;
