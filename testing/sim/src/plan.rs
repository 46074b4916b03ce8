//! Everything about a run that is fixed before it starts.
//!
//! Each seed gets a cluster of its own shape and speed. Limits are tiny, so that what takes a
//! server gigabytes takes a run a few dozen entries.

use fastrand::Rng;
use tidemark_core::Limits;
use tidemark_log::Mode;
use tidemark_mutant::Mutant;

use crate::agenda::{TICK, Time};
use crate::latency::LatencyProfile;
use crate::random::pick;

/// Who compacts the history. It is never both, so that the checks can tell where an entry came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Compactor {
    Clients,
    BackgroundTask,
}

/// How much history [`Compactor::BackgroundTask`] keeps.
pub const RETENTION_TICKS: u64 = 50;

/// The seeds from this one on have a compactor in every other run.
pub const FIRST_COMPACTING_SEED: u64 = 50_000;
/// So many seeds have no leases, the next as many have, and so on.
pub const FIRST_LEASING_SEED: u64 = 75_000;
/// These seeds have users and roles. The first of them have leases too.
pub const SEEDS_WITH_USERS: std::ops::Range<u64> = 4_125_000..5_000_000;
/// So many seeds send an empty disk the log if they can, the next as many prefer a checkpoint, and so on.
pub const FIRST_HEAVY_LOG_SEED: u64 = 110_000;

/// Every other ten thousand seeds from this one on also read past revisions, and raise floors at random.
pub const FIRST_PAST_READING_SEED: u64 = 60_000;

/// In as many seeds from this one on, the followers hear of each other's acknowledgements long before the leader.
pub const FIRST_LATE_ACK_SEED: u64 = 1_000_000;

/// From this seed until those with users, clients also delete ranges, which are hidden if they have three keys.
pub const FIRST_CLEARING_SEED: u64 = 4_000_000;

/// In these seeds, the operator upgrades machines, takes them back, and finishes the upgrade.
pub const SEEDS_WITH_UPGRADES: std::ops::Range<u64> = 5_000_000..6_000_000;

/// In these seeds, a disk that raises the alarm may have too little room for the next entry.
pub const SEEDS_WITHOUT_ROOM: std::ops::Range<u64> = 9_000_000_000..10_000_000_000;

/// From this seed on, the low bits of a seed choose its features, so that each meets all the others.
/// The ranges above stay as they are, because tests and the journal name seeds in them.
pub const FIRST_MIXED_SEED: u64 = 10_000_000_000;

/// From this mixed seed on, two more bits choose whether the operator moves seats, and gives machines a `--leader-priority`.
pub const FIRST_MOVING_SEED: u64 = 20_000_000_000;

/// What only some runs have. Its number is the bit that turns it on in a mixed seed. The two lowest bits
/// choose the [`Compactor`].
#[derive(Clone, Copy)]
enum Feature {
    Leases = 2,
    Users,
    RangeTombstones,
    PastReads,
    LateAcks,
    Upgrades,
    HeavyLog,
    Moves,
    Priorities,
}

impl Feature {
    fn is_in(self, seed: u64) -> bool {
        let has_bit = seed >> self as u32 & 1 == 1;
        match self {
            Self::Moves | Self::Priorities => has_bit && seed >= FIRST_MOVING_SEED,
            _ if seed >= FIRST_MIXED_SEED => has_bit,
            Self::Leases => seed / FIRST_LEASING_SEED % 2 == 1,
            Self::Users => SEEDS_WITH_USERS.contains(&seed),
            Self::RangeTombstones => (FIRST_CLEARING_SEED..SEEDS_WITH_USERS.start).contains(&seed),
            Self::PastReads => seed >= FIRST_PAST_READING_SEED && (seed / 10_000).is_multiple_of(2),
            Self::LateAcks => seed / FIRST_LATE_ACK_SEED == 1,
            Self::Upgrades => SEEDS_WITH_UPGRADES.contains(&seed),
            Self::HeavyLog => seed / FIRST_HEAVY_LOG_SEED % 2 == 1,
        }
    }
}

#[derive(Clone, Debug)]
#[expect(clippy::struct_excessive_bools, reason = "they are independent choices")]
pub struct Plan {
    pub seed: u64,
    /// The deliberate bug that is active, if any.
    pub mutant: Option<Mutant>,
    pub mode: Mode,
    /// Whether the nodes speak peer protocol 10, as they do beside the last release. That tells of no starts.
    pub has_old_protocol: bool,
    /// Whether each machine records its node's commit. Otherwise that record is as good as lost at every reboot.
    pub records_commits: bool,
    /// Whether there is an archive, which has every entry up to the tidemark, and how long it takes to say so.
    pub has_archive: bool,
    pub archive_delay: Time,
    /// Whether the hosts store the trail. Otherwise that file is as good as lost.
    pub keeps_trail: bool,
    /// The initial members. They are the first machines.
    pub initial_members: usize,
    /// Machines that stay off until an operator adds them.
    pub spares: usize,
    /// In relaxed mode, how many entries a node may acknowledge past its last fsync.
    pub window: u64,
    /// An fsync pads its block, so the smallest segment takes only one.
    pub segment_size: u64,
    /// Whether ack marks carry the commit. Those of the first release did not, so a crash made it forget seconds of commits.
    pub marks_commits: bool,
    /// Whether states keep landmarks, as they do from cluster version 12 on.
    pub keeps_landmarks: bool,
    /// This and the next four are the settings of the same names in the replica's `Config`.
    pub retain_bytes: u64,
    pub pin_bytes_max: u64,
    pub recent_bytes_max: usize,
    pub uncommitted_extra_bytes: usize,
    pub backlog_bytes_max: usize,
    pub lag_entries_max: u64,
    /// How much more log than `retain_bytes` a disk with ample room can afford.
    pub extra_log_bytes: u64,
    /// Whether a checkpoint counts as far cheaper than the whole log.
    pub log_outweighs_state: bool,
    /// How often a follower forwards a request that the leader cannot decode, as if it ran a later release.
    pub unreadable_per_mille: u32,
    /// The core's limits on queued and unapplied writes.
    pub limits: Limits,
    /// Over how many connections the calls to a node are spread.
    pub connections: u64,
    /// One call in this many is made as a costly one, so that drafts meet every fault and check.
    pub costly_every: Option<usize>,
    /// The state is snapshotted whenever it has applied this many entries.
    pub snapshot_entries: u64,
    /// In relaxed mode, a power loss is the worst of this many tries, since most keep what was written.
    pub power_losses_tried: usize,
    /// How many slots the clients compete for.
    pub keys: u8,
    pub value_bytes_max: usize,
    /// The longest pause between two calls.
    pub call_gap_max: Time,
    pub compactor: Option<Compactor>,
    pub has_leases: bool,
    pub has_users: bool,
    pub has_upgrades: bool,
    pub latency: LatencyProfile,
}

impl Plan {
    pub fn reads_the_past(&self) -> bool {
        Feature::PastReads.is_in(self.seed)
    }

    pub fn has_range_tombstones(&self) -> bool {
        Feature::RangeTombstones.is_in(self.seed)
    }

    pub fn has_moves(&self) -> bool {
        Feature::Moves.is_in(self.seed)
    }

    pub fn has_priorities(&self) -> bool {
        Feature::Priorities.is_in(self.seed)
    }

    /// A cluster with a healthy network and generous limits, for a scenario to start from.
    #[cfg(test)]
    pub fn plain(mode: Mode, initial_members: usize) -> Self {
        Self {
            mode,
            keys: 6,
            power_losses_tried: 8,
            pin_bytes_max: 0,
            call_gap_max: TICK,
            initial_members,
            spares: 2,
            window: 8,
            segment_size: 4 << 10,
            marks_commits: true,
            has_old_protocol: false,
            keeps_trail: false,
            records_commits: false,
            has_archive: false,
            keeps_landmarks: true,
            retain_bytes: 1 << 30,
            recent_bytes_max: 1 << 20,
            uncommitted_extra_bytes: 0,
            backlog_bytes_max: 1 << 20,
            lag_entries_max: 64,
            limits: Self::limits(64, 64),
            extra_log_bytes: 0,
            unreadable_per_mille: 0,
            connections: 100,
            costly_every: None,
            snapshot_entries: 1 << 30,
            value_bytes_max: 300,
            latency: LatencyProfile::HEALTHY,
            ..Self::draw(0, None)
        }
    }

    /// The plan of a random run.
    pub fn draw(seed: u64, mutant: Option<Mutant>) -> Self {
        let rng = &mut Rng::with_seed(seed);
        let plan = Self {
            seed,
            mutant,
            compactor: [Compactor::Clients, Compactor::BackgroundTask]
                .get(seed as usize % 4)
                .copied()
                .filter(|_| seed >= FIRST_COMPACTING_SEED),
            has_old_protocol: seed % 7 == 6,
            keeps_trail: seed % 5 != 4,
            records_commits: seed % 3 == 1,
            has_archive: seed % 11 == 10,
            archive_delay: 3 * TICK,
            log_outweighs_state: Feature::HeavyLog.is_in(seed),
            has_users: Feature::Users.is_in(seed),
            has_upgrades: Feature::Upgrades.is_in(seed),
            has_leases: Feature::Leases.is_in(seed),
            mode: pick(rng, [Mode::Strict, Mode::Relaxed]),
            initial_members: pick(rng, [1, 3, 3, 3, 3, 3, 3, 5, 5, 5]),
            spares: pick(rng, [0, 0, 0, 1, 2]),
            window: pick(rng, [2, 4, 8, 32]),
            retain_bytes: pick(rng, [0, 0, 8 << 10, 1 << 30]),
            pin_bytes_max: pick(rng, [0, 8 << 10, 1 << 30]),
            recent_bytes_max: pick(rng, [0, 2 << 10, 1 << 20]),
            uncommitted_extra_bytes: 0,
            backlog_bytes_max: pick(rng, [2 << 10, 1 << 20, 1 << 20]),
            lag_entries_max: pick(rng, [4, 16, 64]),
            limits: Limits {
                overlay_bytes_max: pick(rng, [2 << 10, 1 << 20]),
                share_units: pick(rng, [4, 512, 512]),
                open_writes_max: pick(rng, [16, 3072, 3072]),
                reply_bytes_max: pick(rng, [1, 1 << 20]),
                ..Self::limits(pick(rng, [2, 8, 64]), pick(rng, [4, 64, 64]))
            },
            connections: pick(rng, [3, 100]),
            costly_every: Some(pick(rng, [2, 7, 7, 7])),
            snapshot_entries: pick(rng, [1, 8, 32, 1 << 30]),
            keys: pick(rng, [1, 3, 6]),
            value_bytes_max: pick(rng, [16, 600, 1500]),
            call_gap_max: pick(rng, [1, 2, 2, 4, 12]) * TICK,
            latency: LatencyProfile::draw(rng),
            segment_size: pick(rng, [4 << 10, 4 << 10, 12 << 10, 32 << 10]),
            marks_commits: !seed.is_multiple_of(4),
            keeps_landmarks: !seed.is_multiple_of(5),
            power_losses_tried: pick(rng, [1, 4]),
            extra_log_bytes: pick(rng, [0, 0, 0, 16 << 10]),
            unreadable_per_mille: pick(rng, [0, 0, 0, 50]),
        };
        // With this, the window often closes because its writes are old.
        let window_old_max = plan.limits.window_max >> (seed % 2);
        let plan = Self { limits: Limits { window_old_max, ..plan.limits }, ..plan };
        let plan = if plan.has_range_tombstones() { plan.with_range_tombstones() } else { plan };
        let plan = if Feature::LateAcks.is_in(seed) { plan.with_late_acks(rng) } else { plan };
        if plan.has_moves() { Self { spares: pick(rng, [1, 2]), ..plan } } else { plan }
    }

    /// A delete of three keys then counts as a large one.
    fn with_range_tombstones(self) -> Self {
        let limits = Limits { entry_bytes_max: 1500, ..self.limits };
        let value_bytes_max = self.value_bytes_max.min(300);
        Self { limits, value_bytes_max, keys: 6, costly_every: Some(2), ..self }
    }

    /// Many calls then begin after a follower has answered a write, and before the leader has committed it.
    fn with_late_acks(self, rng: &mut Rng) -> Self {
        let late_ack_max = Some(pick(rng, [1, 3, 6]) * TICK);
        Self {
            initial_members: pick(rng, [3, 5]),
            spares: pick(rng, [0, 1, 2]),
            call_gap_max: pick(rng, [TICK / 2, TICK, 2 * TICK]),
            latency: LatencyProfile { late_ack_max, ..self.latency },
            ..self
        }
    }

    pub fn limits(window_max: usize, unapplied_max: u64) -> Limits {
        Limits {
            share_units: 1 << 20,
            open_writes_max: 1 << 24,
            open_bytes_max: 1 << 40,
            open_request_bytes_max: 1 << 30,
            queue_max: 4 * window_max,
            queue_bytes_max: 1 << 20,
            window_max,
            window_old_max: window_max,
            unapplied_max,
            overlay_bytes_max: 1 << 20,
            entry_bytes_max: 4000,
            drafts_max: 2,
            reply_bytes_max: 1 << 20,
            round_max: tidemark_core::ROUND_COST_MAX,
        }
    }

    pub fn machines(&self) -> usize {
        self.initial_members + self.spares
    }
}
