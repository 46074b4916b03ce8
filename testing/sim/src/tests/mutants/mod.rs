//! Every mutant, a deliberate bug that breaks one safety rule, must be caught by some check.
//!
//! Random seeds catch most of them. One that takes them thousands of runs has a scenario instead. A
//! new mutant fails the test here until it has one or the other.

mod agreement;
mod calls;
mod disks;
mod histories;
mod leases;
mod members;

use tidemark_mutant::{Area, Mutant};

use super::scenario::CAUGHT;
use super::seeds::threads;
use super::{deletes, past};
use crate::plan::FIRST_MIXED_SEED;
use crate::soak::Soak;
use crate::violation::Promise;

/// The test whose scenario catches this mutant, if random seeds are not expected to.
fn scenario_test(mutant: Mutant) -> Option<fn()> {
    match mutant.area() {
        Area::Agreement => agreement::scenario_test(mutant),
        Area::Calls => calls::scenario_test(mutant),
        Area::Disks => disks::scenario_test(mutant),
        Area::Histories => histories::scenario_test(mutant),
        Area::Leases => Some(leases::scenario_test(mutant)),
        Area::Deletes | Area::Ledger | Area::Store => None,
        Area::Members => members::scenario_test(mutant),
        Area::Rights => Some(super::rights::the_model_of_rights_notices_each_broken_rule),
    }
}

fn is_caught(mutant: Mutant) -> bool {
    let Some(test) = scenario_test(mutant) else {
        let seeds = if mutant.area() == Area::Deletes {
            deletes::SEEDS
        } else if past::MUTANTS.contains(&mutant) {
            past::SEEDS
        } else {
            0..10_000
        };
        return !Soak::run(seeds, Some(mutant), threads(), 1, |_| {}).failures.is_empty();
    };
    test();
    CAUGHT.take().contains(&mutant)
}

#[test]
#[cfg_attr(not(feature = "mutants"), ignore = "needs --features mutants")]
fn every_mutant_is_caught() {
    let survivors: Vec<_> =
        crate::simulated_mutants().filter(|mutant| !is_caught(*mutant)).collect();
    assert!(survivors.is_empty(), "nothing catches {survivors:?}");
}

/// A scenario catches it too. This shows that random runs still reach an old copy which hears no witness.
#[test]
#[cfg_attr(not(feature = "mutants"), ignore = "needs --features mutants")]
fn mixed_seeds_catch_a_node_that_skips_its_verification() {
    let seeds = FIRST_MIXED_SEED..FIRST_MIXED_SEED + 10_000;
    let soak = Soak::run(seeds, Some(Mutant::SkipVerification), threads(), 3, |_| {});
    assert!(soak.failures.values().any(|it| it.promise == Promise::OldDisk), "{:?}", soak.failures);
}
