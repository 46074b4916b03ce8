//! Questions about the whole cluster that no single node could answer.

use std::fmt::Write;

use tidemark_log::Index;
use tidemark_replica::{Replica, Role};

use crate::checks::history::History;
use crate::disks::Disks;
use crate::host::process::Process;
use crate::machine::{Machine, number_of};
use crate::trace::At;

/// A read-only view of every process and disk, and of what has really been committed.
#[derive(Clone, Copy)]
pub struct Cluster<'a> {
    pub machines: &'a [Machine],
    pub disks: &'a Disks,
    pub history: &'a History,
}

impl<'a> Cluster<'a> {
    pub fn process(self, machine: usize) -> Option<&'a Process> {
        self.machines[machine].process.as_deref()
    }

    pub fn processes(self) -> impl Iterator<Item = &'a Process> {
        self.machines.iter().filter_map(|it| it.process.as_deref())
    }

    pub fn replica(self, machine: usize) -> Option<&'a Replica> {
        Some(self.process(machine)?.core.replica())
    }

    /// The machine that leads the highest term.
    pub fn leader(self) -> Option<usize> {
        let leaders = self.processes().filter(|it| it.core.replica().is_leader());
        leaders.map(|it| (it.core.replica().term(), it.machine)).max().map(|(_, machine)| machine)
    }

    /// Whether this is a member that serves, with nothing wrong that it has yet to find.
    pub fn is_sound(self, process: &Process) -> bool {
        let (replica, applier) = (process.core.replica(), &process.applier);
        let identity = replica.identity();
        let has_latent_fault = self.disks[process.machine].has_latent_fault()
            || applier.is_corrupt()
            || applier.state.has_diverged
            || applier.will_misapply;
        !has_latent_fault
            && identity.doubt.ack_mark().is_none()
            && !self.disks[process.machine].is_saved_in_doubt()
            && replica.waiting().is_none()
            && self.history.is_committed(applier.state.position())
            && self.history.membership().is_some_and(|it| it.member(identity.disk).is_some())
    }

    /// Whether every member is sound, has applied up to `goal`, and reports every loss.
    pub fn has_caught_up(self, goal: Index) -> bool {
        let Some(membership) = self.history.membership() else { return false };
        // A state that has diverged is found out only by a majority of states that have not.
        let tolerates_divergence = !self.majority_is(|machine| !self.has_diverged(machine));
        membership.vacancies.is_empty()
            && membership.members.iter().all(|member| {
                let Some(process) = self.process(number_of(&member.peer_address)) else {
                    return false;
                };
                let replica = process.core.replica();
                (self.is_sound(process)
                    || (tolerates_divergence && process.applier.state.has_diverged))
                    && replica.identity().disk == member.disk
                    && (member.role == Role::Voter || !member.promote)
                    && replica.applied() >= goal
                    && self.history.unreported_loss(&replica.identity().losses).is_none()
            })
    }

    /// Whether most voters have silently misapplied an entry, which nothing can detect.
    pub fn has_majority_diverged(self) -> bool {
        self.majority_is(|machine| self.has_diverged(machine))
    }

    fn has_diverged(self, machine: usize) -> bool {
        self.process(machine).is_some_and(|it| it.applier.state.has_diverged)
    }

    fn majority_is(self, test: impl Fn(usize) -> bool) -> bool {
        self.history.membership().is_some_and(|membership| {
            let such = membership.voters().filter(|it| test(number_of(&it.name)));
            such.count() >= membership.majority()
        })
    }

    /// One line for each running node, for the message of a failure.
    pub fn describe(self) -> String {
        let mut text = String::new();
        for process in self.processes() {
            let (machine, replica) = (process.machine, process.core.replica());
            let (identity, progress) = (replica.identity(), replica.progress());
            let role = identity.membership.member(identity.disk).map(|me| me.role);
            let _ = write!(
                text,
                "\n  n{machine}: {role:?} in term {}, led by {:?}, log {}..{}, committed {}, \
                 applied {}",
                replica.term(),
                replica.leader().map(|leader| &leader.name),
                progress.trimmed,
                progress.last,
                progress.committed,
                progress.applied,
            );
            let disk = &self.disks[machine];
            let notes = [
                disk.is_damaged().then(|| "damaged".to_owned()),
                disk.log_may_be_corrupt().then(|| "possibly corrupt".to_owned()),
                identity.doubt.ack_mark().map(|mark| format!("in doubt up to {}", At(mark))),
                (!identity.doubt.is_confirmed()).then(|| "unconfirmed".to_owned()),
                disk.is_rolled_back().then(|| "rolled back".to_owned()),
                replica.waiting().map(|waiting| format!("{waiting:?}")),
            ];
            for note in notes.into_iter().flatten() {
                let _ = write!(text, ", {note}");
            }
        }
        text
    }
}
