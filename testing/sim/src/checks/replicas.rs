//! Looks at a replica after each poll, and passes what has changed to the other checkers.

use tidemark_core::{Output, PeerMessage};
use tidemark_log::{Mode, Position, Term};
use tidemark_replica::{Halt, Identity, Losses, Member, Membership, Pledge, Rejoin, Replica};

use super::calls::CallChecker;
use super::history::History;
use super::votes::VoteChecker;
use crate::agenda::{TICK, Time};
use crate::cluster::Cluster;
use crate::coverage::{Coverage, CoverageMark};
use crate::disks::Disks;
use crate::host::process::Process;
use crate::machine::{Machine, number_of};
use crate::trace::{At, detail, note};
use crate::violation::{Checked, require};

/// A machine that has lost less than a second must not count as rebooted.
const LOST_TIME_MIN: Time = 40 * TICK;

/// The parts of a replica whose changes the checks follow.
#[derive(Clone, PartialEq, Eq)]
pub struct ReplicaSummary {
    committed: Position,
    membership: Position,
    leads: Option<Term>,
    ack_mark: Option<Position>,
    losses: Losses,
    halt: Option<Halt>,
    rejoin: Option<Rejoin>,
}

impl ReplicaSummary {
    fn of(replica: &Replica) -> Self {
        let identity = replica.identity();
        Self {
            committed: replica.committed(),
            membership: identity.membership.position,
            leads: replica.is_leader().then(|| replica.term()),
            ack_mark: identity.doubt.ack_mark(),
            losses: identity.losses.clone(),
            halt: identity.halt.clone(),
            rejoin: identity.rejoin,
        }
    }

    /// Leaves out what the boot itself decided, so that the first poll checks that too.
    pub fn at_boot(replica: &Replica) -> Self {
        Self { committed: Position::default(), rejoin: None, ..Self::of(replica) }
    }
}

/// What it takes to check one process. That process is being run, so it is not in `machines`.
pub struct ReplicaChecker<'a> {
    pub now: Time,
    pub mode: Mode,
    pub machines: &'a [Machine],
    pub disks: &'a mut Disks,
    pub history: &'a mut History,
    pub votes: &'a mut VoteChecker,
    pub calls: &'a mut CallChecker,
    pub coverage: &'a mut Coverage,
    pub may_fork_spread: bool,
}

impl ReplicaChecker<'_> {
    fn cluster(&self) -> Cluster<'_> {
        Cluster { machines: self.machines, disks: self.disks, history: self.history }
    }

    /// A disk that was rolled back must not take part if every majority has a witness of that. Returns
    /// false if it is about to take part while the cluster has more faults than it is promised to
    /// survive. The caller then drops the outputs and kills the process, and the disk comes back empty.
    pub fn may_proceed(&mut self, process: &Process, outputs: &[Output]) -> Checked<bool> {
        let (machine, replica) = (process.machine, process.core.replica());
        let pledges = |output: &Output| match output {
            Output::Send(_, PeerMessage::Replica(message)) => message.pledge() != Pledge::Nothing,
            _ => false,
        };
        let takes_part =
            || replica.may_answer() || replica.is_leader() || outputs.iter().any(pledges);
        if !self.disks[machine].is_rolled_back() || !takes_part() {
            return Ok(true);
        }
        let Identity { membership, doubt, .. } = replica.identity();
        require!(
            self.disks.is_rollback_undetectable(machine, membership),
            OldDisk,
            "n{machine} takes part, and every majority knows it is old"
        );
        let mut memberships = self.history.membership().into_iter().chain([membership]);
        if memberships.all(|it| self.disks.is_rollback_tolerated(machine, it)) {
            let saved = self.disks[machine].saved_identity();
            if doubt.is_confirmed() && saved.is_some_and(|it| it.doubt.is_confirmed()) {
                self.coverage.hit(machine, CoverageMark::CopyConfirmed);
                self.disks[machine].end_rollback();
            }
            return Ok(true);
        }
        note!("is an old copy among too many faults; it is emptied instead");
        self.coverage.hit(machine, CoverageMark::UndetectableCopy);
        self.disks[machine].empty_at_next_boot();
        Ok(false)
    }

    /// Checks what has changed since the last poll.
    pub fn after_poll(&mut self, process: &mut Process) -> Checked {
        let machine = process.machine;
        if process.applier.state.has_diverged {
            self.disks[machine].note_state_diverged();
        }
        self.calls.leases.note_known_losses(machine, process.core.replica().identity(), self.now);
        let now = ReplicaSummary::of(process.core.replica());
        let before = std::mem::replace(&mut process.seen, now.clone());
        if now == before {
            return Ok(());
        }
        if now.membership != before.membership {
            self.disks.forget_removed_disks(machine);
        }
        if let Some(fork) = self.machines[machine].fork {
            let is_elected = now.leads.is_some() && now.leads != before.leads;
            require!(!is_elected, OneHistory, "n{machine} is elected with a second entry {fork}");
            let commits = now.committed.index >= fork;
            require!(!commits, OneHistory, "n{machine} commits a second entry {fork}");
        }
        if let Some(term) = now.leads.filter(|_| now.leads != before.leads) {
            self.check_election(process, term)?;
        }
        if self.history.note_report(&now.losses) && now.leads.is_some() {
            self.coverage.hit(machine, CoverageMark::ElectedInDoubt);
        }
        if before.ack_mark.is_some() && now.ack_mark.is_none() {
            self.coverage.hit(machine, CoverageMark::DoubtEnded);
        }
        if now.committed != before.committed {
            self.check_commit(process, before.membership)?;
        }
        if let Some(halt) = now.halt.filter(|_| before.halt.is_none()) {
            self.check_halt(process, &halt)?;
        }
        match now.rejoin.filter(|_| before.rejoin.is_none()) {
            Some(rejoin) => self.check_rejoin(process, rejoin),
            None => Ok(()),
        }
    }

    /// Notices when a damaged node has become a sound member again.
    pub fn after_tick(&mut self, process: &Process) {
        self.sample_tidemark(process);
        if self.disks[process.machine].is_damaged() && self.cluster().is_sound(process) {
            note!("is sound again");
            self.disks[process.machine].mark_sound();
        }
    }

    fn check_election(&mut self, leader: &Process, term: Term) -> Checked {
        let (machine, disk) = (leader.machine, leader.core.replica().identity().disk);
        self.votes.note_leader(term, (disk, self.machines[machine].incarnation))?;
        self.coverage.hit(machine, CoverageMark::Elected);
        Ok(())
    }

    /// `under` is the position of the membership that the node had before this poll.
    fn check_commit(&mut self, process: &Process, under: Position) -> Checked {
        let replica = process.core.replica();
        detail!("holds {} as committed", At(replica.committed()));
        let membership = &replica.identity().membership;
        let committed = self.history.up_to_last_entry(membership, replica.committed())?;
        self.history.note_cluster(membership, committed)?;
        let commit =
            self.history.for_machine(process.machine, |it| it.note_commit(committed, under))?;
        self.history.note_known_commit(process.machine, committed);
        if commit.displaces_others {
            self.coverage.hit(process.machine, CoverageMark::EntriesLost);
        }
        for position in commit.newly_committed {
            self.calls.check_commit(self.history.record(position)?, self.history)?;
        }
        self.sample_tidemark(process);
        Ok(())
    }

    /// Giving up an id or a history costs the cluster a voter for a while, so it needs a cause.
    fn check_rejoin(&mut self, process: &Process, rejoin: Rejoin) -> Checked {
        let (machine, replica) = (process.machine, process.core.replica());
        let identity = replica.identity();
        if rejoin == Rejoin::WithState {
            self.coverage.hit(machine, CoverageMark::JoinedWithState);
            return Ok(());
        }
        if rejoin == Rejoin::Unconfirmed {
            let is_unmet = |it: &Member| it.disk != identity.disk && !identity.has_met(it.disk);
            let outlives_vouch = self.machines[machine].was_vouched_for
                && identity.doubt.is_confirmed()
                && identity.membership.members.iter().any(is_unmet);
            let has_cause = self.machines[machine].lost_time >= LOST_TIME_MIN
                || outlives_vouch
                || self.machines[machine].may_meet_twins
                || self.machines[machine].may_lose_lease(self.now);
            require!(has_cause, NoFalseAlarm, "n{machine} says that it has lost time");
            self.coverage.hit(machine, CoverageMark::LostTime);
            return Ok(());
        }
        let gives_up_data = (self.mode, rejoin) == (Mode::Strict, Rejoin::Wipe);
        require!(
            !gives_up_data,
            NoFalseAlarm,
            "n{machine} is strict, and gave up its data unasked"
        );
        let has_no_seat =
            self.history.membership().is_some_and(|latest| latest.member(identity.disk).is_none());
        // Only a relaxed cluster can contradict what it has committed.
        let holds_lost_entries = (self.mode, rejoin) == (Mode::Relaxed, Rejoin::Wipe)
            && [replica.committed(), process.applier.state.position()]
                .into_iter()
                .any(|position| self.history.is_contested(position));
        let diverged_states = self.disks.iter().filter(|it| it.state_ever_diverged()).count();
        let is_outvoted = diverged_states >= identity.membership.majority();
        let has_cause = self.disks[machine].may_be_taken_for_a_copy()
            || self.machines[machine].was_restored
            || (rejoin == Rejoin::NewId && self.machines[machine].is_from_image)
            || (rejoin == Rejoin::Wipe && self.holds_fork(process))
            || has_no_seat
            || holds_lost_entries
            || is_outvoted;
        require!(has_cause, NoFalseAlarm, "n{machine} is sound, and decided on {rejoin:?}");
        match rejoin {
            Rejoin::NewId if !has_no_seat => {
                self.coverage.hit(machine, CoverageMark::CopyWitnessed);
            }
            Rejoin::Wipe if holds_lost_entries => {
                self.coverage.hit(machine, CoverageMark::Diverged);
            }
            _ => {}
        }
        self.disks[machine].mark_damaged();
        self.history.note_possible_loss(machine, self.now);
        Ok(())
    }

    /// A node that halts needs an operator, so nothing less than a successor or a wrong state will do.
    fn check_halt(&mut self, process: &Process, halt: &Halt) -> Checked {
        let (machine, membership) =
            (process.machine, &process.core.replica().identity().membership);
        let diverged_states = self.disks.iter().filter(|it| it.state_ever_diverged()).count();
        let (has_cause, mark) = match halt {
            Halt::Replaced(name) => {
                let has_met_rehearsal = self.machines[number_of(name)].rehearsal.is_some();
                // The history learns of a successor only once its creator has started again.
                let running =
                    self.cluster().replica(number_of(name)).map(|it| it.identity().clone());
                let creator = running.or_else(|| self.disks[number_of(name)].saved_identity());
                let has_met_creator =
                    creator.is_some_and(|Identity { membership: created, rejoin, .. }| {
                        let first_index = |it: &Membership| it.lineage().map(|it| it.first_index);
                        rejoin == Some(Rejoin::WithState)
                            && first_index(&created) > first_index(membership)
                    });
                let is_replaced = self.history.is_replaced(membership) || has_met_creator;
                (is_replaced || has_met_rehearsal, CoverageMark::Fenced)
            }
            Halt::Succeeded { .. } => (self.history.is_replaced(membership), CoverageMark::Fenced),
            Halt::Contradicted(_) => (
                self.disks[machine].state_ever_diverged()
                    || process.applier.has_fetched_diverged_state
                    || self.machines[machine].was_restored
                    || self.machines[machine].fork.is_some()
                    || process.restored_as_leader_of.is_some()
                    || self.holds_fork(process)
                    || diverged_states >= membership.majority()
                    || (self.mode == Mode::Relaxed && self.holds_up_its_cluster(process)),
                CoverageMark::Contradicted,
            ),
        };
        require!(has_cause, NoFalseAlarm, "n{machine} is sound, and halted: {halt:?}");
        self.coverage.hit(machine, mark);
        self.disks[machine].mark_damaged();
        Ok(())
    }

    /// A fork that cannot have spread is no cause for any node but the one that made it.
    fn holds_fork(&mut self, process: &Process) -> bool {
        self.may_fork_spread && self.history.holds_fork(process.machine, process.last)
    }

    /// Whether the node holds a lost entry as committed, and no majority is free of such entries.
    /// Beside such a majority, a relaxed node must heal without an operator.
    fn holds_up_its_cluster(&self, process: &Process) -> bool {
        let own = process.core.replica();
        let membership = &own.identity().membership;
        let is_free = |voter: &&Member| {
            let mut replicas = self.cluster().processes().map(|it| it.core.replica());
            let replica = replicas.find(|it| it.identity().disk == voter.disk);
            replica.is_some_and(|it| !self.history.is_contested(it.committed()))
        };
        self.history.is_contested(own.committed())
            && membership.voters().filter(is_free).count() < membership.majority()
    }

    /// Records a leader's tidemark, but only once the checks have seen the commits under it.
    fn sample_tidemark(&mut self, process: &Process) {
        let replica = process.core.replica();
        if replica.is_leader() && replica.committed() == process.seen.committed {
            self.history.note_tidemark(replica.progress().tidemark);
        }
    }
}
