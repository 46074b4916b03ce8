//! Derives the bounds of each part of a node from `--memory-limit` and the other settings.
//!
//! The memory limit is shared as follows. Several of the queues hold the same bytes. When too many parts are full
//! at once, [`headroom`](crate::workers::headroom) takes memory back.
//!
//! - The state's caches and memtables get 1/2. Below 512 MiB they get less, down to 1/8 at 256 MiB,
//!   because the largest calls do not shrink with the limit.
//! - Calls with their requests and replies get 1/8, watchers and waiters 1/16, and the API server's four smaller pools
//!   13/128 together. `api/budget/pool.rs` has those.
//! - The buffers of the clients' connections get 1/8.
//! - Admitted calls get 1/16, of which their requests may take 3/8. Serializable reads may add 1/128.
//! - The leader's queue, and the queue of each peer connection, get 1/32 each.
//! - The log's recent entries, its backlog, the overlay and the applier's queue get 1/64 each. Uncommitted
//!   entries may add 1/32.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::Duration;

use tidemark_archive::{ArchiveError, Seal, WriterConfig};
use tidemark_core::archive::Purpose;
use tidemark_core::{Limits, PART_BYTES_MAX, ROUND_COST_MAX, SMALL_REPLY_BYTES_MAX};
use tidemark_log::Mode;
use tidemark_replica::{ELECTION_TICKS, WINDOW_DEFAULT};
use tidemark_scheduler::Scheduler;
use tidemark_store::{Store, StoreConfig};

use crate::config::{Config, Durability, is_default_runtime_dir};
use crate::workers::apply::ApplyConfig;
use crate::workers::scrub::ScrubConfig;

/// How long a node listens for an existing cluster before it lets `tidemark init` create one. At
/// the default election timeout a cluster redials a silent member at least this often, even if that
/// member's machine was off and never refused a connection.
const LISTEN_BEFORE_INIT: Duration = Duration::from_millis(1500);
const MIB: usize = 1 << 20;
/// What a node takes at its peak rate besides the block cache, however large its limit is.
const BUSY_NODE_BYTES: u64 = 1152 << 20;
/// Further writes wait for a place. This is enough for 250,000 writes/s through one node at 12 ms each.
const OPEN_WRITES_MAX: usize = 3072;
/// However slow commits are, the leader has this many writes under way. At 50 ms each, that is 40,000 writes/s.
const OLD_WRITES_MAX: usize = 2048;

/// A client's connection idles at about 22 KiB. A busy one has grown its buffers to nearly this.
const CONNECTION_BYTES: usize = 64 << 10;

/// The largest log entry, which holds the effects of the largest request and their framing. It is
/// the same on every node, and fits in the smallest segment that a node may have.
const ENTRY_BYTES_MAX: usize = 2 * MIB - (64 << 10);

impl From<Durability> for Mode {
    fn from(durability: Durability) -> Self {
        match durability {
            Durability::Strict => Self::Strict,
            Durability::Relaxed => Self::Relaxed,
        }
    }
}

impl Config {
    /// Whether `--memory-limit` is so small that the caches must leave room for the largest calls.
    pub fn is_short_of_memory(&self) -> bool {
        self.cache_limit_bytes < self.memory_limit_bytes
    }

    /// One queue's share of the memory limit. The largest entry must fit.
    pub(crate) fn queue_bytes_max(&self) -> usize {
        (self.memory_limit_bytes as usize / 64).max(2 * MIB)
    }

    /// How many clients may be connected, if every one of them is busy.
    pub(crate) fn connections_max(&self) -> usize {
        self.memory_limit_bytes as usize / 8 / CONNECTION_BYTES
    }

    pub(crate) fn tick(&self) -> Duration {
        self.election_timeout / ELECTION_TICKS as u32
    }

    /// Returns the most threads for a pool of cheap reads, and for a pool of costly ones. The first
    /// is enough to keep a fast disk busy. The second is small, because a long range can hold 40
    /// MiB. All threads but the first are started only when they are needed.
    pub(crate) fn reader_threads(&self) -> [usize; 2] {
        let one_for_each = |bytes: usize| (self.memory_limit_bytes as usize / bytes).max(1);
        [one_for_each(16 * MIB).min(32), one_for_each(512 * MIB).min(8)]
    }

    /// The size of reply that a write may have without a reservation. If every open write had one,
    /// they would take an eighth of the limit.
    pub(crate) fn unreserved_reply_bytes(&self) -> usize {
        let bytes = self.memory_limit_bytes as usize / 8 / OPEN_WRITES_MAX;
        bytes.clamp(SMALL_REPLY_BYTES_MAX, PART_BYTES_MAX)
    }

    /// The deadline of a call that names none: a minute, at the default election timeout.
    pub(crate) fn call_timeout(&self) -> Duration {
        200 * self.election_timeout
    }

    /// The settings of its log.
    pub fn for_log(&self) -> tidemark_log::Config {
        let mut config = tidemark_log::Config::new(self.log_dir(), &self.runtime_dir);
        // A node truncates only what its state has durably.
        config.truncations_may_overtake = true;
        config.supersedes_copies = is_default_runtime_dir(&self.data_dir, &self.runtime_dir);
        config.mode = self.durability.into();
        config.segment_size = self.segment_bytes;
        config.spent_dir =
            self.state_shares_the_log_disk().then(|| Store::spent_dir(&self.state_dir()));
        config
    }

    /// Whether the state and the log are on one device. If not, the log cannot reuse the state's
    /// spent files. It must not even look for them, or a hung disk under the state would hang the
    /// log too.
    pub(crate) fn state_shares_the_log_disk(&self) -> bool {
        let device = |dir: PathBuf| dir.ancestors().find_map(|it| Some(it.metadata().ok()?.dev()));
        device(self.state_dir()) == device(self.log_dir())
    }

    pub(crate) fn for_store(&self) -> StoreConfig {
        let config = StoreConfig::with_memory(self.cache_limit_bytes as usize / 2);
        // A node that retains little log probably has a small disk, so it collects garbage sooner.
        let garbage_bytes_min = config.garbage_bytes_min.min(self.log_retain_bytes);
        // The debt grows by a segment at a time, and one such step must not slow the clients.
        let collection_debt_bytes_max =
            config.collection_debt_bytes_max.max(8 * self.segment_bytes);
        // The reserve is counted in segments.
        let file_bytes_max = self.segment_bytes;
        StoreConfig {
            garbage_bytes_min,
            collection_debt_bytes_max,
            file_bytes_max,
            grown_cache_bytes_max: (self.grown_resident_bytes_max / 4 * 3)
                .saturating_sub(BUSY_NODE_BYTES),
            page_cache_bytes: self.page_cache_bytes,
            history: self.history_retention,
            ..config
        }
    }

    /// The settings of its archive's writer, if it has an archive. It reads the key.
    pub(crate) fn for_archive(
        &self,
        scheduler: &Scheduler,
    ) -> Result<Option<WriterConfig>, ArchiveError> {
        let Some(location) = self.archive.clone() else { return Ok(None) };
        let memory_bytes = self.cache_limit_bytes as usize;
        Ok(Some(WriterConfig {
            location,
            seal: Seal::from_file(self.archive_key_file.as_deref())?,
            purpose: Purpose::Continuous,
            keep: Some(self.archive_keep),
            work: self.archive_work_dir(),
            run_bytes_max: (memory_bytes / 256).clamp(256 << 10, 8 << 20),
            store: self.for_own_backup(scheduler),
        }))
    }

    /// The settings with which it takes a backup of itself, for an archive or a snapshot.
    pub(crate) fn for_own_backup(&self, scheduler: &Scheduler) -> StoreConfig {
        let memory_bytes = (self.cache_limit_bytes as usize / 8).max(16 * MIB);
        StoreConfig { scheduler: scheduler.clone(), ..StoreConfig::with_memory(memory_bytes) }
    }

    /// The settings of its replica.
    pub fn for_replica(&self, seed: u64) -> tidemark_replica::Config {
        let name = |text: &str| text.parse().expect("the settings have been checked");
        let initial_cluster = (self.initial_cluster.iter())
            .map(|member| (name(&member.name), member.peer_address.to_string()));
        tidemark_replica::Config {
            name: name(&self.name),
            initial_cluster: initial_cluster.collect(),
            client_address: self.advertise_client.to_string(),
            host: crate::host::identify(self),
            record: None,
            joined: None,
            mode: self.durability.into(),
            join: self.join,
            has_data_set_aside: crate::observe::set_aside::is_any(self),
            newest_version: tidemark_replica::ClusterVersion::NEWEST,
            silence_max: LISTEN_BEFORE_INIT.max(5 * self.election_timeout),
            listen_ticks: (LISTEN_BEFORE_INIT * ELECTION_TICKS as u32)
                .div_duration_f64(self.election_timeout)
                .ceil() as u64,
            window: WINDOW_DEFAULT,
            retain_bytes: self.log_retain_bytes,
            pin_bytes_max: self.log_retain_bytes.max(64 * MIB as u64),
            recent_bytes_max: self.memory_limit_bytes as usize / 64,
            // A leader's backlog, and the one before it, of whose commit this node may not have heard.
            uncommitted_extra_bytes: 2 * self.queue_bytes_max(),
            backlog_bytes_max: self.queue_bytes_max(),
            lag_entries_max: 10_000,
            seed,
            spare_secret: tidemark_replica::Secret(crate::peer::unpredictable()),
        }
    }

    pub(crate) fn for_core(&self) -> Limits {
        // A write may hold 2 KiB besides its request while it is prefetched.
        let window_max =
            (self.queue_bytes_max() / (2 << 10)).clamp(OLD_WRITES_MAX, 8 * OLD_WRITES_MAX);
        Limits {
            // At 2 ms a call, one connection can still make 250,000 small writes a second.
            share_units: 512,
            open_writes_max: OPEN_WRITES_MAX,
            open_bytes_max: 4 * self.queue_bytes_max(),
            // A follower that sends them all to a new leader does not overflow that connection's queue.
            open_request_bytes_max: 3 * self.queue_bytes_max() / 2,
            // The writes of ten nodes fit.
            queue_max: 10 * OPEN_WRITES_MAX,
            queue_bytes_max: 2 * self.queue_bytes_max(),
            window_max,
            window_old_max: OLD_WRITES_MAX,
            unapplied_max: (window_max + 3 * OLD_WRITES_MAX) as u64,
            overlay_bytes_max: self.queue_bytes_max(),
            entry_bytes_max: ENTRY_BYTES_MAX,
            drafts_max: self.reader_threads()[1],
            // Small and large replies together fill half of a connection's queue, so they never
            // overflow it.
            reply_bytes_max: self.queue_bytes_max() / 2,
            round_max: ROUND_COST_MAX,
        }
    }

    pub(crate) fn for_applier(&self) -> ApplyConfig {
        // Replicas apply the same entries. If they all had the same limit, they would take
        // snapshots and compact at the same moments, and no majority would be undisturbed.
        let most = ApplyConfig::default().snapshot_after_bytes;
        let most = most - fastrand::usize(..most / 3);
        ApplyConfig {
            queue_bytes_max: self.queue_bytes_max(),
            // The log is truncated only up to the snapshot, so a node that retains little takes one
            // sooner.
            snapshot_after_bytes: (self.log_retain_bytes as usize).clamp(4 * MIB, most),
        }
    }

    pub(crate) fn for_scrub(&self) -> Option<ScrubConfig> {
        let default = ScrubConfig::default();
        match self.scrub_bytes_per_second {
            None => Some(default),
            Some(0) => None,
            Some(bytes_per_sec) => {
                Some(ScrubConfig { bytes_per_sec, pass_time_max: Duration::MAX, ..default })
            }
        }
    }
}
