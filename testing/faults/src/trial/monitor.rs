//! Keeps asking every node how it is, and holds it to what it said before.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::Deserialize;
use tidemark_etcd::Client;
use tidemark_harness::status::status_page;
use tokio::task::JoinSet;

use super::Timeline;
use crate::check::{Promise, Violations};
use crate::history::{Clock, Time};
use tidemark_cluster::{NodeSpec, System, node_name};
use tidemark_harness::runtime::runtime;

pub(super) const ASK_TIMEOUT: Duration = Duration::from_secs(1);

/// A node's latest account of itself.
#[derive(Clone, Debug, Default)]
pub struct View {
    /// When it was asked.
    pub at: Time,
    /// Its member id, or zero if it has none yet.
    pub member: u64,
    /// The member that it takes for the leader, or zero.
    pub leader: u64,
    /// Its flushed term.
    pub term: u64,
    /// Its applied index.
    pub applied: u64,
    /// What only Tidemark tells.
    pub detail: Option<Detail>,
}

/// The part of `/status` that the promises speak of.
#[derive(Clone, Debug, Deserialize)]
pub struct Detail {
    /// It says that it will serve a request.
    pub ready: bool,
    /// Its log may have lost entries.
    pub doubt: bool,
    /// The oldest entry in its log.
    pub first_index: u64,
    /// The members that it knows of.
    pub members: Vec<Member>,
    /// A state transfer that it is receiving.
    pub transfer: Option<serde_json::Value>,
    /// What it is waiting for.
    pub waiting: Option<String>,
    /// The revisions that a blackout may have taken.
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
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct PossibleLoss {
    /// The first.
    pub first_index: i64,
    /// The last.
    pub last_index: i64,
}

/// Everything that the nodes have said.
#[derive(Default)]
pub struct Accounts {
    /// By node. A node that stops answering keeps its last.
    pub views: Vec<View>,
    /// The highest tidemark that any node has reported.
    pub tidemark: i64,
    /// Every loss that any node has reported.
    pub losses: Vec<PossibleLoss>,
    /// The node that said that it led, and its member id then, by term.
    pub leaders: HashMap<u64, (usize, u64)>,
    pub(super) violations: Violations,
    /// By node: what it said until then no longer binds it, since its disk was changed.
    absolved: Vec<Time>,
}

/// Polls until it is dropped.
pub struct Monitor {
    clock: Clock,
    accounts: Arc<Mutex<Accounts>>,
    _pollers: JoinSet<()>,
}

impl Monitor {
    pub(super) fn start(
        seats: &[NodeSpec],
        system: System,
        period: Duration,
        clock: Clock,
        timeline: &Timeline,
    ) -> Self {
        let accounts = Arc::new(Mutex::new(Accounts {
            views: vec![View::default(); seats.len()],
            absolved: vec![Time(0); seats.len()],
            ..Accounts::default()
        }));
        let mut pollers = JoinSet::new();
        for (node, seat) in seats.iter().enumerate() {
            let client = Client::new(&seat.client).with_timeout(ASK_TIMEOUT);
            let http = (system == System::Tidemark).then(|| seat.http.clone());
            let (accounts, timeline) = (Arc::clone(&accounts), timeline.clone());
            let poll = async move {
                loop {
                    if let Some(view) = ask(&client, http.as_deref(), clock.now()).await {
                        accounts.lock().hear(node, view, &timeline);
                    }
                    tokio::time::sleep(period).await;
                }
            };
            pollers.spawn_on(poll, runtime().handle());
        }
        Self { clock, accounts, _pollers: pollers }
    }

    /// What the nodes have said. Polling waits while this is held.
    pub fn accounts(&self) -> parking_lot::MutexGuard<'_, Accounts> {
        self.accounts.lock()
    }

    /// Stops listening to a node until it is next absolved. What a node outside the cluster's history
    /// reports, such as a loss, must not excuse the cluster.
    pub fn disregard(&self, node: usize) {
        self.absolve(node);
        self.accounts().absolved[node] = Time(u64::MAX);
    }

    /// Releases a stopped node from what it has said, because it is given another disk.
    pub fn absolve(&self, node: usize) {
        let mut accounts = self.accounts();
        accounts.absolved[node] = self.clock.now();
        accounts.views[node] = View::default();
    }
}

impl Accounts {
    /// The node that says that it leads, in the highest term.
    pub fn leader(&self) -> Option<usize> {
        let claims = self.views.iter().enumerate().filter(|(_, view)| view.leads());
        claims.max_by_key(|(_, view)| view.term).map(|(node, _)| node)
    }

    fn hear(&mut self, node: usize, view: View, timeline: &Timeline) {
        if view.at <= self.absolved[node] {
            return;
        }
        let (name, before) = (node_name(node), &self.views[node]);
        if view.member == before.member && view.term < before.term {
            let story = format!("{name} reported term {}, and then {}", before.term, view.term);
            self.violations.add(Promise::VotesStay, view.at, story);
        }
        if view.leads() {
            match self.leaders.insert(view.term, (node, view.member)) {
                None => timeline.note(format!("    {name} leads term {}", view.term)),
                // etcd reads its leader and its term at different moments, so they prove nothing.
                Some(other) if other != (node, view.member) && view.detail.is_some() => {
                    let story =
                        format!("{name} and member {} both led term {}", other.1, view.term);
                    self.violations.add(Promise::VotesStay, view.at, story);
                }
                Some(_) => {}
            }
        }
        if view.member != before.member && view.member != 0 {
            timeline.note(format!("    {name} is member {}", view.member));
        }
        if let Some(detail) = &view.detail {
            self.tidemark = self.tidemark.max(detail.tidemark_index);
            if let Some(loss) = detail.possible_loss.filter(|loss| !self.losses.contains(loss)) {
                timeline.note(format!("    {name} reports {loss:?}"));
                self.losses.push(loss);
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
        // A node that is still opening its log has nothing to say for itself yet.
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
            Self { transfer: Some(_), .. } => "receiving state",
            Self { doubt: true, .. } => "in doubt",
            Self { ready: false, .. } => "not ready",
            _ => "ready",
        }
    }
}

async fn ask(client: &Client, http: Option<&str>, at: Time) -> Option<View> {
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
