//! A node's state in memory, with the server's threads that apply, snapshot and transfer it.
//!
//! It behaves as RocksDB does in the server. A crash leaves the state as of its last snapshot, a
//! snapshot waits until the log below it is committed and durable, and installing a checkpoint is
//! atomic.

use std::cell::Cell;
use std::collections::VecDeque;

use bytes::Bytes;
use tidemark_core::Input;
use tidemark_kv::fork::Evidence;
use tidemark_kv::{Keys, MemoryState, Meta, OnMiss, Refusal, Span, Table, View, Visitor};
use tidemark_log::{Entry, Error, Index, Position};
use tidemark_replica::{DiskId, Kind};

use crate::agenda::{TICK, Time};
use crate::clients::Caller;
use crate::coverage::CoverageMark;
use crate::host::evidence::{self, Landmarks};
use crate::host::process::{Process, Work};
use crate::latency::Latency;
use crate::trace::{At, detail, note};
use crate::violation::{Checked, crash, require};
use crate::world::World;

/// The server compares hashes every 4,096 entries, which no run would reach.
const HASH_INTERVAL: u64 = 8;
/// How long the sender of a checkpoint may take to snapshot the index that is asked for.
const DONOR_WAIT: Time = 40 * TICK;

/// The key-value state, with the faults that have been done to it.
#[derive(Clone, Debug, Default)]
pub struct State {
    pub memory: MemoryState,
    pub landmarks: Landmarks,
    /// It once applied something other than the log's entry, so its running hash is wrong.
    pub has_diverged: bool,
    /// A file of it fails its checksum.
    pub is_corrupt: bool,
}

impl State {
    pub fn position(&self) -> Position {
        self.memory.progress().position
    }

    /// What the store finds when it has fetched this `checkpoint`. A corrupt state is no witness.
    fn evidence_against(&self, checkpoint: &Self) -> Evidence {
        let donors = checkpoint.landmarks.up_to(checkpoint.memory.progress());
        if self.is_corrupt {
            return Evidence { donors, ..Evidence::default() };
        }
        Evidence {
            own: self.landmarks.up_to(self.memory.progress()),
            donors,
            contradicted_entry: evidence::contradicted_entry(&self.memory, &checkpoint.memory),
        }
    }
}

/// A request for a checkpoint, which only that disk in that machine may answer.
#[derive(Clone, Copy)]
pub struct Fetch {
    donor: (usize, DiskId),
    at_least: Index,
    /// Whether the donor has been asked for a snapshot.
    is_snapshot_requested: bool,
    until: Time,
}

/// A step of one of the threads that work on the state.
pub enum StateWork {
    /// Apply a batch of committed entries.
    Apply,
    /// Make this snapshot durable.
    SaveSnapshot(State),
    /// Ask the donor for a checkpoint.
    Fetch(Fetch),
    /// The last of this checkpoint arrives from that disk in that machine, unless it is out of reach.
    Fetched((usize, DiskId), State),
    /// Replace the state by this checkpoint.
    Install(State),
    /// The oldest of the reports reaches the core.
    Report,
}

/// The state of a running process, and how far each thread has come with it.
#[derive(Default)]
#[expect(clippy::struct_excessive_bools, reason = "one for each thread that the server has")]
pub struct Applier {
    pub state: State,
    /// Corruption has been found. Nothing is read or applied until the state is replaced.
    halted: bool,
    /// The next entry will be applied wrongly.
    pub will_misapply: bool,
    /// Which of the next attempts to read without waiting will fail, from the lowest bit on.
    pub misses: Cell<u64>,
    /// The last index that the core has asked to be applied.
    through: Index,
    /// The entries that came with those requests. Any others are read from the log.
    queue: VecDeque<Entry>,
    /// Whether a [`StateWork::Apply`] is on the agenda.
    applying: bool,
    /// The highest `Output::SnapshotLimit` so far.
    snapshot_limit: Index,
    is_snapshot_wanted: bool,
    /// A snapshot that waits for a higher limit.
    blocked_snapshot: Option<State>,
    is_saving_snapshot: bool,
    fetching: bool,
    /// A checkpoint that has arrived, until the core says whether to install it.
    fetched: Option<State>,
    /// Whether the last checkpoint that it has fetched differs from the committed entries.
    pub has_fetched_diverged_state: bool,
    /// What is on its way to the core, in order.
    reports: VecDeque<Input<'static, Caller>>,
}

impl Applier {
    pub fn new(state: State) -> Self {
        Self { state, ..Self::default() }
    }

    pub fn enqueue(&mut self, through: Index, entries: Vec<Entry>) {
        self.through = self.through.max(through);
        self.queue.extend(entries);
    }

    pub fn raise_snapshot_limit(&mut self, through: Index) {
        self.snapshot_limit = self.snapshot_limit.max(through);
    }

    pub fn request_snapshot(&mut self) {
        self.is_snapshot_wanted = true;
    }

    pub fn is_corrupt(&self) -> bool {
        self.state.is_corrupt
    }

    /// What a clean stop leaves on the disk, if the snapshot limit allows it.
    pub fn final_snapshot(&self) -> Option<State> {
        (!self.halted && self.state.position().index <= self.snapshot_limit)
            .then(|| self.state.clone())
    }

    fn readable(&self) -> Result<&MemoryState, Refusal> {
        if self.halted { Err(Refusal::StateUnreadable) } else { Ok(&self.state.memory) }
    }
}

impl Keys for Applier {
    fn scan(&self, table: Table, span: Span<'_>, visit: &mut Visitor<'_>) -> Result<(), Refusal> {
        self.readable()?.scan(table, span, visit)
    }

    fn range_tombstones(&self) -> &tidemark_kv::RangeTombstones {
        self.state.memory.range_tombstones()
    }

    fn value(&self, key: &[u8], meta: Meta) -> Result<Bytes, Refusal> {
        self.readable()?.value(key, meta)
    }
}

impl View for Applier {
    fn policy(&self) -> &tidemark_kv::auth::Policy {
        self.state.memory.policy()
    }

    fn applied(&self) -> Position {
        self.state.position()
    }

    fn history(&self) -> Option<&dyn tidemark_kv::History> {
        self.state.memory.history()
    }

    fn without_waiting<T>(&self, _: OnMiss, reads: impl FnOnce() -> T) -> Option<T> {
        let outcome = reads();
        (self.misses.replace(self.misses.get() >> 1) & 1 == 0).then_some(outcome)
    }
}

impl World {
    /// Schedules the next batch to apply and the next snapshot, if either is due.
    pub fn plan_state_work(&mut self, process: &mut Process) {
        let (machine, applier) = (process.machine, &mut process.applier);
        let (applied, stored) = (applier.applied().index, self.disks[machine].snapshot.position());
        if applier.halted {
            return;
        }
        if applier.through > applied && !std::mem::replace(&mut applier.applying, true) {
            self.schedule_with(machine, self.latency.apply, Work::State(StateWork::Apply));
        }
        let due =
            applier.is_snapshot_wanted || applied >= stored.index + self.plan.snapshot_entries;
        if due
            && applied > stored.index
            && applier.blocked_snapshot.is_none()
            && !applier.is_saving_snapshot
        {
            applier.blocked_snapshot = Some(applier.state.clone());
            applier.is_snapshot_wanted = false;
            if applied > applier.snapshot_limit {
                process.core.handle(Input::SnapshotBlocked);
            }
        }
        let snapshot_limit = applier.snapshot_limit;
        if let Some(state) =
            applier.blocked_snapshot.take_if(|state| state.position().index <= snapshot_limit)
        {
            applier.is_saving_snapshot = true;
            self.schedule_with(
                machine,
                self.latency.apply,
                Work::State(StateWork::SaveSnapshot(state)),
            );
        }
    }

    /// Carries out one step, and returns whether it has given the core an input.
    pub fn do_state_work(&mut self, process: &mut Process, work: StateWork) -> Checked<bool> {
        match work {
            StateWork::Apply => self.apply(process)?,
            StateWork::SaveSnapshot(state) => {
                process.applier.is_saving_snapshot = false;
                let (stored, index) =
                    (&mut self.disks[process.machine].snapshot, state.position().index);
                // An install may have overtaken it.
                if index > stored.position().index {
                    detail!("has saved a snapshot at {}", At(state.position()));
                    *stored = State { is_corrupt: process.applier.state.is_corrupt, ..state };
                    self.report(process, Input::SnapshotSaved(index));
                }
            }
            StateWork::Fetch(fetch) => self.ask_donor(process, fetch),
            StateWork::Fetched(donor, _) if !self.can_donate(donor, process.machine) => {
                self.report(process, Input::CheckpointFailed);
            }
            StateWork::Fetched(_, state) => {
                let evidence = process.applier.state.evidence_against(&state).into();
                process.core.handle(Input::CheckpointFetched(state.position().index, evidence));
                process.applier.has_fetched_diverged_state = state.has_diverged;
                process.applier.fetched = Some(state);
                return Ok(true);
            }
            StateWork::Install(state) => self.install(process, state),
            StateWork::Report => {
                self.take_report(process);
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn report(&mut self, process: &mut Process, report: Input<'static, Caller>) {
        process.applier.reports.push_back(report);
        self.schedule_with(process.machine, Latency::QUICK, Work::State(StateWork::Report));
    }

    fn take_report(&mut self, process: &mut Process) {
        let report = process.applier.reports.pop_front().expect("one event for each report");
        match report {
            Input::ApplyBlocked { is_corrupt: true, .. } => {
                self.coverage.hit(process.machine, CoverageMark::LogCorruptionFound);
            }
            Input::CheckpointInstalled { .. } => process.applier.fetching = false,
            Input::CheckpointFailed => {
                process.applier.fetching = false;
                self.coverage.hit(process.machine, CoverageMark::FetchFailed);
            }
            _ => {}
        }
        process.core.handle(report);
    }

    fn apply(&mut self, process: &mut Process) -> Checked {
        let (machine, applier) = (process.machine, &mut process.applier);
        applier.applying = false;
        let applied = applier.applied().index;
        if applier.halted || applier.through <= applied {
            return Ok(());
        }
        while applier.queue.pop_front_if(|entry| entry.index <= applied).is_some() {}
        let (mut batch, batch_max) = (Vec::<Entry>::new(), self.rng.u64(1..40));
        let follows =
            |entry: &mut Entry, count: u64| count < batch_max && entry.index == applied + count + 1;
        while let Some(entry) = applier.queue.pop_front_if(|it| follows(it, batch.len() as u64)) {
            batch.push(entry);
        }
        if batch.is_empty() {
            let through = applier.queue.front().map_or(applier.through, |first| first.index - 1);
            match process.log.reader().entries(
                applied + 1,
                through.min(applied + batch_max),
                1 << 20,
            ) {
                Ok(entries) => batch = entries,
                Err(error) => {
                    self.retry_apply(process, &error);
                    return Ok(());
                }
            }
            self.coverage.hit(machine, CoverageMark::Replayed);
        }
        for entry in batch {
            self.apply_entry(process, entry)?;
        }
        if self.plan.reads_the_past() && self.rng.u8(..16) == 0 {
            let floor = process.applier.applied().index.0.saturating_sub(self.rng.u64(..40));
            self.raise_floor(process, Index(floor));
        }
        detail!("has applied {}", At(process.applier.applied()));
        let policy = process.applier.policy().clone();
        self.report(process, Input::Applied(process.applier.state.memory.progress(), policy));
        Ok(())
    }

    fn raise_floor(&mut self, process: &mut Process, floor: Index) {
        detail!("gives up its history before {floor}");
        process.applier.state.memory.raise_floor(floor);
        self.calls.note_history_given_up(floor);
    }

    /// The log could not supply the next entry. The core is told if only a checkpoint can help.
    fn retry_apply(&mut self, process: &mut Process, error: &Error) {
        let blocked = match *error {
            Error::PrefixTruncated { base, .. } => {
                Some(Input::ApplyBlocked { need: base.index, is_corrupt: false })
            }
            Error::Damaged { through, .. } => {
                Some(Input::ApplyBlocked { need: through, is_corrupt: true })
            }
            _ => None,
        };
        let delay = if blocked.is_some() { 4 * TICK } else { TICK / 2 };
        if let Some(report) = blocked {
            self.report(process, report);
        }
        process.applier.applying = true;
        self.schedule(process.machine, delay, Work::State(StateWork::Apply));
    }

    fn apply_entry(&mut self, process: &mut Process, mut entry: Entry) -> Checked {
        let (machine, applier, position) =
            (process.machine, &mut process.applier, entry.position());
        let (record, before) = (self.history.record(position)?, applier.applied());
        let right = record.ever_committed && record.entry == entry && record.parent == before;
        require!(right, OneHistory, "n{machine} applied {} after {}", At(position), At(before));
        // Another receipt changes no key, so only the hash can tell.
        if entry.kind == Kind::Effects as u8 && std::mem::take(&mut applier.will_misapply) {
            note!("applies {} wrongly", At(position));
            let effects = tidemark_kv::Receipt::strip(entry.payload.clone());
            entry.payload = tidemark_kv::Receipt { id: 0, reply: None }.followed_by(&effects);
            applier.state.has_diverged = true;
        }
        let before = applier.state.memory.progress();
        applier.state.memory.apply(&[entry]).map_err(crash)?;
        if self.plan.keeps_landmarks {
            applier.state.landmarks.follow(before, applier.state.memory.progress());
        }
        if position.index.0.is_multiple_of(HASH_INTERVAL) {
            let progress = applier.state.memory.progress();
            self.report(process, Input::Hash(progress));
        }
        Ok(())
    }

    pub fn scrub_state(&mut self, process: &mut Process) {
        if process.applier.state.is_corrupt && !std::mem::replace(&mut process.applier.halted, true)
        {
            note!("finds corruption in its state");
            self.coverage.hit(process.machine, CoverageMark::StateCorruptionFound);
            self.report(process, Input::StateCorrupt);
        }
    }

    pub fn begin_fetch(
        &mut self,
        process: &mut Process,
        donor: (usize, DiskId),
        at_least: Index,
    ) -> Checked {
        let machine = process.machine;
        note!("asks n{} for its state, at {at_least} or later", donor.0);
        let idle = !std::mem::replace(&mut process.applier.fetching, true);
        require!(idle, NoCrash, "n{machine} began two fetches at once");
        let fetch = StateWork::Fetch(Fetch {
            donor,
            at_least,
            is_snapshot_requested: false,
            until: self.now() + DONOR_WAIT,
        });
        self.schedule_with(machine, self.latency.network, Work::State(fetch));
        Ok(())
    }

    /// Whether that disk in that machine is running, has a sound state, and can reach the receiver.
    fn can_donate(&self, (machine, disk): (usize, DiskId), receiver: usize) -> bool {
        let is_able =
            |it: &Process| it.core.replica().identity().disk == disk && !it.applier.is_corrupt();
        self.cluster().process(machine).is_some_and(is_able)
            && !self.network.is_cut(receiver, machine, self.now())
            && !self.network.is_cut(machine, receiver, self.now())
    }

    fn ask_donor(&mut self, process: &mut Process, fetch: Fetch) {
        let Fetch { donor, mut at_least, mut is_snapshot_requested, until } = fetch;
        let machine = process.machine;
        if !self.can_donate(donor, machine) || self.now() >= until {
            return self.report(process, Input::CheckpointFailed);
        }
        let serving = self.machines[donor.0].process.as_mut().expect("it can donate");
        // The donor takes a snapshot first, so it sends at least what it has applied by now.
        let applied = serving.applier.applied().index;
        if !is_snapshot_requested && applied >= at_least {
            at_least = applied;
            is_snapshot_requested = true;
            serving.applier.request_snapshot();
        }
        if is_snapshot_requested && self.disks[donor.0].snapshot.position().index >= at_least {
            let is_too_new = self.plan.has_upgrades
                && self.state_version(donor.0) > process.core.replica().newest_version();
            if is_too_new || !self.machines[machine].space.has_room_for_puts() {
                return self.report(process, Input::CheckpointFailed);
            }
            // The core hears of this at once, since a later report could outlast its fetch.
            process.core.handle(Input::CheckpointExpected(at_least));
            let fetched = StateWork::Fetched(donor, self.disks[donor.0].snapshot.clone());
            return self.schedule_with(machine, self.latency.fetch, Work::State(fetched));
        }
        let fetch = Fetch { donor, at_least, is_snapshot_requested, until };
        self.schedule(machine, TICK, Work::State(StateWork::Fetch(fetch)));
    }

    pub fn begin_install(&mut self, process: &mut Process) {
        let state = process.applier.fetched.take().expect("a checkpoint has been fetched");
        self.schedule_with(process.machine, Latency::QUICK, Work::State(StateWork::Install(state)));
    }

    pub fn discard_checkpoint(&mut self, process: &mut Process) {
        process.applier.fetched = None;
        process.applier.fetching = false;
        self.coverage.hit(process.machine, CoverageMark::FetchedTooOld);
    }

    fn install(&mut self, process: &mut Process, mut state: State) {
        let (machine, applier, offered) = (process.machine, &mut process.applier, state.position());
        let applied = applier.applied().index;
        if offered.index < applied || (offered.index == applied && !applier.halted) {
            return self.report(process, Input::CheckpointFailed);
        }
        note!("installs a checkpoint at {}", At(offered));
        let (progress, membership) = (state.memory.progress(), state.memory.membership());
        if state.has_diverged {
            self.disks[machine].mark_damaged();
        }
        state.memory.raise_floor(offered.index);
        self.calls.note_history_given_up(offered.index);
        self.disks[machine].snapshot = state.clone();
        applier.state = state;
        applier.halted = false;
        applier.blocked_snapshot = None;
        self.coverage.hit(machine, CoverageMark::Installed);
        let membership = membership.map(|it| it.payload);
        self.report(process, Input::CheckpointInstalled { position: offered, membership });
        let policy = process.applier.policy().clone();
        self.report(process, Input::Applied(progress, policy));
    }
}
