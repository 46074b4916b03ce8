//! The end of every run: the faults stop, and the cluster must come back by itself: first a
//! bare majority, then everyone without the help of any write, then everyone under writes.
//!
//! It is excused only if it says that it waits for an operator, and either too few of its voters
//! have sound disks or a committed entry has been destroyed on all.

use std::fmt::Write;

use tidemark_log::{Index, Mode};
use tidemark_replica::{Member, Replica, Role, Space, Waiting};

use crate::agenda::{TICK, Time};
use crate::checks::calls::RequestKind;
use crate::coverage::CoverageMark;
use crate::disks::DiskFault;
use crate::faults::Stop;
use crate::host::process::Process;
use crate::machine::{MachineSet, number_of};
use crate::plan::LatencyProfile;
use crate::trace::{self, note};
use crate::violation::{Checked, broken, require};
use crate::world::World;

/// Thirty seconds at the server's default tick.
const HEALING_MAX: Time = 1200 * TICK;
/// How long a cluster must stick to its excuse.
const EXCUSE_MIN: Time = 100 * TICK;
/// More than the smallest backlog, which a leader with a hung disk could take.
const MAJORITY_WRITES: u64 = 16;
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
    pub fn heal(&mut self) -> Checked<CoverageMark> {
        self.mend();
        self.serve_without_a_minority()?;
        self.mend();
        let began = self.now();
        // Catching up must not depend on clients: a cluster may have none for hours.
        if let Some(end) = self.await_healing(None, |world| {
            world.has_caught_up(world.history.last_committed().index)
        })? {
            return Ok(end);
        }
        let last_committed = self.history.last_committed().index;
        let end = self.await_healing(Some(RequestKind::Put), |world| {
            let members = world.history.membership().map_or(&[][..], |it| &it.members);
            let serves = |it: &Member| world.served_at[number_of(&it.peer_address)] > began;
            members.iter().all(serves)
                && world.calls.has_written_since(began)
                && world.has_caught_up(last_committed + 1)
        })?;
        if end.is_none() {
            self.await_watchers()?;
        }
        Ok(end.unwrap_or(CoverageMark::Healed))
    }

    /// A sound majority must serve, whatever keeps the others away, unless rule 4 or 10 needs them.
    fn serve_without_a_minority(&mut self) -> Checked {
        let Some(membership) = self.history.membership().cloned() else { return Ok(()) };
        let mut voters: Vec<usize> = membership.voters().map(|it| number_of(&it.name)).collect();
        let leader = self.leader().filter(|_| self.rng.bool());
        self.rng.shuffle(&mut voters);
        voters.sort_by_key(|it| Some(*it) == leader);
        let (present, absent) = voters.split_at(membership.majority());
        for &machine in absent {
            let (it, how) = (MachineSet::of([machine]), self.rng.u8(..4));
            note!("n{machine} is {}", ["off", "deaf", "mute", "hung"][usize::from(how)]);
            match how {
                0 => {
                    self.stop(machine, Stop::PowerLoss)?;
                    self.boot_after(machine, 2 * HEALING_MAX);
                }
                1 => self.cut(MachineSet::ALL, it, Time::MAX),
                2 => self.cut(it, MachineSet::ALL, Time::MAX),
                _ => self.machines[machine].writes_from = Time::MAX,
            }
        }
        let (began, written) = (self.now(), self.coverage.of(CoverageMark::WriteAnswered));
        while self.coverage.of(CoverageMark::WriteAnswered) < written + MAJORITY_WRITES {
            let doubts = |at: &usize| {
                self.replica(*at).is_some_and(|it| it.identity().doubt.ack_mark().is_some())
            };
            if self.machines.iter().any(|it| it.harmed)
                || self.history.membership() != Some(&membership)
                || (self.plan.tier == Mode::Relaxed && present.iter().any(doubts))
                || self.is_torn_twice(present, voters.len())
            {
                return Ok(());
            }
            let in_time = self.now() < began + HEALING_MAX / 2;
            require!(in_time, Liveness, "{present:?} do not serve alone{}", self.describe());
            for &machine in present.iter().cycle().take(4) {
                self.ask(machine, RequestKind::Put);
            }
            self.run_for(ROUND / 2)?;
        }
        self.coverage.count(CoverageMark::MajorityServed);
        Ok(())
    }

    /// Whether rule 10 lets these machines wait: those whose last write was torn beyond the longest
    /// of their logs, together with the absent voters, are more than a majority.
    pub fn is_torn_twice(&self, present: &[usize], voters: usize) -> bool {
        let processes = || present.iter().filter_map(|it| self.machines[*it].process.as_ref());
        let longest = processes().map(|it| it.last).max();
        let torn =
            processes().filter(|it| it.core.replica().identity().doubt.intent() > longest).count();
        processes().count() == present.len() && torn + (voters - present.len()) > voters / 2 + 1
    }

    fn mend(&mut self) {
        trace::locate(self.now(), None);
        note!("HEALING");
        self.cut(MachineSet::ALL, MachineSet::ALL, 0);
        self.connection_cut = None;
        (self.healed, self.loaded, self.latency, self.censor) =
            (true, false, LatencyProfile::HEALTHY, None);
        for machine in 0..self.machines.len() {
            let it = &mut self.machines[machine];
            (it.slow, it.boot_trap) = ((0, 0), None);
            (it.writes_from, it.flushes_from, it.applies_from) = (0, 0, 0);
            (it.state_io_from, it.space) = (0, Space::Ample);
            it.disk.set_capacity(None);
            if let Some(process) = &mut it.process {
                process.applier.will_misapply = false;
                it.harms.clear();
            }
            if it.boot_at.is_some() {
                self.boot_after(machine, 1);
            }
        }
    }

    /// Reads from every machine, and maybe writes, until `done` or until there is an excuse.
    fn await_healing(
        &mut self,
        write: Option<RequestKind>,
        done: impl Fn(&Self) -> bool,
    ) -> Checked<Option<CoverageMark>> {
        let (began, mut excused_since) = (self.now(), None);
        while self.now() < began + HEALING_MAX {
            for machine in 0..self.machines.len() {
                self.ask(machine, RequestKind::Read);
                if let Some(write) = write {
                    self.ask(machine, write);
                }
            }
            self.empty_disks_of_a_failed_init()?;
            self.run_for(ROUND)?;
            if done(self) {
                return Ok(None);
            }
            if self.majority_has(true) {
                return Ok(Some(CoverageMark::UndetectableDivergence));
            }
            excused_since = self.has_excuse().then(|| excused_since.unwrap_or(self.now()));
            if excused_since.is_some_and(|since| self.now() >= since + EXCUSE_MIN) {
                return Ok(Some(CoverageMark::AwaitsOperator));
            }
        }
        broken!(Liveness, "the cluster has not healed{}", self.describe())
    }

    /// A disk that was harmed while the cluster was being created can need the operator, who is told
    /// to empty it. Either it has lost its identity, so `init` cannot know that it never held data,
    /// or it came back with a cluster that it had created and told nobody of.
    fn empty_disks_of_a_failed_init(&mut self) -> Checked {
        let charter_of = |machine| self.replica(machine)?.identity().membership.cluster;
        let has_no_cluster = self.history.membership().is_none()
            && (0..self.plan.initial_members)
                .all(|it| self.replica(it).is_some() && charter_of(it).is_none());
        let is_in_the_way =
            |machine: &usize| match self.replica(*machine).and_then(Replica::waiting) {
                Some(Waiting::Orphaned) => has_no_cluster,
                Some(Waiting::Stranger(_)) => (self.history.membership().zip(charter_of(*machine)))
                    .is_some_and(|(ours, theirs)| ours.cluster != Some(theirs)),
                _ => false,
            };
        let mut harmed = (0..self.plan.initial_members).filter(|it| self.machines[*it].harmed);
        let Some(machine) = harmed.find(is_in_the_way) else { return Ok(()) };
        self.machines[machine].harms.push(DiskFault::Emptied);
        self.stop_and_restart(machine, Stop::Kill)
    }

    /// Every member is sound, has applied that much, and knows of any loss.
    pub fn has_caught_up(&self, goal: Index) -> bool {
        let Some(membership) = self.history.membership() else { return false };
        let tolerated = !self.majority_has(false);
        membership.members.iter().all(|member| {
            let machine = number_of(&member.peer_address);
            let Some(process) = &self.machines[machine].process else { return false };
            let replica = process.core.replica();
            (self.is_sound(process) || (tolerated && process.applier.state.has_diverged))
                && replica.identity().disk == member.disk
                && (member.role == Role::Voter || !member.promote)
                && replica.applied() >= goal
                && (replica.identity().loss.is_some() || !self.history.has_lost_entries())
        })
    }

    /// Whether a majority of the voters have a state that has strayed, or one that has not. A state
    /// that strays is found out only by a majority that does not.
    fn majority_has(&self, has_diverged: bool) -> bool {
        let is_such = |machine: usize| {
            let process = self.machines[machine].process.as_ref();
            process.is_some_and(|it| it.applier.state.has_diverged) == has_diverged
        };
        self.history.membership().is_some_and(|membership| {
            let such = membership.voters().filter(|it| is_such(number_of(&it.name)));
            such.count() >= membership.majority()
        })
    }

    fn has_excuse(&self) -> bool {
        // The only disk that knew of the latest membership may be among those that were lost.
        let machines = || 0..self.machines.len();
        let known = machines().filter_map(|it| Some(&self.replica(it)?.identity().membership));
        let known = known.filter(|it| it.cluster.is_some()).max_by_key(|it| it.position);
        let Some(membership) = known.or(self.history.membership()) else { return false };
        let voters = || membership.voters().map(|voter| number_of(&voter.name));
        let sound = voters().filter(|machine| !self.machines[*machine].harmed).count();
        let none_whole = !voters().any(|machine| {
            self.replica(machine).is_some_and(|it| it.has_complete_state() && it.may_answer())
        });
        let calls_for_operator = |machine| match self.replica(machine).and_then(Replica::waiting) {
            Some(
                Waiting::DisksGone { .. }
                | Waiting::PossibleLoss { .. }
                | Waiting::Orphaned
                | Waiting::NeedsInit { .. },
            ) => self.leader().is_none(),
            Some(Waiting::Fetching { donor: None, .. }) => none_whole,
            _ => false,
        };
        // A relaxed entry can be on one disk only, if the others that had it lost power.
        let destroyed = self.plan.tier == Mode::Relaxed
            && sound < voters().count()
            && self.rebuildable() < self.history.last_committed().index;
        // Torn writes call for another vote (rule 10), and the disks that could give it are gone.
        let has_its_disk = |voter: &&Member| {
            self.replica(number_of(&voter.name)).is_some_and(|it| it.identity().disk == voter.disk)
        };
        let left: Vec<usize> =
            membership.voters().filter(has_its_disk).map(|it| number_of(&it.name)).collect();
        let unsettled =
            left.len() < voters().count() && self.is_torn_twice(&left, voters().count());
        (sound < membership.majority() || destroyed || unsettled)
            && machines().any(calls_for_operator)
    }

    /// How far the trunk could be rebuilt from all the sound states and readable logs together.
    fn rebuildable(&self) -> Index {
        let processes = || self.machines.iter().filter_map(|it| it.process.as_ref());
        let states =
            processes().filter(|it| !it.applier.is_corrupt()).map(|it| it.applier.state.position());
        let mut reached =
            states.filter(|it| self.history.is_committed(*it)).max().unwrap_or_default().index;
        let holds = |process: &Process, index| {
            let read = process.log.reader().entries(index, index, 0);
            read.is_ok_and(|entries| self.history.is_committed(entries[0].position()))
        };
        while processes().any(|it| holds(it, reached + 1)) {
            reached = reached + 1;
        }
        reached
    }

    pub fn describe(&self) -> String {
        let mut text = String::new();
        for (machine, it) in self.machines.iter().enumerate() {
            let Some(replica) = self.replica(machine) else { continue };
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
            let notes = [
                it.harmed.then(|| "harmed".to_owned()),
                it.rotten.then(|| "rotten".to_owned()),
                identity.doubt.ack_mark().map(|mark| format!("in doubt up to {}", trace::At(mark))),
                identity.doubt.intent().map(|intent| format!("intended {}", trace::At(intent))),
                replica.waiting().map(|waiting| format!("{waiting:?}")),
            ];
            for note in notes.into_iter().flatten() {
                let _ = write!(text, ", {note}");
            }
        }
        text
    }
}
