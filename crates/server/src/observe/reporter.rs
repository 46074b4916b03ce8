//! Adds what the server knows of its disk to the core's [`Status`], and publishes it. It also logs
//! changes of leader, and what the node is waiting for.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidemark_core::archive::Report;
use tidemark_core::first_version::NOTHING_IS_SERVED;
use tidemark_core::status::{Status, TransferStatus};
use tidemark_replica::{DiskId, ELECTION_TICKS, Replica, Stall, Waiting};
use tidemark_store::{RECONCILED_VERSION, Store};

use crate::config::{Config, Durability};
use crate::observe::metrics::Metrics;
use crate::observe::set_aside::SetAside;
use crate::observe::shared_status::SharedStatus;
use crate::peer::catch_up::CatchUp;
use crate::peer::comparison;
use crate::peer::transfer::OUTPACED;
use crate::workers::space::SpaceMonitor;

/// A wait is logged once it has outlasted an election, and then about every 30 seconds.
const FIRST_WARNING_TICKS: u64 = 4 * ELECTION_TICKS;
/// The node votes and answers meanwhile, but a full load should wait.
const COLD: &str = "it is reading its tables' filters into memory, which takes some seconds";
/// A status that is overdue by this much no longer shows that the node is ready.
const STATUS_DELAY_MAX: Duration = Duration::from_millis(1500);
const WARNING_INTERVAL_TICKS: u64 = 100 * ELECTION_TICKS;

/// Runs on the driver's thread. It never waits for the disk.
pub(crate) struct StatusReporter {
    name: String,
    zone: Option<String>,
    leader_priority: u32,
    mode: Durability,
    sources: StatusSources,
    status: Arc<SharedStatus>,
    metrics: Arc<Metrics>,
    /// The last leader that was announced, with its term.
    leader: Option<(u64, DiskId)>,
    /// The term of the last election that this node started.
    campaign_term: u64,
    tick: Duration,
    /// What the node is waiting for, and for how many ticks it has been waiting for that.
    waiting: Option<Waiting>,
    waiting_ticks: u64,
    /// The state's id, and how many of its damaged files have been counted as corruptions.
    counted_damage: (u64, u64),
    /// Why the log's entries could not be kept, while a reset of the log waits for that.
    unkept: Option<String>,
}

/// The parts of a node, apart from the replica, that its status describes.
pub(crate) struct StatusSources {
    pub archive: Arc<Mutex<Option<Report>>>,
    pub store: Arc<Store>,
    pub catch_up: CatchUp,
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
            zone: config.zone.clone(),
            leader_priority: config.leader_priority,
            mode: config.durability,
            sources,
            status,
            metrics,
            leader: None,
            campaign_term: 0,
            tick: config.tick(),
            waiting: None,
            waiting_ticks: 0,
            counted_damage: (0, 0),
            unkept: None,
        }
    }

    pub fn set_unkept(&mut self, why: Option<String>) {
        if let Some(why) = why.as_ref().filter(|_| self.unkept.is_none()) {
            tracing::warn!("cannot keep the old log's entries, so it is not emptied yet: {why}");
        }
        self.unkept = why;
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
        self.count_damage();
        let (explanation, waiting) = (self.publish(replica), replica.waiting());
        if waiting != self.waiting {
            self.waiting = waiting;
            self.waiting_ticks = 0;
        }
        self.waiting_ticks += 1;
        if let Some(why) = explanation
            && self.waiting_ticks % WARNING_INTERVAL_TICKS == FIRST_WARNING_TICKS
        {
            tracing::warn!("waiting: {why}");
        }
    }

    fn count_damage(&mut self) {
        let (state, found) = (self.sources.store.source(), self.sources.store.damage().found_files);
        let (counted_state, counted) = std::mem::replace(&mut self.counted_damage, (state, found));
        let counted = if state == counted_state { counted } else { 0 };
        self.metrics.corruptions.inc_by(found.saturating_sub(counted));
    }

    /// Publishes the status, and returns what the node is waiting for, if anything.
    pub fn publish(&self, replica: &Replica) -> Option<String> {
        let mut status = Status::of(replica);
        status.name.clone_from(&self.name);
        status.zone.clone_from(&self.zone);
        status.leader_priority = self.leader_priority;
        status.tier = self.mode.into();

        let state = self.sources.store.stats();
        status.state_flush_ms = state.snapshot_time.as_millis() as u64;
        status.state_bytes = state.disk_bytes;
        status.state_unwritten_bytes = state.snapshot_space_bytes;
        status.collection_debt_bytes = state.collection_debt_bytes;
        status.state_id = self.sources.store.source();
        let transfer = self.sources.catch_up.transfer.progress();
        status.fetched_bytes = transfer.received_bytes;
        status.transfer = transfer.fetching.map(|fetching| {
            let donor = replica.identity().membership.member(fetching.donor);
            let time_left = fetching.time_left().filter(|_| !transfer.is_outpaced);
            let checked = fetching.checked.unwrap_or_default();
            TransferStatus {
                from: donor.map_or(fetching.donor.0, |member| member.public_id().0),
                bytes_done: fetching.done_bytes,
                bytes_total: fetching.done_bytes + fetching.left_bytes,
                bytes_checked: checked.done_bytes,
                bytes_to_check: checked.total_bytes,
                seconds_left: time_left.map(|left| left.as_secs()),
            }
        });
        status.warnings.extend(transfer.is_outpaced.then(|| OUTPACED.to_owned()));
        if let (Some(Waiting::Fetching { .. }), Some(why)) =
            (replica.waiting(), &mut status.waiting)
        {
            if transfer.is_objected_to || self.sources.store.differing_rows() > 0 {
                comparison::NO_STATE_IS_GIVEN.clone_into(why);
            } else if let Some(transfer) = &status.transfer {
                *why = format!("{why}. This node {transfer}");
            }
        }

        let damage = self.sources.store.damage();
        status.damaged_files = damage.damaged_files;
        status.missing_values = damage.missing_values;
        status.lost_values = damage.lost_values;
        status.warnings.extend(damage.warning());
        status.warnings.extend(self.sources.store.held_log_warning());
        let policy = self.sources.store.policy();
        if !policy.quarantine().is_empty() {
            status.warnings.push(format!(
                "this cluster was made from a seed. Until you run `tidemark release-spans --confirm`, it refuses {}",
                policy.quarantine()
            ));
        }

        self.describe_comparison(replica, &mut status);

        status.time_of_day_ms = tidemark_archive::unix_millis();
        status.archive.clone_from(&self.sources.archive.lock());
        status.warnings.extend(status.archive.as_ref().and_then(|it| it.alarm.clone()));

        let set_aside = self.sources.set_aside.latest();
        status.set_aside_bytes = set_aside.bytes();
        status.warnings.extend(set_aside.warning());
        let lacks_nothing = status.ready && !status.doubt && status.possible_loss.is_none();
        status.warnings.extend(set_aside.cut_off_warning(lacks_nothing));

        let disk = self.sources.space.latest();
        status.disk_free_bytes = disk.free_bytes;
        status.disk_reserve_bytes = disk.reserve_bytes;
        status.nospace_alarm = !disk.space.has_room_for_puts();
        status.warnings.extend(disk.warning());
        let unfit_bytes = transfer.unfit_bytes.filter(|_| !replica.has_complete_state());
        let missed_bytes = transfer.missed_bytes.unwrap_or(0);
        let needed_bytes = disk.room_needed_bytes(missed_bytes, unfit_bytes, status.puts_refused);
        status.room_needed_bytes = needed_bytes;
        let is_full = self.sources.space.is_full();
        if let Some(why) = lack_of_room(replica.waiting(), is_full, unfit_bytes.is_some()) {
            // An operator who got a figure before the leader's answer would have to make room twice.
            let is_follower = replica.leader().is_some() && !replica.is_leader();
            let awaits_answer = is_full && is_follower && transfer.missed_bytes.is_none();
            let is_known = needed_bytes > 0 && (unfit_bytes.is_some() || !awaits_answer);
            let need =
                format!(". It keeps its data, and needs {needed_bytes} more bytes of free space");
            status.waiting = Some(why + if is_known { &need } else { "" });
        }

        if let Some(why) = &self.unkept {
            status.warnings.push(format!(
                "it takes no entries until it has kept those of its old log, and tries that each second: {why}"
            ));
        }

        if status.ready && state.is_cold {
            (status.ready, status.waiting) = (false, Some(COLD.to_owned()));
        }

        let waiting = status.waiting.clone();
        // Whoever sees this status must also see a membership that is as new.
        self.status.note_replica(replica);
        self.status.publish(status);
        self.status.set_stale_at(Instant::now() + self.tick + STATUS_DELAY_MAX);
        waiting
    }

    /// Adds what the comparison of the members' rows has found, and what an upgrade still waits for.
    fn describe_comparison(&self, replica: &Replica, status: &mut Status) {
        let (store, identity) = (&self.sources.store, replica.identity());
        let (members, passes) =
            (&identity.membership.members, self.sources.catch_up.transfer.passes.lock());
        status.differing_rows = store.differing_rows();
        status.warnings.extend(comparison::alarm(store));
        for member in members {
            let ended_at = passes.ended_at(status.state_id, member.disk);
            status.rows_compared_at.extend(ended_at.map(|at| (member.name.to_string(), at)));
        }
        let others = members.iter().filter(|it| it.disk != identity.disk);
        let is_unfinished = identity.membership.version < RECONCILED_VERSION;
        status.upgrade_waits_for = if is_unfinished && status.differing_rows > 0 {
            Some("the members' rows differ: see the runbook".to_owned())
        } else if store.is_reconciled() {
            None
        } else {
            Some(passes.describe_first(status.state_id, others.map(|it| (it.disk, &it.name))))
        };
        if status.waiting.as_deref() == Some(NOTHING_IS_SERVED) {
            let behind = status.members_behind_the_program();
            let obstacle = if behind.is_empty() {
                let others = || "the other members are comparing their rows".to_owned();
                status.upgrade_waits_for.clone().unwrap_or_else(others)
            } else {
                behind.join(", and ") + ". Start each with this program, or remove it"
            };
            status.waiting = Some(format!("{NOTHING_IS_SERVED}. For now, {obstacle}"));
        }
    }
}

/// What to tell the operator if room is what the node waits for.
fn lack_of_room(waiting: Option<Waiting>, is_full: bool, is_state_unfit: bool) -> Option<String> {
    match waiting? {
        waiting @ (Waiting::DiskFull | Waiting::Stalled(Stall::Exhausted)) => {
            Some(waiting.to_string())
        }
        Waiting::Fetching { donor: Some(_), .. } | Waiting::Election if is_state_unfit => Some(
            "this node has fallen behind, and the disk of its state has no room for what it has \
             missed. Make room, and it catches up by itself"
                .to_owned(),
        ),
        Waiting::Joining | Waiting::Confirming | Waiting::CatchingUp if is_full => Some(
            "this node has yet to catch up, and its disk is nearly full. Make room, and it catches \
             up by itself"
                .to_owned(),
        ),
        _ => None,
    }
}
