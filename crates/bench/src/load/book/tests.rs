//! Each kind of wrong answer is caught, and answers that merely overlap are not.

use tidemark_etcd::pb::ResponseHeader;

use super::*;

const SLOT: Key = Key { class: Class::Slot, number: 0 };
const HOT: Key = Key { class: Class::Hot, number: 0 };
const A: Write = Write { id: 1, value_bytes: 200 };
const B: Write = Write { id: 2, value_bytes: 200 };

fn book() -> Book {
    Book::new(Arc::new(KeySpace::new(Some(3000), 0)), 10_000)
}

fn answer(revision: i64, found: Option<Vec<KeyValue>>) -> Answer {
    Answer { header: ResponseHeader { revision, ..Default::default() }, found }
}

impl Book {
    fn pair(&self, key: Key, write: Write, mod_revision: i64) -> KeyValue {
        let key = self.keys.name(key);
        KeyValue { value: write.value(&key), key, mod_revision, version: 1, ..Default::default() }
    }

    fn wrote(&self, request: Request, revision: i64) -> Result<(), Wrong> {
        self.check(request, self.known(request.key()), &answer(revision, None))
    }

    fn read(&self, request: Request, revision: i64, found: &[KeyValue]) -> Result<(), Wrong> {
        self.check(request, self.known(request.key()), &answer(revision, Some(found.to_vec())))
    }
}

#[test]
fn slot_sold_twice_is_caught_in_sequence_and_in_a_race() {
    let book = book();
    let before_either = book.known(SLOT);
    book.wrote(Request::Claim(SLOT, A), 5).unwrap();
    assert_eq!(book.wrote(Request::Claim(SLOT, B), 6), Err(Wrong::SlotSoldTwice));
    let raced = book.check(Request::Claim(SLOT, B), before_either, &answer(4, None));
    assert_eq!(raced, Err(Wrong::SlotSoldTwice));
}

#[test]
fn refused_claim_must_name_a_rival() {
    let (book, claim) = (book(), Request::Claim(SLOT, A));
    assert_eq!(book.read(claim, 5, &[]), Err(Wrong::ClaimRefusedWithoutRival));
    assert_eq!(book.read(claim, 5, &[book.pair(SLOT, A, 5)]), Err(Wrong::RefusedWriteApplied));
    assert_eq!(book.read(claim, 5, &[book.pair(SLOT, B, 5)]), Ok(()));
}

#[test]
fn read_after_an_acknowledgement_must_show_it() {
    let book = book();
    book.wrote(Request::Put(HOT, A), 5).unwrap();
    book.wrote(Request::Put(HOT, B), 7).unwrap();
    let right = book.pair(HOT, B, 7);
    let holding = |value| vec![KeyValue { value, ..right.clone() }];
    for (revision, found, wrong) in [
        (9, vec![], Wrong::KeyLost),
        (9, vec![book.pair(HOT, A, 5)], Wrong::StaleValue),
        (9, vec![book.pair(HOT, A, 7)], Wrong::RevisionGivenTwice),
        (9, vec![book.pair(HOT, B, 8)], Wrong::RevisionDiffersFromAcknowledged),
        (7, vec![book.pair(HOT, A, 8)], Wrong::ValueNewerThanHeader),
        (6, vec![right.clone()], Wrong::RevisionWentBack),
        (9, holding(right.value.slice(..199)), Wrong::DamagedValue),
        (9, holding(book.pair(SLOT, B, 7).value), Wrong::DamagedValue),
        (9, vec![right.clone(), right.clone()], Wrong::KeysNotAskedFor),
    ] {
        for read in [Request::Get(HOT), Request::Scan(HOT)] {
            assert_eq!(book.read(read, revision, &found), Err(wrong));
        }
    }
    assert_eq!(book.read(Request::Get(HOT), 9, &[right]), Ok(()));
}

#[test]
fn revisions_rise_and_are_given_once() {
    let book = book();
    let at_the_start = book.known(HOT);
    book.wrote(Request::Claim(SLOT, A), 5).unwrap();
    assert_eq!(book.wrote(Request::Put(HOT, B), 4), Err(Wrong::RevisionWentBack));
    let overlapping = |at| book.check(Request::Put(HOT, B), at_the_start, &answer(at, None));
    assert_eq!(overlapping(5), Err(Wrong::RevisionGivenTwice));
    assert_eq!(overlapping(4), Ok(()));
}

#[test]
fn slot_may_vanish_only_once_it_is_released() {
    let book = book();
    book.wrote(Request::Claim(book.keys.open_slot(), A), 5).unwrap();
    while book.keys.count(Class::Slot) < 1000 {
        assert_eq!(book.keys.released_by(book.keys.open_slot()), None);
    }
    assert_eq!(book.read(Request::Get(SLOT), 9, &[]), Err(Wrong::KeyLost));
    assert_eq!(book.keys.released_by(book.keys.open_slot()), Some(SLOT));
    assert_eq!(book.read(Request::Get(SLOT), 9, &[]), Ok(()));
}
