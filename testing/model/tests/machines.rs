//! A machine's record keeps every promise, and the search finds what each wrong rule breaks.

use tidemark_model::machines::{Mutant, Violation, search};

#[test]
fn a_founder_neither_sells_twice_nor_joins_a_test_cluster_nor_needs_an_operator() {
    let found = search(None);
    assert_eq!(found.violation, None);
    assert_eq!(found.reached, ["a new disk joins", "an old disk waits"]);
}

#[test]
fn every_mutant_is_caught() {
    for (mutant, violation) in [
        (Mutant::SoleVoterIgnoresRecord, Violation::SoldTwice),
        (Mutant::RecordOfOneIsIgnored, Violation::SoldTwice),
        (Mutant::RecordUnconfirmed, Violation::SoldTwice),
        (Mutant::RecordUnsaved, Violation::NeedsOperator),
        (Mutant::JoinUnopposedCaller, Violation::Captured),
        (Mutant::RecordOnlyNames, Violation::Captured),
        (Mutant::EmptyDiskIgnoresRecord, Violation::NeedsOperator),
    ] {
        assert_eq!(search(Some(mutant)).violation.map(|it| it.0), Some(violation), "{mutant:?}");
    }
}
