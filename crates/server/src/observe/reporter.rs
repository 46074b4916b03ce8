//! Builds the node's [`Status`] from the replica's view and publishes it. It also logs changes of
//! leader, and what the node is waiting for.

use std::sync::Arc;

use tidemark_core::status::{MemberStatus, PossibleLoss, Role, Status, TransferStatus};
use tidemark_replica::{DiskId, ELECTION_TICKS, Member, Replica, Role as MemberRole};
use tidemark_store::Store;

use crate::config::{Config, Durability};
use crate::observe::metrics::Metrics;
use crate::observe::set_aside::SetAside;
use crate::observe::shared_status::SharedStatus;
use crate::peer::transfer::Transfer;
use crate::workers::space::SpaceMonitor;

/// A wait is logged once it has outlasted an election, and then about every 30 seconds.
const FIRST_WARNING_TICKS: u64 = 4 * ELECTION_TICKS;
const WARNING_INTERVAL_TICKS: u64 = 100 * ELECTION_TICKS;

/// Runs on the driver's thread. It never waits for the disk.
pub(crate) struct StatusReporter {
    name: String,
    mode: Durability,
    sources: StatusSources,
    status: Arc<SharedStatus>,
    metrics: Arc<Metrics>,
    /// The last leader that was announced, with its term.
    leader: Option<(u64, DiskId)>,
    /// The term of the last election that this node started.
    campaign_term: u64,
    /// What the node is waiting for, and for how many ticks it has been waiting for that.
    waiting: Option<String>,
    waiting_ticks: u64,
}

/// The parts of a node, apart from the replica, that its status describes.
pub(crate) struct StatusSources {
    pub store: Arc<Store>,
    pub transfer: Arc<Transfer>,
    pub set_aside: SetAside,
    pub space: Arc<SpaceMonitor>,
}

impl StatusReporter {
    pub fn new(
        config: &Config,
        sources: StatusSources,
        status: Arc<SharedStatus>,
        metrics: Arc<Metrics>,
    ) -> Self {
        Self {
            name: config.name.clone(),
            mode: config.durability,
            sources,
            status,
            metrics,
            leader: None,
            campaign_term: 0,
            waiting: None,
            waiting_ticks: 0,
        }
    }

    /// Counts elections. If the leader has changed it publishes the status at once, because a
    /// client may ask right after an election.
    pub fn watch_elections(&mut self, replica: &Replica) {
        let term = replica.term().0;
        if replica.is_candidate() && self.campaign_term != term {
            self.campaign_term = term;
            self.metrics.elections.inc();
        }
        if let Some(leader) = replica.leader()
            && self.leader != Some((term, leader.disk))
        {
            self.leader = Some((term, leader.disk));
            tracing::info!(term, "{} is the leader", leader.name);
            self.metrics.leader_changes.inc();
            self.publish(replica);
        }
    }

    /// Publishes the status, and logs a wait that has gone on for long.
    pub fn tick(&mut self, replica: &Replica) {
        let waiting = self.publish(replica);
        if waiting != self.waiting {
            self.waiting = waiting;
            self.waiting_ticks = 0;
        }
        self.waiting_ticks += 1;
        if let Some(why) = &self.waiting
            && self.waiting_ticks % WARNING_INTERVAL_TICKS == FIRST_WARNING_TICKS
        {
            tracing::warn!("waiting: {why}");
        }
    }

    /// Publishes the status, and returns what the node is waiting for, if anything.
    pub fn publish(&self, replica: &Replica) -> Option<String> {
        let (identity, progress) = (replica.identity(), replica.progress());
        let (membership, state) = (&identity.membership, self.sources.store.stats());
        let me = membership.member(identity.disk);
        let role = match me {
            _ if replica.is_leader() => Role::Leader,
            _ if replica.is_candidate() => Role::Candidate,
            Some(me) if replica.may_answer() && me.role == MemberRole::Voter => Role::Follower,
            Some(_) if replica.may_answer() => Role::Learner,
            _ => Role::Joining,
        };
        let disk = self.sources.space.latest();
        let waiting = replica.waiting().map(|waiting| waiting.to_string());
        let set_aside = self.sources.set_aside.latest();
        let dispute = replica.dispute().map(|dispute| dispute.to_string());
        let warnings = dispute.clone().filter(|_| dispute != waiting).into_iter();
        self.status.publish(Status {
            name: self.name.clone(),
            member_id: me.map_or(identity.disk, Member::public_id).0,
            cluster_id: membership.cluster.map_or(0, |cluster| cluster.cluster_id),
            tier: self.mode.into(),
            role,
            leader: replica.leader().map(|leader| leader.public_id().0),
            term: progress.durable_term.0,
            first_index: progress.trimmed.0 + 1,
            written_index: progress.written.0,
            durable_index: progress.durable.0,
            committed_index: progress.committed.0,
            applied_index: progress.applied.0,
            tidemark_index: progress.tidemark.0,
            state_flushed_index: progress.snapshot.0,
            state_flush_ms: state.snapshot_time.as_millis() as u64,
            state_bytes: state.disk_bytes,
            members: membership
                .members
                .iter()
                .map(|it| MemberStatus {
                    nospace_alarm: replica.space_of(it).is_some_and(|it| !it.has_room_for_puts()),
                    ..MemberStatus::of(it, replica.lag(it))
                })
                .collect(),
            doubt: identity.doubt.ack_mark().is_some(),
            transfer: self.sources.transfer.progress().fetching.map(|fetching| TransferStatus {
                from: (membership.member(DiskId(fetching.donor)))
                    .map_or(fetching.donor, |it| it.public_id().0),
                bytes_done: fetching.done_bytes,
                bytes_total: fetching.total_bytes,
            }),
            possible_loss: (identity.loss)
                .map(|loss| PossibleLoss { first_index: loss.from.0, last_index: loss.through.0 }),
            recovery_disputed: dispute.is_some(),
            set_aside_bytes: set_aside.bytes(),
            warnings: warnings.chain(set_aside.warning()).chain(disk.warning()).collect(),
            disk_free_bytes: disk.free_bytes,
            disk_reserve_bytes: disk.reserve_bytes,
            nospace_alarm: !disk.space.has_room_for_puts(),
            puts_refused: replica.refuses_puts(),
            state_stalled: replica.stall().is_some(),
            ready: waiting.is_none(),
            waiting: waiting.clone(),
        });
        waiting
    }
}
