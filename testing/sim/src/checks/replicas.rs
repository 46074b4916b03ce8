//! What is checked of a node each time it has done something.

use tidemark_log::{Mode, Position, Term};
use tidemark_replica::{Loss, Member, Rejoin, Replica};

use crate::coverage::CoverageMark;
use crate::host::process::Process;
use crate::machine::number_of;
use crate::trace::{At, detail, note};
use crate::violation::{Checked, broken, require};
use crate::world::World;

/// How a replica stood when it was last looked at.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct ReplicaSummary {
    committed: Position,
    membership: Position,
    leads: Option<Term>,
    doubt: Option<Position>,
    loss: Option<Loss>,
    rejoin: Option<Rejoin>,
}

impl ReplicaSummary {
    pub fn of(replica: &Replica) -> Self {
        let identity = replica.identity();
        Self {
            committed: replica.committed(),
            membership: identity.membership.position,
            leads: replica.is_leader().then(|| replica.term()),
            doubt: identity.doubt.ack_mark(),
            loss: identity.loss,
            rejoin: identity.rejoin,
        }
    }

    /// As if nothing had been looked at yet, so that what a boot decided is checked too.
    pub fn at_boot(replica: &Replica) -> Self {
        Self { committed: Position::default(), rejoin: None, ..Self::of(replica) }
    }
}

impl World {
    pub fn watch(&mut self, process: &mut Process) -> Checked {
        let (machine, replica) = (process.machine, process.core.replica());
        if process.applier.state.has_diverged {
            self.strays.add(machine);
        }
        let now = ReplicaSummary::of(replica);
        let before = std::mem::replace(&mut process.seen, now);
        if now == before {
            return Ok(());
        }
        if let Some(term) = now.leads.filter(|_| now.leads != before.leads) {
            self.votes
                .note_leader(term, (replica.identity().disk, self.machines[machine].incarnation))?;
            self.see(machine, CoverageMark::Elected);
            if self.is_every_copy_destroyed(process) {
                self.see(machine, CoverageMark::EveryCopyDestroyed);
                return broken!(Durability, "every copy of an early commit was destroyed");
            }
        }
        if now.loss.is_some_and(|loss| self.history.note_report(loss)) {
            self.see(machine, CoverageMark::ElectedInDoubt);
        }
        if before.doubt.is_some() && now.doubt.is_none() {
            self.see(machine, CoverageMark::DoubtEnded);
        }
        if now.committed != before.committed {
            detail!("holds {} as committed", At(now.committed));
            self.history.note_cluster(&replica.identity().membership)?;
            let (fresh, displaces) = self.history.note_commit(now.committed, before.membership)?;
            if displaces {
                self.see(machine, CoverageMark::EntriesLost);
            }
            for position in fresh {
                self.calls.check_commit(self.history.record(position)?, &self.history)?;
            }
            self.sample_tidemark(process);
        }
        match now.rejoin.filter(|_| before.rejoin.is_none()) {
            Some(rejoin) => self.check_rejoin(process, rejoin),
            None => Ok(()),
        }
    }

    /// Whether this new leader lacks a committed entry in the one way that rule 10 cannot tell from a
    /// torn write: the entry committed early, and each voter that synced it was harmed and lost it.
    fn is_every_copy_destroyed(&self, leader: &Process) -> bool {
        let missing = self.history.first_missing(leader.last);
        let Some(record) = missing.filter(|_| self.plan.tier == Mode::Strict) else { return false };
        let position = record.entry.position();
        let has_lost_it = |voter: &&Member| {
            let machine = number_of(&voter.name);
            let it = &self.machines[machine];
            let process =
                if machine == leader.machine { Some(leader) } else { it.process.as_deref() };
            // A voter that is down may hold the entry, so a leader had to wait for it.
            process.is_some_and(|process| {
                let is_same_disk = process.core.replica().identity().disk == voter.disk;
                let holds = self.history.ancestor(process.last, position.index) == position;
                is_same_disk && it.harmed && !holds
            })
        };
        self.history.unmarked_copies(record).is_some_and(|copies| copies.iter().all(has_lost_it))
    }

    /// Giving up an id or a history costs the cluster a voter for a while, so it needs a cause.
    fn check_rejoin(&mut self, process: &Process, rejoin: Rejoin) -> Checked {
        let (machine, replica) = (process.machine, process.core.replica());
        let unseated = self
            .history
            .membership()
            .is_some_and(|latest| latest.member(replica.identity().disk).is_none());
        // Only a relaxed cluster can contradict what it has committed.
        let diverged = (self.plan.tier, rejoin) == (Mode::Relaxed, Rejoin::Wipe)
            && [replica.committed(), process.applier.state.position()]
                .into_iter()
                .any(|position| self.history.is_contested(position));
        let strays = (0..self.machines.len()).filter(|it| self.strays.has(*it)).count();
        let outvoted_by_strays = strays >= replica.identity().membership.majority();
        let caused = self.machines[machine].harmed || unseated || diverged || outvoted_by_strays;
        require!(caused, NoFalseAlarm, "n{machine} is sound, and decided on {rejoin:?}");
        match rejoin {
            Rejoin::NewId if !unseated => self.see(machine, CoverageMark::CopyWitnessed),
            Rejoin::Wipe if diverged => self.see(machine, CoverageMark::Diverged),
            _ => {}
        }
        self.machines[machine].harmed = true;
        self.history.note_possible_loss(machine, self.now());
        Ok(())
    }

    /// Only once the checks have seen the commits that it rests on.
    fn sample_tidemark(&mut self, process: &Process) {
        let replica = process.core.replica();
        if replica.is_leader() && replica.committed() == process.seen.committed {
            self.history.note_tidemark(replica.progress().tidemark);
        }
    }

    pub fn watch_tick(&mut self, process: &Process) {
        let machine = process.machine;
        self.sample_tidemark(process);
        if self.machines[machine].harmed && self.is_sound(process) {
            note!("is sound again");
            self.machines[machine].harmed = false;
        }
    }

    /// Whether it is a member that serves, with nothing wrong that it has yet to find.
    pub fn is_sound(&self, process: &Process) -> bool {
        let (it, replica) = (&self.machines[process.machine], process.core.replica());
        let (identity, applier) = (replica.identity(), &process.applier);
        let latent = it.rotten
            || applier.is_corrupt()
            || applier.state.has_diverged
            || applier.will_misapply;
        !latent
            && it.harms.is_empty()
            && it.rollback.is_none()
            && identity.doubt.furthest_lost().is_none()
            && replica.waiting().is_none()
            && self.history.is_committed(applier.state.position())
            && self.history.membership().is_some_and(|it| it.member(identity.disk).is_some())
    }
}
