//! The core itself: it gives each input to the replica or to the router, and merges their outputs.

#[cfg(test)]
mod tests;

use std::time::Duration;

use tidemark_log::Index;
use tidemark_replica::{Action, Config, Replica, Waiting, WatchLimit, WatchRefusal};

use crate::admission::{Admission, Client, Room};
use crate::background_tasks::{BackgroundTask, BackgroundTasks, Moment};
use crate::boot::{self, Storage};
use crate::call::Answer;
use crate::departure::Departure;
use crate::first_version::serves_nothing;
use crate::input::Input;
use crate::leader_priority::LeaderPriority;
use crate::leases::Expiry;
use crate::message::PeerMessage;
use crate::output::Output;
use crate::ping_message::PingMessage;
use crate::reply_memory::ReplyMemory;
use crate::router::Router;
use crate::slow_leader::{Advice, SlowLeaderPolicy};
use crate::writes::Limits;

/// One node's replica, and the calls that are on their way through it. The [crate's
/// documentation](crate) gives the order of calls. `C` is whatever the host needs to reach a client.
pub struct Core<C> {
    replica: Replica,
    admission: Admission<C>,
    router: Router,
    background_tasks: BackgroundTasks,
    policy: SlowLeaderPolicy,
    priority: LeaderPriority,
    /// Empty between polls, and kept for its memory.
    actions: Vec<Action>,
    /// The last [`Output::SnapshotLimit`].
    snapshot_limit: Option<Index>,
    /// The last [`Output::WatchLimit`].
    watch_limit: Option<Result<WatchLimit, WatchRefusal>>,
    /// Present once the node has been told to stop.
    departure: Option<Departure>,
    has_work: bool,
}

impl<C: Client> Core<C> {
    /// Recovers a node from its storage, and returns its core and its open log. The seed in
    /// `config` must differ from boot to boot.
    pub fn boot<S: Storage>(
        storage: &mut S,
        config: Config,
        limits: Limits,
    ) -> Result<(Self, S::Log), S::Error> {
        let seed = config.seed;
        let (replica, log) = boot::recover(storage, config)?;
        let router = Router::new(limits, seed, replica.applied());
        let core = Self {
            replica,
            admission: Admission::new(limits),
            router,
            background_tasks: BackgroundTasks::default(),
            policy: SlowLeaderPolicy::default(),
            priority: LeaderPriority::default(),
            actions: Vec::new(),
            snapshot_limit: None,
            watch_limit: None,
            departure: None,
            has_work: false,
        };
        Ok((core, log))
    }

    /// Gives the node some background work, which it does whenever it leads.
    pub fn add_background_task(&mut self, background_task: impl BackgroundTask + 'static) {
        self.background_tasks.add(Box::new(background_task));
    }

    /// Makes the node end leases whenever it leads. `tick` is the interval of the host's ticks.
    pub fn expire_leases(&mut self, tick: Duration) {
        self.add_background_task(Expiry::new(tick));
    }

    /// Has leadership come to this node while no other voter that is ready has a higher priority. The default is 0.
    pub fn set_leader_priority(&mut self, priority: u32) {
        self.priority.set(priority);
    }

    fn tick(&mut self) {
        let Self { replica, admission, router, policy, .. } = self;
        replica.tick();
        match policy.tick(replica, router.has_overdue_write(), router.outbox()) {
            Some(Advice::HandOver(successors)) => _ = replica.hand_over_to_any(&successors),
            Some(Advice::Abdicate(successors)) => replica.abdicate(&successors),
            None => {}
        }
        let stall = replica.stall().map(|stall| Waiting::Stalled(stall).to_string());
        let awaits_leader = replica.misses_leader() || policy.is_unsettled();
        admission.tick(awaits_leader, stall.as_deref());
        router.tick(replica);
        if let Some(departure) = &mut self.departure {
            departure.tick(replica, router);
        } else {
            self.tick_priority();
            self.tick_background_tasks();
        }
    }

    fn tick_priority(&mut self) {
        let Self { replica, router, priority, .. } = self;
        if priority
            .tick(replica, router.outbox())
            .into_iter()
            .any(|it| replica.hand_over_to_any(&[it]))
        {
            tracing::info!("handing over to a voter with a higher --leader-priority");
            priority.note_handing_over();
        }
    }

    /// Takes one input. What the host must do about it comes from the next [`Self::poll`].
    // Inlined, so that the host's match and this one fold into one and the input is never built.
    #[inline]
    pub fn handle(&mut self, input: Input<'_, C>) {
        let Self { replica, admission, router, policy, priority, .. } = self;
        match input {
            Input::Call(call) => admission.receive(call),

            Input::Message(from, PeerMessage::Ping(PingMessage::Bid { priority: bid })) => {
                priority.handle_bid(replica, from, bid);
            }
            Input::Message(from, PeerMessage::Ping(message)) => {
                policy.handle_message(replica, router.outbox(), from, message);
            }
            Input::Message(from, message) => router.handle_message(replica, from, message),
            Input::Closed(address) => replica.handle_closed(address),
            Input::Dialled(peer, address, found) => replica.handle_dialled(peer, address, found),
            Input::Refused(caller, refused) => replica.handle_refused(caller, refused),
            Input::Invited(caller, invitation) => replica.handle_invitation(caller, invitation),
            Input::Promoted(it) => {
                replica.handle_promoted(it.cluster_id, it.lineage, it.continues());
            }
            Input::Connected(peer) => {
                replica.handle_link_up(peer);
                router.handle_connected(replica, peer);
            }
            Input::Disconnected(peer) => {
                policy.note_disconnected(replica, peer);
                replica.handle_link_lost(peer);
                router.handle_disconnected(replica, peer);
            }
            Input::Unreachable(peer, cause) => replica.handle_unreachable(peer, cause),
            Input::MessagesLost(peer) => {
                policy.note_messages_lost(peer);
                replica.handle_hung_up(peer);
                router.handle_messages_lost(replica, peer);
            }

            Input::Health(health) => health.report_to(replica),
            Input::LogRoom(bytes) => replica.set_log_room(bytes),
            Input::LogOutweighsState(outweighs) => replica.set_log_outweighs_state(outweighs),
            Input::ExtraLogBytes(bytes) => replica.set_extra_log_bytes(bytes),
            Input::Clock(now) => {
                replica.set_clock(now);
                policy.set_clock(now);
                priority.set_clock(now);
                admission.set_clock(now);
                router.stopwatch().set_clock(now);
            }
            Input::TimeOfDay(time) => replica.set_time_of_day(time.as_micros() as u64),
            Input::CpuTime(cpu) => policy.set_cpu_time(cpu),
            Input::Tick => self.tick(),
            Input::CallsRefused(true) => admission.note_host_full(),
            Input::CallsRefused(false) => {}
            Input::StoodStill => replica.handle_standstill(),
            Input::RecordedCommit(commit) => replica.recall_recorded_commit(commit),
            Input::ArchiveAsked { has_stood_still } => {
                replica.handle_archive_asked(has_stood_still);
            }
            Input::ArchiveAnswered(commit) => replica.handle_archive_answered(commit),
            Input::StepDown => self.departure = Some(Departure::begin(replica, router)),

            Input::Log(notice) => replica.handle_notice(&notice),
            Input::LogRead { from, entries } => replica.handle_log_read(from, entries),
            Input::LogReadThrottled(from) => replica.handle_log_read_throttled(from),
            Input::TrailRead(through, bytes) => replica.handle_trail_read(through, bytes),
            Input::LogCorrupt(through) => replica.handle_log_corruption(through),

            Input::Applied(state, rights) => {
                router.note_policy(state.position.index, rights);
                replica.handle_applied(state.position.index, state.hash);
                router.handle_stored(replica);
            }
            Input::Hash(state) => replica.handle_hash(state.position.index, state.hash),
            Input::ApplyBlocked { need, is_corrupt } => {
                if is_corrupt {
                    replica.handle_log_corruption(need);
                }
                replica.handle_apply_blocked(need);
            }
            Input::SnapshotBlocked => replica.sync_log(),
            Input::SnapshotSaved(index) => replica.handle_snapshot_saved(index),
            Input::CompactionPressure(pressure) => router.set_compaction_pressure(pressure),
            Input::StateCorrupt => replica.handle_state_damaged(),

            Input::CheckpointFetched(index, evidence) => {
                let is_wanted = replica.handle_fetched(index, &evidence);
                let output =
                    if is_wanted { Output::InstallCheckpoint } else { Output::DiscardCheckpoint };
                router.outbox().push(output);
            }
            Input::CheckpointInstalled { position, membership } => {
                replica.handle_installed(position, membership.as_deref());
                replica.handle_fetch_ended(true);
                router.handle_stored(replica);
            }
            Input::CheckpointFailed => replica.handle_fetch_ended(false),
            Input::CheckpointExpected(index) => replica.handle_fetch_expected(index),

            Input::Prefetched(write, rows) => router.handle_prefetched(replica, write, rows),
            Input::Drafted(write, draft) => router.handle_drafted(replica, write, draft),
            Input::Served(origin, answer) => router.answer(origin, answer),
            Input::NotPrefetched(write) => router.handle_not_prefetched(write),
            Input::NotDrafted(write) => router.handle_not_drafted(write),
            Input::NotRead(read) => router.handle_not_read(replica, read),
        }
    }

    /// Appends everything that the host must now do to `outputs`.
    pub fn poll(&mut self, outputs: &mut Vec<Output>) {
        self.poll_calls();
        let is_task_due = self.replica.is_leader()
            && self.background_tasks.note_round(self.replica.committed().index);
        if is_task_due || self.router.outbox().has_background_task_answers() {
            self.poll_background_tasks();
            self.poll_calls();
        }
        // An answer may make room for a waiting call, or call for another attempt.
        while self.admission.has_attempts() {
            self.poll_calls();
        }
        self.has_work = self.router.end_round();
        self.router.poll_applying(&mut self.replica);
        if let Some(departure) = &mut self.departure {
            departure.poll(&self.replica, &mut self.router);
        }
        self.router.send_outgoing();
        let first_new = outputs.len();
        self.router.outbox().add_hashes(|index| self.replica.hash_at(index));
        self.router.outbox().drain_into(outputs);
        for output in &outputs[first_new..] {
            if let Output::Send(_, message) = output {
                self.policy.note_sent(message);
            }
        }

        let snapshot_limit = self.replica.durable_commit();
        if self.snapshot_limit.replace(snapshot_limit) != Some(snapshot_limit) {
            outputs.push(Output::SnapshotLimit(snapshot_limit));
        }
        let watch_limit = self.replica.watch_limit();
        if self.watch_limit.replace(watch_limit) != Some(watch_limit) {
            outputs.push(Output::WatchLimit(watch_limit));
        }
    }

    /// Whether the last poll may have left work for the next, which must then wait for no input.
    pub fn has_work(&self) -> bool {
        self.has_work
    }

    /// Takes the answers that the polls so far have produced.
    pub fn drain_answers(&mut self) -> impl Iterator<Item = (C, Answer)> {
        self.admission.drain_answers()
    }

    /// The room for writes, if the node is overloaded. The host may refuse further ones without decoding them.
    pub fn write_room(&self) -> Option<Room> {
        self.admission.write_room()
    }

    /// Likewise for reads.
    pub fn read_room(&self) -> Option<Room> {
        self.admission.read_room()
    }

    /// The replica, for status reports, for the addresses of peers, and for the simulator's checks.
    pub fn replica(&self) -> &Replica {
        &self.replica
    }

    /// After [`Input::StepDown`]: whether the host should go on for the sake of calls that are open.
    pub fn awaits_calls(&self) -> bool {
        (self.admission.has_clients() || self.router.owes_replies()) && self.may_finish_calls()
    }

    /// After [`Input::StepDown`]: whether calls are still worth waiting for, such as those whose replies the host is sending.
    pub fn may_finish_calls(&self) -> bool {
        self.departure.as_ref().is_some_and(|it| it.awaits_calls(&self.replica))
    }

    /// The memory for large replies, which [`Read::run`](crate::Read::run) needs.
    pub fn reply_memory(&self) -> ReplyMemory {
        self.router.reply_memory().clone()
    }

    fn tick_background_tasks(&mut self) {
        let leading = self.router.leading(&mut self.replica);
        let (now, committed) = (self.router.now(), self.replica.committed().index);
        self.background_tasks.tick(Moment { now, committed, leading });
        self.poll_background_tasks();
    }

    fn poll_background_tasks(&mut self) {
        let Self { replica, router, background_tasks, .. } = self;
        for (background_task, answer) in router.outbox().drain_background_task_answers() {
            background_tasks.handle_answer(background_task, answer);
        }
        if replica.is_leader() && !serves_nothing(&replica.identity().membership) {
            for (id, request, allowance) in background_tasks.poll() {
                router.handle_background_task(replica, id, request, allowance);
            }
        }
    }

    fn poll_calls(&mut self) {
        while let Some(attempt) = self.admission.next_attempt() {
            self.router.handle_attempt(&mut self.replica, attempt);
        }
        self.poll_replica();
        let leader = self.replica.leader().map(|_| self.replica.term());
        self.admission.set_progress(leader, self.replica.committed().index);
        self.router.poll(&mut self.replica);
        // A sole voter confirms its leadership in the poll that asks, so its reads can go at once.
        self.poll_replica();
        self.router.poll_reads(&mut self.replica);
        for (handle, answer) in self.router.outbox().drain_answers() {
            self.admission.finish(handle, answer);
        }
    }

    fn poll_replica(&mut self) {
        self.replica.poll(&mut self.actions);
        for action in self.actions.drain(..) {
            let output = match action {
                Action::Log { op, ticket } => Output::Log { op, ticket },
                Action::Send(to, message) => Output::Send(to, PeerMessage::Replica(message)),
                Action::Apply { through, entries } => {
                    self.router.handle_committed(&self.replica, through, entries);
                    continue;
                }
                Action::ReadLog { from, through, bytes_max } => {
                    Output::ReadLog { from, through, bytes_max }
                }
                Action::Trail(action) => Output::Trail(action),
                Action::SnapshotState => Output::Snapshot,
                Action::FetchState { donors, at_least } => {
                    Output::FetchCheckpoint { donors, at_least }
                }
                Action::Restart => Output::Restart,
                Action::Quit(why) => Output::Quit(why),
            };
            self.router.outbox().push(output);
        }
    }
}
