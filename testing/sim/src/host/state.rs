//! The state: the ledger's `MemoryState`, with the server's apply thread, flushes and transfers.
//!
//! As on RocksDB, a crash leaves the state as it was last flushed, a flush waits at the gate until
//! the log under it is settled, and installing a checkpoint has one commit point.

use std::collections::VecDeque;

use bytes::Bytes;
use tidemark_core::Input;
use tidemark_kv::{Keys, MemoryState, Meta, Progress, Refusal, Span, View, Visitor};
use tidemark_log::{Entry, Error, Index, Position};
use tidemark_replica::{DiskId, Kind};

use crate::agenda::{TICK, Time};
use crate::coverage::CoverageMark;
use crate::host::process::{Process, Work};
use crate::latency::Latency;
use crate::trace::{At, detail, note};
use crate::violation::{Checked, crash, require};
use crate::world::World;

/// The server compares hashes every 4,096 entries, which no run would reach.
const HASH_INTERVAL: u64 = 8;
/// How long a donor may take to have flushed the index that is asked for.
const DONOR_WAIT: Time = 40 * TICK;

#[derive(Clone, Debug, Default)]
pub struct State {
    pub memory: MemoryState,
    /// It once applied something other than the log's entry, so its running hash is wrong.
    pub has_diverged: bool,
    /// A file of it fails its checksum.
    pub is_corrupt: bool,
}

impl State {
    pub fn position(&self) -> Position {
        self.memory.progress().position
    }
}

/// A request for a checkpoint, which only that disk in that machine may answer.
#[derive(Clone, Copy)]
pub struct Fetch {
    donor: (usize, DiskId),
    at_least: Index,
    flushing: bool,
    until: Time,
}

pub enum Chore {
    Apply,
    Flushed(State),
    Fetch(Fetch),
    Fetched(State),
    Install(State),
    /// The oldest of the reports arrives.
    Report,
}

enum Report {
    Applied(Progress),
    Hash(Progress),
    Flushed(Index),
    Blocked { need: Index, rot: bool },
    Installed(Position, Option<Bytes>),
    FetchFailed,
    Damaged,
}

#[derive(Default)]
#[expect(clippy::struct_excessive_bools, reason = "one for each thread that the server has")]
pub struct Applier {
    pub state: State,
    /// Rot has been found. Nothing is read or applied until the state is replaced.
    halted: bool,
    /// The next entry will be applied wrongly.
    pub will_misapply: bool,
    through: Index,
    queue: VecDeque<Entry>,
    applying: bool,
    gate: Index,
    flush_wanted: bool,
    /// A flush that waits at the gate, and whether one is past it.
    gated: Option<State>,
    flushing: bool,
    fetching: bool,
    /// A checkpoint that has arrived, until the core says whether to install it.
    fetched: Option<State>,
    reports: VecDeque<Report>,
}

impl Applier {
    pub fn new(state: State) -> Self {
        Self { state, ..Self::default() }
    }

    pub fn enqueue(&mut self, through: Index, entries: Vec<Entry>) {
        self.through = self.through.max(through);
        self.queue.extend(entries);
    }

    pub fn open_gate(&mut self, through: Index) {
        self.gate = self.gate.max(through);
    }

    pub fn want_flush(&mut self) {
        self.flush_wanted = true;
    }

    pub fn is_corrupt(&self) -> bool {
        self.state.is_corrupt
    }

    /// What a clean stop leaves on the disk, if the gate lets it.
    pub fn last_flush(&self) -> Option<State> {
        (!self.halted && self.state.position().index <= self.gate).then(|| self.state.clone())
    }

    fn readable(&self) -> Result<&MemoryState, Refusal> {
        if self.halted { Err(Refusal::StateUnreadable) } else { Ok(&self.state.memory) }
    }
}

impl Keys for Applier {
    fn scan(&self, span: Span<'_>, visit: &mut Visitor<'_>) -> Result<(), Refusal> {
        self.readable()?.scan(span, visit)
    }

    fn value(&self, key: &[u8], meta: Meta) -> Result<Bytes, Refusal> {
        self.readable()?.value(key, meta)
    }
}

impl View for Applier {
    fn applied(&self) -> Position {
        self.state.position()
    }
}

impl World {
    /// Sets going whatever the state has to do.
    pub fn plan_chores(&mut self, process: &mut Process) {
        let (machine, applier) = (process.machine, &mut process.applier);
        let (applied, stored) = (applier.applied().index, self.disks[machine].snapshot.position());
        if applier.halted {
            return;
        }
        if applier.through > applied && !std::mem::replace(&mut applier.applying, true) {
            self.schedule_with(machine, self.latency.apply, Work::State(Chore::Apply));
        }
        let due = applier.flush_wanted || applied >= stored.index + self.plan.snapshot_entries;
        if due && applied > stored.index && applier.gated.is_none() && !applier.flushing {
            (applier.gated, applier.flush_wanted) = (Some(applier.state.clone()), false);
            if applied > applier.gate {
                process.core.handle(Input::SnapshotBlocked);
            }
        }
        let gate = applier.gate;
        if let Some(state) = applier.gated.take_if(|state| state.position().index <= gate) {
            applier.flushing = true;
            self.schedule_with(machine, self.latency.apply, Work::State(Chore::Flushed(state)));
        }
    }

    /// Returns whether the replica has been told something.
    pub fn do_chore(&mut self, process: &mut Process, chore: Chore) -> Checked<bool> {
        match chore {
            Chore::Apply => self.apply(process)?,
            Chore::Flushed(state) => {
                process.applier.flushing = false;
                let (stored, index) =
                    (&mut self.disks[process.machine].snapshot, state.position().index);
                // An install may have overtaken it.
                if index > stored.position().index {
                    detail!("has flushed its state at {}", At(state.position()));
                    *stored = State { is_corrupt: process.applier.state.is_corrupt, ..state };
                    self.report(process, Report::Flushed(index));
                }
            }
            Chore::Fetch(fetch) => self.ask_donor(process, fetch),
            Chore::Fetched(state) => {
                process.core.handle(Input::CheckpointFetched(state.position().index));
                process.applier.fetched = Some(state);
                return Ok(true);
            }
            Chore::Install(state) => self.install(process, state),
            Chore::Report => {
                self.take_report(process);
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn report(&mut self, process: &mut Process, report: Report) {
        process.applier.reports.push_back(report);
        self.schedule_with(process.machine, Latency::QUICK, Work::State(Chore::Report));
    }

    fn take_report(&mut self, process: &mut Process) {
        let report = process.applier.reports.pop_front().expect("one event for each report");
        let core = &mut process.core;
        match report {
            Report::Applied(it) => core.handle(Input::Applied(it)),
            Report::Hash(it) => core.handle(Input::Hash(it)),
            Report::Flushed(index) => core.handle(Input::SnapshotSaved(index)),
            Report::Blocked { need, rot } => {
                core.handle(Input::ApplyBlocked { need, is_corrupt: rot });
                if rot {
                    self.coverage.hit(process.machine, CoverageMark::LogCorruptionFound);
                }
            }
            Report::Installed(position, membership) => {
                core.handle(Input::CheckpointInstalled { position, membership });
                process.applier.fetching = false;
            }
            Report::FetchFailed => {
                core.handle(Input::CheckpointFailed);
                process.applier.fetching = false;
                self.coverage.hit(process.machine, CoverageMark::FetchFailed);
            }
            Report::Damaged => core.handle(Input::StateCorrupt),
        }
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
        detail!("has applied {}", At(process.applier.applied()));
        self.report(process, Report::Applied(process.applier.state.memory.progress()));
        Ok(())
    }

    fn retry_apply(&mut self, process: &mut Process, error: &Error) {
        let blocked = match *error {
            Error::PrefixTruncated { base, .. } => {
                Some(Report::Blocked { need: base.index, rot: false })
            }
            Error::Damaged { through, .. } => Some(Report::Blocked { need: through, rot: true }),
            _ => None,
        };
        let delay = if blocked.is_some() { 4 * TICK } else { TICK / 2 };
        if let Some(report) = blocked {
            self.report(process, report);
        }
        process.applier.applying = true;
        self.schedule(process.machine, delay, Work::State(Chore::Apply));
    }

    fn apply_entry(&mut self, process: &mut Process, mut entry: Entry) -> Checked {
        let (machine, applier, position) =
            (process.machine, &mut process.applier, entry.position());
        let (record, before) = (self.history.record(position)?, applier.applied());
        let right = record.ever_committed && record.entry == entry && record.parent == before;
        require!(right, OneHistory, "n{machine} applied {} after {}", At(position), At(before));
        // The first key's length in two bytes leaves the keys right, so that only the hash can tell.
        if entry.kind == Kind::Effects as u8 && std::mem::take(&mut applier.will_misapply) {
            note!("applies {} wrongly", At(position));
            let [tag, key_len, rest @ ..] = &entry.payload[..] else {
                unreachable!("it has a key")
            };
            entry.payload = [&[*tag, key_len | 0x80, 0], rest].concat().into();
            applier.state.has_diverged = true;
        }
        applier.state.memory.apply(&[entry]).map_err(crash)?;
        if position.index.0.is_multiple_of(HASH_INTERVAL) {
            let progress = applier.state.memory.progress();
            self.report(process, Report::Hash(progress));
        }
        Ok(())
    }

    pub fn scrub_state(&mut self, process: &mut Process) {
        if process.applier.state.is_corrupt && !std::mem::replace(&mut process.applier.halted, true)
        {
            note!("finds rot in its state");
            self.coverage.hit(process.machine, CoverageMark::StateCorruptionFound);
            self.report(process, Report::Damaged);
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
        let fetch = Chore::Fetch(Fetch {
            donor,
            at_least,
            flushing: false,
            until: self.now() + DONOR_WAIT,
        });
        self.schedule_with(machine, self.latency.network, Work::State(fetch));
        Ok(())
    }

    fn ask_donor(&mut self, process: &mut Process, fetch: Fetch) {
        let Fetch { donor, mut at_least, mut flushing, until } = fetch;
        let machine = process.machine;
        let reachable = !self.network.is_cut(machine, donor.0, self.now())
            && !self.network.is_cut(donor.0, machine, self.now());
        let in_time = self.now() < until;
        let giver = &mut self.machines[donor.0];
        let serving = giver
            .process
            .as_mut()
            .filter(|it| it.core.replica().identity().disk == donor.1 && !it.applier.is_corrupt());
        let Some(serving) = serving.filter(|_| reachable && in_time) else {
            return self.report(process, Report::FetchFailed);
        };
        // It flushes first, so what it gives is at least what it has applied now.
        let applied = serving.applier.applied().index;
        if !flushing && applied >= at_least {
            (at_least, flushing) = (applied, true);
            serving.applier.want_flush();
        }
        if flushing && self.disks[donor.0].snapshot.position().index >= at_least {
            let fetched = Chore::Fetched(self.disks[donor.0].snapshot.clone());
            return self.schedule_with(machine, self.latency.fetch, Work::State(fetched));
        }
        let fetch = Fetch { donor, at_least, flushing, until };
        self.schedule(machine, TICK, Work::State(Chore::Fetch(fetch)));
    }

    pub fn begin_install(&mut self, process: &mut Process) {
        let state = process.applier.fetched.take().expect("a checkpoint has been fetched");
        self.schedule_with(process.machine, Latency::QUICK, Work::State(Chore::Install(state)));
    }

    pub fn discard_checkpoint(&mut self, process: &mut Process) {
        process.applier.fetched = None;
        process.applier.fetching = false;
        self.coverage.hit(process.machine, CoverageMark::FetchedTooOld);
    }

    fn install(&mut self, process: &mut Process, state: State) {
        let (machine, applier, offered) = (process.machine, &mut process.applier, state.position());
        let applied = applier.applied().index;
        if offered.index < applied || (offered.index == applied && !applier.halted) {
            return self.report(process, Report::FetchFailed);
        }
        note!("installs a checkpoint at {}", At(offered));
        let (progress, membership) = (state.memory.progress(), state.memory.membership());
        if state.has_diverged {
            self.disks[machine].mark_damaged();
        }
        self.disks[machine].snapshot = state.clone();
        (applier.state, applier.halted, applier.gated) = (state, false, None);
        self.coverage.hit(machine, CoverageMark::Installed);
        self.report(process, Report::Installed(offered, membership.map(|it| it.payload)));
        self.report(process, Report::Applied(progress));
    }
}
