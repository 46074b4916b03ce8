//! Every mutant, a deliberate bug that breaks one safety rule, must be caught by some check.
//!
//! Random seeds catch most of them. One that takes them thousands of runs has a scenario instead. A
//! new mutant fails its test here until it has one or the other.

mod agreement;
mod calls;
mod disks;
mod histories;
mod leases;
mod members;

use tidemark_mutant::{Area, Mutant};

use super::scenario::{CAUGHT, SOUGHT};
use super::seeds::threads;
use super::{batches, deletes, past, rights, sales};
use crate::plan::FIRST_MIXED_SEED;
use crate::soak::Soak;
use crate::violation::Promise;

/// The test whose scenario catches this mutant, if random seeds are not expected to.
fn scenario_test(mutant: Mutant) -> Option<fn()> {
    match mutant.area() {
        Area::Ledger if mutant == Mutant::AcceptForeignTicket => {
            Some(batches::a_write_that_was_prepared_in_an_earlier_term_is_not_ordered)
        }
        Area::Agreement => agreement::scenario_test(mutant),
        Area::Calls => calls::scenario_test(mutant),
        Area::Disks => disks::scenario_test(mutant),
        Area::Histories => histories::scenario_test(mutant),
        Area::Leases => leases::scenario_test(mutant),
        _ if mutant == Mutant::AddIgnoresBounds => {
            Some(sales::a_capacity_is_sold_out_and_never_oversold)
        }
        Area::Archive
        | Area::Deletes
        | Area::Ledger
        | Area::Locks
        | Area::Rights
        | Area::Standby
        | Area::Store => None,
        Area::Promotions => super::promotion::scenario_test(mutant),
        Area::Members => members::scenario_test(mutant),
    }
}

fn is_caught(mutant: Mutant) -> bool {
    let Some(test) = scenario_test(mutant) else {
        let seeds = match mutant.area() {
            Area::Archive => return super::archive::random_runs_notice(mutant),
            Area::Leases => return super::leases::random_runs_notice(mutant),
            Area::Promotions => return super::promotion::regions::runs_notice(mutant),
            Area::Locks => return super::locks::random_runs_notice(mutant),
            Area::Rights => return rights::model_notices(mutant),
            Area::Standby => return super::standby::random_runs_notice(mutant),
            Area::Deletes => deletes::SEEDS,
            _ if past::MUTANTS.contains(&mutant) => past::SEEDS,
            _ => 0..10_000,
        };
        return !Soak::run(seeds, Some(mutant), threads(), 1, |_| {}).failures.is_empty();
    };
    SOUGHT.set(Some(mutant));
    test();
    SOUGHT.set(None);
    CAUGHT.take().contains(&mutant)
}

macro_rules! test_each {
    (Store $($mutant:ident)*) => {};
    ($area:ident $($mutant:ident)*) => {
        $(
            #[test]
            #[allow(non_snake_case)]
            #[cfg_attr(not(feature = "mutants"), ignore = "needs --features mutants")]
            fn $mutant() {
                assert!(is_caught(Mutant::$mutant), "nothing catches it");
            }
        )*
    };
}

tidemark_mutant::for_each_area!(test_each);

/// A scenario catches it too. This shows that random runs still reach an old copy which hears no witness.
#[test]
#[cfg_attr(not(feature = "mutants"), ignore = "needs --features mutants")]
fn mixed_seeds_catch_a_node_that_skips_its_verification() {
    let seeds = FIRST_MIXED_SEED..FIRST_MIXED_SEED + 10_000;
    let soak = Soak::run(seeds, Some(Mutant::SkipVerification), threads(), 3, |_| {});
    assert!(soak.failures.values().any(|it| it.promise == Promise::OldDisk), "{:?}", soak.failures);
}
