//! Rolling upgrades, at the moments that random seeds seldom hit.

use tidemark_core::Failure;
use tidemark_log::Mode;
use tidemark_mutant::Mutant;
use tidemark_replica::ClusterVersion;

use super::scenario::{A_WHILE, LONG, Scenario, breaks, heals, is_append};
use crate::disks::DiskFault;
use crate::faults::{Fault, Stop};
use crate::plan::Plan;
use crate::upgrades::{NEW, OLD};
use crate::violation::{Checked, Promise, require};
use crate::world::World;

fn holds_but_for(mutant: Mutant, scenario: Scenario) {
    for mode in [Mode::Strict, Mode::Relaxed] {
        let plan = Plan { has_upgrades: true, ..Plan::plain(mode, 3) };
        heals(&plan, scenario);
        breaks(Promise::Versions, mutant, &plan, scenario);
    }
}

impl World {
    /// Restarts these machines with that program, one at a time.
    fn roll(&mut self, machines: &[usize], program: ClusterVersion) -> Checked {
        for &machine in machines {
            self.machines[machine].program = program;
            self.restart(&[machine], Stop::Clean, &[])?;
            self.run_for(A_WHILE)?;
            let runs = self.node(machine).newest_version();
            require!(runs == program, Versions, "n{machine} could not go back");
        }
        self.catch_up()
    }

    fn is_at(&self, version: ClusterVersion) -> bool {
        self.history.membership().is_some_and(|it| it.version == version)
    }

    fn finishing_is_refused(&mut self, words: &str) -> Checked {
        let call = self.finish_upgrade(0);
        let answer = self.answer_to(call)?;
        let is_refused = matches!(&answer, Err(Failure::Rejected(why)) if why.contains(words));
        require!(is_refused && self.is_at(OLD), Versions, "although {words}: {answer:?}");
        Ok(())
    }

    /// Returns once the leader has checked its members, and has the raise in its own log alone.
    fn propose_raise(&mut self) -> Checked<[usize; 3]> {
        self.roll(&[0, 1, 2], NEW)?;
        let machines @ [leader, _, _] = self.leader_first();
        self.network.drop_if(move |from, _, message| from == leader && is_append(message));
        self.finish_upgrade(leader);
        self.until("the leader saves the raise", |it| it.needs_new_program(leader))?;
        Ok(machines)
    }

    fn await_refusal(&mut self, machine: usize) -> Checked {
        self.until("the old program stops", |it| it.machines[machine].program == NEW)
    }
}

#[test]
pub(super) fn an_upgrade_is_finished_only_once_every_member_answers_with_the_new_program() {
    holds_but_for(Mutant::FinishWithoutEveryMember, |world| {
        let learner = world.add_learner()?;
        world.roll(&[0, 1, 2], NEW)?;
        world.finishing_is_refused("n3 still runs a program of version")?;
        world.roll(&[learner], NEW)?;
        world.inject(Fault::Stop { machine: learner, how: Stop::Kill, down: LONG })?;
        world.run_for(A_WHILE)?;
        world.finishing_is_refused("n3 is not connected")?;
        world.write(0, 3)?;
        world.roll(&[learner, 0, 1, 2], OLD)?;
        world.roll(&[0, 1, 2, learner], NEW)?;
        let call = world.finish_upgrade(learner);
        let answer = world.answer_to(call)?;
        require!(answer.is_ok() && world.is_at(NEW), Liveness, "it is not finished: {answer:?}");
        Ok(())
    });
}

#[test]
pub(super) fn members_that_go_back_after_the_leaders_check_stop_before_they_store_the_raise() {
    holds_but_for(Mutant::StoreLaterVersion, |world| {
        let [leader, second, third] = world.propose_raise()?;
        world.machines[second].program = OLD;
        world.restart(&[second], Stop::Kill, &[])?;
        world.network.drop_if(move |from, to, it| (from, to) == (leader, third) && is_append(it));
        world.await_refusal(second)?;
        world.until("the raise commits", |it| it.is_at(NEW))
    });
}

#[test]
pub(super) fn an_old_program_that_has_missed_the_raise_stops_with_or_without_its_disk() {
    holds_but_for(Mutant::AdoptLaterVersion, |world| {
        let [_, second, _] = world.propose_raise()?;
        world.machines[second].program = OLD;
        world.restart(&[second], Stop::Kill, &[])?;
        world.network.drop_if(move |_, to, message| to == second && is_append(message));
        world.await_refusal(second)?;
        world.network.remove_filter();
        world.catch_up()?;

        world.machines[second].program = OLD;
        world.restart(&[second], Stop::Kill, &[DiskFault::Emptied])?;
        require!(world.node(second).newest_version() == OLD, Versions, "an empty disk is refused");
        world.await_refusal(second)
    });
}

#[test]
pub(super) fn a_leader_whose_raise_was_overwritten_can_go_back() {
    holds_but_for(Mutant::KeepFailedRaise, |world| {
        let [leader, ..] = world.propose_raise()?;
        world.isolate(&[leader]);
        world.run_for(A_WHILE)?;
        world.network.heal();
        world.catch_up()?;
        world.run_for(A_WHILE)?;
        world.roll(&[leader], OLD)
    });
}
