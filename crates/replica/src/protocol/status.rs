//! The status that every node sends to every other about ten times a second, whoever leads and
//! whether or not the node is a member. [`crate::cluster::status_exchange`] decides whose status counts.

use serde::{Deserialize, Serialize};
use tidemark_formats::ClusterVersion;
use tidemark_log::{Index, Mode, Position, Term};

use crate::ids::{DiskId, Name};
use crate::protocol::health::Health;
use crate::protocol::starts::KnownStarts;
use crate::protocol::trail::TrailNews;
use crate::saved::hashes::Sample;
use crate::saved::history::{History, Openings, RecordNews};
use crate::saved::loss::Losses;
use crate::saved::lost_time::Reading;
use crate::saved::membership::Membership;
use crate::saved::progress::DurableProgress;
use crate::saved::seed::Seed;

/// Identifies one status of one process. A status that *echoes* a stamp of ours was made after
/// that stamp, by a process that receives what we send to its address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Stamp {
    pub disk: DiskId,
    /// A random number that the process drew when it started.
    pub process: u64,
    pub tick: u64,
}

/// What a node on a new disk, or on a seed, offers to a request to create a cluster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct BootstrapOffer {
    /// The names that it would create a cluster with.
    pub names: Vec<Name>,
    /// Whether it has been up for long enough to have been called by a cluster that counts on it.
    pub has_listened: bool,
    /// The clusters that have called it lately.
    pub claims: Vec<Claim>,
    /// Present if its disk is a seed.
    pub seed: Option<Seed>,
}

/// What a node without a cluster has heard from a node that has one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Claim {
    pub caller: Name,
    pub cluster_id: u64,
    /// Whether that cluster has a seat for the node that heard it.
    pub has_seat: bool,
    /// Whether the caller has had a leader lately.
    pub has_leader: bool,
}

/// One node's account of itself, made for one other.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(clippy::struct_excessive_bools, reason = "they are independent facts")]
pub(crate) struct PeerStatus {
    pub stamp: Stamp,
    /// The last stamp that the sender has heard from the addressee.
    pub echo: Option<Stamp>,
    /// How far along the sender has seen the disk of `echo`.
    pub witnessed: Option<DurableProgress>,
    /// That disk's commit at their last saved [meeting](crate::saved::meetings), or zero.
    pub met_at: Index,
    /// A program before peer protocol 11 neither sends nor is sent these.
    pub known_starts: Option<KnownStarts>,
    /// Likewise.
    pub trail: Option<TrailNews>,

    /// The latest cluster version that the sender's build has.
    pub newest_version: ClusterVersion,
    pub mode: Mode,
    pub peer_address: String,
    pub client_address: String,
    /// Present if the sender's disk is new, or is a seed.
    pub bootstrap: Option<BootstrapOffer>,
    /// A request to init that the sender has just been given.
    pub init_request: Option<InitRequest>,
    /// Whether the sender's id has ever been a member.
    pub has_joined: bool,
    /// Whether it never has, and its disk is free to become one.
    pub wants_to_join: bool,
    pub membership: Membership,

    pub progress: DurableProgress,
    /// The furthest that its disk can have been before each of its latest starts.
    pub starts: Vec<DurableProgress>,
    /// Whether it has heard a majority, none of which takes it for an old copy.
    pub is_verified: bool,
    /// Whether it has stopped serving for good. It then counts only as a witness.
    pub has_halted: bool,
    /// Whether it is a member, and leads or knows a leader.
    pub has_leader: bool,
    pub term: Term,
    /// Its log starts after this, which is committed.
    pub base: Position,
    pub last: Position,
    pub ack_mark: Option<Position>,
    /// False from a reboot until it has [caught up](crate::safety::quorum).
    pub is_confirmed: bool,
    /// Whether its log has stopped syncing, so that it can neither vote nor acknowledge.
    pub is_log_stuck: bool,
    /// The id that its disk had until it was taken for a copy, if it may only have been moved.
    pub adoptable_as: Option<DiskId>,
    /// Whether its disk remembers the start of the process of `echo`.
    pub has_saved_start: bool,
    /// Whether its disk holds a log or a state that was set aside, or stands in for a volume that is not mounted.
    pub has_data_set_aside: bool,
    /// Its clock, in microseconds since 1970.
    pub time_of_day: u64,
    /// Zero if its state is damaged.
    pub applied: Index,
    /// Whether its log takes up where its state ends.
    pub has_complete_state: bool,
    pub health: Health,
    /// The running hash of its state at some recent indexes.
    pub hashes: Vec<(Index, u64)>,
    pub losses: Losses,
    /// Only from the leader of `term`.
    pub directive: Option<LeaderDirective>,
    /// Its machine's monotonic clock.
    pub clock: Reading,
    /// The addressee's monotonic clock in the status of `echo`, in milliseconds.
    pub echoed_clock: u64,
    /// Its [record of terms](crate::saved::history).
    pub record: RecordNews,
    /// For a member, [samples](crate::safety::fork::samples_for) of the sender's log.
    pub samples: Vec<Sample>,
    /// Where each of the latest terms in its log ends.
    pub term_ends: Vec<Position>,
    /// Whether its followers should [share](crate::agreement::counting) their acknowledgements, if it leads.
    pub asks_for_shares: bool,
}

impl PeerStatus {
    /// Whether the sender has a complete state, and a log that is not in doubt.
    pub fn is_intact(&self) -> bool {
        self.has_complete_state && self.ack_mark.is_none()
    }

    /// The sender's sample at that position, unless it has yet to read that entry.
    pub fn sample_at(&self, position: Position) -> Option<Sample> {
        self.samples.iter().copied().find(|it| it.position == position)
    }

    #[cfg(test)]
    pub fn blank(disk: DiskId, mode: Mode) -> Self {
        Self {
            stamp: Stamp { disk, process: 0, tick: 0 },
            echo: None,
            witnessed: None,
            met_at: Index(0),
            known_starts: Some(KnownStarts::default()),
            trail: Some(TrailNews::default()),
            newest_version: ClusterVersion::NEWEST,
            mode,
            peer_address: String::new(),
            client_address: String::new(),
            bootstrap: None,
            init_request: None,
            has_joined: false,
            wants_to_join: false,
            membership: Membership::default(),
            progress: DurableProgress::default(),
            starts: Vec::new(),
            is_verified: false,
            has_halted: false,
            has_leader: false,
            term: Term(0),
            base: Position::default(),
            last: Position::default(),
            ack_mark: None,
            is_confirmed: false,
            is_log_stuck: false,
            adoptable_as: None,
            has_saved_start: true,
            has_data_set_aside: false,
            time_of_day: 0,
            applied: Index(0),
            has_complete_state: false,
            health: Health::default(),
            hashes: Vec::new(),
            losses: Losses::default(),
            directive: None,
            clock: Reading::default(),
            echoed_clock: 0,
            record: RecordNews::default(),
            samples: Vec::new(),
            term_ends: Vec::new(),
            asks_for_shares: false,
        }
    }
}

/// A random number, other than zero, that stands for one run of `init`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InitToken(pub u32);

impl InitToken {
    /// A cluster's id is made of the token and of its creator's disk id.
    ///
    /// A creates a cluster from its seed, and reboots with that volume unmounted before `init` has
    /// heard of it. `init` repeats its request, and A's empty disk creates an empty cluster. If both
    /// had one id, the seed's return would replace that cluster's writes, and report no loss.
    pub(crate) fn cluster_id(self, creator: DiskId) -> u64 {
        (u64::from(self.0) << 32) | (creator.0 & u64::from(u32::MAX))
    }

    /// Whether this run of `init` created that cluster.
    pub fn created(self, cluster_id: u64) -> bool {
        cluster_id >> 32 == u64::from(self.0)
    }
}

/// One repetition of the operator's request to create a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InitRequest {
    /// The same in every repetition.
    pub token: InitToken,
    /// An index that no cluster has reached: the time of day in microseconds. A cluster that is made
    /// from a seed begins there.
    pub unused_index: Index,
    /// Whether the operator expects one member to be a seed.
    pub from_seed: bool,
}

/// What the leader tells one follower.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct LeaderDirective {
    /// The open of the follower's disk that this is meant for. A later process must ignore it.
    pub opens: u64,
    /// The follower's [catch-up target](crate::saved::doubt::CatchUpTarget).
    pub target: Position,
    /// Where the leader's log starts, if the follower needs entries from before that.
    pub behind: Option<Position>,
    /// What a strict follower must compare with its own committed entries. One that is behind gets all of
    /// it, and any other what concerns its log.
    pub history: History,
    /// Likewise.
    pub openings: Openings,
    /// The follower may restart its log here at once, and fetch its state meanwhile.
    pub skip_to: Option<Position>,
    /// The follower has held this entry as committed, and the leader is certain to lack it.
    pub contradicted: Option<Position>,
    /// The leader's commit index.
    pub committed: Index,
}
