//! A member notices a leader that has forgotten their last meeting.

use tidemark_model::meetings::{Mutant, Violation, search};

#[test]
fn the_member_keeps_the_only_copy_and_raises_no_false_alarm() {
    let found = search(None);
    assert_eq!(found.violation, None);
    assert_eq!(found.reached, ["the member halts"]);
}

#[test]
fn every_mutant_is_caught() {
    for (mutant, violation) in [
        (Mutant::TellUnsaved, Violation::FalseAlarm),
        (Mutant::JudgeOutdated, Violation::FalseAlarm),
        (Mutant::MeetWhileBehind, Violation::ErasedOnlyCopy),
    ] {
        assert_eq!(search(Some(mutant)).violation.map(|it| it.0), Some(violation), "{mutant:?}");
    }
}
