//! Polls every node's status, and checks it against what the nodes reported before.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::Deserialize;
use tidemark_cluster::{NodeSpec, System, node_name};
use tidemark_etcd::Client;
use tidemark_harness::runtime::runtime;
use tidemark_harness::status::status_page;
use tokio::task::JoinSet;

use super::Timeline;
use crate::check::{Promise, Violations};
use crate::history::{Clock, Time};

pub(super) const ASK_TIMEOUT: Duration = Duration::from_secs(1);

/// The latest status that a node reported.
#[derive(Clone, Debug, Default)]
pub struct View {
    /// When it was asked.
    pub at: Time,
    /// Its member id, or zero if it has none yet.
    pub member: u64,
    /// The member that it takes for the leader, or zero.
    pub leader: u64,
    /// The highest term that it has made durable.
    pub term: u64,
    /// Its applied index.
    pub applied: u64,
    /// The fields that only Tidemark reports.
    pub detail: Option<Detail>,
}

/// The part of `/status` that the promises speak of.
#[derive(Clone, Debug, Deserialize)]
pub struct Detail {
    /// It says that it will serve a request.
    pub ready: bool,
    /// It is in doubt: its log may have lost entries that it had acknowledged.
    pub doubt: bool,
    /// It has stopped serving for good.
    pub halted: bool,
    /// The oldest entry in its log.
    pub first_index: u64,
    /// The blob files that it knows to be damaged.
    #[serde(default)]
    pub damaged_files: u64,
    /// Its rows that differ from another member's.
    #[serde(default)]
    pub differing_rows: u64,
    /// The members with whose rows it has compared all of its own.
    #[serde(default)]
    pub rows_compared_at: std::collections::BTreeMap<String, u64>,
    /// The members that it knows of.
    pub members: Vec<Member>,
    /// A state transfer that it is receiving.
    pub transfer: Option<serde_json::Value>,
    /// What it is waiting for.
    pub waiting: Option<String>,
    /// The revisions that a blackout or a recovery may have taken.
    pub possible_loss: Option<PossibleLoss>,
    tidemark_index: i64,
}

/// One member, as another sees it.
#[derive(Clone, Debug, Deserialize)]
pub struct Member {
    /// Its member id.
    pub id: u64,
    /// It does not vote.
    pub learner: bool,
}

/// Revisions that may have been acknowledged and are now void.
#[derive(Clone, Debug, Deserialize)]
pub struct PossibleLoss {
    /// The first and the last revision of each loss. The writes between two losses are not excused.
    pub ranges: Vec<(i64, i64)>,
}

/// Everything that the nodes have reported.
#[derive(Default)]
pub struct NodeReports {
    /// The latest status of each node. A node that stops answering keeps its last.
    pub views: Vec<View>,
    /// The highest tidemark that any node has reported.
    pub tidemark: i64,
    /// The first and the last revision of every loss that any node has reported.
    pub losses: Vec<(i64, i64)>,
    /// For each term, the node that reported leading it, and its member id at the time.
    pub leaders: HashMap<u64, (usize, u64)>,
    pub(super) violations: Violations,
    /// For each node, the time up to which its reports are ignored because its disk was changed.
    ignored_until: Vec<Time>,
}

/// Polls until it is dropped.
pub struct Monitor {
    clock: Clock,
    reports: Arc<Mutex<NodeReports>>,
    _pollers: JoinSet<()>,
}

impl Monitor {
    pub(super) fn start(
        specs: &[NodeSpec],
        system: System,
        period: Duration,
        clock: Clock,
        timeline: &Timeline,
    ) -> Self {
        let reports = Arc::new(Mutex::new(NodeReports {
            views: vec![View::default(); specs.len()],
            ignored_until: vec![Time(0); specs.len()],
            ..NodeReports::default()
        }));
        let mut pollers = JoinSet::new();
        for (node, spec) in specs.iter().enumerate() {
            let client = Client::new(&spec.client).with_timeout(ASK_TIMEOUT);
            let http = (system == System::Tidemark).then(|| spec.http.clone());
            let (reports, timeline) = (Arc::clone(&reports), timeline.clone());
            let poll = async move {
                loop {
                    if let Some(view) = fetch_view(&client, http.as_deref(), clock.now()).await {
                        reports.lock().record(node, view, &timeline);
                    }
                    tokio::time::sleep(period).await;
                }
            };
            pollers.spawn_on(poll, runtime().handle());
        }
        Self { clock, reports, _pollers: pollers }
    }

    /// Returns what the nodes have reported. Polling waits while the guard is held.
    pub fn reports(&self) -> parking_lot::MutexGuard<'_, NodeReports> {
        self.reports.lock()
    }

    /// Ignores a node until [`Self::forget_reports`] is called for it. What a node outside the
    /// cluster's history reports, such as a loss, must not excuse the cluster.
    pub fn ignore_reports(&self, node: usize) {
        self.forget_reports(node);
        self.reports().ignored_until[node] = Time(u64::MAX);
    }

    /// Forgets what a stopped node has reported, because it is being given another disk.
    pub fn forget_reports(&self, node: usize) {
        let mut reports = self.reports();
        reports.ignored_until[node] = self.clock.now();
        reports.views[node] = View::default();
    }
}

impl NodeReports {
    /// The node that says that it leads, in the highest term.
    pub fn leader(&self) -> Option<usize> {
        let claims = self.views.iter().enumerate().filter(|(_, view)| view.leads());
        claims.max_by_key(|(_, view)| view.term).map(|(node, _)| node)
    }

    fn record(&mut self, node: usize, view: View, timeline: &Timeline) {
        if view.at <= self.ignored_until[node] {
            return;
        }
        let (name, before) = (node_name(node), &self.views[node]);
        if view.member == before.member && view.term < before.term {
            let description =
                format!("{name} reported term {}, and then {}", before.term, view.term);
            self.violations.add(Promise::VotesStay, view.at, description);
        }
        if view.leads() {
            match self.leaders.insert(view.term, (node, view.member)) {
                None => timeline.note(format!("    {name} leads term {}", view.term)),
                // etcd reads its leader and its term at different moments, so they prove nothing.
                Some(other) if other != (node, view.member) && view.detail.is_some() => {
                    let description =
                        format!("{name} and member {} both led term {}", other.1, view.term);
                    self.violations.add(Promise::VotesStay, view.at, description);
                }
                Some(_) => {}
            }
        }
        if view.member != before.member && view.member != 0 {
            timeline.note(format!("    {name} is member {}", view.member));
        }
        if let Some(detail) = &view.detail {
            self.tidemark = self.tidemark.max(detail.tidemark_index);
            for loss in detail.possible_loss.iter().flat_map(|it| &it.ranges) {
                if !self.losses.contains(loss) {
                    timeline.note(format!("    {name} reports a possible loss of {loss:?}"));
                    self.losses.push(*loss);
                }
            }
            if detail.differing_rows > 0 {
                let description = format!("the rows of {name} differ from another member's");
                self.violations.add(Promise::WritesStay, view.at, description);
            }
            if !detail.ready && detail.waiting.is_none() {
                self.violations.add(Promise::SaysWhy, view.at, format!("{name} is not ready"));
            }
            let condition = detail.condition();
            if before.detail.as_ref().is_none_or(|before| before.condition() != condition) {
                let why = detail.waiting.as_ref().map_or(String::new(), |why| format!(": {why}"));
                timeline.note(format!("    {name} is {condition}{why}"));
            }
        }
        // A node that is still opening its log does not know its id or term yet.
        if view.member != 0 {
            self.views[node] = view;
        } else {
            self.views[node].detail = view.detail;
        }
    }
}

impl View {
    fn leads(&self) -> bool {
        self.member != 0 && self.leader == self.member
    }
}

impl Detail {
    /// `"ready"`, or the first reason why not quite.
    pub fn condition(&self) -> &'static str {
        match self {
            Self { halted: true, .. } => "halted",
            Self { transfer: Some(_), .. } => "receiving state",
            Self { doubt: true, .. } => "in doubt",
            Self { ready: false, .. } => "not ready",
            _ => "ready",
        }
    }
}

async fn fetch_view(client: &Client, http: Option<&str>, at: Time) -> Option<View> {
    let status = client.status().await.ok()?;
    let detail = match http {
        Some(address) => {
            Some(serde_json::from_str(&status_page(address, ASK_TIMEOUT).await?).ok()?)
        }
        None => None,
    };
    let (member, leader) = (status.header?.member_id, status.leader);
    let (term, applied) = (status.raft_term, status.raft_applied_index);
    Some(View { at, member, leader, term, applied, detail })
}
