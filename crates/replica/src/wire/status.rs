//! A node's [status](crate::protocol::status) as it is sent.

use tidemark_formats::ClusterVersion;
use tidemark_log::{Index, Position, Term};

use super::carry::{wire_enum, wire_struct};
use super::membership::{Membership, Mode};
use crate::protocol::{health, starts, status, trail};
use crate::saved::history::{self, History, Openings};
use crate::saved::{lost_time, progress};
use crate::{DiskId, InitToken, Losses, Name};

wire_struct!(pub(super) PeerStatus carries status::PeerStatus {
    stamp: Stamp,
    echo: Option<Stamp>,
    witnessed: Option<DurableProgress>,
    mode: Mode,
    peer_address: String,
    client_address: String,
    bootstrap: Option<BootstrapOffer>,
    init_request: Option<InitRequest>,
    has_joined: bool,
    wants_to_join: bool,
    membership: Membership,
    progress: DurableProgress,
    starts: Vec<DurableProgress>,
    is_verified: bool,
    has_halted: bool,
    has_leader: bool,
    term: Term,
    base: Position,
    last: Position,
    ack_mark: Option<Position>,
    is_confirmed: bool,
    is_log_stuck: bool,
    adoptable_as: Option<DiskId>,
    has_saved_start: bool,
    has_data_set_aside: bool,
    time_of_day: u64,
    applied: Index,
    has_complete_state: bool,
    health: Health,
    hashes: Vec<(Index, u64)>,
    losses: Losses,
    directive: Option<LeaderDirective>,
    clock: Reading,
    echoed_clock: u64,
    record: RecordNews,
    newest_version: ClusterVersion,
    samples: Vec<Sample>,
    term_ends: Vec<Position>,
    asks_for_shares: bool,
} without met_at, known_starts, trail);

wire_struct!(pub(super) TrailNews carries trail::TrailNews { end: Index, answer: Option<(Index, [u8; 8])> });

wire_struct!(pub(super) KnownStarts carries starts::KnownStarts {
    count: u64,
    echoed_count: u64,
    latest: Vec<(DiskId, DurableProgress)>,
});

wire_struct!(pub(super) StartsMark carries starts::StartsMark { process: u64, count: u64 });

wire_struct!(Stamp carries status::Stamp { disk: DiskId, process: u64, tick: u64 });

wire_struct!(DurableProgress carries progress::DurableProgress {
    process: u64,
    tick: u64,
    opens: u64,
    ballot: (Term, bool),
    durable_commit: Index,
});

wire_struct!(BootstrapOffer carries status::BootstrapOffer {
    names: Vec<Name>,
    has_listened: bool,
    claims: Vec<Claim>,
    seed: Option<Seed>,
});

wire_struct!(Claim carries status::Claim {
    caller: Name,
    cluster_id: u64,
    has_seat: bool,
    has_leader: bool,
});

wire_struct!(Seed carries crate::Seed {
    cluster_id: u64,
    last: Position,
    first_lost: Index,
    root: u64,
    earlier_losses: Losses,
    version: ClusterVersion,
} without names, epoch, spans_digest, first_contested, secret);

wire_struct!(InitRequest carries crate::InitRequest {
    token: InitToken,
    unused_index: Index,
    from_seed: bool,
});

wire_struct!(Health carries health::Health { stalled: bool, on_probation: bool, space: Space, wants_state: bool });

wire_enum!(Space carries health::Space { Ample, Tight, Low, Critical });

wire_struct!(LeaderDirective carries status::LeaderDirective {
    opens: u64,
    target: Position,
    behind: Option<Position>,
    history: History,
    openings: Openings,
    skip_to: Option<Position>,
    contradicted: Option<Position>,
    committed: Index,
});

wire_struct!(RecordNews carries history::RecordNews {
    start: Option<Position>,
    is_full: bool,
    record: Option<(History, Openings)>,
});

wire_struct!(pub(super) Reading carries lost_time::Reading { boot: u64, millis: u64, age_millis: u64 });

wire_struct! {
    /// A [sample](crate::Sample) on the wire.
    pub Sample carries crate::Sample { position: Position, hash: Option<u64> }
}
