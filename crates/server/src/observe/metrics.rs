//! Prometheus metrics.
//!
//! Events are recorded as they happen, with two relaxed atomic additions and no lock. Positions are
//! not recorded at all: they are read from a [`Status`] when somebody scrapes.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet, prometheus_text};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use tidemark_core::Failure;
use tidemark_core::archive::Report;
use tidemark_core::status::{Role, Status};
use tidemark_kv::Refusal;
use tidemark_log::Log;
use tidemark_replica::Name;

use super::calls::{CallKind, CallMetrics};
use super::histogram::{Histogram, encode_buckets};
use super::process::Process;
use super::slow_log::SlowLog;
use crate::net::tls::CertificateMetrics;

macro_rules! label {
    ($(#[$doc:meta])* $name:ident { $($(#[$variant_doc:meta])* $variant:ident = $text:literal,)* }) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum $name { $($(#[$variant_doc])* $variant,)* }

        impl $name {
            const LABELS: &[&str] = &[$($text),*];
        }
    };
}

label! {
    /// One stage on a request's way through the node. The stages `write` and `read`, which are the whole way, are sums
    /// of the methods' metrics.
    Stage {
        /// From passing a request on to the leader until its reply.
        Forward = "forward",
        /// From its arrival on the leader until the rows that it depends on have been read.
        Evaluate = "evaluate",
        /// From handing entries to this node's log until they may be acknowledged.
        Append = "append",
        /// From being given an index until it is committed.
        Commit = "commit",
        /// Waiting for a majority to confirm the leader.
        ReadIndex = "read_index",
        /// From being committed until the state shows it.
        Apply = "apply",
    }
}

label! {
    /// Why a request did not succeed.
    Cause {
        /// Malformed, too large or not served.
        Invalid = "invalid",
        /// Refused by admission control.
        Overloaded = "overloaded",
        /// No leader, or this node is not ready.
        Unavailable = "unavailable",
        /// A put for which no majority had room.
        NoSpace = "no_space",
        /// It reads a value that is damaged on every member.
        ValueLost = "value_lost",
        /// A write that may or may not have happened.
        OutcomeUnknown = "outcome_unknown",
        /// The client gave up before its request had been read.
        Abandoned = "abandoned",
    }
}

impl Cause {
    /// The label under which a failed call is counted.
    pub fn of(failure: &Failure) -> Self {
        match failure {
            Failure::Overloaded | Failure::ReplyTooLarge(_) => Self::Overloaded,
            Failure::Unavailable(_) | Failure::NoLeader => Self::Unavailable,
            Failure::Refused(refusal) if refusal.is_transient() => Self::Unavailable,
            Failure::Refused(Refusal::NoSpace) => Self::NoSpace,
            Failure::Refused(Refusal::ValueLost) => Self::ValueLost,
            Failure::OutcomeUnknown(_) => Self::OutcomeUnknown,
            Failure::Abandoned => Self::Abandoned,
            _ => Self::Invalid,
        }
    }
}

/// The counters and histograms of one node, which all its threads share.
#[derive(Debug)]
pub struct Metrics {
    stages: [Histogram; Stage::LABELS.len()],
    /// The log keeps the statistics of its syncs itself.
    log: Weak<Log>,
    failures: [AtomicU64; Cause::LABELS.len()],
    /// Elections that this node has started.
    pub elections: Counter,
    /// Times that this node has learnt of a new leader.
    pub leader_changes: Counter,
    /// Damaged segments and state files found by a read or by the scrub.
    pub corruptions: Counter,
    /// When the last good backup from this process ended, in seconds since 1970.
    last_backup: Gauge,
    pub(crate) certificates: CertificateMetrics,
    pub(crate) lease_renewals: Counter,
    pub(crate) calls: CallMetrics,
    pub(crate) slow_log: SlowLog,
    /// The lock is held only to find a histogram, or to copy the map.
    round_trips: Mutex<BTreeMap<Name, Arc<Histogram>>>,
    process: Process,
}

impl Metrics {
    /// Creates the metrics of the node that owns `log`.
    pub fn new(log: Weak<Log>, slow_request_time: Duration) -> Self {
        Self {
            stages: Default::default(),
            log,
            failures: Default::default(),
            elections: Counter::default(),
            leader_changes: Counter::default(),
            corruptions: Counter::default(),
            last_backup: Gauge::default(),
            certificates: CertificateMetrics::default(),
            lease_renewals: Counter::default(),
            calls: CallMetrics::new(),
            slow_log: SlowLog::new(slow_request_time),
            round_trips: Mutex::default(),
            process: Process::starting_now(),
        }
    }

    /// Records the time spent in one stage.
    pub fn stage(&self, stage: Stage, took: Duration) {
        self.stages[stage as usize].observe(took);
    }

    /// Records how long a member took to answer a ping.
    pub(crate) fn round_trip(&self, member: &Name, took: Duration) {
        self.round_trips.lock().entry(member.clone()).or_default().observe(took);
    }

    /// Records that a good backup from this process has just ended.
    pub(crate) fn note_backup(&self) {
        self.last_backup.set((tidemark_archive::unix_millis() / 1000).cast_signed());
    }

    /// Records an error that the API server has sent to a client.
    pub fn failure(&self, cause: Cause) {
        self.failures[cause as usize].fetch_add(1, Relaxed);
    }

    /// Returns all metrics in Prometheus's text format, with further `gauges` that each have a name and a description.
    pub fn render(self: &Arc<Self>, status: Status, gauges: &[(&str, &str, u64)]) -> String {
        let is_member = |name: &Name| status.members.iter().any(|it| *it.name == **name);
        self.round_trips.lock().retain(|name, _| is_member(name));
        let mut all = Registry::default();
        all.sub_registry_with_prefix("process").register_collector(Box::new(self.process));
        let registry = all.sub_registry_with_prefix("tidemark");
        for &(name, help, value) in gauges {
            registry.register(name, help, ConstGauge::new(value));
        }
        registry.register(
            "lease_renewals",
            "Leases renewed through this node",
            self.lease_renewals.clone(),
        );
        registry.register(
            "slow_requests",
            "Requests that took --slow-request-time",
            self.slow_log.slow.clone(),
        );
        registry.register(
            "costly_requests",
            "Requests that were served as costly",
            self.slow_log.costly.clone(),
        );
        registry.register("elections", "Elections that this node started", self.elections.clone());
        registry.register("leader_changes", "New leaders seen", self.leader_changes.clone());
        registry.register("corruptions", "Damaged files found", self.corruptions.clone());
        let help = "When the last good backup from this process ended, or 0";
        registry.register("last_backup_timestamp_seconds", help, self.last_backup.clone());
        let help = "When the first certificate in each file expires";
        registry.register(
            "certificate_expiry_timestamp_seconds",
            help,
            self.certificates.expiry.clone(),
        );
        let help = "1 while changed certificate files cannot be used";
        registry.register(
            "certificate_reload_failed",
            help,
            self.certificates.reload_failed.clone(),
        );
        registry.register_collector(Box::new(Arc::clone(self)));
        registry.register_collector(Box::new(StatusGauges(status)));
        let mut text = String::new();
        prometheus_text::encode(&mut text, &all).expect("a String takes any write");
        text
    }
}

impl Collector for Metrics {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let help = "Time spent in each stage of a request.";
        let mut family =
            encoder.encode_descriptor("stage_seconds", help, None, MetricType::Histogram)?;
        for (label, kind) in [("write", CallKind::Write), ("read", CallKind::Read)] {
            self.calls.of_kind(kind).encode(family.encode_family(&[("stage", label)])?)?;
        }
        for (label, histogram) in Stage::LABELS.iter().zip(&self.stages) {
            histogram.encode(family.encode_family(&[("stage", *label)])?)?;
        }
        self.calls.encode(&mut encoder)?;
        let help =
            "How long a voter took to answer the leader's ping, which queues behind the entries.";
        let mut family = encoder.encode_descriptor(
            "peer_round_trip_seconds",
            help,
            None,
            MetricType::Histogram,
        )?;
        let round_trips = self.round_trips.lock().clone();
        for (member, histogram) in round_trips {
            histogram.encode(family.encode_family(&[("member", member.to_string())])?)?;
        }
        let log = self.log.upgrade().map(|log| log.stats()).unwrap_or_default();
        for (name, help, histogram, per_unit) in [
            ("flush_seconds", "Time taken by one sync of the log.", &log.sync_micros, 1e6),
            ("flush_entries", "Entries in one sync of the log.", &log.sync_entries, 1.0),
            ("flush_bytes", "Bytes in one sync of the log.", &log.sync_bytes, 1.0),
        ] {
            let metric = encoder.encode_descriptor(name, help, None, MetricType::Histogram)?;
            encode_buckets(
                metric,
                |power| 1 << power,
                &histogram.buckets,
                histogram.sum,
                per_unit,
            )?;
        }
        let help = "The size of the log on disk.";
        let mut metric = encoder.encode_descriptor("log_bytes", help, None, MetricType::Gauge)?;
        metric.encode_gauge(&log.disk_bytes)?;
        let help = "Requests answered with an error.";
        let mut family = encoder.encode_descriptor("refusals", help, None, MetricType::Counter)?;
        for (label, count) in Cause::LABELS.iter().zip(&self.failures) {
            family
                .encode_family(&[("cause", *label)])?
                .encode_counter::<NoLabelSet, _, u64>(&count.load(Relaxed), None)?;
        }
        Ok(())
    }
}

/// Exports a status as gauges.
#[derive(Debug)]
struct StatusGauges(Status);

impl Collector for StatusGauges {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let Self(status) = self;
        for (name, help, value) in node_gauges(status) {
            encoder.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value)?;
        }
        let archive = status.archive.iter().flat_map(archive_gauges);
        for (name, help, value) in archive.chain(standby_gauges(status)) {
            encoder.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value)?;
        }
        // These two are labels because a sample is a float, and cannot hold every 64-bit number.
        let help = "Always 1. The label is the id of this node's cluster, or 0 if it has none.";
        let mut family =
            encoder.encode_descriptor("cluster_info", help, None, MetricType::Gauge)?;
        family
            .encode_family(&[("cluster_id", format!("{:x}", status.cluster_id))])?
            .encode_gauge(&1_u64)?;
        let help = "1 if writes acknowledged with the revisions in the labels may be lost.";
        let mut family =
            encoder.encode_descriptor("possible_loss_info", help, None, MetricType::Gauge)?;
        let ranges = status.possible_loss.as_ref().map_or(&[(0, 0)][..], |it| &it.ranges);
        for (first, last) in ranges {
            let labels = [("first_revision", *first), ("last_revision", *last)];
            let is_loss = u64::from(status.possible_loss.is_some());
            family.encode_family(&labels)?.encode_gauge(&is_loss)?;
        }
        let help = "How far each member is behind, as the leader sees it.";
        let mut family =
            encoder.encode_descriptor("follower_lag_entries", help, None, MetricType::Gauge)?;
        for member in &status.members {
            if let Some(lag) = member.lag_entries {
                // A disk and its replacement share a name for a while, but never an id.
                let labels = [("member", member.name.clone()), ("id", format!("{:x}", member.id))];
                family.encode_family(&labels)?.encode_gauge(&lag)?;
            }
        }
        Ok(())
    }
}

fn node_gauges(status: &Status) -> Vec<(&'static str, &'static str, u64)> {
    let transfer = status.transfer.clone().unwrap_or_default();
    let voters = || status.members.iter().filter(|it| !it.learner);
    let is_voter = voters().any(|it| it.id == status.member_id);
    vec![
        ("is_voter", "1 if this node counts towards a majority.", is_voter.into()),
        ("voters", "The members that vote, as far as this node knows.", voters().count() as u64),
        ("ready", "1 if requests should be served.", status.ready.into()),
        ("is_leader", "1 on the leader.", (status.role == Role::Leader).into()),
        ("has_leader", "1 if a leader is known.", status.leader.is_some().into()),
        (
            "cluster_version",
            "The version that chooses the formats which members write.",
            status.cluster_version.into(),
        ),
        (
            "program_version",
            "The latest cluster version that this program has.",
            status.program_version.into(),
        ),
        ("doubt", "1 while the log may have lost acknowledged entries.", status.doubt.into()),
        (
            "possible_loss",
            "1 if the cluster may have lost acknowledged writes.",
            status.possible_loss.is_some().into(),
        ),
        ("halted", "1 if this node has stopped serving for good.", status.halted.into()),
        ("set_aside_bytes", "Logs and states that were set aside.", status.set_aside_bytes),
        ("disk_free_bytes", "The free space on the node's disk.", status.disk_free_bytes),
        ("disk_reserve_bytes", "The free space that raises NOSPACE.", status.disk_reserve_bytes),
        ("nospace_alarm", "1 while this node is below its reserve.", status.nospace_alarm.into()),
        ("puts_refused", "1 while no majority has room for puts.", status.puts_refused.into()),
        ("state_stalled", "1 while work on the state hangs.", status.state_stalled.into()),
        ("damaged_files", "Blob files that have yet to be repaired.", status.damaged_files),
        ("missing_values", "Damaged values that no peer has supplied.", status.missing_values),
        ("lost_values", "Values that are damaged on every member.", status.lost_values),
        ("differing_rows", "Rows that differ from another member's.", status.differing_rows),
        ("term", "The highest durable term.", status.term),
        ("first_index", "The oldest entry in the log.", status.first_index),
        ("written_index", "The last entry in the page cache.", status.written_index),
        ("durable_index", "The last entry synced on this node.", status.durable_index),
        ("committed_index", "The last entry known to be committed.", status.committed_index),
        ("applied_index", "The last entry in the state.", status.applied_index),
        ("tidemark_index", "The last entry durable on a majority.", status.tidemark_index),
        ("state_flushed_index", "The last entry in the snapshot.", status.state_flushed_index),
        ("state_bytes", "The size of the state on disk.", status.state_bytes),
        (
            "collection_debt_bytes",
            "How far garbage collection is behind the writes.",
            status.collection_debt_bytes,
        ),
        ("fetched_bytes", "Received in state transfers since the start.", status.fetched_bytes),
        ("transfer_done_bytes", "Received of the current state transfer.", transfer.bytes_done),
        ("transfer_size_bytes", "The size of the current state transfer.", transfer.bytes_total),
        ("transfer_checked_bytes", "Read so far to check its rows.", transfer.bytes_checked),
        ("transfer_check_size_bytes", "All that its check reads.", transfer.bytes_to_check),
    ]
}

/// Only a standby has the last of these.
fn standby_gauges(status: &Status) -> impl Iterator<Item = (&'static str, &'static str, f64)> {
    let lag = status.standby.as_ref().map(|it| {
        let seconds = it.lag.map_or(f64::INFINITY, |it| it.as_secs_f64());
        ("standby_lag_seconds", "The state has every write that is older than this.", seconds)
    });
    let fed =
        ("standbys_fed", "Standbys that take entries from this node.", status.feeds.len() as f64);
    [("is_standby", "1 on a standby.", status.standby.is_some().into()), fed].into_iter().chain(lag)
}

/// Only a node that has an archive has these.
fn archive_gauges(report: &Report) -> [(&'static str, &'static str, f64); 7] {
    let is_in_gap = report.gaps.last().is_some_and(|it| it.last_revision.is_none());
    [
        ("archive_is_writer", "1 on the member that uploads the entries.", report.is_writer.into()),
        (
            "archive_index",
            "The last entry known to be in the archive.",
            report.archived_index as f64,
        ),
        (
            "archive_lag_seconds",
            "For how long the next entry has been waiting.",
            report.lag_ms as f64 / 1e3,
        ),
        ("archive_gaps", "Ranges of revisions that cannot be restored.", report.gaps.len() as f64),
        (
            "archive_in_gap",
            "1 while new revisions cannot be restored, for want of a base.",
            is_in_gap.into(),
        ),
        (
            "archive_alarm",
            "1 while something is wrong with the archive.",
            report.alarm.is_some().into(),
        ),
        (
            "archive_last_base_timestamp_seconds",
            "When its last base was taken.",
            report.last_base_at.unwrap_or(0) as f64,
        ),
    ]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_latency_is_counted_in_every_bucket_from_its_own_up() {
        let metrics = Arc::new(Metrics::new(Weak::new(), Duration::ZERO));
        metrics.stage(Stage::Commit, Duration::from_micros(30));
        metrics.stage(Stage::Commit, Duration::from_secs(10));
        metrics.failure(Cause::Overloaded);
        let text = metrics.render(Status { applied_index: 7, ..Status::default() }, &[]);
        let commit = |bound: &str| {
            let line = text.lines().find(|line| line.contains("commit\"") && line.contains(bound));
            line.unwrap_or_else(|| panic!("no {bound} in {text}")).rsplit(' ').next().unwrap()
        };
        assert_eq!(["2e-05", "3e-05", "3.93216", "+Inf"].map(commit), ["0", "1", "1", "2"]);
        assert!(text.contains("tidemark_applied_index 7\n"), "{text}");
        assert!(text.contains("tidemark_refusals_total{cause=\"overloaded\"} 1\n"), "{text}");
    }
}
