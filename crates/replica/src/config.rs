//! What a replica is told, as opposed to what it finds on its disk.

use std::collections::BTreeMap;

use tidemark_log::Mode;

use crate::Name;

/// Ticks in the shortest election timeout. The host picks the length of a tick.
pub const ELECTION_TICKS: u64 = 12;
pub(crate) const HEARTBEAT_TICKS: u64 = 2;
pub(crate) const REPORT_TICKS: u64 = 4;

/// The W of rule 5 for new clusters: over 100 ms of writes at the highest rate measured.
pub const WINDOW_DEFAULT: u64 = 32_768;

/// A replica's settings.
#[derive(Clone, Debug)]
pub struct Config {
    /// This node's name, which is one of those in `initial_cluster`.
    pub name: Name,
    /// The peer address of each name. It founds the cluster, and overrides the membership's.
    pub initial_cluster: BTreeMap<Name, String>,
    /// Where clients reach this node.
    pub client_address: String,
    /// The tier that the cluster must have.
    pub tier: Mode,
    /// Never help to found a cluster: this node joins one that exists.
    pub join: bool,
    /// How long an empty disk listens for a cluster that counts on it, before `init` may use it.
    pub listen_ticks: u64,
    /// The W of rule 5, if this node founds the cluster.
    pub window: u64,
    /// How much log is kept behind the flushed state.
    pub retain_bytes: u64,
    /// How much more than that a leader keeps for a follower that is alive and catching up.
    pub pin_bytes_max: u64,
    /// How much of the log's end is kept in memory.
    pub recent_bytes_max: usize,
    /// How much may wait for this node's disk, or for a majority, before new entries are refused.
    pub backlog_bytes_max: usize,
    /// A node this many entries behind is *far behind*.
    pub lag_entries_max: u64,
    /// The source of every random choice. It must differ from boot to boot.
    pub seed: u64,
}

pub(crate) fn lacks(mutant: tidemark_mutant::Mutant) -> bool {
    !mutant.is_active()
}
