//! Nothing succeeds without the right to it, while the operator changes rights and nodes fail.

use tidemark_mutant::{Area, Mutant};

use super::scenario::CAUGHT;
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

#[test]
#[cfg_attr(not(feature = "mutants"), ignore = "needs --features mutants")]
pub(super) fn the_model_of_rights_notices_each_broken_rule() {
    for &mutant in Mutant::ALL.iter().filter(|it| it.area() == Area::Rights) {
        let broken = first_broken(3000, Some(mutant)).map(|(_, promise)| promise);
        assert_eq!(broken, Some(Promise::Rights), "{mutant:?}");
        CAUGHT.with_borrow_mut(|caught| caught.push(mutant));
    }
}
