//! What a [`Standby`](super::Standby) and its host tell each other.

use std::time::Duration;

use tidemark_kv::auth::Policy;
use tidemark_kv::fork::Evidence;
use tidemark_log::{Entry, Index, Meta, Notice, Op, Position, Terms};
use tidemark_replica::{Membership, Stall};

use super::message::Message;
use crate::admission::NewCall;
use crate::call::{Answer, Origin};
use crate::reads::Read;
use crate::writes::Limits;

/// Its settings.
#[derive(Clone, Debug)]
pub struct Config {
    /// Its `--name`.
    pub name: String,
    /// The addresses of its sources, best first.
    pub sources: Vec<String>,
    /// A serializable read is served without asking only if the state is known to be younger than this.
    pub staleness_max: Duration,
    /// The [weight](super::weight) of the entries that may be on their way to the log.
    pub window_bytes: u64,
    /// The bounds on its clients' calls.
    pub limits: Limits,
    /// It must differ between standbys.
    pub seed: u64,
}

/// What the host has found on the disk.
#[derive(Debug, Default)]
pub struct Found {
    /// The last entry of the state.
    pub applied: Position,
    /// The state's policy.
    pub policy: Policy,
    /// The state's last membership, or the default if it has none.
    pub membership: Membership,
    /// The log.
    pub terms: Terms,
    /// The hashes of the log's last entry and of the last that was [installed](Output::Install), as far as they are known.
    pub hashes: Vec<(Position, u64)>,
    /// The cluster that it has followed, which counts if the state is lost.
    pub follows: Option<u64>,
}

/// The condition of the disk. The host must find it out without touching the disk.
#[derive(Clone, Copy, Debug, Default)]
pub struct Disk {
    /// How much log to keep behind the snapshot.
    pub retain_bytes: u64,
    /// Whether it has no room for more entries.
    pub is_full: bool,
    /// The work that has stopped making progress, if any has.
    pub stall: Option<Stall>,
}

/// Names one connection to a source. No name is used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

/// One thing that has happened.
#[derive(Debug)]
pub enum Input<C> {
    /// A client has made a call.
    Call(NewCall<C>),
    /// The host has refused calls for lack of memory.
    CallsRefused,
    /// The result of [`Output::Read`].
    Served(Origin, Answer),
    /// A monotonic clock that goes on while the machine is suspended. It is read after the calls that follow have arrived.
    Clock(Duration),
    /// A tick interval has passed.
    Tick(Disk),
    /// A message has arrived. Those of one link arrive in order, and at most once.
    Message(LinkId, Message),
    /// More of a message has arrived, but not all. On a narrow link, one takes longer than a silent source is waited for.
    Arriving(LinkId),
    /// A link could not be made, or has ended, for this reason.
    LinkLost(LinkId, String),
    /// The log has made progress.
    Log(Notice),
    /// Every view of the state that is taken from now on shows this index, and has this policy or a later one.
    Applied(Index, Policy),
    /// The state has a new membership. This comes before the [`Self::Applied`] that covers it.
    Membership(Box<Membership>),
    /// A snapshot is waiting for a higher [limit](super::Standby::snapshot_limit).
    SnapshotBlocked,
    /// The state is durable up to this index.
    SnapshotSaved(Index),
    /// The state is damaged, or the log cannot give the next entry to apply.
    CannotApply,
    /// [`Output::Fetch`] has ended. The host keeps the state until [`Output::Install`] or [`Output::Discard`].
    Fetched(Result<(Position, Box<Evidence>), String>),
    /// The state that ends there is installed, and durable. With `None`, it was dropped.
    Installed(Option<Position>),
    /// [`Output::SaveCandidacy`] is done.
    CandidacySaved,
}

/// One thing for the host to do. It carries these out in order, and none may block.
#[derive(Debug)]
#[expect(missing_docs, reason = "each variant's comment describes its fields")]
pub enum Output {
    /// Connect to the source at this place in the list, and send the [hello](super::Hello).
    Dial { link: LinkId, source: usize },
    /// Send this message.
    Send(LinkId, Message),
    /// Close this link.
    HangUp(LinkId),
    /// Submit this to the log, which must get no operation from elsewhere.
    Log(Op),
    /// As [for a member](crate::Output::Apply).
    Apply { through: Index, entries: Vec<Entry> },
    /// Fetch a state that has applied `at_least` from this source, as long as that belongs to this cluster.
    Fetch { source: usize, cluster_id: u64, at_least: Index },
    /// Install the fetched state. Keep the hash of its last entry for [`Found::hashes`].
    Install { position: Position, hash: Option<u64> },
    /// Let go of the fetched state.
    Discard,
    /// Call [`Read::run`] on a view taken after now.
    Read(Read),
    /// Take a snapshot of the state.
    Snapshot,
    /// Make the [candidacy](super::Standby::candidacy) durable, and keep trying if that fails.
    SaveCandidacy,
    /// Close the log, open it in its cluster's mode with this identity of a voter, and start again.
    TakeSeat(Meta),
}
