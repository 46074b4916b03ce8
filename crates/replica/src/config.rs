//! The replica's settings, and the periods of its timers.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_formats::ClusterVersion;
use tidemark_log::Mode;

use crate::{Host, MachineRecord, Name, Secret};

/// Ticks in the shortest election timeout. The host picks the length of a tick.
pub const ELECTION_TICKS: u64 = 12;
pub(crate) const HEARTBEAT_TICKS: u64 = 2;
/// How often a node sends its status to the others.
pub(crate) const STATUS_TICKS: u64 = 4;

/// The [ack window](crate::ClusterConfig::window) of a new cluster. It holds over 100 ms of writes
/// at the highest rate measured.
pub const WINDOW_DEFAULT: u64 = 32_768;

/// A replica's settings.
#[derive(Clone, Debug)]
pub struct Config {
    /// This node's name, which is one of those in `initial_cluster`.
    pub name: Name,
    /// The peer address of each name. A new cluster has these members, and the addresses override
    /// those in the membership.
    pub initial_cluster: BTreeMap<Name, String>,
    /// Where clients reach this node.
    pub client_address: String,
    /// Where this process runs.
    pub host: Host,
    /// What this machine had [recorded](crate::Replica::machine_record) when the process started.
    pub record: Option<MachineRecord>,
    /// The id of the successor that this disk has joined as a standby, if it has. The host knows that without the log.
    pub joined: Option<u64>,
    /// The latest cluster version that this program has.
    pub newest_version: ClusterVersion,
    /// The durability mode that the cluster must have.
    pub mode: Mode,
    /// Whether this node only joins a cluster that exists, and never helps to create one.
    pub join: bool,
    /// Whether the disk holds a log or a state that was set aside, or stands in for a volume that is not mounted.
    pub has_data_set_aside: bool,
    /// How long an empty disk listens for a cluster that counts on it, before `init` may use it.
    /// A node that has rebooted listens as long for members that it has forgotten.
    pub listen_ticks: u64,
    /// After so long a silence, a member must show that it has seen this node's clock. Restoring a
    /// machine from a snapshot must take longer.
    pub silence_max: Duration,
    /// The [ack window](crate::ClusterConfig::window), if this node creates the cluster.
    pub window: u64,
    /// How much log is kept behind the state's last snapshot.
    pub retain_bytes: u64,
    /// How much more than that a leader keeps for a follower that is alive and catching up.
    pub pin_bytes_max: u64,
    /// How much of the log's end is kept in memory.
    pub recent_bytes_max: usize,
    /// How much more is kept of the entries that the host has yet to be given as committed.
    pub uncommitted_extra_bytes: usize,
    /// How much may wait for this node's disk, or for a majority, before new entries are refused.
    pub backlog_bytes_max: usize,
    /// A node this many entries behind is *far behind*.
    pub lag_entries_max: u64,
    /// The source of every random choice. It must differ from boot to boot.
    pub seed: u64,
    /// The cluster's secret, if this node is the first to need one. Nobody may be able to guess it.
    pub spare_secret: Secret,
}

impl Config {
    /// The peer address that this node gives as its own.
    pub(crate) fn peer_address(&self) -> &str {
        self.initial_cluster.get(&self.name).map_or("", String::as_str)
    }
}
