//! Starts and stops a simulated process. The core boots itself, on a machine's simulated storage.

use std::sync::Arc;

use bytes::Bytes;
use tidemark_core::{AutoCompaction, Core, Input, LogDirectory, Storage, Sweeping};
use tidemark_kv::Progress;
use tidemark_log::{Error, Found, Log, Loss, Mode, Position, Step, SteppedLog, Verdict};
use tidemark_replica::{BootError, Config, Start};

use crate::agenda::{TICK, Time, as_duration};
use crate::coverage::CoverageMark;
use crate::disks::log_config;
use crate::faults::Stop;
use crate::host::LISTEN_TICKS;
use crate::host::process::{Process, Work};
use crate::host::state::{Applier, State};
use crate::latency::Latency;
use crate::machine::{address_of, name_of, number_of};
use crate::operator::CommandLine;
use crate::plan::{Compactor, RETENTION_TICKS};
use crate::trace::{At, note};
use crate::violation::{Checked, Violation, broken};
use crate::world::{Event, World};

/// Why a boot did not succeed.
enum BootFailure {
    /// The disk failed, which a fault may explain.
    Disk(Error),
    /// The core found that the command line contradicts the disk.
    Refused(BootError),
    /// What the node starts from breaks a promise.
    Violation(Violation),
}

impl From<Error> for BootFailure {
    fn from(error: Error) -> Self {
        Self::Disk(error)
    }
}

impl From<BootError> for BootFailure {
    fn from(error: BootError) -> Self {
        Self::Refused(error)
    }
}

/// One machine's disk and state, as the core sees them while it boots.
struct MachineStorage<'a> {
    world: &'a mut World,
    machine: usize,
    /// Whether the last examination found no readable term and vote.
    has_lost_vote: bool,
}

impl LogDirectory for MachineStorage<'_> {
    fn examine(&mut self) -> Result<Found, Error> {
        let disk = Arc::new(self.world.disks[self.machine].files().clone());
        let found = Log::examine(disk, log_config(&self.world.plan));
        self.has_lost_vote = matches!(found, Err(Error::MetaLost { .. }));
        found
    }

    fn set_aside(&mut self) -> Result<(), Error> {
        let mark = if self.has_lost_vote { CoverageMark::MetaLost } else { CoverageMark::Wiped };
        self.world.coverage.hit(self.machine, mark);
        let disk = Arc::new(self.world.disks[self.machine].files().clone());
        Log::set_aside(disk, log_config(&self.world.plan))
    }
}

impl Storage for MachineStorage<'_> {
    type Log = SteppedLog;
    type Error = BootFailure;

    fn state(&mut self) -> Result<(Progress, Option<Bytes>), BootFailure> {
        let state = &self.world.disks[self.machine].snapshot.memory;
        Ok((state.progress(), state.membership().map(|membership| membership.payload)))
    }

    fn opening(&mut self) -> Option<tidemark_kv::Opening> {
        self.world.disks[self.machine].snapshot.memory.opening()
    }

    fn set_state_aside(&mut self) -> Result<(), BootFailure> {
        self.world.disks[self.machine].snapshot = State::default();
        Ok(())
    }

    fn skip_state_to(&mut self, _: Position, membership: Bytes) -> Result<(), BootFailure> {
        let World { history, disks, agenda, .. } = &mut *self.world;
        let state = &mut disks[self.machine].snapshot;
        let begun = history.note_recovery(state.position(), &membership, agenda.now());
        state.memory = begun.map_err(BootFailure::Violation)?;
        Ok(())
    }

    fn accept(&mut self, found: Found, start: &Start) -> Result<SteppedLog, BootFailure> {
        self.world.accept_log(self.machine, found, start)
    }
}

impl World {
    pub fn boot_after(&mut self, machine: usize, delay: Time) {
        self.machines[machine].boot_at = Some(self.now() + delay);
        self.agenda.after(delay, Event::Boot(machine));
    }

    pub fn boot(&mut self, machine: usize) -> Checked {
        self.machines[machine].boot_at = None;
        let now = self.now();
        if self.disks.apply_pending(machine, now, &self.plan, &mut self.rng) {
            self.history.note_possible_loss(machine, now);
        }
        if self.plan.has_upgrades && self.needs_new_program(machine) {
            self.heed_refusal(machine)?;
        }
        self.machines[machine].incarnation += 1;
        self.set_uptime(machine);
        self.disks[machine].begin_boot();
        match self.open(machine)? {
            Ok(process) => self.machines[machine].process = Some(Box::new(process)),
            Err(error) => {
                note!("fails to start: {error}");
                self.coverage.hit(machine, CoverageMark::BootFailed);
                let how = self.stop_after_failure(machine, &error)?;
                return self.stop_and_restart(machine, how);
            }
        }
        self.coverage.hit(machine, CoverageMark::Booted);
        self.schedule(machine, 0, Work::Poll);
        self.schedule(machine, TICK, Work::Tick);
        for peer in (0..self.machines.len()).filter(|peer| *peer != machine) {
            self.schedule_with(machine, self.latency.network, Work::Link(peer));
            self.schedule_with(peer, self.latency.network, Work::Link(machine));
        }
        Ok(())
    }

    /// Tells the machine's disk what time it is, which the log notes in the runtime directory.
    pub fn set_uptime(&self, machine: usize) {
        self.disks[machine].files().set_uptime(crate::agenda::as_duration(self.now()));
    }

    /// The outer result is a broken promise, and the inner one a disk that failed.
    fn open(&mut self, machine: usize) -> Checked<Result<Process, Error>> {
        let mut config = self.replica_config(machine);
        let is_misconfigured = std::mem::take(&mut self.machines[machine].will_be_misconfigured);
        if is_misconfigured {
            config.mode = if config.mode == Mode::Strict { Mode::Relaxed } else { Mode::Strict };
        }
        let limits = self.plan.limits;
        let mut storage = MachineStorage { world: self, machine, has_lost_vote: false };
        match Core::boot(&mut storage, config, limits) {
            Ok((mut core, log)) => {
                if self.plan.compactor == Some(Compactor::BackgroundTask) {
                    core.add_background_task(AutoCompaction::new(RETENTION_TICKS));
                }
                if self.plan.has_range_tombstones() {
                    core.add_background_task(Sweeping::at_pace(1, 2));
                }
                core.set_leader_priority(self.machines[machine].leader_priority);
                if self.plan.has_leases {
                    core.expire_leases(as_duration(TICK));
                }
                let applier = Applier::new(self.disks[machine].snapshot.clone());
                let mut process = Process::new(machine, core, log, applier);
                process.is_misconfigured = is_misconfigured;
                if let Some(commit) = self.machines[machine].recorded_commit {
                    process.core.handle(Input::RecordedCommit(commit));
                }
                self.look_at_archive(&mut process, false);
                Ok(Ok(process))
            }
            Err(BootFailure::Disk(error)) => Ok(Err(error)),
            Err(BootFailure::Refused(why)) => {
                broken!(NoCrash, "n{machine} refused to start: {why}")
            }
            Err(BootFailure::Violation(violation)) => Err(violation),
        }
    }

    /// Opens the log, and tells the checks what the node starts from.
    fn accept_log(
        &mut self,
        machine: usize,
        found: Found,
        start: &Start,
    ) -> Result<SteppedLog, BootFailure> {
        self.note_found(machine, &found, start);
        let (meta, terms, disk) = (start.meta(), found.terms.clone(), start.identity.disk);
        let log = start.prepare(found).accept_stepped(meta.clone())?;
        self.machines[machine].fork.take_if(|fork| *fork > terms.last().index);
        self.history.note_cut(machine, terms.last().index + 1);
        self.history.for_machine(machine, |it| it.note_durable(disk, terms.last()));
        self.disks[machine].finish_boot(&start.identity, &meta, terms.last());
        if self.disks[machine].is_rolled_back() {
            self.votes.forget(disk);
        } else {
            self.votes.check_boot((machine, disk), &meta).map_err(BootFailure::Violation)?;
            for term in self.votes.annul_terms(disk, meta.term) {
                self.history.annul(term);
            }
        }
        Ok(log)
    }

    fn note_found(&mut self, machine: usize, found: &Found, start: &Start) {
        let (terms, applied) = (&found.terms, self.disks[machine].snapshot.position());
        note!(
            "starts as {} in term {}, with its log from {} to {} and its state at {}{}",
            start.identity.disk,
            found.meta.term,
            At(terms.base()),
            At(terms.last()),
            At(applied),
            start
                .identity
                .doubt
                .ack_mark()
                .map_or(String::new(), |it| format!(", in doubt up to {}", At(it)))
        );
        let mut marks = Vec::new();
        match &found.verdict {
            Verdict::Clean => {}
            Verdict::Torn { .. } => marks.push(CoverageMark::Torn),
            Verdict::PossiblyLost { reason, exact_mark, .. } => {
                marks.push(CoverageMark::Doubt);
                let again = self.disks[machine]
                    .saved_identity()
                    .is_some_and(|it| it.doubt.ack_mark().is_some());
                marks.extend(again.then_some(CoverageMark::DoubtAgain));
                let unmarked = exact_mark.is_none() && *reason != Loss::CacheLost;
                marks.extend(unmarked.then_some(CoverageMark::DoubtWithoutMark));
            }
        }
        marks.extend(found.copied.map(|_| CoverageMark::CopyFound));
        marks.extend((applied.index > terms.last().index).then_some(CoverageMark::StateAhead));
        for mark in marks {
            self.coverage.hit(machine, mark);
        }
    }

    fn replica_config(&mut self, machine: usize) -> Config {
        let own = &self.machines[machine];
        let seat = number_of(&own.name);
        let (plan, CommandLine { listed, join }) = (&self.plan, self.operator.command_line(seat));
        let listed = (0..plan.machines()).filter(|it| listed.has(*it));
        let address = |it| if it == seat { own.address.clone() } else { address_of(it) };
        Config {
            joined: None,
            name: own.name.clone(),
            initial_cluster: listed.map(|it| (name_of(it), address(it))).collect(),
            host: own.host,
            record: own.record.clone(),
            client_address: String::new(),
            mode: plan.mode,
            join,
            has_data_set_aside: false,
            listen_ticks: LISTEN_TICKS,
            newest_version: own.program,
            silence_max: as_duration(crate::faults::STANDSTILL),
            window: plan.window,
            retain_bytes: plan.retain_bytes,
            pin_bytes_max: plan.pin_bytes_max,
            recent_bytes_max: plan.recent_bytes_max,
            uncommitted_extra_bytes: plan.uncommitted_extra_bytes,
            backlog_bytes_max: plan.backlog_bytes_max,
            lag_entries_max: plan.lag_entries_max,
            seed: self.rng.u64(..),
            spare_secret: tidemark_replica::Secret([machine as u8; 16]),
        }
    }

    /// Stops a process that has ended by itself. Its supervisor soon starts another.
    pub fn stop_and_restart(&mut self, machine: usize, how: Stop) -> Checked {
        self.stop(machine, how)?;
        let delay = self.rng.u64(1..if how == Stop::Clean { TICK } else { 8 * TICK });
        self.boot_after(machine, delay);
        Ok(())
    }

    /// The machine need not be running: it can lose power all the same.
    pub fn stop(&mut self, machine: usize, mut how: Stop) -> Checked {
        let mut process = self.machines[machine].process.take();
        self.set_uptime(machine);
        if let Some(process) = process.as_ref().filter(|_| how != Stop::PowerLoss) {
            process.log.note_running();
        }
        if let Some(process) = process.as_mut().filter(|_| how == Stop::PowerLoss)
            && process.log.sync_is_due()
        {
            // The power fails in the middle of that sync, with the ack mark's block written as well.
            self.disks[machine].files().halt_after(1);
            process.log.step(Step::Sync);
        }
        let progress = process.as_ref().map(|it| it.core.replica().progress());
        let has_unsynced = progress.is_some_and(|it| it.written > it.durable);
        if let Some(process) = process.filter(|_| how == Stop::Clean) {
            let Process { core, log, mut applier, last, .. } = *process;
            // As in the server, the log closes first, so that the last snapshot can cover all of it.
            let closed = log.close();
            if closed.is_ok() {
                applier.raise_snapshot_limit(last.index);
            }
            if let Some(state) = applier.final_snapshot() {
                self.disks[machine].snapshot = state;
            }
            match closed {
                Ok(()) => self.history.for_machine(machine, |it| {
                    it.note_durable(core.replica().identity().disk, last);
                }),
                Err(error) => how = self.stop_after_failure(machine, &error)?,
            }
        }
        note!("n{machine} is down: {how:?}");
        let now = self.now();
        if how == Stop::PowerLoss {
            let may_lose_acknowledged = has_unsynced && self.plan.mode == Mode::Relaxed;
            let worst_of = may_lose_acknowledged.then_some(self.plan.power_losses_tried);
            self.disks[machine].lose_power(worst_of, &mut self.rng);
        }
        let it = &mut self.machines[machine];
        it.incarnation += 1;
        it.paused_until = 0;
        if how == Stop::PowerLoss {
            it.was_vouched_for = false;
            self.history.note_possible_loss(machine, now);
            self.coverage.hit(machine, CoverageMark::PowerLost);
            return Ok(());
        }
        self.disks[machine].files().crash();
        if how == Stop::Kill {
            self.coverage.hit(machine, CoverageMark::Killed);
        }
        // Its kernel closes its connections.
        for peer in 0..self.machines.len() {
            self.schedule_with(peer, Latency::QUICK, Work::Link(machine));
            if !self.network.is_cut(machine, peer, now) {
                // A connection ends after its last message.
                self.schedule(peer, self.latency.network.usual_max, Work::InboundClosed(machine));
            }
        }
        Ok(())
    }
}
