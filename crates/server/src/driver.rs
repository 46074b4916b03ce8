//! The server's host for the core: one thread, which also serves the sockets of clients and members.
//!
//! In each round the driver passes every waiting event to the core, polls the core once, and hands
//! each output to the thread that carries it out. It never waits for the disk. What to do about an
//! event is the core's decision; the driver adds only timing, metrics and the check of certificates.

use std::collections::VecDeque;
use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use tidemark_core::watchdog::Watchdog;
use tidemark_core::{CLOCK_INTERVAL_MAX, Core, Health, Input, NewCall, Output};
use tidemark_log::{Cut, Index, Log, Mode, Notice, Op, Ticket};
use tidemark_replica::{Stall, Waiting, WatchLimit, WatchRefusal};
use tidemark_store::StagedCheckpoint;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Interval, MissedTickBehavior};

use crate::api::call::caller::Caller;
use crate::api::placement::Answers;
use crate::cpu_time::ThreadCpu;
use crate::error::{Exit, NodeError};
use crate::event::Event;
use crate::lost_tail::{LEADER_WAIT_MAX, Outline, may_take_back};
use crate::machine_record::Recorder;
use crate::observe::metrics::{Metrics, Stage};
use crate::observe::reporter::StatusReporter;
use crate::observe::stage_timer::StageTimer;
use crate::observe::write_trace::WriteTrace;
use crate::outside_commits::{ArchiveLook, CommitFile};
use crate::peer::catch_up::{CatchUp, CatchUpEvent};
use crate::peer::{Links, PeerEvent, Receiver, RosterPublisher};
use crate::polling::{self, Polling};
use crate::trail::TrailKeeper;
use crate::workers::apply::{Applier, Report};
use crate::workers::readers::{ReaderEvent, Readers};
use crate::workers::scheduling::Scheduling;
use crate::workers::snapshot_barrier::SnapshotBarrier;
use crate::workers::space::{SpaceEvent, SpaceMonitor};

/// Under overload, the most events that one round takes before it sends what they caused.
const EVENTS_PER_ROUND_MAX: usize = 1024;
/// How long one round may spend on new calls. A transaction of thousands of operations takes a large
/// part of this, and the peers' messages must not wait behind a flood of those.
const NEW_CALLS_TIME_MAX: Duration = Duration::from_millis(1);

pub(crate) struct Driver {
    pub core: Core<Caller>,
    pub answers: Answers,
    pub log: Arc<Log>,
    pub applier: Arc<Applier>,
    pub barrier: Arc<SnapshotBarrier>,
    pub links: Links,
    pub receiver: Receiver,
    pub roster: RosterPublisher,
    /// This is `None` if the path of the log cannot be resolved.
    pub recorder: Option<Recorder>,
    pub trail: TrailKeeper,
    pub commit_file: Option<CommitFile>,
    /// Whether the log holds the lease with which it was opened.
    pub holds_lease: bool,
    pub archive_look: ArchiveLook,
    pub readers: Readers,
    pub catch_up: CatchUp,
    pub reporter: StatusReporter,
    pub stage_timer: StageTimer,
    pub write_trace: Option<WriteTrace>,
    pub watchdog: Watchdog,
    pub space: Arc<SpaceMonitor>,
    pub scheduling: Scheduling,
    /// Whether the log that this node has missed cannot fit on its full disk, as last found.
    pub lacks_room_for_log: bool,
    /// When it last found that the process had stood still.
    pub woke_at: Option<Instant>,
    pub metrics: Arc<Metrics>,
    /// The applied index, for the API server.
    pub applied: watch::Sender<u64>,
    pub watch_limit: watch::Sender<Result<WatchLimit, WatchRefusal>>,
    /// Empty between rounds, and kept for its memory.
    pub outputs: Vec<Output>,
    /// A checkpoint that has arrived, until the core says whether to install it.
    pub fetched: Option<StagedCheckpoint>,
    /// A reset of the log and the operations after it, while the log's entries are being kept.
    pub held_ops: Vec<(Op, Ticket)>,
    /// The calls that have arrived, and that the core has yet to be given.
    pub new_calls: VecDeque<NewCall<Caller>>,
    pub polling: Polling,
    pub stop: StopProgress,
}

/// How far a node that has been told to stop has come.
#[derive(Default)]
pub(crate) struct StopProgress {
    /// Dropped when the core has stepped down, which wakes whoever asked it to.
    stepped_down: Option<oneshot::Sender<()>>,
    may_finish_calls: Option<watch::Sender<bool>>,
    /// Whether the driver ends once the open calls have been answered.
    is_due: bool,
}

/// Continues, or breaks with the reason why the driver ends.
type Flow = ControlFlow<Result<Exit, NodeError>>;

/// No recovery fits into a shorter pause, because its nodes listen for this long before `init`.
const STANDSTILL: Duration = Duration::from_millis(1500);

/// The monotonic clock stops while a machine is suspended, so the time of day counts too.
fn time_between(earlier: (Instant, SystemTime), later: (Instant, SystemTime)) -> Duration {
    (later.0 - earlier.0).max(later.1.duration_since(earlier.1).unwrap_or_default())
}

/// The machine's monotonic clock. Where it can, this reads the one whose rate NTP does not adjust.
fn machine_clock() -> Duration {
    #[cfg(target_os = "linux")]
    let clock = rustix::time::ClockId::MonotonicRaw;
    #[cfg(not(target_os = "linux"))]
    let clock = rustix::time::ClockId::Monotonic;
    let now = rustix::time::clock_gettime(clock);
    Duration::new(now.tv_sec as u64, now.tv_nsec as u32)
}

/// Waits for a tick, an event or the next reading of the clock, unless the driver `has_work`. Returns whether a tick is due, and takes
/// the waiting `events` either way.
///
/// On a starved machine every round outlasts a tick, so one is always due. If a round took either the tick
/// or the events, the node would then hear neither its leader nor its clients, and could refuse nothing.
async fn next_round<E>(
    ticks: &mut Interval,
    inbox: &mut mpsc::UnboundedReceiver<E>,
    events: &mut Vec<E>,
    has_work: bool,
    polling: &mut Polling,
) -> bool {
    let has_long_ticks = ticks.period() > CLOCK_INTERVAL_MAX;
    tokio::select! {
        biased;
        _ = ticks.tick() => {
            events.extend(std::iter::from_fn(|| inbox.try_recv().ok()).take(EVENTS_PER_ROUND_MAX));
            true
        }
        _ = inbox.recv_many(events, EVENTS_PER_ROUND_MAX) => false,
        () = std::future::ready(()), if has_work => false,
        () = polling.keep_awake() => false,
        () = async { tokio::time::sleep(CLOCK_INTERVAL_MAX).await }, if has_long_ticks => false,
    }
}

impl Driver {
    pub async fn run(
        mut self,
        mut inbox: mpsc::UnboundedReceiver<Event>,
        tick: Duration,
    ) -> Result<Exit, NodeError> {
        let mut ticks = tokio::time::interval(tick);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut events = Vec::new();
        let mut cpu = ThreadCpu::of_this_thread();
        let mut last_round = (Instant::now(), SystemTime::now());
        self.look_at_archive(false);
        loop {
            let has_work = self.has_work();
            let ticked =
                next_round(&mut ticks, &mut inbox, &mut events, has_work, &mut self.polling).await;
            let round = (Instant::now(), SystemTime::now());
            if time_between(std::mem::replace(&mut last_round, round), round) > STANDSTILL + tick {
                self.woke_at = Some(Instant::now());
                self.core.handle(Input::StoodStill);
                self.look_at_archive(true);
                self.core.replica().addresses().keys().for_each(|name| self.links.hurry(name));
            }
            self.core.handle(Input::Clock(machine_clock()));
            if ticked {
                let time_of_day = round.1.duration_since(SystemTime::UNIX_EPOCH);
                self.core.handle(Input::TimeOfDay(time_of_day.unwrap_or_default()));
            }
            cpu.count_round();
            if ticked && let Some(time) = cpu.read() {
                self.core.handle(Input::CpuTime(time));
            }
            if let Break(ended) = self.run_round(ticked, &mut events) {
                return ended;
            }
            self.polling.end_round(tidemark_task::give_way);
            // Let the sockets write what this round queued, and read what has arrived.
            if !inbox.is_empty() || self.has_work() {
                tokio::task::yield_now().await;
            }
        }
    }

    /// Whether the last round has left work for the next.
    fn has_work(&self) -> bool {
        !self.new_calls.is_empty() || self.core.has_work()
    }

    fn run_round(&mut self, ticked: bool, events: &mut Vec<Event>) -> Flow {
        let (now, committed_before) = (Instant::now(), self.core.replica().committed().index);
        for event in events.drain(..) {
            self.handle(event, now)?;
        }
        self.take_new_calls();
        if ticked {
            self.tick(now);
        }

        let mut outputs = std::mem::take(&mut self.outputs);
        self.core.poll(&mut outputs);
        self.log.set_commit(self.core.replica().commit_for_log());
        self.log.set_skips_mark_copy(self.core.replica().has_voters_to_ask());
        self.roster.update(self.core.replica());
        for output in outputs.drain(..) {
            self.perform(output, now)?;
        }
        self.outputs = outputs;
        let committed = self.core.replica().committed().index;
        self.polling.count(committed.0.saturating_sub(committed_before.0));
        self.stage_timer.committed(committed, now);
        self.scheduling.note_committed(committed, now);
        if let Some(trace) = &mut self.write_trace {
            trace.note_committed(committed);
        }
        self.readers.submit(now);
        self.links.flush(self.polling.is_on() && !self.stop.is_due);
        self.polling.wake_at(self.links.piggybacked_due());
        let answers = self.core.drain_answers().inspect(|(caller, answer)| {
            if let Some(trace) = &mut self.write_trace {
                trace.note_answer(caller.write_began_at(), answer);
            }
        });
        self.answers.deliver(answers);
        self.answers.gates().writes.set_room(self.core.write_room(), self.new_calls.len());
        self.answers.gates().reads.set_room(self.core.read_room(), self.new_calls.len());
        self.reporter.watch_elections(self.core.replica());
        if let Some(may_finish_calls) = &self.stop.may_finish_calls {
            may_finish_calls.send_replace(self.core.may_finish_calls());
        }
        if self.stop.is_due && !self.core.awaits_calls() {
            return Break(Ok(Exit::Stopped));
        }
        Continue(())
    }

    fn take_new_calls(&mut self) {
        let began = Instant::now();
        while let Some(call) = self.new_calls.pop_front() {
            self.core.handle(Input::Call(call));
            self.polling.count(1);
            if began.elapsed() > NEW_CALLS_TIME_MAX {
                break;
            }
        }
    }

    /// What one leader has said of the missed log stands until the next has answered, because the next
    /// one's entries arrive sooner.
    fn report_health(&mut self, stall: Option<Stall>) {
        let (disk, transfer) = (self.space.latest(), self.catch_up.transfer.progress());
        if !self.space.is_full() || self.core.replica().is_leader() {
            self.lacks_room_for_log = false;
        } else if transfer.missed_bytes.is_some() {
            self.lacks_room_for_log =
                transfer.leaders_state.is_some_and(|it| disk.lacks_room_for_log(it));
        }
        let lacks_room_for_log = self.lacks_room_for_log;
        let replica = self.core.replica();
        let needs_state = !replica.has_complete_state() && replica.refuses_puts();
        let state_frees_room = self
            .space
            .make_room_for(transfer.missed_bytes.and(transfer.leaders_state), needs_state);
        self.core.handle(Input::Health(Health {
            space: disk.space,
            lacks_room_for_log,
            state_frees_room,
            stall,
        }));
    }

    fn tick(&mut self, now: Instant) {
        let follows = self.core.replica().leader().is_some() && !self.core.replica().is_leader();
        let overdue_bytes = self.core.replica().overdue_append_bytes();
        self.space.note_overdue_append(overdue_bytes);
        let stall = (self.space.is_exhausted() || overdue_bytes.is_some())
            .then_some(Stall::Exhausted)
            .or(self.watchdog.tick_as(follows));
        self.report_health(stall);
        self.core.handle(Input::ExtraLogBytes(self.space.latest().extra_log_bytes));
        self.core.handle(Input::LogOutweighsState(self.space.latest().log_outweighs_state));
        if stall.is_some() {
            self.readers.return_waiting(&mut self.core, now);
        }
        self.core.handle(Input::CallsRefused(self.answers.take_full()));
        self.core.handle(Input::Tick);
        let has_caught_up = self.core.replica().has_caught_up();
        self.catch_up.transfer.update(self.space.latest().fetch_reserve_bytes(), has_caught_up);
        let replica = self.core.replica();
        self.catch_up.transfer.set_lacks_donor(
            !replica.has_complete_state()
                && matches!(replica.waiting(), Some(Waiting::Fetching { donor: None, .. })),
        );
        let leader = replica.leader().filter(|_| self.space.is_full() && !replica.is_leader());
        self.catch_up.transfer.ask_what_is_missed(leader.map(|leader| leader.disk));
        self.links.connect_to(self.core.replica().addresses());
        self.answers.tick(self.core.replica().is_leader(), now);
        if self.core.write_room().is_some() || self.answers.is_in_rush(now) {
            self.polling.note_heavy_load(now);
        }
        self.polling.set_behind(!replica.is_leader() && replica.is_far_behind());
        self.polling.tick(now);
        self.log.set_poll_time(polling::workers::poll_time().unwrap_or_default());
        self.receiver.tick(replica.is_leader(), replica.committed().index, now);
        self.links.spare_driver(self.receiver.is_in_use());
        if let Some(recorder) = &mut self.recorder {
            recorder.tick(replica.machine_record(), now);
        }
        if !replica.needs_log_lease() {
            self.log.release_lease();
            self.holds_lease = false;
        } else if !std::mem::replace(&mut self.holds_lease, true) {
            self.log.hold_lease(tidemark_replica::RUNTIME_LEASE);
        }
        if let Some(file) = &mut self.commit_file {
            file.tick(replica.commit_to_record(), now);
        }
        self.reporter.tick(self.core.replica());
        self.scheduling.inform(&self.catch_up.scheduler, &self.log, self.core.replica());
    }

    fn look_at_archive(&mut self, has_stood_still: bool) {
        let is_needed = has_stood_still || !self.core.replica().identity().doubt.is_confirmed();
        if is_needed && self.archive_look.begin() {
            self.core.handle(Input::Clock(machine_clock()));
            self.core.handle(Input::ArchiveAsked { has_stood_still });
        }
    }

    fn handle(&mut self, event: Event, now: Instant) -> Flow {
        match event {
            Event::Call(call) => self.new_calls.push_back(call),
            Event::Peer(event) => self.handle_peer_event(event, now)?,
            Event::Log(notice) => self.handle_notice(notice, now)?,
            Event::State(report) => self.handle_report(report, now)?,
            Event::Reader(ReaderEvent::Prefetched(since, results)) => {
                self.metrics.stage(Stage::Evaluate, now.saturating_duration_since(since));
                for (write, rows) in results {
                    self.core.handle(Input::Prefetched(write, rows));
                }
            }
            Event::Reader(ReaderEvent::Served(answers)) => {
                for (origin, answer) in answers {
                    self.core.handle(Input::Served(origin, answer));
                }
            }
            Event::Reader(ReaderEvent::Drafted(write, draft)) => {
                self.core.handle(Input::Drafted(write, draft));
            }
            Event::CatchUp(CatchUpEvent::LogRead(from, entries)) => {
                self.core.handle(Input::LogRead { from, entries });
            }
            Event::CatchUp(CatchUpEvent::LogReadThrottled(from)) => {
                self.core.handle(Input::LogReadThrottled(from));
            }
            Event::LogCorrupted(through) | Event::CatchUp(CatchUpEvent::LogCorrupted(through)) => {
                self.metrics.corruptions.inc();
                self.core.handle(Input::LogCorrupt(through));
            }
            Event::CatchUp(CatchUpEvent::Fetched(checkpoint)) => {
                let index = checkpoint.progress().position.index;
                self.core
                    .handle(Input::CheckpointFetched(index, checkpoint.evidence().clone().into()));
                self.fetched = Some(checkpoint);
            }
            Event::CatchUp(CatchUpEvent::FetchFailed) => self.core.handle(Input::CheckpointFailed),
            Event::CatchUp(CatchUpEvent::Expected(index)) => {
                self.core.handle(Input::CheckpointExpected(index));
            }
            Event::CatchUp(CatchUpEvent::EntriesNotKept(why)) => {
                self.reporter.set_unkept(Some(why));
            }
            Event::CatchUp(CatchUpEvent::EntriesKept) => {
                self.reporter.set_unkept(None);
                for (op, ticket) in std::mem::take(&mut self.held_ops) {
                    self.submit(op, ticket, now)?;
                }
            }
            Event::CatchUp(CatchUpEvent::StateIsReadable) => {
                tracing::warn!("the disk reads again; reopening the log and the state");
                return Break(Ok(Exit::Restart));
            }
            Event::CatchUp(CatchUpEvent::StateIsMended) => {
                tracing::warn!("the state is mended with other members' rows; reopening it");
                return Break(Ok(Exit::Restart));
            }
            Event::CatchUp(CatchUpEvent::TailIsStaged(cut, tail, age)) => {
                self.handle_tail(cut, &tail, age)?;
            }
            Event::SyncWanted => self.core.handle(Input::SnapshotBlocked),
            Event::StepDown { done, may_finish_calls } => {
                self.stop.may_finish_calls = Some(may_finish_calls);
                self.stop.stepped_down = Some(done);
                self.core.handle(Input::StepDown);
            }
            Event::Space(SpaceEvent::Measured) => {
                self.core.handle(Input::LogRoom(self.space.latest().log_room_bytes));
                let stall = self.core.replica().stall();
                self.report_health(stall);
            }
            Event::Space(SpaceEvent::RoomFound) => {
                tracing::warn!("there is room again; reopening the log and the state");
                return Break(Ok(Exit::Restart));
            }
            Event::Promoted(claim) => self.core.handle(Input::Promoted(claim)),
            Event::ArchiveAnswered(commit) => self.core.handle(Input::ArchiveAnswered(commit)),
            Event::TrailRead((through, bytes)) => {
                self.core.handle(Input::TrailRead(through, bytes));
            }
            Event::Restart => return Break(Ok(Exit::Restart)),
            Event::Stop => self.stop.is_due = true,
        }
        Continue(())
    }

    /// Restarts if the next boot will attach the staged tail, unless a leader may still send those entries.
    fn handle_tail(&self, cut: Cut, tail: &Outline, age: Duration) -> Flow {
        let replica = self.core.replica();
        if (replica.leader().is_some() && age < LEADER_WAIT_MAX)
            || self.log.reader().cut() != Some(cut)
            || !may_take_back(replica.identity(), replica.term(), tail)
        {
            return Continue(());
        }
        tracing::warn!("other members had the bad entries of this log; reopening it");
        Break(Ok(Exit::Restart))
    }

    fn handle_peer_event(&mut self, event: PeerEvent, now: Instant) -> Flow {
        match event {
            PeerEvent::Messages(from, admission, messages, _permit) => {
                for message in messages {
                    // The membership may have changed since the message was read. The connection
                    // sees that too, and closes.
                    let roster = self.roster.update(self.core.replica());
                    if roster.check_name(&from).is_err() {
                        break;
                    }
                    if !admission.holds_for(roster.address_of(&from.name)) {
                        self.core.handle(Input::MessagesLost(&from.name));
                        break;
                    }
                    self.stage_timer.received(&from.name, &message, now);
                    if let Some(trace) = &mut self.write_trace {
                        trace.note_message(&from.name, &message);
                    }
                    self.core.handle(Input::Message(&from.name, message));
                }
            }
            PeerEvent::Dialled(name, address, found) => {
                self.core.handle(Input::Dialled(&name, &address, found));
            }
            PeerEvent::Closed(address, began) => {
                if self.woke_at.is_some_and(|at| at <= began) {
                    self.core.handle(Input::Closed(&address));
                }
            }
            PeerEvent::Refused(name, refused) => {
                self.core.handle(Input::Refused(&name, refused));
            }
            // A restored copy has the secret too, and its own promotions are no concern of the original's.
            PeerEvent::Announced(claim) => {
                let ours = self.core.replica().identity().membership.cluster_id();
                if ours.is_some_and(|it| claim.predecessors.contains(&it)) {
                    self.core.handle(Input::Promoted(claim));
                }
            }
            PeerEvent::Invited(name, it) => self.core.handle(Input::Invited(&name, it)),
            PeerEvent::Up(name) => self.core.handle(Input::Connected(&name)),
            PeerEvent::Down(name) => self.core.handle(Input::Disconnected(&name)),
            PeerEvent::Unreachable(name, why) => self.core.handle(Input::Unreachable(&name, &why)),
            PeerEvent::InboundOpened(name) => self.links.hurry(&name),
            PeerEvent::InboundClosed(name) => self.core.handle(Input::MessagesLost(&name)),
            PeerEvent::CorruptEntry => {
                tracing::error!("an entry is corrupt in memory; reopening the log and the state");
                return Break(Ok(Exit::Restart));
            }
        }
        Continue(())
    }

    fn handle_notice(&mut self, notice: Notice, now: Instant) -> Flow {
        if let Notice::Failed(error) = notice {
            return self.handle_failure(error.into());
        }
        if let (Notice::Durable { ticket }, Mode::Strict)
        | (Notice::Written { ticket }, Mode::Relaxed) = (&notice, self.log.config().mode)
        {
            self.stage_timer.appended(*ticket, now);
        }
        if let Some(trace) = &mut self.write_trace {
            trace.note_notice(&notice);
        }
        self.core.handle(Input::Log(notice));
        Continue(())
    }

    fn handle_report(&mut self, report: Report, now: Instant) -> Flow {
        let input = match report {
            Report::Applied(progress, policy) => {
                self.stage_timer.applied(progress.position.index, now);
                self.applied.send_replace(progress.position.index.0);
                self.roster.note_policy(&policy);
                Input::Applied(progress, policy)
            }
            // The replica has known of it since it committed.
            Report::Membership(_) => return Continue(()),
            Report::Hash(progress) => Input::Hash(progress),
            Report::SnapshotSaved(position) => Input::SnapshotSaved(position.index),
            Report::Pressure(pressure) => Input::CompactionPressure(pressure),
            Report::Blocked { need, is_corrupted } => {
                Input::ApplyBlocked { need, is_corrupt: is_corrupted }
            }
            Report::Installed { position, membership } => {
                Input::CheckpointInstalled { position, membership: membership.map(|it| it.payload) }
            }
            Report::NotInstalled => Input::CheckpointFailed,
            Report::Damaged(error) => {
                tracing::error!("{error}");
                self.metrics.corruptions.inc();
                Input::StateCorrupt
            }
            Report::Failed(error) => return self.handle_failure(error.into()),
        };
        self.core.handle(input);
        Continue(())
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

    fn perform(&mut self, output: Output, now: Instant) -> Flow {
        if let Some(trace) = &mut self.write_trace {
            trace.note_output(&output);
        }
        match output {
            Output::Send(to, message) => {
                self.stage_timer.sent(&message, now);
                self.links.send(&to, message);
            }

            Output::Log { op, ticket } => {
                if !self.held_ops.is_empty()
                    || matches!(op, Op::Reset(base) if self.keep_entries(base.index))
                {
                    self.held_ops.push((op, ticket));
                } else {
                    self.submit(op, ticket, now)?;
                }
            }
            Output::Trail(action) => self.trail.perform(action),
            Output::ReadLog { from, through, bytes_max } => {
                self.catch_up.read_log(from, through, bytes_max);
            }

            Output::Apply { through, entries } => {
                self.stage_timer.applying(through, now);
                self.applier.apply(through, entries);
            }
            Output::Snapshot => self.applier.snapshot(),
            Output::SnapshotLimit(index) => self.barrier.open_through(index),
            Output::WatchLimit(limit) => {
                _ = self.watch_limit.send_replace(limit);
            }

            Output::FetchCheckpoint { donors, at_least } => {
                let losses = self.core.replica().identity().losses.clone();
                self.catch_up.fetch(donors, at_least, losses);
            }
            Output::InstallCheckpoint => {
                self.applier.install(self.fetched.take().expect("a checkpoint has been fetched"));
            }
            Output::DiscardCheckpoint => self.fetched = None,

            Output::Prefetch(write) => self.readers.prefetch(write),
            Output::Draft(write) => self.readers.draft(write),
            Output::Read(read) => self.readers.serve(read),
            Output::Encode(encoding) => self.readers.encode(encoding),
            Output::Discard(draft) => self.readers.discard(draft),

            Output::SteppedDown => self.stop.stepped_down = None,
            Output::Restart => return Break(Ok(Exit::Restart)),
            Output::Quit(why) => return Break(Err(NodeError::Refused(why))),
        }
        Continue(())
    }

    /// See [`CatchUp::keep_entries`].
    fn keep_entries(&self, base: Index) -> bool {
        let seeded = self.core.replica().identity().membership.seeded;
        self.catch_up.keep_entries(base, seeded.map(|it| it.first_index).unwrap_or_default())
    }

    fn submit(&mut self, op: Op, expected: Ticket, now: Instant) -> Flow {
        let last_appended = match &op {
            Op::Append(entries) => entries.last().map(|entry| entry.index),
            _ => None,
        };
        let ticket = match self.log.submit(self.applier.limit_trim(op)) {
            Ok(ticket) => ticket,
            Err(error) => return self.handle_failure(error.into()),
        };
        assert_eq!(ticket, expected, "only the core may submit to the log");
        if let Some(last) = last_appended {
            self.scheduling.note_append(last, now);
            let proposed = last_appended.filter(|_| self.core.replica().is_leader());
            self.stage_timer.appending(ticket, proposed, now);
        }
        Continue(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn events_are_taken_although_every_round_outlasts_a_tick() {
        let tick = Duration::from_millis(1);
        let mut ticks = tokio::time::interval(tick);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let ((sender, mut inbox), mut events) = (mpsc::unbounded_channel(), Vec::new());
        let mut polling = Polling::for_this_machine();
        for round in 1..=3 {
            sender.send(round).unwrap();
            tokio::time::sleep(10 * tick).await;
            assert!(next_round(&mut ticks, &mut inbox, &mut events, false, &mut polling).await);
            assert_eq!(std::mem::take(&mut events), [round]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_idle_driver_reads_its_clock_between_long_ticks() {
        let mut ticks = tokio::time::interval(Duration::from_secs(1));
        let began = ticks.tick().await;
        let (_sender, mut inbox) = mpsc::unbounded_channel::<()>();
        let mut polling = Polling::for_this_machine();
        assert!(!next_round(&mut ticks, &mut inbox, &mut Vec::new(), false, &mut polling).await);
        assert!(began.elapsed() < 2 * CLOCK_INTERVAL_MAX);
    }
}
