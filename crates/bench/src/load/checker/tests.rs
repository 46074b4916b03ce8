//! Each kind of wrong answer is caught, and answers that merely overlap are not.

use tidemark_etcd::pb::ResponseHeader;

use super::*;

const SLOT: Key = Key { class: Class::Slot, number: 0 };
const HOT: Key = Key { class: Class::Hot, number: 0 };
const A: Write = Write { id: 1, value_bytes: 200, is_thin: false };
const B: Write = Write { id: 2, value_bytes: 200, is_thin: false };

fn checker() -> OnlineChecker {
    OnlineChecker::new(Arc::new(KeySpace::new(Some(3000), 0, false)), 10_000)
}

fn answer(revision: i64, found: Option<Vec<KeyValue>>) -> Answer {
    Answer { header: ResponseHeader { revision, ..Default::default() }, found }
}

impl OnlineChecker {
    fn pair(&self, key: Key, write: Write, mod_revision: i64) -> KeyValue {
        let key = self.keys.name(key);
        KeyValue { value: write.value(&key), key, mod_revision, version: 1, ..Default::default() }
    }

    fn wrote(&self, request: Request, revision: i64) -> Result<(), WrongAnswer> {
        self.check(request, self.known(request.key()), &answer(revision, None))
    }

    fn read(&self, request: Request, revision: i64, found: &[KeyValue]) -> Result<(), WrongAnswer> {
        self.check(request, self.known(request.key()), &answer(revision, Some(found.to_vec())))
    }
}

#[test]
fn slot_sold_twice_is_caught_in_sequence_and_in_a_race() {
    let checker = checker();
    let before_either = checker.known(SLOT);
    checker.wrote(Request::Claim(SLOT, A), 5).unwrap();
    assert_eq!(checker.wrote(Request::Claim(SLOT, B), 6), Err(WrongAnswer::SlotSoldTwice));
    let raced = checker.check(Request::Claim(SLOT, B), before_either, &answer(4, None));
    assert_eq!(raced, Err(WrongAnswer::SlotSoldTwice));
}

#[test]
fn refused_claim_must_name_a_rival() {
    let (checker, claim) = (checker(), Request::Claim(SLOT, A));
    assert_eq!(checker.read(claim, 5, &[]), Err(WrongAnswer::ClaimRefusedWithoutRival));
    assert_eq!(
        checker.read(claim, 5, &[checker.pair(SLOT, A, 5)]),
        Err(WrongAnswer::RefusedWriteApplied)
    );
    assert_eq!(checker.read(claim, 5, &[checker.pair(SLOT, B, 5)]), Ok(()));
}

#[test]
fn read_after_an_acknowledgement_must_show_it() {
    let checker = checker();
    checker.wrote(Request::Put(HOT, A), 5).unwrap();
    checker.wrote(Request::Put(HOT, B), 7).unwrap();
    let right = checker.pair(HOT, B, 7);
    let holding = |value| vec![KeyValue { value, ..right.clone() }];
    for (revision, found, wrong) in [
        (9, vec![], WrongAnswer::KeyLost),
        (9, vec![checker.pair(HOT, A, 5)], WrongAnswer::StaleValue),
        (9, vec![checker.pair(HOT, A, 7)], WrongAnswer::RevisionGivenTwice),
        (9, vec![checker.pair(HOT, B, 8)], WrongAnswer::RevisionDiffersFromAcknowledged),
        (7, vec![checker.pair(HOT, A, 8)], WrongAnswer::ValueNewerThanHeader),
        (6, vec![right.clone()], WrongAnswer::RevisionWentBack),
        (9, holding(right.value.slice(..199)), WrongAnswer::DamagedValue),
        (9, holding(checker.pair(SLOT, B, 7).value), WrongAnswer::DamagedValue),
        (9, vec![right.clone(), right.clone()], WrongAnswer::KeysNotAskedFor),
    ] {
        for read in [Request::Get(HOT), Request::Scan(HOT, 10)] {
            assert_eq!(checker.read(read, revision, &found), Err(wrong));
        }
    }
    assert_eq!(checker.read(Request::Get(HOT), 9, &[right]), Ok(()));
}

#[test]
fn revisions_rise_and_are_given_once() {
    let checker = checker();
    let at_the_start = checker.known(HOT);
    checker.wrote(Request::Claim(SLOT, A), 5).unwrap();
    assert_eq!(checker.wrote(Request::Put(HOT, B), 4), Err(WrongAnswer::RevisionWentBack));
    let overlapping = |at| checker.check(Request::Put(HOT, B), at_the_start, &answer(at, None));
    assert_eq!(overlapping(5), Err(WrongAnswer::RevisionGivenTwice));
    assert_eq!(overlapping(4), Ok(()));
}

#[test]
fn slot_may_vanish_only_once_it_is_released() {
    let checker = checker();
    checker.wrote(Request::Claim(checker.keys.open_slot(), A), 5).unwrap();
    while checker.keys.count(Class::Slot) < 1000 {
        assert_eq!(checker.keys.released_by(checker.keys.open_slot()), None);
    }
    assert_eq!(checker.read(Request::Get(SLOT), 9, &[]), Err(WrongAnswer::KeyLost));
    assert_eq!(checker.keys.released_by(checker.keys.open_slot()), Some(SLOT));
    assert_eq!(checker.read(Request::Get(SLOT), 9, &[]), Ok(()));
}

#[test]
fn a_delete_must_find_its_cold_key_and_no_later_read_may() {
    let checker = OnlineChecker::new(Arc::new(KeySpace::new(None, 100, true)), 100);
    let key = checker.keys.draw_delete();
    let old = [KeyValue { value: vec![0; 200].into(), ..checker.pair(key, A, 2) }];
    assert_eq!(checker.read(Request::Delete(key), 5, &[]), Err(WrongAnswer::KeyLost));
    checker.read(Request::Get(key), 5, &old).unwrap();
    checker.read(Request::Get(key), 6, &[]).unwrap();
    checker.wrote(Request::Delete(key), 6).unwrap();
    assert_eq!(checker.read(Request::Get(key), 6, &old), Err(WrongAnswer::DeletedKeyShown));
    let kept = Key { number: 1, ..key };
    assert_eq!(checker.read(Request::Get(kept), 6, &[]), Err(WrongAnswer::KeyLost));
}
