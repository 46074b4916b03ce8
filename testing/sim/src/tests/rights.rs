//! Nothing succeeds without the right to it, while the operator changes rights and nodes fail.

use tidemark_mutant::Mutant;

use super::seeds::threads;
use crate::plan::SEEDS_WITH_USERS;
use crate::soak::Soak;
use crate::violation::Promise;

/// Runs seeds with users until one breaks a promise, and returns that.
fn first_broken(seeds: u64, mutant: Option<Mutant>) -> Option<(u64, Promise)> {
    let first = SEEDS_WITH_USERS.start;
    let soak = Soak::run(first..first + seeds, mutant, threads(), 1, |_| {});
    soak.failures.first_key_value().map(|(seed, violation)| (*seed, violation.promise))
}

#[test]
fn random_runs_with_users_keep_every_promise() {
    assert_eq!(first_broken(300, None), None);
}

pub(super) fn model_notices(mutant: Mutant) -> bool {
    first_broken(3000, Some(mutant)).is_some_and(|(_, promise)| promise == Promise::Rights)
}
