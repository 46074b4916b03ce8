//! What a standby says of itself.

use std::time::Duration;

use tidemark_replica::{ClusterVersion, Membership, Waiting};

use super::{Stage, Standby};
use crate::admission::Client;
use crate::status::{MemberStatus, Role, StandbyStatus, Status};

/// A standby is ready while it lags by less than this, or than its greatest staleness.
const READY_LAG_MAX: Duration = Duration::from_secs(3);

impl<C: Client> Standby<C> {
    /// The last membership that it has applied.
    pub fn membership(&self) -> &Membership {
        &self.membership
    }

    /// Whether its state has reached a read index since it started. Until then it may be older than one that was shown before.
    pub fn has_caught_up(&self) -> bool {
        self.calls.freshness.lag(self.clock).is_some()
    }

    /// The place in the list of the source that it follows, if that one's log has met its own.
    pub fn proved_source(&self) -> Option<usize> {
        self.sources.source_of(self.sources.current().filter(|_| self.has_met)?)
    }

    /// Whether it has no state to serve from, or has halted.
    pub fn should_deter_clients(&self) -> bool {
        !self.is_following()
    }

    /// The fields that describe the disk keep their defaults, for the host to set.
    pub fn status(&self) -> Status {
        let (last, standing) = (self.chain.last(), self.sources.standing());
        let source = self.sources.current().and_then(|it| self.sources.source_of(it));
        let waiting = self.waiting();
        let failures = self.sources.failures().filter(|_| self.live_link().is_none());
        Status {
            name: self.config.name.clone(),
            cluster_id: self.cluster_id.unwrap_or(0),
            cluster_version: self.membership.version.0,
            program_version: ClusterVersion::NEWEST.0,
            tier: self.membership.cluster.map(|it| it.mode).unwrap_or_default(),
            role: Role::Standby,
            leader: self.live_link().and(standing).and_then(|it| it.leader),
            term: last.term.0,
            first_index: self.chain.terms().base().index.0 + 1,
            written_index: self.chain.written().0,
            last_entry_term: last.term.0,
            durable_index: self.chain.durable().0,
            committed_index: last.index.0,
            applied_index: self.applied.0,
            tidemark_index: last.index.0,
            state_flushed_index: self.snapshot.0,
            members: MemberStatus::list(&self.membership),
            standby: Some(StandbyStatus {
                source: source.map(|it| self.config.sources[it].clone()),
                route: standing.map(|it| it.route.clone()).unwrap_or_default(),
                lag: self.calls.freshness.lag(self.clock),
            }),
            halted: self.halt.is_some(),
            unreachable: failures
                .map(|(source, why)| (self.config.sources[source].clone(), why.to_owned()))
                .collect(),
            state_stalled: self.disk.stall.is_some(),
            ready: waiting.is_none(),
            waiting,
            ..Status::default()
        }
    }

    /// Why a call has not been served.
    pub(super) fn explain_waiting(&self) -> String {
        self.waiting().unwrap_or_else(|| "the request timed out".to_owned())
    }

    fn waiting(&self) -> Option<String> {
        if let Some(why) = &self.halt {
            return Some(why.clone());
        }
        if let Some(stall) = self.disk.stall {
            return Some(Waiting::Stalled(stall).to_string());
        }
        let address = |source: usize| &self.config.sources[source];
        let lag = self.calls.freshness.lag(self.clock);
        let source = self.sources.current().and_then(|it| self.sources.source_of(it));
        Some(match (self.stage, source) {
            (Stage::Fetching(_, source), _) => {
                format!("this standby is fetching the state from {}", address(source))
            }
            (Stage::Proving(_), Some(_)) | (Stage::Installing(_), _) => {
                "this standby is installing the state that it has fetched".to_owned()
            }
            (Stage::Following, _)
                if lag.is_some_and(|it| it < READY_LAG_MAX.max(self.config.staleness_max)) =>
            {
                return None;
            }
            (_, None) => {
                let each =
                    self.sources.failures().map(|(it, why)| format!(". {}: {why}", address(it)));
                format!("this standby has no source{}", each.collect::<String>())
            }
            (_, Some(source)) if !self.has_met => format!(
                "{} has yet to reach this standby's revision, {}",
                address(source),
                self.chain.last().index
            ),
            _ if self.candidacy().hold().is_some() => {
                "a forced promotion holds this standby: run `tidemark promote` again".to_owned()
            }
            _ if self.disk.is_full => "this standby's disk is full: make room".to_owned(),
            (_, Some(source)) if self.live_link().is_none() => {
                format!("this standby's source, {}, is in touch with no leader", address(source))
            }
            _ => "this standby has not caught up yet".to_owned(),
        })
    }
}
