//! The end of every run: the faults stop, and the cluster must come back by itself.
//!
//! It is excused only if too few of its voters have sound disks, and it says so.

use std::fmt::Write;

use tidemark_replica::{Role, Waiting};

use super::agenda::{TICK, Time};
use super::calls::Ask;
use super::fault::Fault;
use super::machine::number_of;
use super::plan::Weather;
use super::sight::Sight;
use super::trace::{self, story};
use super::violation::{Checked, broken};
use super::world::World;

/// Thirty seconds at the server's default tick.
const HEALING_MAX: Time = 1200 * TICK;
/// How long a cluster must stick to its excuse.
const EXCUSE_MIN: Time = 100 * TICK;
const ROUND: Time = 6 * TICK;

impl World {
    pub fn run_for(&mut self, span: Time) -> Checked {
        let end = self.now() + span;
        while self.now() < end {
            self.step()?;
        }
        Ok(())
    }

    /// Returns how it ended.
    pub fn heal(&mut self) -> Checked<Sight> {
        trace::locate(self.now(), None);
        self.inflict(Fault::Reconnect)?;
        story!("HEALING");
        (self.healed, self.loaded, self.weather, self.censor) = (true, false, Weather::FAIR, None);
        for machine in 0..self.machines.len() {
            let it = &mut self.machines[machine];
            (it.slow, it.boot_trap) = ((0, 0), None);
            it.disk.set_capacity(None);
            if it.process.is_some() && !it.harms.is_empty() {
                it.harms.clear();
            }
            if it.boot_at.is_some() {
                self.boot_after(machine, 1);
            }
        }
        let (began, mut excused_since) = (self.now(), None);
        let mut goal = None;
        while self.now() < began + HEALING_MAX {
            for machine in 0..self.machines.len() {
                self.ask(
                    machine,
                    if self.served_at[machine] > began { Ask::Put } else { Ask::Read },
                );
            }
            self.run_for(ROUND)?;
            let last_write = self.history.record(self.history.tip())?;
            if goal.is_none() && self.calls.has_written_since(began) {
                goal = Some(last_write.entry.index);
            }
            if goal.is_some_and(|goal| self.has_healed(began, goal)) {
                return Ok(Sight::Healed);
            }
            if self.majority_has(true) {
                return Ok(Sight::UndetectableStray);
            }
            excused_since = self.has_excuse().then(|| excused_since.unwrap_or(self.now()));
            if excused_since.is_some_and(|since| self.now() >= since + EXCUSE_MIN) {
                return Ok(Sight::AwaitsOperator);
            }
        }
        broken!(Liveness, "the cluster has not healed{}", self.describe())
    }

    /// Every member is sound, has caught up, has served, and knows of any loss.
    fn has_healed(&self, began: Time, goal: tidemark_log::Index) -> bool {
        let Some(membership) = self.history.membership() else { return false };
        let tolerated = !self.majority_has(false);
        membership.members.iter().all(|member| {
            let machine = number_of(&member.peer_address);
            let Some(process) = &self.machines[machine].process else { return false };
            let replica = process.clerk.replica();
            (self.is_sound(process) || (tolerated && process.applier.state.strayed))
                && replica.identity().disk == member.disk
                && (member.role == Role::Voter || !member.promote)
                && replica.applied() >= goal
                && self.served_at[machine] > began
                && (replica.identity().loss.is_some() || !self.history.has_lost_entries())
        })
    }

    /// Whether a majority of the voters have a state that has strayed, or one that has not. A state
    /// that strays is found out only by a majority that does not.
    fn majority_has(&self, strayed: bool) -> bool {
        let is_such = |machine: usize| {
            let process = self.machines[machine].process.as_ref();
            process.is_some_and(|it| it.applier.state.strayed) == strayed
        };
        self.history.membership().is_some_and(|membership| {
            let such = membership.voters().filter(|it| is_such(number_of(&it.name)));
            such.count() >= membership.majority()
        })
    }

    fn has_excuse(&self) -> bool {
        let Some(membership) = self.history.membership() else { return false };
        let voters = || membership.voters().map(|voter| number_of(&voter.name));
        let sound = voters().filter(|machine| !self.machines[*machine].harmed).count();
        let none_whole = !voters().any(|machine| {
            self.replica(machine).is_some_and(|it| it.is_whole() && it.may_answer())
        });
        let calls_for_operator =
            |machine| match self.replica(machine).and_then(tidemark_replica::Replica::waiting) {
                Some(
                    Waiting::DisksGone { .. } | Waiting::PossibleLoss { .. } | Waiting::Orphaned,
                ) => self.leader().is_none(),
                Some(Waiting::Fetching { donor: None, .. }) => none_whole,
                _ => false,
            };
        sound < membership.majority() && voters().any(calls_for_operator)
    }

    pub fn describe(&self) -> String {
        let mut text = String::new();
        for (machine, it) in self.machines.iter().enumerate() {
            let Some(replica) = self.replica(machine) else { continue };
            let (identity, progress) = (replica.identity(), replica.progress());
            let role = identity.membership.member(identity.disk).map(|me| me.role);
            let _ = write!(
                text,
                "\n  n{machine}: {role:?} in term {}, led by {:?}, log {}..{}, committed {}, applied {}",
                replica.term(),
                replica.leader().map(|leader| &leader.name),
                progress.trimmed,
                progress.last,
                progress.committed,
                progress.applied,
            );
            let notes = [
                it.harmed.then(|| "harmed".to_owned()),
                it.rotten.then(|| "rotten".to_owned()),
                identity.doubt.map(|mark| format!("in doubt up to {}", trace::At(mark))),
                replica.waiting().map(|waiting| format!("{waiting:?}")),
            ];
            for note in notes.into_iter().flatten() {
                let _ = write!(text, ", {note}");
            }
        }
        text
    }
}
