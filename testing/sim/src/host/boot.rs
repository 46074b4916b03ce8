//! Starting and stopping a process, as the server does it.

use std::sync::Arc;

use tidemark_core::Core;
use tidemark_log::{Error, Found, Log, Loss, Step, Verdict};
use tidemark_mutant::Mutant;
use tidemark_replica::{Boot, Config, Replica, Start, StateFound, boot};

use crate::agenda::{Latency, TICK, Time};
use crate::coverage::CoverageMark;
use crate::faults::Stop;
use crate::host::process::{Process, Work};
use crate::host::state::{Applier, State};
use crate::machine::{CommandLine, log_config, name_of};
use crate::trace::{At, note};
use crate::violation::{Checked, broken};
use crate::world::{Event, World};

/// Several rounds of reports, as in the server.
const LISTEN_TICKS: u64 = 12;

impl World {
    pub fn boot_after(&mut self, machine: usize, delay: Time) {
        self.machines[machine].boot_at = Some(self.now() + delay);
        self.agenda.after(delay, Event::Boot(machine));
    }

    pub fn boot(&mut self, machine: usize) -> Checked {
        self.machines[machine].boot_at = None;
        self.suffer_harms(machine);
        let it = &mut self.machines[machine];
        it.incarnation += 1;
        if let Some(changes) = it.boot_trap.take() {
            it.disk.halt_after(changes);
        }
        match self.open(machine)? {
            Ok(process) => self.machines[machine].process = Some(Box::new(process)),
            Err(error) => {
                note!("fails to start: {error}");
                self.see(machine, CoverageMark::BootFailed);
                let how = self.stop_after_failure(machine, &error)?;
                return self.stop_and_restart(machine, how);
            }
        }
        self.see(machine, CoverageMark::Booted);
        self.schedule(machine, 0, Work::Poll);
        self.schedule(machine, TICK, Work::Tick);
        for peer in (0..self.machines.len()).filter(|peer| *peer != machine) {
            self.schedule_with(machine, self.latency.network, Work::Link(peer));
            self.schedule_with(peer, self.latency.network, Work::Link(machine));
        }
        Ok(())
    }

    /// The outer result is a broken promise, and the inner one a disk that failed.
    fn open(&mut self, machine: usize) -> Checked<Result<Process, Error>> {
        let config = self.replica_config(machine);
        let (found, start) = loop {
            let found = match self.examine(machine) {
                Ok(found) => found,
                Err(error) => return Ok(Err(error)),
            };
            let stored = &self.machines[machine].stored;
            let membership = stored.memory.membership().map(|it| it.payload);
            match boot(&config, &found, StateFound { applied: stored.position(), membership }) {
                Ok(Boot::Start(start)) => break (found, *start),
                Ok(Boot::DiscardState) => self.machines[machine].stored = State::default(),
                Ok(Boot::Wipe) => {
                    drop(found);
                    self.see(machine, CoverageMark::Wiped);
                    self.machines[machine].stored = State::default();
                    if let Err(error) = self.set_aside(machine) {
                        return Ok(Err(error));
                    }
                }
                Err(error) => return broken!(NoCrash, "n{machine} refused to start: {error}"),
            }
        };
        self.note_found(machine, &found, &start);
        let (meta, terms, disk) = (start.meta(), found.terms.clone(), start.identity.disk);
        let log = match found.accept_stepped(meta.clone()) {
            Ok(log) => log,
            Err(error) => return Ok(Err(error)),
        };
        self.history.note_held(disk, terms.last(), true);
        let it = &mut self.machines[machine];
        (it.has_runtime, it.saved) = (true, meta.host.clone());
        it.rollback.take_if(|rollback| rollback.disk != disk);
        if let Some(rollback) = &mut it.rollback {
            rollback.note_boot(&start.identity, &meta, terms.last());
        } else {
            self.votes.check_boot((machine, disk), &meta)?;
            for term in self.votes.annul_terms(disk, meta.term) {
                self.history.annul(term);
            }
        }

        let (seed, stored) = (config.seed, it.stored.clone());
        let mut replica = Replica::new(config, start, terms);
        replica.handle_applied(stored.position().index, stored.memory.progress().hash);
        let mutant = match self.plan.mutant {
            Some(Mutant::EvaluateBeforeFirstEntry) => Some(tidemark_core::Rule::ApplyFirstEntry),
            Some(Mutant::KeepOverlayAcrossTerms) => Some(tidemark_core::Rule::OverlayDiesWithTerm),
            Some(Mutant::IgnoreEntryTerm) => Some(tidemark_core::Rule::MatchTerm),
            Some(Mutant::AnswerFromUncommitted) => Some(tidemark_core::Rule::SawCommitted),
            Some(Mutant::SkipLeadershipCheck) => Some(tidemark_core::Rule::ConfirmLeadership),
            _ => None,
        };
        let core = Core::new(replica, self.plan.limits, seed, mutant);
        Ok(Ok(Process::new(machine, core, log, Applier::new(stored))))
    }

    fn examine(&mut self, machine: usize) -> Result<Found, Error> {
        let (disk, config) = (self.machines[machine].disk.clone(), log_config(&self.plan));
        let examine = || Log::examine(Arc::new(disk.clone()), config.clone());
        match examine() {
            Err(Error::MetaLost { .. }) => {
                self.see(machine, CoverageMark::MetaLost);
                self.set_aside(machine)?;
                examine()
            }
            found => found,
        }
    }

    fn set_aside(&self, machine: usize) -> Result<(), Error> {
        Log::set_aside(Arc::new(self.machines[machine].disk.clone()), log_config(&self.plan))
    }

    fn note_found(&mut self, machine: usize, found: &Found, start: &Start) {
        let (terms, applied) = (&found.terms, self.machines[machine].stored.position());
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
        let mut sights = Vec::new();
        match &found.verdict {
            Verdict::Clean => {}
            Verdict::Torn { .. } => sights.push(CoverageMark::Torn),
            Verdict::PossiblyLost { reason, exact_mark, .. } => {
                sights.push(CoverageMark::Doubt);
                let again = self.machines[machine]
                    .saved_identity()
                    .is_some_and(|it| it.doubt.ack_mark().is_some());
                sights.extend(again.then_some(CoverageMark::DoubtAgain));
                let unmarked = exact_mark.is_none() && *reason != Loss::CacheLost;
                sights.extend(unmarked.then_some(CoverageMark::DoubtWithoutMark));
            }
        }
        sights.extend(found.intent.map(|_| CoverageMark::Intent));
        sights.extend(found.copied.map(|_| CoverageMark::CopyFound));
        sights.extend((applied.index > terms.last().index).then_some(CoverageMark::StateAhead));
        for sight in sights {
            self.see(machine, sight);
        }
    }

    fn replica_config(&mut self, machine: usize) -> Config {
        let (plan, CommandLine { listed, join }) =
            (&self.plan, self.machines[machine].command_line);
        let listed = (0..plan.machines()).filter(|it| listed.has(*it));
        Config {
            name: name_of(machine),
            initial_cluster: listed.map(|it| (name_of(it), address_of(it))).collect(),
            client_address: String::new(),
            tier: plan.tier,
            join,
            listen_ticks: LISTEN_TICKS,
            window: plan.window,
            retain_bytes: plan.retain_bytes,
            pin_bytes_max: plan.pin_bytes_max,
            recent_bytes_max: plan.recent_bytes_max,
            backlog_bytes_max: plan.backlog_bytes_max,
            lag_entries_max: plan.lag_entries_max,
            seed: self.rng.u64(..),
        }
    }

    /// For a process that ends by itself: its supervisor starts another.
    pub fn stop_and_restart(&mut self, machine: usize, how: Stop) -> Checked {
        self.stop(machine, how)?;
        let delay = self.rng.u64(1..if how == Stop::Clean { TICK } else { 8 * TICK });
        self.boot_after(machine, delay);
        Ok(())
    }

    /// The machine need not be running: it can lose power all the same.
    pub fn stop(&mut self, machine: usize, mut how: Stop) -> Checked {
        let mut process = self.machines[machine].process.take();
        if let Some(process) = process.as_mut().filter(|_| how == Stop::PowerLoss)
            && process.log.sync_is_due()
        {
            // The power fails in the middle of that flush, with the mark's block written as well.
            self.machines[machine].disk.halt_after(1);
            process.log.step(Step::Sync);
        }
        let progress = process.as_ref().map(|it| it.core.replica().progress());
        let unflushed = progress.is_some_and(|it| it.written > it.durable);
        if let Some(process) = process.filter(|_| how == Stop::Clean) {
            let Process { core, log, applier, last, .. } = *process;
            if let Some(state) = applier.last_flush() {
                self.machines[machine].stored = state;
            }
            match log.close() {
                Ok(()) => self.history.note_held(core.replica().identity().disk, last, true),
                Err(error) => how = self.stop_after_failure(machine, &error)?,
            }
        }
        note!("n{machine} is down: {how:?}");
        let now = self.now();
        if how == Stop::PowerLoss {
            self.lose_power(machine, unflushed);
        }
        let it = &mut self.machines[machine];
        (it.incarnation, it.paused_until) = (it.incarnation + 1, 0);
        if how == Stop::PowerLoss {
            it.has_runtime = false;
            self.history.note_possible_loss(machine, now);
            self.see(machine, CoverageMark::PowerLost);
            return Ok(());
        }
        it.disk.crash();
        if how == Stop::Kill {
            self.see(machine, CoverageMark::Killed);
        }
        // Its kernel closes its connections.
        for peer in 0..self.machines.len() {
            self.schedule_with(peer, Latency::QUICK, Work::Link(machine));
        }
        Ok(())
    }
}

pub fn address_of(machine: usize) -> String {
    format!("n{machine}:2380")
}
