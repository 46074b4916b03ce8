//! What an operator wrote: flags, `TIDEMARK_*` variables and a TOML file, in that precedence.
//!
//! The file's keys are the flags' names. Nothing here has a default or is checked against
//! anything else; [`Config::new`](super::Config::new) does both.

use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use clap::builder::{BoolishValueParser, PathBufValueParser, TypedValueParser, ValueParser};
use clap::error::{ContextKind, ContextValue};
use clap::{Arg, Args, Command, FromArgMatches};
use tidemark_archive::Location;

use super::{ConfigError, Durability, LogFormat, Url};

/// The flags of `tidemark serve`.
#[derive(Args, Clone, Debug, Default)]
pub struct Settings {
    /// A TOML file whose keys are the names of these flags. Flags and variables override it
    #[arg(long, env = "TIDEMARK_CONFIG", value_name = "FILE")]
    pub config: Option<PathBuf>,
    /// This member's name in --initial-cluster
    #[arg(long, env = "TIDEMARK_NAME")]
    pub name: Option<String>,
    /// Where the log (DIR/log) and the state (DIR/state) live
    #[arg(long, env = "TIDEMARK_DATA_DIR", value_name = "DIR")]
    pub data_dir: Option<PathBuf>,
    /// A directory on a tmpfs, which survives a restart but not a reboot [default: under /run/tidemark]
    #[arg(long, env = "TIDEMARK_RUNTIME_DIR", value_name = "DIR")]
    pub runtime_dir: Option<PathBuf>,
    /// Where etcd clients connect [default: 127.0.0.1:2379]
    #[arg(long, env = "TIDEMARK_LISTEN_CLIENT", value_name = "HOST:PORT")]
    pub listen_client: Option<Url>,
    /// Where the other members connect [default: this member's address in --initial-cluster]
    #[arg(long, env = "TIDEMARK_LISTEN_PEER", value_name = "HOST:PORT")]
    pub listen_peer: Option<Url>,
    /// Where /metrics, /livez, /readyz and /status are served [default: 127.0.0.1:2381]
    #[arg(long, env = "TIDEMARK_LISTEN_HTTP", value_name = "HOST:PORT")]
    pub listen_http: Option<Url>,
    /// The client address shown in the member list [default: --listen-client]
    #[arg(long, env = "TIDEMARK_ADVERTISE_CLIENT", value_name = "HOST:PORT")]
    pub advertise_client: Option<Url>,
    /// The zone that this machine is in. `tidemark status` warns if the loss of one would stop the cluster
    #[arg(long, env = "TIDEMARK_ZONE", value_name = "NAME")]
    pub zone: Option<String>,
    /// Leadership goes to the ready voter with the highest number [default: 0]
    #[arg(long, env = "TIDEMARK_LEADER_PRIORITY", value_name = "N")]
    pub leader_priority: Option<u32>,
    /// Every member's name and peer address, this one included
    #[arg(long, env = "TIDEMARK_INITIAL_CLUSTER", value_name = "NAME=HOST:PORT,...")]
    pub initial_cluster: Option<String>,
    /// Run as a standby of these members or other standbys: their peer addresses, best first. It replaces --initial-cluster
    #[arg(long, env = "TIDEMARK_STANDBY_OF", value_name = "HOST:PORT,...")]
    pub standby_of: Option<String>,
    /// A standby serves a serializable read from its own state only if that is younger than this; 0s is never [default: 2s]
    #[arg(long, env = "TIDEMARK_MAX_STALENESS", value_name = "TIME")]
    #[arg(value_parser = humantime::parse_duration)]
    pub max_staleness: Option<Duration>,
    // Off by default, because `init` needs the founders to run without it. It keeps an added
    // member's empty disk out of any new cluster. That gain was not measured. Turn it on for each
    // member that is added, and off again for a disaster recovery. See
    // journal/decisions/024-init.md.
    /// This member was added with `etcdctl member add`: `tidemark init` refuses it
    #[arg(long, env = "TIDEMARK_JOIN", num_args = 0..=1, default_missing_value = "true")]
    #[arg(require_equals = true, value_name = "BOOL", value_parser = BoolishValueParser::new())]
    pub join: Option<bool>,
    // This is off by default, because revisions then have 16 digits, which Lua clients cannot send
    // back. It lets a seed begin above every earlier recovery. Turn it on when a seed or the runbook
    // asks for it. See journal/decisions/580-the-last-three-rows.md.
    /// For a seed: begin the new cluster's revisions at the microseconds since 1970
    #[arg(long, env = "TIDEMARK_COUNT_FROM_1970", num_args = 0..=1, default_missing_value = "true")]
    #[arg(require_equals = true, value_name = "BOOL", value_parser = BoolishValueParser::new())]
    pub count_from_1970: Option<bool>,
    // `relaxed` is off by default, because a power cut on a majority can then lose acknowledged
    // writes. It saves the wait for the fsyncs: at 40,000 writes/s, an early build's median write
    // took 2.13 ms against 3.84 ms. The gain has not been measured since strict writes began to
    // wait for two fsyncs. Turn it on if the last writes can be repeated after a reported loss. See
    // journal/decisions/018-speed-disk.md.
    /// When a write is acknowledged; the same on every member, and permanent [default: strict]
    #[arg(long, env = "TIDEMARK_DURABILITY")]
    pub durability: Option<Durability>,
    /// The size of one log file [default: 64MiB, or 1/32 of --memory-limit if that is less]
    #[arg(long, env = "TIDEMARK_SEGMENT_SIZE", value_name = "SIZE")]
    pub segment_size: Option<ByteSize>,
    /// How much log is kept behind the snapshot, for followers and watchers [default: 4GiB,
    /// or up to the size of the state while the disk has room]
    #[arg(long, env = "TIDEMARK_LOG_RETAIN", value_name = "SIZE")]
    pub log_retain: Option<ByteSize>,
    /// For how long past revisions can be read, unless they are compacted; a bare number is hours.
    /// Replaced and deleted values keep their disk space as long [default: 10m]
    #[arg(long, env = "TIDEMARK_HISTORY_RETENTION", value_name = "TIME", value_parser = retention)]
    pub history_retention: Option<Duration>,
    // Off by default, as in etcd, because it shortens the history that watches can reach, and history
    // is bounded without it. With it, that history begins at the same revision on every member, as far as their logs reach.
    // Turn it on if a watcher that is that far behind should list the keys again and not replay the log. See
    // journal/decisions/082-commands-and-chores.md.
    /// Compact the history that is older than this, such as 30m; a bare number is hours [default: 0, never]
    #[arg(long, env = "TIDEMARK_AUTO_COMPACTION_RETENTION", value_name = "TIME", value_parser = retention)]
    pub auto_compaction_retention: Option<Duration>,
    /// The free disk space below which puts are refused; room for a compaction is added to it,
    /// or room to delete the keys if that is more [default: 12 segments, or 1/8 to 1/4 of a small disk]
    #[arg(long, env = "TIDEMARK_DISK_RESERVE", value_name = "SIZE")]
    pub disk_reserve: Option<ByteSize>,
    /// The most memory that the node takes, from 256MiB; a small one means few threads [default: 2GiB,
    /// or 3/4 of the cgroup's limit if that is less; a large state raises it, up to 1/4 of the memory]
    #[arg(long, env = "TIDEMARK_MEMORY_LIMIT", value_name = "SIZE")]
    pub memory_limit: Option<ByteSize>,
    // Off by default, because it limits nothing. It gains queues and caches that fill within
    // seconds, which was not measured. Turn it on only in tests. See
    // journal/bugs/a-small-memory-limit-was-not-kept.md.
    /// For tests, in place of --memory-limit: the memory to share among caches and queues, from 16MiB.
    /// It is no limit, since the program and its threads take about 100MiB more
    #[arg(long, value_name = "SIZE", overrides_with = "memory_limit", hide_short_help = true)]
    pub buffer_memory: Option<ByteSize>,
    /// How long a leader may be silent before it is replaced [default: 300ms]
    #[arg(long, env = "TIDEMARK_ELECTION_TIMEOUT", value_name = "TIME")]
    pub election_timeout: Option<humantime::Duration>,
    /// The most bytes a second for catch-up, transfers and backups; 0 is no cap [default: 768MiB]
    #[arg(long, env = "TIDEMARK_BACKGROUND_RATE", value_name = "SIZE", value_parser = rate)]
    pub background_rate: Option<ByteSize>,
    /// Bytes a second that are reread to find corruption; 0 turns that off, and the comparison of the
    /// members' rows too [default: 8MiB, or enough to read the state in 12 hours]
    #[arg(long, env = "TIDEMARK_SCRUB_RATE", value_name = "SIZE", value_parser = rate)]
    pub scrub_rate: Option<ByteSize>,
    /// No longer a setting. It is read only so that it can be refused with a reason
    #[arg(long, env = "TIDEMARK_RANGE_COUNT", hide = true)]
    pub range_count: Option<String>,
    // Off by default, because it needs the operator's certificates. It keeps clients' traffic from
    // being read or changed. Together with TLS between members, it took a write's p99 from 4.67 to
    // 5.92 ms in one run of an earlier build. Turn it on whenever clients connect from beyond
    // loopback. See journal/runs/main-job-against-84ff2b0.md.
    /// The PEM certificate chain shown to clients; turns on TLS for them
    #[arg(long, env = "TIDEMARK_CERT_FILE", value_name = "FILE")]
    pub cert_file: Option<PathBuf>,
    /// The PEM key of --cert-file
    #[arg(long, env = "TIDEMARK_KEY_FILE", value_name = "FILE")]
    pub key_file: Option<PathBuf>,
    // Off by default, because every client then needs a certificate. Without it, whoever can
    // connect may change the ledger and the members. Neither that gain nor its cost was measured.
    // Turn it on whenever clients connect from beyond loopback. See
    // journal/bugs/an-open-tls-port-was-not-warned-of.md and
    // journal/bugs/any-application-could-remove-members.md.
    /// Require of every client a certificate signed by this authority
    #[arg(long, env = "TIDEMARK_CLIENT_CA_FILE", value_name = "FILE")]
    pub client_ca_file: Option<PathBuf>,
    // Off by default, because it needs the operator's certificates. Without it, whoever reaches the
    // peer port can speak as a member. That gain was not measured, and its cost was measured only
    // together with that of --cert-file. Turn it on whenever members connect from beyond loopback.
    // See journal/decisions/033-peer-trust.md.
    /// The PEM certificate chain shown to other members; turns on mutual TLS between them
    #[arg(long, env = "TIDEMARK_PEER_CERT_FILE", value_name = "FILE")]
    pub peer_cert_file: Option<PathBuf>,
    /// The PEM key of --peer-cert-file
    #[arg(long, env = "TIDEMARK_PEER_KEY_FILE", value_name = "FILE")]
    pub peer_key_file: Option<PathBuf>,
    /// The authority that signs members' certificates, and nobody else's
    #[arg(long, env = "TIDEMARK_PEER_CA_FILE", value_name = "FILE")]
    pub peer_ca_file: Option<PathBuf>,
    // Off by default, because anyone who can connect could then read and change the ledger. It saves
    // the certificates, and the cost of TLS that is given above. Turn it on only where the network
    // itself admits nobody else. See journal/decisions/076-safe-settings-and-tools.md.
    /// Allow plain text on a client or peer port that other machines can reach
    #[arg(long, env = "TIDEMARK_INSECURE", num_args = 0..=1, default_missing_value = "true")]
    #[arg(require_equals = true, value_name = "BOOL", value_parser = BoolishValueParser::new())]
    pub insecure: Option<bool>,
    // Off by default, because it needs a place outside the cluster. It gains a restore to any revision or time, and a
    // copy that lacks under a second. It costs one follower a part of a core. Turn it on for every ledger that
    // matters. See journal/decisions/480-the-archive-as-built.md.
    /// Keep every write in this directory or `s3://BUCKET/PREFIX`; the same on every member [default: none]
    #[arg(long, env = "TIDEMARK_ARCHIVE", value_name = "URL")]
    pub archive: Option<Location>,
    // Off by default, because an archive whose key is lost cannot be restored. It keeps the ledger from whoever can
    // read the bucket. Turn it on unless the store is trusted as the nodes are. See
    // journal/decisions/480-the-archive-as-built.md.
    /// Encrypt the archive with this key, from `tidemark archive new-key` [default: none]
    #[arg(long, env = "TIDEMARK_ARCHIVE_KEY_FILE", value_name = "FILE")]
    pub archive_key_file: Option<PathBuf>,
    /// For how long the archive can restore a revision [default: 30d]
    #[arg(long, env = "TIDEMARK_ARCHIVE_KEEP", value_name = "TIME", value_parser = archive_keep)]
    pub archive_keep: Option<Duration>,
    /// How log messages are written to standard error [default: text]
    #[arg(long, env = "TIDEMARK_LOG_FORMAT")]
    pub log_format: Option<LogFormat>,
    /// The least severe message shown: error, warn, info, debug or trace [default: info]
    #[arg(long, env = "TIDEMARK_LOG_LEVEL", value_name = "LEVEL")]
    pub log_level: Option<tracing::Level>,
    /// Log the requests that take this long, and the costly ones; 0s logs neither [default: 100ms]
    #[arg(long, env = "TIDEMARK_SLOW_REQUEST_TIME", value_name = "TIME")]
    #[arg(value_parser = humantime::parse_duration)]
    pub slow_request_time: Option<Duration>,
    // Off by default, because each traced write adds lines to every node's messages. It shows in
    // which stage writes spend their time. It gains no speed, and its cost was not measured. Turn
    // it on, on every node, while you look for the cause of a high latency. See
    // journal/decisions/049-paced-appends-and-relays.md.
    /// Log every step of one write in N, to find where the time goes [default: none]
    #[arg(long, env = "TIDEMARK_TRACE_WRITES", value_name = "N")]
    pub trace_writes: Option<std::num::NonZeroU64>,
    // Unset by default, because the thread costs a hand-off, and gains only near the driver's limit. Set it
    // in tests, which cannot count on reaching that. See journal/decisions/141-a-receiver-by-load.md.
    /// Have a leader read its peers on another thread from N writes a second on, however few its cores
    #[arg(long, env = "TIDEMARK_RECEIVER_RATE", value_name = "N", hide = true)]
    pub receiver_rate: Option<std::num::NonZeroU32>,
}

/// Makes an argument that takes a path refuse a URL, and whatever a shell or a template has left in it.
pub fn check_if_path(arg: Arg) -> Arg {
    if arg.get_value_parser().type_id() != ValueParser::path_buf().type_id() {
        return arg;
    }
    arg.value_parser(PathBufValueParser::new().try_map(tidemark_log::disk::typed_path))
}

/// An error quotes the value that it refuses, and goes to a log. That may be a URL with a password, or a key.
pub fn without_secret(mut error: clap::Error) -> clap::Error {
    let value = error.get(ContextKind::InvalidValue).map(ToString::to_string).unwrap_or_default();
    if (value.contains(":/") && value.contains(['@', '?'])) || value.contains("SECRET-KEY-") {
        error.insert(ContextKind::InvalidValue, ContextValue::String("(not shown)".to_owned()));
    }
    error
}

fn rate(text: &str) -> Result<ByteSize, String> {
    text.trim_end_matches("/s").parse()
}

/// Reads `--archive-keep`. Zero often means "for ever" elsewhere, and `3m` three months. Here they would
/// delete nearly everything.
pub fn archive_keep(text: &str) -> Result<Duration, String> {
    if text.trim_start_matches(|it: char| it.is_ascii_digit()).trim() == "m" {
        return Err("write `min` for minutes, or `d` for days".to_owned());
    }
    let keep = humantime::parse_duration(text).ok().filter(|it| *it >= Duration::from_secs(1));
    keep.ok_or_else(|| {
        "give a time of at least 1s, with its unit, such as 30d. For ever is 100y".to_owned()
    })
}

/// Reads a time as etcd's flag of the same name does.
fn retention(text: &str) -> Result<Duration, humantime::DurationError> {
    let unit = if text.parse::<u64>().is_ok() { "h" } else { "" };
    humantime::parse_duration(&format!("{text}{unit}"))
}

impl Settings {
    /// Fills in from the `--config` file whatever the flags and variables left open.
    pub(super) fn over_file(self) -> Result<Self, ConfigError> {
        let Some(path) = self.config.clone() else { return Ok(self) };
        let file = std::fs::read_to_string(&path)
            .map_err(|error| error.to_string())
            .and_then(|text| Self::from_toml(&text))
            .map_err(|why| ConfigError(format!("--config {}: {why}", path.display())))?;
        // Spelt as a struct so that a new field cannot be forgotten here.
        macro_rules! either {
            ($($field:ident)*) => { Self { $($field: self.$field.or(file.$field)),* } };
        }
        Ok(either!(
            config name data_dir runtime_dir listen_client listen_peer listen_http advertise_client
            initial_cluster join count_from_1970 durability segment_size log_retain memory_limit election_timeout
            background_rate scrub_rate range_count cert_file key_file client_ca_file peer_cert_file
            peer_key_file peer_ca_file log_format log_level trace_writes receiver_rate disk_reserve
            buffer_memory insecure auto_compaction_retention history_retention slow_request_time
            archive archive_key_file archive_keep zone leader_priority standby_of max_staleness
        ))
    }

    /// Reads the file as if it were flags, so that the two cannot come to differ.
    fn from_toml(text: &str) -> Result<Self, String> {
        let table: toml::Table = text.parse().map_err(|error: toml::de::Error| {
            let line = error.span().map_or(0, |span| text[..span.start].matches('\n').count());
            format!("line {}: {}", line + 1, error.message().trim().replace('\n', "; "))
        })?;
        let flags = table.iter().map(|(key, value)| format!("--{key}={}", flag_value(value)));
        Self::augment_args(Command::new("file").no_binary_name(true))
            .mut_args(|arg| check_if_path(arg.env(None)))
            .try_get_matches_from(flags)
            .and_then(|matches| Self::from_arg_matches(&matches))
            .map_err(|error| {
                let text = without_secret(error).to_string();
                text.lines().next().unwrap_or_default().trim_start_matches("error: ").to_owned()
            })
    }
}

fn flag_value(value: &toml::Value) -> String {
    match value {
        toml::Value::String(text) => text.clone(),
        toml::Value::Array(items) => items.iter().map(flag_value).collect::<Vec<_>>().join(","),
        other => other.to_string(),
    }
}
