//! The one thread that runs the core and the replica, with the sockets to the other members.
//!
//! It never waits for the disk. It takes every event that is waiting, polls once, and hands each
//! output to the thread that does it, so batches grow with the load and no timer is involved.

use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidemark_core::watchdog::Watchdog;
use tidemark_core::{Core, Output};
use tidemark_log::{Log, Mode, Notice, Op};
use tidemark_replica::{Action, Stall, WatchLimit, WatchRefusal};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::MissedTickBehavior;

use crate::admission::{Attempt, Caller};
use crate::error::{Exit, NodeError};
use crate::event::Event;
use crate::observe::metrics::{Metrics, Stage};
use crate::observe::reporter::StatusReporter;
use crate::observe::stage_timer::StageTimer;
use crate::peer::catch_up::{CatchUp, CatchUpEvent};
use crate::peer::{Links, PeerEvent, RosterPublisher};
use crate::workers::apply::{Applier, Report};
use crate::workers::readers::{ReaderEvent, Readers};
use crate::workers::snapshot_barrier::SnapshotBarrier;
use crate::workers::space::SpaceMonitor;
use crate::workers::throttle::LatencyFeedback;

/// Under overload, the most events that one round takes before it sends what they caused.
const EVENTS_PER_ROUND_MAX: usize = 1024;

pub(crate) struct Driver {
    pub core: Core<Caller>,
    pub log: Arc<Log>,
    pub applier: Arc<Applier>,
    pub barrier: Arc<SnapshotBarrier>,
    pub links: Links,
    pub roster: RosterPublisher,
    pub readers: Readers,
    pub catch_up: CatchUp,
    pub reporter: StatusReporter,
    pub stage_timer: StageTimer,
    pub throttle_feedback: LatencyFeedback,
    pub watchdog: Watchdog,
    pub space: Arc<SpaceMonitor>,
    pub metrics: Arc<Metrics>,
    pub applied: watch::Sender<u64>,
    pub watch_limit: watch::Sender<Result<WatchLimit, WatchRefusal>>,
    /// Empty between rounds, and kept for its memory.
    pub outputs: Vec<Output<Caller>>,
    /// Who waits for this node to stop leading.
    pub retiring: Option<oneshot::Sender<()>>,
}

/// Breaks with why the driver ends.
type Flow = ControlFlow<Result<Exit, NodeError>>;

impl Driver {
    pub async fn run(
        mut self,
        mut inbox: mpsc::UnboundedReceiver<Event>,
        tick: Duration,
    ) -> Result<Exit, NodeError> {
        let mut ticks = tokio::time::interval(tick);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut events = Vec::new();
        loop {
            let ticked = tokio::select! {
                biased;
                _ = ticks.tick() => true,
                _ = inbox.recv_many(&mut events, EVENTS_PER_ROUND_MAX) => false,
            };
            if let Break(ended) = self.turn(ticked, &mut events) {
                return ended;
            }
            // Let the sockets write what this round queued, and read what has arrived.
            if !inbox.is_empty() {
                tokio::task::yield_now().await;
            }
        }
    }

    fn turn(&mut self, ticked: bool, events: &mut Vec<Event>) -> Flow {
        let now = Instant::now();
        for event in events.drain(..) {
            self.handle(event, now)?;
        }
        if ticked {
            self.check_health(now);
            self.core.tick();
            self.links.connect_to(self.core.replica().addresses());
            self.reporter.tick(self.core.replica());
            let is_regrowing = self.core.replica().identity().membership.voters_min > 0;
            self.catch_up.throttle.set_suspended(is_regrowing);
        }

        let mut outputs = std::mem::take(&mut self.outputs);
        self.core.poll(&mut outputs);
        self.roster.update(self.core.replica());
        for output in outputs.drain(..) {
            self.perform(output, now)?;
        }
        self.outputs = outputs;
        self.readers.submit(now);

        let replica = self.core.replica();
        self.barrier.open_through(replica.durable_commit());
        let limit = replica.watch_limit();
        self.watch_limit.send_if_modified(|known| std::mem::replace(known, limit) != limit);
        self.reporter.watch_elections(replica);
        let succeeded = !replica.is_leader() && replica.leader().is_some();
        drop(self.retiring.take_if(|_| succeeded));
        Continue(())
    }

    /// Tells the replica whether the disk is doing its work, without touching the disk.
    fn check_health(&mut self, now: Instant) {
        let stall = self.space.is_exhausted().then_some(Stall::Exhausted).or(self.watchdog.tick());
        self.core.replica_mut().set_space(self.space.latest().space);
        self.core.replica_mut().set_stall(stall);
        if stall.is_some() {
            self.readers.return_waiting(&mut self.core, now);
        }
    }

    /// Ends the node, unless the log or the state only lacks disk space or file descriptors. Then
    /// the node goes on as if that part hung, which is safe because it acknowledges nothing more.
    fn handle_failure(&self, error: NodeError) -> Flow {
        if !error.is_shortage() {
            return Break(Err(error));
        }
        if !self.space.is_exhausted() {
            tracing::error!("{error}. This node will resume by itself once there is room");
            self.space.note_exhausted();
        }
        Continue(())
    }

    fn handle(&mut self, event: Event, now: Instant) -> Flow {
        match event {
            Event::Call(caller, job) => {
                let Attempt { allowance, cancellation, .. } = &caller.attempt;
                let (allowance, cancellation) = (*allowance, cancellation.clone());
                self.core.handle_call(caller, job, allowance, cancellation);
            }
            Event::Peer(PeerEvent::Messages(from, messages)) => {
                for message in messages {
                    // The membership may have changed since the message was read. The connection
                    // sees that too, and closes.
                    if self.roster.update(self.core.replica()).check_name(&from).is_err() {
                        break;
                    }
                    self.stage_timer.received(&message, now);
                    self.core.handle_message(&from.name, message);
                }
            }
            Event::Peer(PeerEvent::Up(name)) => self.core.handle_link_up(&name),
            Event::Peer(PeerEvent::Down(name)) => self.core.handle_link_down(&name),
            Event::Peer(PeerEvent::InboundOpened(name)) => self.links.hurry(&name),
            Event::Peer(PeerEvent::InboundClosed(name)) => self.core.handle_messages_lost(&name),
            Event::Log(Notice::Failed(error)) => self.handle_failure(error.into())?,
            Event::Log(notice) => {
                if let (Notice::Synced { ticket } | Notice::Durable { ticket }, Mode::Strict)
                | (Notice::Written { ticket }, Mode::Relaxed) = (&notice, self.log.config().mode)
                {
                    self.stage_timer.appended(*ticket, now);
                    self.throttle_feedback.appended(*ticket, now);
                }
                self.core.replica_mut().handle_notice(&notice);
            }
            Event::State(report) => self.handle_report(report, now)?,
            Event::Reader(ReaderEvent::Prefetched(since, results)) => {
                self.metrics.stage(Stage::Evaluate, now.saturating_duration_since(since));
                for (evaluation, prefetched) in results {
                    self.core.handle_prefetched(evaluation, prefetched);
                }
            }
            Event::Reader(ReaderEvent::Served(origin, answer)) => self.core.answer(origin, answer),
            Event::Reader(ReaderEvent::Drafted(drafting, draft)) => {
                self.core.handle_drafted(drafting, draft);
            }
            Event::CatchUp(CatchUpEvent::LogRead(from, entries)) => {
                self.core.replica_mut().handle_log_read(from, entries);
            }
            Event::LogCorrupted(through) | Event::CatchUp(CatchUpEvent::LogCorrupted(through)) => {
                self.metrics.corruptions.inc();
                self.core.replica_mut().handle_log_corruption(through);
            }
            Event::CatchUp(CatchUpEvent::Fetched(staged)) => {
                if self.core.replica_mut().handle_fetched(staged.progress().position.index) {
                    self.applier.install(staged);
                }
            }
            Event::CatchUp(CatchUpEvent::FetchFailed) => {
                self.core.replica_mut().handle_fetch_ended(false);
            }
            Event::SyncWanted => self.core.replica_mut().sync_log(),
            Event::HandOver(done) => {
                self.retiring = self.core.replica_mut().hand_over(None).then_some(done);
            }
            Event::RoomFound => {
                tracing::warn!("there is room again; reopening the log and the state");
                return Break(Ok(Exit::Restart));
            }
            Event::Stop => return Break(Ok(Exit::Stopped)),
        }
        Continue(())
    }

    fn handle_report(&mut self, report: Report, now: Instant) -> Flow {
        let replica = self.core.replica_mut();
        match report {
            Report::Applied(progress) => {
                replica.handle_applied(progress.position.index, progress.hash);
                self.stage_timer.applied(progress.position.index, now);
                self.applied.send_replace(progress.position.index.0);
            }
            Report::Hash(progress) => replica.handle_hash(progress.position.index, progress.hash),
            Report::SnapshotSaved(position) => replica.handle_snapshot_saved(position.index),
            Report::Pressure(pressure) => self.core.set_pressure(pressure),
            Report::Blocked { need, is_corrupted } => {
                if is_corrupted {
                    replica.handle_log_corruption(need);
                }
                replica.handle_apply_blocked(need);
            }
            Report::Installed { position, membership } => {
                replica.handle_installed(position, membership.as_ref().map(|it| &it.payload[..]));
                replica.handle_fetch_ended(true);
            }
            Report::NotInstalled => replica.handle_fetch_ended(false),
            Report::Damaged(error) => {
                tracing::error!("{error}");
                self.metrics.corruptions.inc();
                replica.handle_state_damaged();
            }
            Report::Failed(error) => self.handle_failure(error.into())?,
        }
        Continue(())
    }

    fn perform(&mut self, output: Output<Caller>, now: Instant) -> Flow {
        match output {
            Output::Send(to, message) => {
                self.stage_timer.sent(&message, now);
                self.links.send(&to, message);
            }
            Output::Answer(caller, answer) => caller.answer(answer),
            Output::Prefetch(evaluation) => self.readers.prefetch(evaluation),
            Output::Read(read) => self.readers.serve(read),
            Output::Draft(drafting) => self.readers.draft(drafting),
            Output::Encode(origin, reply, reserved) => self.readers.encode(origin, reply, reserved),
            Output::Discard(draft) => self.readers.discard(draft),
            Output::Replica(action) => self.act(action, now)?,
        }
        Continue(())
    }

    fn act(&mut self, action: Action, now: Instant) -> Flow {
        match action {
            Action::Log { op, ticket: expected } => {
                let last = if let Op::Append(entries) = &op {
                    entries.last().map(|it| it.index)
                } else {
                    None
                };
                let ticket = match self.log.submit(op) {
                    Ok(ticket) => ticket,
                    Err(error) => return self.handle_failure(error.into()),
                };
                assert_eq!(ticket, expected, "only the replica may submit to the log");
                if last.is_some() {
                    let proposed = last.filter(|_| self.core.replica().is_leader());
                    self.stage_timer.appending(ticket, proposed, now);
                    self.throttle_feedback.appending(ticket, proposed, now);
                }
            }
            Action::Apply { through, entries } => {
                self.stage_timer.committed(through, now);
                self.throttle_feedback.committed(through, now);
                self.applier.apply(through, entries);
            }
            Action::ReadLog { from, through } => self.catch_up.read_log(from, through),
            Action::SnapshotState => self.applier.snapshot(),
            Action::FetchState { from, disk, at_least } => {
                let address = self.core.replica().addresses().remove(&from).unwrap_or_default();
                self.catch_up.fetch((from, address, disk), at_least);
            }
            Action::Restart => return Break(Ok(Exit::Restart)),
            Action::Quit(why) => return Break(Err(NodeError::Refused(why))),
            Action::Send(..) => unreachable!("the core turns these into messages"),
        }
        Continue(())
    }
}
