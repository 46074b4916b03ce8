//! The last holder of a relaxed cluster's writes notices a term that was opened twice.

use tidemark_model::witnesses::{Mutant, Violation, search};

#[test]
fn the_holder_keeps_the_only_copy_and_raises_no_false_alarm() {
    let found = search(None);
    assert_eq!(found.violation, None);
    assert_eq!(found.reached, ["the holder keeps its data"]);
}

#[test]
fn every_mutant_is_caught() {
    use Mutant::{ForgetOpeningOfState, NoOpeningsIfRelaxed, SaveCommitTermLate};
    for mutant in [NoOpeningsIfRelaxed, SaveCommitTermLate, ForgetOpeningOfState] {
        let violation = search(Some(mutant)).violation.map(|it| it.0);
        assert_eq!(violation, Some(Violation::ErasedOnlyCopy), "{mutant:?}");
    }
}
