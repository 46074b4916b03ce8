//! Nothing succeeds without the right to it, while the operator changes rights and nodes fail.

use std::ops::Range;
use std::sync::Arc;

use tidemark_core::Operation;
use tidemark_kv::auth::Principal;
use tidemark_kv::users::{Action, Change};
use tidemark_kv::{Command, Request};
use tidemark_mutant::Mutant;

use super::doubt::{catches, lazy};
use super::seeds::threads;
use crate::checks::rights::user;
use crate::faults::Stop;
use crate::plan::{Plan, SEEDS_WITH_USERS};
use crate::soak::Soak;
use crate::violation::{Checked, Promise, require};
use crate::world::World;

/// Runs seeds with users until one breaks a promise, and returns that.
fn first_broken(seeds: Range<u64>, mutant: Option<Mutant>) -> Option<(u64, Promise)> {
    let soak = Soak::run(seeds, mutant, threads(), 1, |_| {});
    soak.failures.first_key_value().map(|(seed, violation)| (*seed, violation.promise))
}

#[test]
fn random_runs_with_users_keep_every_promise() {
    let first = SEEDS_WITH_USERS.start;
    assert_eq!(first_broken(first..first + 300, None), None);
}

/// The model of rights must notice it. A refusal under an old policy is a wrong answer too, so in a few runs
/// another check comes first.
pub(super) fn model_notices(mutant: Mutant) -> bool {
    let (first, end) = (SEEDS_WITH_USERS.start, SEEDS_WITH_USERS.start + 3000);
    let next = |seed| first_broken(seed..end, Some(mutant));
    let mut broken = (0..3).scan(first, |from, _| next(*from).inspect(|it| *from = it.0 + 1));
    broken.any(|(_, promise)| promise == Promise::Rights)
}

/// Every node loses power at the moment at which the change is acknowledged.
fn change_before_a_power_cut(world: &mut World, machine: usize, action: Action) -> Checked {
    let change = Request::Command(Command::ChangeUsers(Change::new(action, "eve", "")));
    let call = world.call(machine, Operation::Kv(Arc::new(change.by(Principal::operator()))));
    let answer = world.answer_to(call)?;
    require!(answer.is_ok(), Liveness, "{action:?} failed: {answer:?}");
    let term = world.history.last_committed().term;
    world.restart(&[0, 1, 2], Stop::PowerLoss, &[])?;
    world.until("a new leader commits", |it| it.history.last_committed().term > term)?;
    let state = world.history.state_at(world.history.last_committed())?;
    let exists = user(&state, "eve").is_some();
    require!(exists == (action == Action::UserAdd), Rights, "a power cut has undone {action:?}");
    world.catch_up()
}

#[test]
pub(super) fn a_relaxed_power_cut_undoes_no_acknowledged_change_of_users() {
    let plan = Plan { has_users: true, ..lazy(3) };
    catches(Mutant::AckUnsyncedRights, Promise::Rights, &plan, |world| {
        let [leader, ..] = world.leader_first::<3>();
        change_before_a_power_cut(world, leader, Action::UserAdd)?;
        let [_, follower, _] = world.leader_first();
        change_before_a_power_cut(world, follower, Action::UserDelete)
    });
}
