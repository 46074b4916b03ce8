//! Plants each violation that the checker claims to catch, beside a similar history that is
//! correct.

use super::*;
use crate::history::Request::{BlindPut, Delete, LocalRead, Put, PutPair, Read, Swap};
use crate::history::{
    Answer, Blackout, DiskChange, Found, Isolation, Outcome, Request, SLOTS_START, Time,
};

/// Porcupine looks at this key only.
const REGISTER: Key = 100;

/// A history in which each operation ends before the next begins.
#[derive(Default)]
struct Script(History);

impl Script {
    fn now(&self) -> Time {
        Time(10 * self.0.operations.len() as u64 + 10)
    }

    fn add(&mut self, request: Request, outcome: Outcome) -> u32 {
        let id = self.0.operations.len() as u32;
        let (sent, returned) = (Time(self.now().0 + 2), Time(self.now().0 + 8));
        self.0.operations.push(Operation { id, node: 0, sent, returned, request, outcome });
        id
    }

    fn answer(&mut self, request: Request, revision: i64, wrote: bool, found: &[Found]) -> u32 {
        self.add(request, Outcome::Answered(Answer { revision, wrote, found: found.into() }))
    }

    /// An acknowledged first write of a key, as later answers should show it.
    fn create(&mut self, key: Key, revision: i64) -> Found {
        found(key, self.answer(Swap(key, 0), revision, true, &[]), revision, 1)
    }

    fn read(&mut self, keys: Range<Key>, revision: i64, found: &[Found]) {
        self.answer(Read(keys), revision, false, found);
    }

    fn blackout(&mut self, tidemark: i64) {
        self.0.blackouts.push(Blackout { at: self.now(), tidemark });
    }

    fn broken(&self) -> Vec<Promise> {
        let findings = check(&self.0, REGISTER..REGISTER + 1);
        let mut broken: Vec<_> = findings.violations.kept().iter().map(|v| v.promise).collect();
        broken.dedup();
        broken
    }
}

fn found(key: Key, writer: u32, revision: i64, version: i64) -> Found {
    Found { key, writer: Some(writer), revision, version }
}

#[test]
fn an_honest_history_passes() {
    let mut script = Script::default();
    let first = script.create(1, 5);
    script.answer(Swap(1, 0), 5, false, &[first]);
    let second = found(1, script.answer(Swap(1, 5), 9, true, &[first]), 9, 2);
    script.answer(LocalRead(0..9), 7, false, &[first]);
    script.answer(Delete(1), 10, true, &[second]);
    script.answer(Delete(1), 10, false, &[]);
    let pair = script.answer(PutPair(1), 11, true, &[]);
    script.read(0..9, 12, &[found(1, pair, 11, 1), found(2, pair, 11, 1)]);
    assert_eq!(script.broken(), []);
}

#[test]
fn a_lost_write_is_caught_by_the_scan_that_leaves_it_out() {
    let mut script = Script::default();
    script.create(1, 5);
    let kept = script.create(2, 6);
    script.read(0..9, 6, &[kept]);
    assert_eq!(script.broken(), [Promise::WritesStay]);
}

#[test]
fn a_lost_write_is_caught_by_the_version_after_it_was_overwritten() {
    let mut script = Script::default();
    script.create(1, 5);
    let blind = script.answer(BlindPut(1), 6, true, &[]);
    script.read(1..2, 6, &[found(1, blind, 6, 1)]);
    assert_eq!(script.broken(), [Promise::OneOrder]);
}

#[test]
fn a_stale_read_is_caught_whichever_revision_it_claims() {
    for (claimed, promise) in [(5, Promise::FreshReads), (6, Promise::WritesStay)] {
        let mut script = Script::default();
        let old = script.create(1, 5);
        script.answer(Put(1), 6, true, &[old]);
        script.read(1..2, claimed, &[old]);
        assert_eq!(script.broken(), [promise]);
    }
}

#[test]
fn a_read_that_overlaps_a_write_may_miss_it() {
    let mut script = Script::default();
    let old = script.create(REGISTER, 5);
    script.answer(Put(REGISTER), 6, true, &[old]);
    script.read(REGISTER..REGISTER + 1, 5, &[old]);
    script.0.operations[2].sent = script.0.operations[1].sent;
    assert_eq!(script.broken(), []);
}

#[test]
fn porcupine_catches_a_stale_read_on_its_own() {
    let mut script = Script::default();
    let old = script.create(REGISTER, 5);
    script.answer(Put(REGISTER), 6, true, &[old]);
    script.read(REGISTER..REGISTER + 1, 6, &[old]);
    let mut violations = Violations::default();
    registers::check(&script.0.operations, REGISTER..REGISTER + 1, &mut violations);
    assert_eq!(violations.kept()[0].promise, Promise::FreshReads);
}

#[test]
fn a_slot_sold_twice_is_caught_even_if_the_second_buyer_never_heard() {
    let mut script = Script::default();
    script.answer(Swap(1, 0), 5, true, &[]);
    let second = script.add(Swap(1, 0), Outcome::Unknown);
    script.read(1..2, 6, &[found(1, second, 6, 2)]);
    assert_eq!(script.broken(), [Promise::OneOrder]);
}

#[test]
fn a_claim_refused_for_no_reason_is_caught() {
    let mut script = Script::default();
    script.answer(Swap(1, 0), 5, false, &[]);
    assert_eq!(script.broken(), [Promise::OneOrder]);
}

#[test]
fn a_revision_used_twice_or_out_of_order_is_caught() {
    for revision in [4, 5] {
        let mut script = Script::default();
        script.create(1, 5);
        script.create(2, revision);
        assert_eq!(script.broken(), [Promise::OneOrder]);
    }
}

#[test]
fn half_a_transaction_is_caught() {
    let mut script = Script::default();
    let pair = script.add(PutPair(1), Outcome::Unknown);
    script.read(0..9, 5, &[found(1, pair, 5, 1)]);
    assert_eq!(script.broken(), [Promise::WritesStay]);
}

#[test]
fn an_unknown_write_may_happen_late_but_only_once() {
    let mut script = Script::default();
    let write = script.add(Put(1), Outcome::Unknown);
    script.read(1..2, 5, &[]);
    script.read(1..2, 8, &[found(1, write, 7, 1)]);
    assert_eq!(script.broken(), []);
    script.read(1..2, 9, &[found(1, write, 9, 2)]);
    assert_eq!(script.broken(), [Promise::OneOrder]);
}

#[test]
fn an_unknown_delete_excuses_one_absence() {
    let mut script = Script::default();
    script.create(1, 5);
    script.add(Delete(1), Outcome::Unknown);
    script.read(1..2, 6, &[]);
    script.create(1, 7);
    assert_eq!(script.broken(), []);
    script.read(1..2, 8, &[]);
    assert_eq!(script.broken(), [Promise::WritesStay]);
}

#[test]
fn a_write_that_was_not_applied_must_never_show() {
    let mut script = Script::default();
    let write = script.add(Put(1), Outcome::NotApplied);
    script.read(1..2, 5, &[found(1, write, 5, 1)]);
    assert_eq!(script.broken(), [Promise::HonestErrors]);
}

#[test]
fn damaged_bytes_are_caught() {
    let mut script = Script::default();
    let written = script.create(1, 5);
    script.read(1..2, 5, &[Found { writer: None, ..written }]);
    assert!(script.broken().contains(&Promise::OneOrder));
}

#[test]
fn a_right_answer_without_a_majority_is_still_wrong() {
    let mut script = Script::default();
    let written = script.create(1, 5);
    script.0.isolations.push(Isolation { node: 0, during: script.now()..Time(1000) });
    script.answer(LocalRead(1..2), 5, false, &[written]);
    assert_eq!(script.broken(), []);
    script.read(1..2, 5, &[written]);
    assert_eq!(script.broken(), [Promise::NoAnswerAlone]);
}

#[test]
fn a_wiped_node_that_answers_from_its_empty_disk_is_caught() {
    let mut script = Script::default();
    script.create(1, 5);
    let at = script.now();
    script.answer(LocalRead(1..2), 0, false, &[]);
    assert_eq!(script.broken(), []);
    script.0.disk_changes.push(DiskChange { node: 0, at });
    assert_eq!(script.broken(), [Promise::CatchUpFirst]);
}

/// Writes at revisions 5, 6 and 7, a blackout, and a scan that shows the survivors.
fn history_with_blackout(tidemark: i64, survivors: &[usize]) -> Script {
    let mut script = Script::default();
    let written = [script.create(1, 5), script.create(2, 6), script.create(3, 7)];
    script.blackout(tidemark);
    let shown: Vec<_> = survivors.iter().map(|&which| written[which]).collect();
    script.read(0..9, 50, &shown);
    script
}

#[test]
fn a_blackout_may_take_a_suffix_above_the_tidemark() {
    let script = history_with_blackout(5, &[0]);
    assert_eq!(script.broken(), []);
    assert_eq!(check(&script.0, 0..0).writes_lost, [[6, 7]]);
}

#[test]
fn a_blackout_may_not_leave_a_hole_or_reach_below_the_tidemark() {
    assert_eq!(history_with_blackout(0, &[0, 2]).broken(), [Promise::WritesStay]);
    assert_eq!(history_with_blackout(6, &[0]).broken(), [Promise::WritesStay]);
}

#[test]
fn an_unanswered_swap_that_survives_a_blackout_vouches_for_all_before_it() {
    for (first_survives, broken) in [(true, &[][..]), (false, &[Promise::WritesStay])] {
        let mut script = Script::default();
        let first = script.create(1, 5);
        script.create(2, 6);
        let swap = found(2, script.add(Swap(2, 6), Outcome::Unknown), 7, 2);
        script.blackout(0);
        script.read(0..9, 50, &[first, swap][usize::from(!first_survives)..]);
        assert_eq!(script.broken(), broken);
    }
}

#[test]
fn a_revision_lost_in_a_blackout_is_never_used_again() {
    let mut script = Script::default();
    script.create(1, 5);
    script.blackout(0);
    script.create(2, 5);
    assert_eq!(script.broken(), [Promise::OneOrder]);
}

#[test]
fn a_blackout_does_not_excuse_what_was_wrong_before_it() {
    let mut script = Script::default();
    script.create(1, 5);
    script.read(1..2, 5, &[]);
    script.blackout(0);
    assert_eq!(script.broken(), [Promise::WritesStay]);
}

#[test]
fn a_watch_that_skips_repeats_or_reorders_is_caught() {
    let broken = |shown: &[usize], watched: Range<i64>| {
        let mut script = Script::default();
        let written = [script.create(1, 5), script.create(2, 6), script.create(3, 7)];
        for event in shown.iter().map(|&which| written[which]) {
            script.answer(Request::Watch(event.key), event.revision, false, &[event]);
        }
        script.0.watched.push(watched);
        script.broken()
    };
    assert_eq!(broken(&[0, 1, 2], 1..8), []);
    assert_eq!(broken(&[1, 2], 6..8), []);
    for shown in [&[0, 2][..], &[0, 1, 1, 2], &[1, 0, 2]] {
        assert_eq!(broken(shown, 1..8), [Promise::WholeWatch]);
    }
}

#[test]
fn an_add_that_counts_twice_or_apart_from_its_claim_is_caught() {
    let [first, unanswered, last] = [0, 8, 16].map(|slot| SLOTS_START + slot);
    let broken = |has_happened: bool, last_sum: Option<i64>| {
        let mut script = Script::default();
        let mut slots = vec![script.create(first, 5)];
        script.0.sums.insert(0, 1);
        // These have no counter, and another one.
        slots.extend([script.create(first + 1, 6), script.create(first + 2, 7)]);
        script.0.sums.insert(2, 1);
        let id = script.add(Swap(unanswered, 0), Outcome::Unknown);
        slots.extend(has_happened.then(|| found(unanswered, id, 8, 1)));
        slots.push(script.create(last, 9));
        script.0.sums.extend(last_sum.map(|sum| (id + 1, sum)));
        script.read(first..last + 1, 9, &slots);
        script.broken()
    };
    assert_eq!(broken(true, Some(3)), []);
    assert_eq!(broken(false, Some(2)), []);
    for (has_happened, sum) in [(true, Some(2)), (true, Some(4)), (false, Some(3)), (false, None)] {
        assert_eq!(broken(has_happened, sum), [Promise::OneOrder]);
    }
}
