//! Plays the log's threads with events, and tells the checks what really is on the disk.

use std::collections::VecDeque;

use bytes::Bytes;
use tidemark_core::Input;
use tidemark_log::{Entry, Error, Index, Mode, Notice, Op, Position, Step, Ticket};
use tidemark_replica::Kind;

use crate::agenda::TICK;
use crate::coverage::CoverageMark;
use crate::faults::Stop;
use crate::host::process::{Process, Work};
use crate::latency::Latency;
use crate::trace::{At, detail, note};
use crate::violation::{Checked, broken, require};
use crate::world::World;

const STEPS: [Step; 4] = [Step::Write, Step::Sync, Step::Mark, Step::Background];

/// What an operation of the log makes true once it is done.
enum Submitted {
    Entries(Position),
    Identity(Bytes),
}

#[derive(Default)]
pub struct LogThreads {
    submitted: VecDeque<(Ticket, Submitted)>,
    /// The notices that are on their way to the core, in order.
    pub notices: VecDeque<Notice>,
    /// Which steps are on the agenda.
    pub stepping: [bool; STEPS.len()],
    /// Whether the relaxed mode's sync timer is on the agenda.
    pub is_sync_timer_set: bool,
}

impl World {
    fn note_entry(&mut self, process: &Process, entry: &Entry) -> Checked {
        let (machine, now) = (process.machine, self.now());
        let replica = process.core.replica();
        if replica.is_leader() && entry.kind == Kind::Empty as u8 {
            // A second leader of a term also makes a second first entry. Report the cause.
            let leader = (replica.identity().disk, self.machines[machine].incarnation);
            self.votes.note_leader(entry.term, leader)?;
        }
        let may_fork = process.restored_as_leader_of == Some(entry.term);
        self.history.note_entry_of((machine, may_fork), process.last, entry, now)?;
        if !self.may_fork_spread && self.history.has_second_side(machine) {
            // Its leader cannot know better. But no other log may have it, and no commit or election.
            require!(may_fork, OneHistory, "two logs differ at or before {}", At(entry.position()));
            self.machines[machine].fork.get_or_insert(entry.index);
        }
        Ok(())
    }

    /// Tells the checks of an operation, and submits it to the log.
    pub fn submit(&mut self, process: &mut Process, op: Op, expected: Ticket) -> Checked {
        let machine = process.machine;
        let (disk, mut outcome) = (process.core.replica().identity().disk, None);
        match &op {
            Op::Append(entries) => {
                for entry in entries {
                    self.note_entry(process, entry)?;
                    process.last = entry.position();
                    self.history.for_machine(machine, |it| it.note_appended(disk, process.last));
                    if entry.kind == Kind::Membership as u8 {
                        check_proposer(process, entry.position())?;
                        self.coverage.hit(machine, CoverageMark::MembershipAppended);
                    }
                }
                detail!("appends {} to {}", At(entries[0].position()), At(process.last));
                outcome = Some(Submitted::Entries(process.last));
            }
            Op::TruncateSuffix { from } => {
                note!("truncates its log from {from} on; it ended at {}", At(process.last));
                self.machines[machine].fork.take_if(|fork| *fork >= *from);
                self.history
                    .for_machine(machine, |it| it.note_withdrawn(disk, process.last, *from));
                process.last =
                    self.history.for_machine(machine, |it| it.ancestor(process.last, *from - 1));
                self.history.note_cut(machine, *from);
                self.coverage.hit(machine, CoverageMark::SuffixTruncated);
            }
            Op::Reset(base) => {
                note!("restarts its log after {}; it ended at {}", At(*base), At(process.last));
                self.history.note_cut(machine, Index(0));
                let committed = self.history.record(*base)?.ever_committed;
                require!(
                    committed,
                    OneHistory,
                    "n{machine} skipped to the uncommitted {}",
                    At(*base)
                );
                process.last = *base;
                outcome = Some(Submitted::Entries(*base));
                self.coverage.hit(machine, CoverageMark::Reset);
            }
            Op::Save(meta) => outcome = Some(Submitted::Identity(meta.host.clone())),
            _ => {}
        }
        match process.log.submit(op) {
            Ok(ticket) => {
                assert_eq!(ticket, expected, "only the core may submit to the log");
                process.log_threads.submitted.extend(outcome.map(|outcome| (ticket, outcome)));
            }
            Err(error) => {
                return broken!(NoCrash, "n{machine}'s log refused an operation: {error}");
            }
        }
        Ok(())
    }

    /// Schedules every step that the log wants and that is not on the agenda yet.
    pub fn plan_log_steps(&mut self, process: &mut Process) {
        let machine = process.machine;
        for step in STEPS {
            if process.log_threads.stepping[step as usize] || !process.log.wants(step) {
                continue;
            }
            let slowness = self.machines[machine].io.draw_log_delay(self.now(), &mut self.rng);
            let delay = slowness + self.latency.disk.draw(&mut self.rng);
            if step != Step::Sync || process.log.sync_is_due() {
                process.log_threads.stepping[step as usize] = true;
                // The ack mark is written by itself only once the log has been idle for a while.
                let waits = step == Step::Mark && !process.log.mark_is_due();
                let delay = if waits { delay + TICK / 2 } else { delay };
                self.schedule(machine, delay, Work::Log(step));
            } else if !std::mem::replace(&mut process.log_threads.is_sync_timer_set, true) {
                self.schedule(machine, delay + self.latency.unsynced_max, Work::SyncTimer);
            }
        }
    }

    pub fn step_log(&mut self, process: &mut Process, step: Step) -> Checked {
        let machine = process.machine;
        if !process.log.wants(step) {
            return Ok(());
        }
        for notice in process.log.step(step) {
            match &notice {
                Notice::Written { ticket } => self.note_done(process, *ticket, false),
                Notice::Synced { .. } => {}
                Notice::Durable { ticket } => self.note_done(process, *ticket, true),
                Notice::PrefixTruncated { base } => {
                    detail!("truncates its log through {}", At(*base));
                    self.coverage.hit(machine, CoverageMark::PrefixTruncated);
                }
                Notice::Failed(error) => {
                    note!("stops: {error}");
                    self.coverage.hit(machine, CoverageMark::LogFailed);
                    process.ended = Some(self.stop_after_failure(machine, error)?);
                    return Ok(());
                }
                other => unreachable!("a stepped log gave {other:?}"),
            }
            process.log_threads.notices.push_back(notice);
            self.schedule_with(machine, Latency::QUICK, Work::Notice);
        }
        Ok(())
    }

    /// Returns how a process ends when its log has failed. Only a fault of the disk may be the cause.
    pub fn stop_after_failure(&mut self, machine: usize, error: &Error) -> Checked<Stop> {
        let now = self.now();
        let disk = &mut self.disks[machine];
        if disk.files().is_halted() {
            return Ok(if self.rng.bool() { Stop::PowerLoss } else { Stop::Kill });
        }
        require!(
            disk.was_made_to_fail(),
            NoCrash,
            "n{machine}'s log failed on a sound disk: {error}"
        );
        if self.plan.mode == Mode::Relaxed {
            // A failed sync may have dropped what was acknowledged.
            disk.mark_damaged();
            self.history.note_possible_loss(machine, now);
        }
        Ok(Stop::Kill)
    }

    /// Tells the checks what is on the disk, whatever the replica believes.
    fn note_done(&mut self, process: &mut Process, through: Ticket, durable: bool) {
        let machine = process.machine;
        for (_, done) in
            process.log_threads.submitted.iter().take_while(|(ticket, _)| *ticket <= through)
        {
            match done {
                Submitted::Entries(last) => {
                    detail!("has {} {}", At(*last), if durable { "durable" } else { "written" });
                    let disk = process.core.replica().identity().disk;
                    if durable {
                        self.history.for_machine(machine, |it| it.note_durable(disk, *last));
                    } else {
                        self.history.for_machine(machine, |it| it.note_written(disk, *last));
                    }
                }
                Submitted::Identity(bytes) if durable => {
                    self.disks[machine].note_identity_saved(bytes.clone());
                }
                Submitted::Identity(_) => {}
            }
        }
        while process
            .log_threads
            .submitted
            .pop_front_if(|(ticket, _)| durable && *ticket <= through)
            .is_some()
        {}
    }

    pub fn read_log(
        &mut self,
        process: &mut Process,
        from: Index,
        through: Index,
        bytes_max: usize,
    ) {
        let bytes_max = self.rng.usize(1..8 << 10).min(bytes_max);
        let read = process.log.reader().bulk().entries(from, through, bytes_max);
        if let Err(Error::Damaged { through, .. }) = read {
            self.report_log_corruption(process, through);
        }
        let mark =
            if from == through { CoverageMark::OneEntryRead } else { CoverageMark::OldEntriesRead };
        self.coverage.hit(process.machine, mark);
        if from < through {
            process.core.handle(Input::LogReadThrottled(from));
        }
        let work = Work::Input(Input::LogRead { from, entries: read.unwrap_or_default() });
        self.schedule_with(process.machine, self.latency.read, work);
    }

    pub fn report_log_corruption(&mut self, process: &mut Process, through: Index) {
        self.coverage.hit(process.machine, CoverageMark::LogCorruptionFound);
        process.core.handle(Input::LogCorrupt(through));
    }

    /// Now and then makes a whole pass over a log or a state that may be corrupt.
    pub fn scrub(&mut self, process: &mut Process) {
        let machine = process.machine;
        let may_be_corrupt = self.disks[machine].log_may_be_corrupt();
        if !(may_be_corrupt || process.applier.is_corrupt()) || self.rng.u8(..24) != 0 {
            return;
        }
        self.scrub_state(process);
        let (reader, mut next, mut found) = (process.log.reader(), Some(Index(0)), false);
        while let Some(from) = next.filter(|_| may_be_corrupt) {
            next = match reader.scrub(from, 1 << 20) {
                Ok(next) => next,
                Err(Error::Damaged { through, .. }) => {
                    found = true;
                    self.report_log_corruption(process, through);
                    Some(through + 1)
                }
                Err(_) => return,
            };
        }
        self.disks[machine].note_scrubbed(found);
    }
}

/// A leader that appends a membership of its own must have committed an entry of its term.
fn check_proposer(process: &Process, membership: Position) -> Checked {
    let replica = process.core.replica();
    let is_proposer = replica.is_leader() && replica.term() == membership.term;
    require!(
        !is_proposer || replica.committed().term == membership.term,
        Majority,
        "n{} proposed the membership at {} before it had committed in its term",
        process.machine,
        At(membership)
    );
    Ok(())
}
