//! A running node: the real core, replica and log, with the server's threads played by events.
//!
//! Whatever another thread would do is a [`Work`] that comes due later. So other work can overtake
//! it, and it is lost if its process stops first.

use std::collections::BTreeMap;

use tidemark_core::watchdog::{LONG_WORK_TICKS, Lane, SHORT_WORK_TICKS, Watchdog};
use tidemark_core::{
    Allowance, Answer, BarrierId, CALL_TICKS_MAX, Core, CpuTime, Drafting, Evaluation, Health,
    Input, NewCall, Operation, Output, PeerMessage, Read, SharedReads,
};
use tidemark_kv::Cost;
use tidemark_kv::OnMiss;
use tidemark_log::{Index, Position, Step, SteppedLog, Term};
use tidemark_replica::{Invitation, Pledge, RefusedCaller, SeededNode, Space, Stall, TrailAction};

use crate::agenda::{SECOND, TICK, Time, as_duration};
use crate::checks::replicas::ReplicaSummary;
use crate::checks::watchers::Watcher;
use crate::clients::{CallId, Caller, LARGE_REPLY_BYTES_MAX, has_large_reply};
use crate::coverage::CoverageMark;
use crate::faults::Stop;
use crate::host::LISTEN_TICKS;
use crate::host::log::LogThreads;
use crate::host::state::{Applier, StateWork};
use crate::latency::Latency;
use crate::machine::{Io, MachineSet, address_of, number_of};
use crate::trace::{detail, note};
use crate::variants::RecordingCore;
use crate::violation::{Checked, require};
use crate::world::{Event, World};

/// The core's deadline does not run while a call is with a reader, which can stall several times.
const ANSWER_TICKS_MAX: u64 = 2 * CALL_TICKS_MAX;
/// How long the server waits for a peer's hello.
const DIAL_TICKS_MAX: u64 = 4 * tidemark_replica::ELECTION_TICKS;
/// How long the server gives a process whose connection has ended to answer again.
const PROMPT_ANSWER_TIME: Time = tidemark_replica::ELECTION_TICKS / 3 * TICK;

/// Something that happens inside one process.
pub enum Work {
    Tick,
    Poll,
    PeerMessage(usize, PeerMessage),
    Call(CallId),
    /// The client of this call stops waiting for it.
    Cancel(CallId),
    /// The connection to that machine may have come up or gone down.
    Link(usize),
    /// The connection to that machine has been reset, and is dialled again.
    OutboundClosed(usize),
    /// The connection from that machine has ended.
    InboundClosed(usize),
    /// That machine is slow to answer a redial, although it may be well.
    SlowRedial(usize),
    /// The process has stepped down, or has waited long enough for that, and shuts down.
    Exit,
    Log(Step),
    /// The relaxed mode's timer fires, and the log is synced.
    SyncTimer,
    /// The oldest of the log's notices arrives.
    Notice,
    State(StateWork),
    Prefetch(Evaluation),
    Draft(Drafting),
    Read(Read),
    /// The thread that holds the connections runs, perhaps with the answer to a barrier.
    SharedReads(Option<(BarrierId, Answer)>),
    ReadLog(Index, Index, usize),
    /// The result of another thread's work reaches the core.
    Input(Input<'static, Caller>),
}

/// The server's watchdog, on the threads that the simulator plays.
struct Lanes {
    watchdog: Watchdog,
    applying: Lane,
    reading: Lane,
    snapshotting: Lane,
}

impl Lanes {
    fn new() -> Self {
        let watchdog = Watchdog::default();
        Self {
            applying: watchdog.lane(Stall::Applying, SHORT_WORK_TICKS),
            reading: watchdog.lane(Stall::Reading, SHORT_WORK_TICKS),
            snapshotting: watchdog.lane(Stall::Snapshotting, LONG_WORK_TICKS),
            watchdog,
        }
    }

    fn note(&self, work: &Work, hangs: bool) {
        match work {
            Work::State(StateWork::Apply) => self.applying.set_busy(hangs),
            Work::State(StateWork::SaveSnapshot(_)) => self.snapshotting.set_busy(hangs),
            Work::Prefetch(_) | Work::Draft(_) | Work::Read(_) => self.reading.set_busy(hangs),
            _ => {}
        }
    }
}

/// One run of a node, from its boot to its stop.
pub struct Process {
    pub machine: usize,
    pub core: RecordingCore,
    pub log: SteppedLog,
    pub applier: Applier,
    pub shared_reads: SharedReads<Caller>,
    pub watcher: Watcher,
    pub seen: ReplicaSummary,
    /// Set once the process has to stop.
    pub ended: Option<Stop>,
    /// The end of the log, with all that was submitted.
    pub last: Position,
    pub log_threads: LogThreads,
    /// It was started with the wrong `--durability`.
    pub is_misconfigured: bool,
    /// It has been paused for a long time, and has yet to be told.
    pub has_stood_still: bool,
    /// It goes on from an image of its machine, in which it led this term.
    pub restored_as_leader_of: Option<Term>,
    lanes: Lanes,
    /// Whether a [`Work::Poll`] is on the agenda.
    polling: bool,
    /// The machines that the core has been told are connected.
    links: MachineSet,
    ticks: u64,
    cpu_time: CpuTime,
    /// The tick at which each open call arrived.
    open_calls: BTreeMap<CallId, u64>,
}

impl Process {
    pub fn new(machine: usize, core: Core<Caller>, log: SteppedLog, applier: Applier) -> Self {
        Self {
            machine,
            watcher: Watcher::new(core.replica().identity().disk.0),
            seen: ReplicaSummary::at_boot(core.replica()),
            last: log.reader().terms().last(),
            core: RecordingCore::new(core),
            log,
            applier,
            shared_reads: SharedReads::new(as_duration(TICK)),
            ended: None,
            log_threads: LogThreads::default(),
            is_misconfigured: false,
            has_stood_still: false,
            restored_as_leader_of: None,
            lanes: Lanes::new(),
            polling: false,
            links: MachineSet::NONE,
            ticks: 0,
            cpu_time: CpuTime::default(),
            open_calls: BTreeMap::new(),
        }
    }
}

impl World {
    pub fn schedule(&mut self, machine: usize, delay: Time, work: Work) {
        let incarnation = self.machines[machine].incarnation;
        self.agenda.after(delay, Event::Work { machine, incarnation, work });
    }

    pub fn schedule_with(&mut self, machine: usize, latency: Latency, work: Work) {
        let delay = latency.draw(&mut self.rng);
        self.schedule(machine, delay, work);
    }

    pub fn run(&mut self, machine: usize, mut work: Work) -> Checked {
        let io = match work {
            Work::Log(Step::Sync) | Work::SyncTimer => Some(Io::LogSync),
            Work::Log(_) => Some(Io::Log),
            Work::ReadLog(..) => Some(Io::LogRead),
            Work::State(StateWork::Apply) => Some(Io::Apply),
            Work::State(StateWork::SaveSnapshot(_))
            | Work::Prefetch(_)
            | Work::Draft(_)
            | Work::Read(_) => Some(Io::State),
            _ => None,
        };
        let hangs = io.is_some_and(|io| self.machines[machine].io.is_hung(io, self.now()));
        if let Some(process) = &mut self.machines[machine].process {
            process.lanes.note(&work, hangs);
            if hangs && process.core.replica().stall().is_some() {
                // The server takes back the jobs that wait for a thread.
                work = match work {
                    Work::Prefetch(evaluation) => Work::Input(Input::NotPrefetched(evaluation)),
                    Work::Read(read) => Work::Input(Input::NotRead(read)),
                    Work::Draft(drafting) => Work::Input(Input::NotDrafted(drafting)),
                    other => other,
                };
            }
        }
        if hangs {
            self.schedule(machine, TICK, work);
            return Ok(());
        }
        let Some(mut process) = self.machines[machine].process.take() else { return Ok(()) };
        let worked = self.work(&mut process, work).and_then(|()| {
            process.watcher.prev_kv = self.plan.reads_the_past();
            process.watcher.run(
                machine,
                &process.log,
                &process.applier.state.memory,
                &self.history,
                &mut self.coverage,
            )
        });
        self.plan_log_steps(&mut process);
        self.coverage.variants.merge(process.core.exercised());
        let ended = process.ended;
        self.machines[machine].process = Some(process);
        worked?;
        ended.map_or(Ok(()), |how| self.stop_and_restart(machine, how))
    }

    fn work(&mut self, process: &mut Process, work: Work) -> Checked {
        let machine = process.machine;
        if std::mem::take(&mut process.has_stood_still) {
            process.core.handle(Input::StoodStill);
            self.look_at_archive(process, true);
            // The server dials every peer again, and each dial ends before the node stops waiting for it.
            for peer in 0..self.machines.len() {
                self.schedule(machine, (LISTEN_TICKS - 2) * TICK, Work::Link(peer));
            }
        }
        let now = self.now();
        let clock = self.machines[machine].read_clock(now);
        process.core.handle(Input::Clock(as_duration(clock)));
        match work {
            Work::Poll => {
                process.polling = false;
                return self.poll(process);
            }
            Work::Tick => self.tick(process)?,
            Work::PeerMessage(from, message) => {
                if let PeerMessage::Replica(message) = &message {
                    detail!("from n{from}: {message}");
                }
                process.core.handle(Input::Message(&self.machines[from].name, message));
            }
            Work::Call(id) => self.begin_call(process, id)?,
            Work::SharedReads(answered) => self.run_shared_reads(process, answered)?,
            Work::Cancel(id) => {
                self.calls[id].cancellation.cancel();
                return Ok(());
            }
            Work::Link(peer) => self.follow_link(process, peer),
            Work::OutboundClosed(peer) => {
                self.lose_link(process, peer);
                let redial = self.latency.network.draw(&mut self.rng);
                self.schedule(machine, redial, Work::Link(peer));
                if redial > PROMPT_ANSWER_TIME {
                    self.schedule(machine, PROMPT_ANSWER_TIME, Work::SlowRedial(peer));
                }
            }
            Work::InboundClosed(peer) => {
                process.core.handle(Input::MessagesLost(&self.machines[peer].name));
            }
            Work::SlowRedial(peer) => {
                process.core.handle(Input::Unreachable(&self.machines[peer].name, "it is slow"));
            }
            Work::Exit => {
                process.ended = Some(Stop::Clean);
                return Ok(());
            }

            Work::Log(step) => {
                process.log_threads.stepping[step as usize] = false;
                return self.step_log(process, step);
            }
            Work::SyncTimer => {
                process.log_threads.is_sync_timer_set = false;
                return self.step_log(process, Step::Sync);
            }
            Work::Notice => {
                let notice =
                    process.log_threads.notices.pop_front().expect("one event for each notice");
                process.core.handle(Input::Log(notice));
            }
            Work::State(work) => {
                if !self.do_state_work(process, work)? {
                    return Ok(());
                }
            }
            Work::Prefetch(evaluation) => {
                self.prefetch(process, evaluation);
                return Ok(());
            }
            Work::Draft(drafting) => {
                let draft = Box::new(drafting.run(&process.applier, &|_| ()));
                self.schedule_with(
                    machine,
                    self.latency.read,
                    Work::Input(Input::Drafted(drafting, draft)),
                );
                return Ok(());
            }
            Work::Read(read) => {
                let memory = process.core.reply_memory();
                let answer = read.run(&process.applier, Cost::UNLIMITED, &memory, &|_| ());
                let served = Work::Input(Input::Served(read.origin, answer));
                self.schedule_with(machine, Latency::QUICK, served);
                return Ok(());
            }
            Work::ReadLog(from, through, bytes_max) => {
                self.read_log(process, from, through, bytes_max);
            }
            Work::Input(input) => process.core.handle(input),
        }
        // The server handles every waiting event before it polls, so some polls are delayed here.
        if process.polling {
            Ok(())
        } else if self.rng.u8(..8) == 0 {
            process.polling = true;
            self.schedule_with(machine, Latency::QUICK, Work::Poll);
            Ok(())
        } else {
            self.poll(process)
        }
    }

    pub fn look_at_archive(&mut self, process: &mut Process, has_stood_still: bool) {
        if self.plan.has_archive {
            let (machine, now) = (process.machine, self.now());
            process.core.handle(Input::Clock(as_duration(self.machines[machine].read_clock(now))));
            process.core.handle(Input::ArchiveAsked { has_stood_still });
            let answer = Work::Input(Input::ArchiveAnswered(self.history.archived()));
            self.schedule(machine, self.plan.archive_delay, answer);
        }
    }

    fn prefetch(&mut self, process: &Process, mut evaluation: Evaluation) {
        // A miss is of interest only if it parts a write from others.
        let misses = (1..evaluation.count()).map(|_| self.rng.u8(..32) < 4);
        process.applier.misses.set(misses.fold(0, |bits, it| bits << 1 | u64::from(it)));
        let prefetched = evaluation.prefetch(&process.applier, Some(OnMiss::StartRead));
        process.applier.misses.take();
        if let Some(missed) = evaluation.take_missed() {
            self.schedule_with(process.machine, self.latency.read, Work::Prefetch(missed));
        }
        let work = Work::Input(Input::Prefetched(evaluation, prefetched));
        self.schedule_with(process.machine, self.latency.read, work);
    }

    /// Half of the calls with a large reply come as the server's second attempt, which has room for it.
    fn begin_call(&mut self, process: &mut Process, id: CallId) -> Checked {
        process.open_calls.insert(id, process.ticks);
        let (operation, cancellation) =
            (self.calls[id].operation.clone(), self.calls[id].cancellation.clone());
        let allowance = if has_large_reply(&operation) && self.rng.bool() {
            Allowance { costly: true, reply_bytes: LARGE_REPLY_BYTES_MAX }
        } else {
            let costly = self.plan.costly_every.is_some_and(|every| id.is_multiple_of(every));
            Allowance { costly, ..Allowance::default() }
        };
        let (client, connection) =
            (Caller { id, cancellation, barrier: None }, id as u64 % self.plan.connections);
        // As in the server, it does not queue behind a client's writes, which wait for the leader that it would allow.
        let connection =
            if matches!(operation, Operation::Vouch(_)) { u64::MAX } else { connection };
        let timeout_ticks = CALL_TICKS_MAX + self.latency.draft_min / TICK;
        let operation = match operation {
            Operation::Kv(request) if request.is_plain_write() => Operation::of((*request).clone()),
            operation => operation,
        };
        self.submit_call(
            process,
            NewCall { client, connection, operation, allowance, timeout_ticks },
        )
    }

    /// Passes an answer on to whoever waits for it.
    pub fn deliver(&mut self, process: &mut Process, caller: &Caller, answer: Answer) -> Checked {
        if let Some(id) = caller.barrier {
            self.wake_shared_reads(process, Some((id, answer)));
            return Ok(());
        }
        process.open_calls.remove(&caller.id);
        self.answer(process.machine, process.core.replica(), caller.id, answer)
    }

    fn tick(&mut self, process: &mut Process) -> Checked {
        let machine = process.machine;
        let jitter = self.rng.u64(..TICK / 10);
        self.schedule(machine, TICK - TICK / 20 + jitter, Work::Tick);
        process.ticks += 1;
        if let Some(record) = process.core.replica().machine_record() {
            self.machines[machine].record = Some(record);
        }
        let is_due = self.plan.records_commits && process.ticks.is_multiple_of(SECOND / TICK);
        if let Some(commit) = process.core.replica().commit_to_record().filter(|_| is_due) {
            self.machines[machine].recorded_commit = Some(commit);
        }
        if !self.machines[machine].io.is_hung(Io::State, self.now()) {
            process.lanes.reading.set_busy(false);
        }
        let (space, stall) = (self.machines[machine].space, process.lanes.watchdog.tick());
        let stall =
            process.core.replica().overdue_append_bytes().map(|_| Stall::Exhausted).or(stall);
        let state_frees_room = space == Space::Critical && self.plan.log_outweighs_state;
        process.core.handle(Input::Health(Health {
            space,
            lacks_room_for_log: false,
            state_frees_room,
            stall,
        }));
        let usual_room = (!space.has_room_for_puts()).then_some(1 << 20);
        process.core.handle(Input::LogRoom(self.machines[machine].log_room_bytes.or(usual_room)));
        let extra_log_bytes = if space == Space::Ample { self.plan.extra_log_bytes } else { 0 };
        process.core.handle(Input::ExtraLogBytes(extra_log_bytes));
        process.core.handle(Input::LogOutweighsState(self.plan.log_outweighs_state));
        let cpu = self.machines[machine].cpu;
        process.cpu_time.running += as_duration(TICK * Time::from(cpu.running) / 1000);
        process.cpu_time.waiting += as_duration(TICK * Time::from(cpu.waiting) / 1000);
        process.cpu_time.rounds += u64::from(cpu.rounds_per_second) / 40;
        process.core.handle(Input::CpuTime(process.cpu_time));
        process.core.handle(Input::TimeOfDay(self.machines[process.machine].time_of_day));
        // This host has no budget of its own for calls.
        process.core.handle(Input::CallsRefused(false));
        process.core.handle(Input::Tick);
        if let Some((id, since)) = process.open_calls.first_key_value() {
            let in_time = process.ticks <= since + ANSWER_TICKS_MAX;
            require!(in_time, Liveness, "n{machine} never answered call {id}");
        }
        // A partition is noticed late, or never.
        let peer = self.rng.usize(..self.machines.len());
        self.follow_link(process, peer);
        self.note_touch(process);
        self.scrub(process);
        self.replica_checker().after_tick(process);
        Ok(())
    }

    /// Notes whether this process could renew its lease now, for the check of one that says it has lapsed.
    fn note_touch(&mut self, process: &Process) {
        let (machine, now) = (process.machine, self.now());
        let membership = &process.core.replica().identity().membership;
        let answers = |peer: &usize| {
            let other = &self.machines[*peer];
            let is_cut = self.network.is_cut(machine, *peer, now)
                || self.network.is_cut(*peer, machine, now);
            *peer == machine || (other.process.is_some() && other.paused_until <= now && !is_cut)
        };
        let voters = membership.voters().map(|it| self.network.resolve(machine, &it.name));
        let has_majority = voters.filter(answers).count() >= membership.majority();
        let own = &mut self.machines[machine];
        own.note_touch(now, has_majority && !own.io.is_hung(Io::LogSync, now));
    }

    fn follow_link(&mut self, process: &mut Process, peer: usize) {
        let other = &self.machines[peer];
        if self.network.resolve(process.machine, &other.name) != peer {
            return process.links.remove(peer);
        }
        let up = other.process.is_some() && !self.network.is_cut(process.machine, peer, self.now());
        // A frozen process accepts a connection, and then keeps the dialler waiting.
        let is_frozen = other.paused_until > self.now();
        let is_dialled = process.core.replica().addresses().contains_key(&other.name);
        if is_dialled && (!is_frozen || process.ticks >= DIAL_TICKS_MAX) {
            let answers =
                up && !is_frozen && !self.network.is_cut(peer, process.machine, self.now());
            let found = other.process.as_ref().filter(|_| answers);
            let lineage = found.and_then(|it| it.core.replica().announced_lineage());
            let address = address_of(number_of(&other.name));
            let found = lineage.map(|lineage| SeededNode { lineage });
            let found = found.or_else(|| other.rehearsal.clone());
            process.core.handle(Input::Dialled(&other.name, &address, found));
            let is_reached = [(process.machine, peer), (peer, process.machine)]
                .iter()
                .all(|&(from, to)| !self.network.is_cut(from, to, self.now()));
            if is_reached && other.process.is_none() && other.rehearsal.is_none() {
                process.core.handle(Input::Closed(&address));
            }
        }
        // The server refuses a caller until it has dialled that name itself.
        let caller = other.process.as_ref().map(|it| it.core.replica());
        if let Some(caller) = caller.filter(|it| !up && it.is_leader())
            && !self.network.is_cut(peer, process.machine, self.now())
            && caller.addresses().contains_key(&self.machines[process.machine].name)
            && let Some(cluster_id) = caller.identity().membership.cluster_id()
        {
            process.core.handle(Input::Refused(&other.name, RefusedCaller::Live(cluster_id)));
        }
        let (own_name, own_address) =
            (&self.machines[process.machine].name, address_of(process.machine));
        if let Some(caller) = caller.filter(|it| it.is_leader() && !is_frozen)
            && !self.network.is_cut(peer, process.machine, self.now())
            && let membership = &caller.identity().membership
            && (caller.is_member(own_name) || membership.vacant_addresses().contains(&own_address))
        {
            let (address, former_seats) = (address_of(peer), membership.former_seats.clone());
            process.core.handle(Input::Invited(&other.name, Invitation { address, former_seats }));
        }
        if !up {
            self.lose_link(process, peer);
            process.core.handle(Input::Unreachable(&other.name, "it is down or cut off"));
        } else if !process.links.has(peer) && is_dialled {
            process.links.add(peer);
            process.core.handle(Input::Connected(&other.name));
        }
    }

    fn lose_link(&self, process: &mut Process, peer: usize) {
        if process.links.has(peer) {
            process.links.remove(peer);
            process.core.handle(Input::Disconnected(&self.machines[peer].name));
        }
    }

    fn poll(&mut self, process: &mut Process) -> Checked {
        let mut outputs = Vec::new();
        process.core.poll(&mut outputs);
        if !self.replica_checker().may_proceed(process, &outputs)? {
            process.ended = Some(Stop::Kill);
            return Ok(());
        }
        if self.plan.marks_commits {
            process.log.set_commit(process.core.replica().commit_for_log());
        }
        // The checks must know of an entry before they hear that it is committed.
        let is_for_log = |output: &mut Output| matches!(output, Output::Log { .. });
        for output in outputs.extract_if(.., is_for_log) {
            self.perform(process, output)?;
        }
        if self.plan.has_upgrades {
            self.check_versions(process)?;
        }
        self.replica_checker().after_poll(process)?;
        for output in outputs {
            self.perform(process, output)?;
        }
        for (caller, answer) in process.core.take_answers() {
            self.deliver(process, &caller, answer)?;
        }
        self.plan_state_work(process);
        if process.core.has_work() && !std::mem::replace(&mut process.polling, true) {
            self.schedule_with(process.machine, Latency::QUICK, Work::Poll);
        }
        Ok(())
    }

    fn perform(&mut self, process: &mut Process, output: Output) -> Checked {
        let (machine, latency) = (process.machine, self.latency);
        match output {
            Output::Send(to, message) => {
                if let PeerMessage::Replica(message) = &message {
                    let (disk, pledge) = (process.core.replica().identity().disk, message.pledge());
                    self.history.for_machine(machine, |it| {
                        self.votes.note_pledge((machine, disk), pledge, it)
                    })?;
                    if let Pledge::Vote(..) = pledge {
                        self.coverage.hit(machine, CoverageMark::Voted);
                    }
                }
                self.send(machine, self.network.resolve(machine, &to), message)?;
            }
            Output::Prefetch(it) => self.schedule_with(machine, latency.read, Work::Prefetch(it)),
            Output::Read(it) => self.schedule_with(machine, latency.read, Work::Read(it)),
            Output::Draft(it) => {
                let delay = latency.draft_min + latency.read.draw(&mut self.rng);
                self.schedule(machine, delay, Work::Draft(it));
            }
            Output::Encode(encoding) => {
                let (origin, answer) = encoding.run();
                let served = Work::Input(Input::Served(origin, answer));
                self.schedule_with(machine, Latency::QUICK, served);
            }
            Output::Discard(_) => {}
            Output::Log { op, ticket } => self.submit(process, op, ticket)?,
            Output::Apply { through, entries } => {
                // The server drops the entries when its queue is full, and reads them back.
                let dropped = self.rng.u8(..8) == 0;
                process.applier.enqueue(through, if dropped { Vec::new() } else { entries });
            }
            Output::ReadLog { from, through, bytes_max } => {
                self.schedule_with(machine, latency.read, Work::ReadLog(from, through, bytes_max));
            }
            Output::Trail(TrailAction::Keep { .. }) if !self.plan.keeps_trail => {}
            Output::Trail(action) => {
                if let Some((through, bytes)) = self.disks[machine].trail.perform(action) {
                    let answer = Work::Input(Input::TrailRead(through, bytes));
                    self.schedule_with(machine, latency.read, answer);
                }
            }
            Output::Snapshot => process.applier.request_snapshot(),
            Output::SnapshotLimit(index) => process.applier.raise_snapshot_limit(index),
            Output::WatchLimit(limit) => process.watcher.publish(limit),
            Output::InstallCheckpoint => self.begin_install(process),
            Output::DiscardCheckpoint => self.discard_checkpoint(process),
            // The other donors only give values, which the simulator's states have in their rows.
            Output::FetchCheckpoint { donors, at_least } => {
                let member = process.core.replica().identity().membership.member(donors[0]);
                let place = member.map_or(machine, |it| self.network.resolve(machine, &it.name));
                self.begin_fetch(process, (place, donors[0]), at_least)?;
            }
            Output::Restart => process.ended = Some(Stop::Clean),
            Output::Quit(why) => {
                let is_old = process.core.replica().newest_version() == crate::upgrades::OLD;
                if is_old && why.ends_with("Start it with the new program") {
                    self.heed_refusal(machine)?;
                } else {
                    require!(process.is_misconfigured, NoCrash, "n{machine} asked to quit: {why}");
                }
                note!("quits: {why}");
                process.ended = Some(Stop::Clean);
            }
            Output::SteppedDown => self.schedule_with(machine, Latency::QUICK, Work::Exit),
        }
        Ok(())
    }
}
