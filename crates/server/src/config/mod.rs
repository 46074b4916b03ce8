//! A node's configuration: every default, and every check of one setting against another.
//!
//! A [`Config`] from [`Config::new`] is complete and consistent. An error is one line that names
//! the flag to change.

mod address;
mod exposure;
mod memory;
mod private_directory;
mod settings;
mod standby;
#[cfg(test)]
mod tests;
mod url;

use std::fmt;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

pub use address::{Address, is_name};
use bytesize::{ByteSize, GIB, MIB};
pub(crate) use exposure::Port;
use rustix::fs::Access;
use serde::{Deserialize, Serialize};
pub use settings::{Settings, archive_keep, check_if_path, without_secret};
use tidemark_archive::Location;
use tidemark_log::{Disk, RealDisk};

use crate::node_dirs::NodeDirs;
pub use url::Url;

/// The largest request must fit in one segment, with its framing.
const SEGMENT_BYTES_MIN: u64 = 2 * MIB;
const SEGMENT_BYTES_MAX: u64 = GIB;
/// One large delete and one long range take about 150 MiB together, whatever the limit. From this limit
/// on, that fits beside full caches.
const ROOMY_LIMIT_BYTES: u64 = 512 * MIB;
const BUFFER_BYTES_MIN: u64 = 16 * MIB;
const ELECTION_TIMEOUT_MIN: Duration = Duration::from_millis(50);
const ELECTION_TIMEOUT_MAX: Duration = Duration::from_mins(1);

/// The name of the [`Config::archive_work_dir`].
pub const ARCHIVE_WORK: &str = "archive.tmp";
/// The name of the [`Config::snapshot_work_dir`].
pub const SNAPSHOT_WORK: &str = "snapshot.tmp";

/// Everything that a node is told from outside. [`Settings`] describes each field to operators.
#[derive(Clone, Debug)]
#[expect(clippy::struct_excessive_bools, reason = "they are independent settings")]
pub struct Config {
    /// This member's name. It is in `initial_cluster`.
    pub name: String,
    /// Holds `log` and `state`. Absolute; it may not exist yet.
    pub data_dir: PathBuf,
    /// The directories that were found there, once they have been [anchored](Self::anchored).
    pub anchored: Option<NodeDirs>,
    /// Kept by a restart and emptied by a reboot. Absolute; it may not exist yet.
    pub runtime_dir: PathBuf,
    /// Where etcd clients connect.
    pub listen_client: Address,
    /// Where other members connect. It may differ from the address that they dial.
    pub listen_peer: Address,
    /// Where metrics and probes are served.
    pub listen_http: Address,
    /// The client address shown in the member list.
    pub advertise_client: Address,
    /// The members to bootstrap a cluster with, or to find one through. They are sorted by name.
    pub initial_cluster: Vec<InitialMember>,
    /// The peer addresses that a standby follows, best first. A member has none. A standby's `initial_cluster` has only itself.
    pub standby_of: Vec<Address>,
    /// Whether a promotion has made a member of this node, whose command line is still a standby's.
    pub was_standby: bool,
    /// How old a state a standby may show to a serializable read.
    pub staleness_max: Duration,
    /// This member was added to a running cluster, and must never bootstrap one.
    pub join: bool,
    /// If this disk is a seed, its cluster's revisions begin at the time of day.
    pub count_from_1970: bool,
    /// The cluster's durability mode.
    pub durability: Durability,
    /// The size of one log segment.
    pub segment_bytes: u64,
    /// How much log is kept behind the snapshot.
    pub log_retain_bytes: u64,
    /// Whether more log is kept while the disk has room, because the operator chose no amount.
    pub log_retain_follows_disk: bool,
    /// For how long past revisions can be read.
    pub history_retention: Duration,
    /// The age at which this node compacts history while it leads, if it does.
    pub auto_compaction_retention: Option<Duration>,
    /// The free disk space below which puts are refused, if the operator chose it.
    pub disk_reserve_bytes: Option<u64>,
    /// `--memory-limit`, even if a test has given the caches and queues less.
    pub resident_bytes_max: u64,
    /// What that may grow to for the filters and indexes of a large state, which it does only if it was not given.
    pub grown_resident_bytes_max: u64,
    /// How much of the page cache it may count on for values. That is outside the limit.
    pub page_cache_bytes: u64,
    /// What all caches and queues together may hold.
    pub memory_limit_bytes: u64,
    /// The same, less the room that a small limit must leave for costly calls. It sizes the state's
    /// caches, and decides when freed memory goes back to the system.
    pub cache_limit_bytes: u64,
    /// What to log if the operator has chosen more memory than the process may have.
    pub memory_warning: Option<String>,
    /// The zone that its machine is in.
    pub zone: Option<String>,
    /// The ready voter with the highest leads.
    pub leader_priority: u32,
    /// How long a leader may be silent.
    pub election_timeout: Duration,
    /// The cap on the rate of catch-up, transfers, backups, watchers and the scrub. With 0 there is none.
    pub background_bytes_per_second: u64,
    /// The rate at which the scrubber reads. With 0 it does not run, and with `None` it follows the state's size.
    pub scrub_bytes_per_second: Option<u64>,
    /// TLS towards clients.
    pub client_tls: Option<TlsFiles>,
    /// Mutual TLS between members. Its `ca` is always given.
    pub peer_tls: Option<TlsFiles>,
    /// Whether plain text is allowed beyond loopback.
    pub insecure: bool,
    /// Where the archive is, if there is one.
    pub archive: Option<Location>,
    /// The file of an archive's key. `restore` has it without `archive`.
    pub archive_key_file: Option<PathBuf>,
    /// For how long the archive can restore a revision.
    pub archive_keep: Duration,
    /// How log messages are written.
    pub log_format: LogFormat,
    /// The least severe log message shown.
    pub log_level: tracing::Level,
    /// A request that takes this long is logged. Zero turns that off, and the log of costly ones too.
    pub slow_request_time: Duration,
    /// One write in this many has its steps logged.
    pub trace_writes: Option<std::num::NonZeroU64>,
    /// The writes a second from which a leader has a receiver thread, if a test has chosen them.
    pub receiver_rate: Option<std::num::NonZeroU32>,
}

/// One entry of `--initial-cluster`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InitialMember {
    /// Its `--name`.
    pub name: String,
    /// Where the others dial it.
    pub peer_address: Address,
}

/// The PEM files of one side of TLS.
#[derive(Clone, Debug)]
pub struct TlsFiles {
    /// Our certificate chain.
    pub cert: PathBuf,
    /// Its key.
    pub key: PathBuf,
    /// Who must have signed the other side's certificate.
    pub ca: Option<PathBuf>,
}

/// When a write is acknowledged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Durability {
    /// Once a majority has synced it: it survives any crash or power loss
    #[default]
    Strict,
    /// Once a majority has written it: it survives crashes, and a minority's power loss
    Relaxed,
}

impl fmt::Display for Durability {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Strict => "strict",
            Self::Relaxed => "relaxed",
        })
    }
}

/// How log messages are written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum LogFormat {
    /// For people
    #[default]
    Text,
    /// One JSON object a line
    Json,
}

/// One line that says which setting to change.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct ConfigError(pub(crate) String);

/// Returns a [`ConfigError`] with this message unless the condition holds.
macro_rules! require {
    ($condition:expr, $($message:tt)*) => {
        if !$condition {
            return Err(ConfigError(format!($($message)*)));
        }
    };
}

impl Config {
    /// Applies the file and the defaults to `settings`, and checks the result.
    pub fn new(settings: Settings) -> Result<Self, ConfigError> {
        Self::within(settings, tidemark_task::cgroup_bytes())
    }

    /// The same, for a process whose cgroup allows this much memory.
    fn within(settings: Settings, cgroup_bytes: Option<u64>) -> Result<Self, ConfigError> {
        let given = settings.over_file()?;
        require!(
            given.range_count.is_none(),
            "--range-count has been removed, because clients that read the count missed keys with it. \
             Delete it from the flags, the file or TIDEMARK_RANGE_COUNT. A caller that needs no count \
             can send the metadata `tidemark-range-count: skip`"
        );
        exposure::check_schemes(&given)?;
        let standby = standby::sources_and_self(&given)?;
        let name = required(given.name, "--name NAME")?;
        let data_dir = absolute(&required(given.data_dir, "--data-dir DIR")?, "--data-dir")?;
        let members = required(given.initial_cluster, "--initial-cluster NAME=HOST:PORT,...");
        let (standby_of, initial_cluster) = match standby {
            Some((sources, peer_address)) => {
                (sources, vec![InitialMember { name: name.clone(), peer_address }])
            }
            None => (Vec::new(), initial_cluster(&members?)?),
        };
        let own = initial_cluster.iter().find(|member| member.name == name).ok_or_else(|| {
            ConfigError(format!("--name {name} is not in --initial-cluster: change one of them"))
        })?;
        let address = |url: Option<Url>| url.map(|url| url.address);
        let loopback = |port| Address { host: "127.0.0.1".to_owned(), port };
        let listen_client = address(given.listen_client).unwrap_or_else(|| loopback(2379));
        let advertise_client = address(given.advertise_client).unwrap_or_else(|| {
            let source =
                if listen_client.is_unspecified() { &own.peer_address } else { &listen_client };
            Address { host: source.host.clone(), port: listen_client.port }
        });
        let bytes = |size: Option<ByteSize>, default| size.map_or(default, |size| size.as_u64());
        let machine_bytes = memory::machine_bytes();
        let memory::Limit { bytes: limit_bytes, grown_bytes_max, warning: memory_warning } =
            memory::Limit::choose(given.memory_limit, cgroup_bytes, machine_bytes)?;
        let memory_limit_bytes = bytes(given.buffer_memory, limit_bytes);
        require!(
            given.memory_limit.is_none() || memory_limit_bytes <= limit_bytes,
            "--buffer-memory is larger than --memory-limit: give only one of them"
        );
        let room_bytes = ROOMY_LIMIT_BYTES.saturating_sub(limit_bytes) * 3 / 4;
        let cache_limit_bytes = memory_limit_bytes.min(limit_bytes - room_bytes);
        // The state holds a segment's values until it is sealed, or else writes them a second time.
        let segment_bytes = (cache_limit_bytes / 32 / MIB * MIB).clamp(SEGMENT_BYTES_MIN, 64 * MIB);
        let config = Self {
            runtime_dir: match given.runtime_dir {
                Some(dir) => absolute(&dir, "--runtime-dir")?,
                None => default_runtime_dir(&data_dir)?,
            },
            listen_peer: address(given.listen_peer).unwrap_or_else(|| own.peer_address.clone()),
            listen_http: address(given.listen_http).unwrap_or_else(|| loopback(2381)),
            name,
            data_dir,
            anchored: None,
            listen_client,
            advertise_client,
            initial_cluster,
            standby_of,
            was_standby: false,
            staleness_max: given.max_staleness.unwrap_or(Duration::from_secs(2)),
            join: given.join.unwrap_or(false),
            count_from_1970: given.count_from_1970.unwrap_or(false),
            durability: given.durability.unwrap_or_default(),
            segment_bytes: bytes(given.segment_size, segment_bytes),
            log_retain_bytes: bytes(given.log_retain, 4 * GIB),
            log_retain_follows_disk: given.log_retain.is_none(),
            history_retention: given.history_retention.unwrap_or(Duration::from_mins(10)),
            auto_compaction_retention: given.auto_compaction_retention.filter(|it| !it.is_zero()),
            disk_reserve_bytes: given.disk_reserve.map(|size| size.as_u64()),
            resident_bytes_max: limit_bytes.max(memory_limit_bytes),
            grown_resident_bytes_max: grown_bytes_max.max(memory_limit_bytes),
            page_cache_bytes: memory::page_cache_bytes(limit_bytes, cgroup_bytes, machine_bytes),
            memory_limit_bytes,
            cache_limit_bytes,
            memory_warning,
            zone: given.zone,
            leader_priority: given.leader_priority.unwrap_or(0),
            election_timeout: given.election_timeout.map_or(Duration::from_millis(300), Into::into),
            background_bytes_per_second: bytes(given.background_rate, 768 * MIB),
            scrub_bytes_per_second: given.scrub_rate.map(|rate| rate.as_u64()),
            client_tls: tls_files("", given.cert_file, given.key_file, given.client_ca_file)?,
            peer_tls: tls_files(
                "peer-",
                given.peer_cert_file,
                given.peer_key_file,
                given.peer_ca_file,
            )?,
            insecure: given.insecure.unwrap_or(false),
            archive: given.archive,
            archive_key_file: given.archive_key_file,
            archive_keep: given.archive_keep.unwrap_or(Duration::from_hours(30 * 24)),
            log_format: given.log_format.unwrap_or_default(),
            log_level: given.log_level.unwrap_or(tracing::Level::INFO),
            slow_request_time: given.slow_request_time.unwrap_or(Duration::from_millis(100)),
            trace_writes: given.trace_writes,
            receiver_rate: given.receiver_rate,
        };
        config.check()?;
        Ok(config)
    }

    fn check(&self) -> Result<(), ConfigError> {
        let listeners = [
            ("--listen-client", &self.listen_client),
            ("--listen-peer", &self.listen_peer),
            ("--listen-http", &self.listen_http),
        ];
        for (position, (flag, address)) in listeners.iter().enumerate() {
            for (earlier, other) in &listeners[..position] {
                require!(
                    !address.collides_with(other),
                    "{earlier} and {flag} both use port {}: give each its own",
                    address.port
                );
            }
        }
        require!(
            !self.runtime_dir.starts_with(&self.data_dir),
            "--runtime-dir is inside --data-dir, where a reboot would not empty it: use one under /run"
        );
        require!(
            !self.data_dir.starts_with(&self.runtime_dir),
            "--data-dir is inside --runtime-dir, which a reboot empties: move one of them"
        );
        check_runtime_dir(&self.runtime_dir)?;
        require!(
            (SEGMENT_BYTES_MIN..=SEGMENT_BYTES_MAX).contains(&self.segment_bytes)
                && self.segment_bytes.is_multiple_of(4096),
            "--segment-size must be a multiple of 4KiB from 2MiB to 1GiB, such as 64MiB"
        );
        require!(
            self.memory_limit_bytes >= BUFFER_BYTES_MIN,
            "--buffer-memory must be at least 16MiB"
        );
        require!(
            self.zone.as_deref().is_none_or(address::is_name),
            "--zone takes a name of letters, digits, `-`, `_` or `.`, such as eu-west-1a"
        );
        require!(
            (ELECTION_TIMEOUT_MIN..=ELECTION_TIMEOUT_MAX).contains(&self.election_timeout),
            "--election-timeout must be from 50ms to 60s"
        );
        require!(
            !self.join || self.initial_cluster.len() > 1,
            "--join needs the running members in --initial-cluster, beside this one"
        );
        require!(
            self.peer_tls.as_ref().is_none_or(|files| files.ca.is_some()),
            "--peer-cert-file needs --peer-ca-file, to check the other members' certificates"
        );
        if let Some(Location::Directory(archive)) = &self.archive {
            require!(
                !absolute(archive, "--archive")?.starts_with(&self.data_dir),
                "--archive is inside --data-dir, and would be lost with it: give a place that all members share"
            );
        }
        Ok(())
    }

    /// Where the tables of a base wait, on their way to or from an archive. They are links to those of the state.
    pub fn archive_work_dir(&self) -> PathBuf {
        self.state_dir().join(ARCHIVE_WORK)
    }

    /// Likewise for a snapshot that is being sent or restored.
    pub fn snapshot_work_dir(&self) -> PathBuf {
        self.state_dir().join(SNAPSHOT_WORK)
    }

    /// Where the log lives.
    pub fn log_dir(&self) -> PathBuf {
        self.dirs().log
    }

    /// Where the state lives.
    pub fn state_dir(&self) -> PathBuf {
        self.dirs().state
    }

    /// The data directory, with those of the log and the state.
    pub fn dirs(&self) -> NodeDirs {
        self.anchored.clone().unwrap_or_else(|| NodeDirs::from(&self.data_dir))
    }

    /// The same settings, whose paths stay with the directories that they lead to now.
    #[must_use]
    pub fn anchored(&self) -> Self {
        let dirs = NodeDirs::anchored(&self.data_dir);
        Self { data_dir: dirs.root.clone(), anchored: Some(dirs), ..self.clone() }
    }
}

/// The runtime directory of a node that was not given one: a folder named after `data_dir`, which
/// must be absolute, in the first memory-backed place that this user may write to.
pub fn default_runtime_dir(data_dir: &Path) -> Result<PathBuf, ConfigError> {
    let is_usable = |dir: &Path| {
        rustix::fs::access(dir, Access::WRITE_OK).is_ok() && RealDisk.is_in_memory(dir)
    };
    let run = Path::new("/run/tidemark");
    let session = std::env::var_os("XDG_RUNTIME_DIR").map(PathBuf::from);
    let root = if is_usable(run) || (!run.exists() && is_usable(Path::new("/run"))) {
        run.to_owned()
    } else if let Some(session) = session.filter(|dir| is_usable(dir)) {
        session.join("tidemark")
    } else {
        let shared = Path::new("/dev/shm");
        require!(
            RealDisk.is_in_memory(shared),
            "none of /run, $XDG_RUNTIME_DIR and /dev/shm is a tmpfs that this user can write to: \
             mount one, and give it as --runtime-dir"
        );
        private_directory::claim(shared, &runtime_folder(data_dir)).map_err(|why| {
            ConfigError(format!("cannot make a directory in /dev/shm: {why}: give --runtime-dir"))
        })?
    };
    Ok(root.join(runtime_folder(data_dir)))
}

/// Refuses a runtime directory that could never vouch for a log.
pub fn check_runtime_dir(dir: &Path) -> Result<(), ConfigError> {
    // Only a folder that exists can be examined, and `..` after a missing one may lead anywhere.
    require!(
        dir.ancestors().all(|it| !it.ends_with("..") || it.exists()),
        "--runtime-dir {} has `..` after a folder that does not exist: name it without `..`",
        dir.display()
    );
    require!(
        RealDisk.is_in_memory(dir),
        "--runtime-dir {} is not in memory, so it could be rolled back with the log and hide the \
         loss: name a directory on a tmpfs, or leave the setting out",
        dir.display()
    );
    Ok(())
}

/// Whether this is a default runtime directory, so that those of other paths lie beside it.
pub fn is_default_runtime_dir(data_dir: &Path, runtime_dir: &Path) -> bool {
    runtime_dir.ends_with(runtime_folder(data_dir))
}

/// Every spelling of a path has the same folder, whether or not its directory exists yet.
///
/// `serve` is given `DIR`, and `recover` is given `DIR/`. With a folder of its own, `recover` would
/// take a kill for a power cut, and an old copy for the latest.
fn runtime_folder(data_dir: &Path) -> String {
    let resolve = |existing: &Path| {
        let rest = data_dir.strip_prefix(existing).ok()?;
        Some(existing.canonicalize().ok()?.iter().chain(rest).collect::<PathBuf>())
    };
    let data_dir = data_dir.ancestors().find_map(resolve).unwrap_or_else(|| data_dir.to_owned());
    let hash =
        crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, data_dir.as_os_str().as_bytes());
    format!("{}-{hash:016x}", data_dir.file_name().unwrap_or_default().display())
}

fn required<T>(value: Option<T>, flag: &str) -> Result<T, ConfigError> {
    value.ok_or_else(|| ConfigError(format!("{flag} is required")))
}

/// The whole path of a directory that may have to be created.
pub fn absolute(path: &Path, flag: &str) -> Result<PathBuf, ConfigError> {
    let path = std::path::absolute(path).map_err(|why| ConfigError(format!("{flag}: {why}")))?;
    Ok(path.components().collect())
}

fn initial_cluster(list: &str) -> Result<Vec<InitialMember>, ConfigError> {
    let mut members: Vec<InitialMember> = Vec::new();
    for entry in list.split(',').map(str::trim).filter(|entry| !entry.is_empty()) {
        let (name, peer_address) = entry.split_once('=').unwrap_or(("", entry));
        require!(
            address::is_name(name),
            "--initial-cluster: write `{entry}` as NAME=HOST:PORT, with letters, digits, `-`, `_` or `.` in the name"
        );
        let peer_address: Address =
            peer_address.parse().map_err(|why| ConfigError(format!("--initial-cluster: {why}")))?;
        require!(
            !peer_address.is_unspecified() && peer_address.port != 0,
            "--initial-cluster: nobody can dial {peer_address}; give the address at which the others reach {name}"
        );
        for other in &members {
            require!(other.name != name, "--initial-cluster names {name} twice: rename one");
            require!(
                !tidemark_replica::is_same_address(
                    &other.peer_address.to_string(),
                    &peer_address.to_string()
                ),
                "--initial-cluster gives {peer_address} to both {} and {name}: change one",
                other.name
            );
        }
        members.push(InitialMember { name: name.to_owned(), peer_address });
    }
    members.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(members)
}

fn tls_files(
    prefix: &str,
    cert: Option<PathBuf>,
    key: Option<PathBuf>,
    ca: Option<PathBuf>,
) -> Result<Option<TlsFiles>, ConfigError> {
    match (cert, key, ca) {
        (None, None, None) => Ok(None),
        (Some(cert), Some(key), ca) => Ok(Some(TlsFiles { cert, key, ca })),
        _ => Err(ConfigError(format!("TLS needs both --{prefix}cert-file and --{prefix}key-file"))),
    }
}
