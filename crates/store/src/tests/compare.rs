//! Two members compare their rows.

use tempfile::TempDir;
use tidemark_kv::testing::{Requests, Serial, contents, put};
use tidemark_kv::{Keys, Refusal, Span, Table};
use tidemark_log::Index;

use super::{History, open, remove_hashes_from_rows};
use crate::rows::rocks::layout::{Batch, row_key};
use crate::{Compared, FIRST_ROW, FetchPlan, Store};

pub(super) fn key(number: usize) -> Vec<u8> {
    format!("slot{number:05}").into_bytes()
}

/// Two states with the same history, in which each of `count` keys is put once.
fn pair(count: usize, value_len: usize) -> ([TempDir; 2], [Store; 2], Serial) {
    let mut serial = Serial::default();
    for number in 0..count {
        serial.run(&put(key(number), vec![7; value_len])).unwrap();
    }
    let dirs = [(); 2].map(|()| TempDir::new().unwrap());
    let stores = dirs.each_ref().map(|dir| open(dir.path()));
    for store in &stores {
        store.apply(&serial.log).unwrap();
    }
    (dirs, stores, serial)
}

pub(super) fn tamper(store: &Store, change: impl FnOnce(&mut Batch)) {
    let mut batch = Batch::default();
    change(&mut batch);
    store.view().database().rocks.write(&batch, store.progress().position.index).unwrap();
    store.apply(&[]).unwrap();
    store.snapshot_and_wait().unwrap();
}

pub(super) fn lose(store: &Store, numbers: impl Iterator<Item = usize>) {
    tamper(store, |batch| {
        numbers.for_each(|it| batch.remove_record(&row_key(Table::Keys, &key(it))));
    });
}

fn pass(ours: &Store, theirs: &Store) {
    let mut from = FIRST_ROW.to_vec();
    loop {
        match ours.compare("n2", &ours.view(), &from, &theirs.view().page(&from)).unwrap() {
            Compared::Before(next) => from = next,
            compared => return assert_eq!(compared, Compared::ToTheEnd),
        }
    }
}

pub(super) fn refused(store: &Store, count: usize) -> Vec<usize> {
    let read = |it| store.view().scan(Table::Keys, Span::Key(&key(it)), &mut |_| Ok(()));
    (0..count).filter(|it| read(*it) == Err(Refusal::RowsDiffer)).collect()
}

#[test]
fn both_members_refuse_exactly_the_rows_that_differ() {
    let (_dirs, [sound, wrong], _) = pair(1000, 8);
    lose(&wrong, [0, 500, 999].into_iter());
    let other =
        sound.view().records().get(&row_key(Table::Keys, &key(1))).unwrap().unwrap().to_vec();
    tamper(&wrong, |batch| {
        batch.record(&row_key(Table::Keys, &key(700)), &other);
        batch.record(&row_key(Table::Leases, b"lease"), &other);
    });
    for (ours, theirs) in [(&sound, &wrong), (&wrong, &sound)] {
        pass(ours, theirs);
        assert_eq!((refused(ours, 1000), ours.differing_rows()), (vec![0, 500, 700, 999], 5));
        let (view, mut seen) = (ours.view(), 0);
        let mut scan = |table, span| {
            view.scan(table, span, &mut |_| {
                seen += 1;
                Ok(())
            })
        };
        let [first, end] = [1, 500].map(key);
        assert_eq!(scan(Table::Keys, Span::Between(&first, &end)), Ok(()));
        assert_eq!(scan(Table::Keys, Span::From(&first)), Err(Refusal::RowsDiffer));
        assert_eq!(scan(Table::Keys, Span::From(&end)), Err(Refusal::RowsDiffer));
        assert_eq!(scan(Table::Keys, Span::From(b"t")), Ok(()));
        assert_eq!(scan(Table::Leases, Span::From(b"")), Err(Refusal::RowsDiffer));
        assert_eq!(seen, 2 * 499);
    }
    let list = std::fs::read_to_string(wrong.differences_file()).unwrap();
    assert!(list.contains("key \"slot00500\": nothing here, and revision 501 on n2"), "{list}");
}

#[test]
fn sound_states_never_differ_however_far_apart_they_are() {
    for seed in 0..8 {
        let (_dirs, [ours, theirs], mut serial) = pair(0, 0);
        let (mut rng, mut requests) = (fastrand::Rng::with_seed(seed), Requests::new(seed));
        let catch_up = |store: &Store, serial: &Serial| {
            store.apply(&serial.log[store.progress().position.index.0 as usize..]).unwrap();
        };
        let (mut from, mut passes) = (FIRST_ROW.to_vec(), 0);
        while passes < 20 {
            let mut go_on = |store: &Store| {
                let count = rng.usize(..10);
                serial.fill_below(300, &mut rng, count);
                (0..count).for_each(|_| {
                    drop(serial.run(&requests.next(serial.log.len().cast_signed() as i64)));
                });
                catch_up(store, &serial);
                if rng.u8(..20) == 0 {
                    store.snapshot_and_wait().unwrap();
                }
                store.view()
            };
            let (earlier, page, _) = (go_on(&ours), go_on(&theirs).page(&from), go_on(&ours));
            match ours.compare("n2", &earlier, &from, &page).unwrap() {
                Compared::Before(next) => from = next,
                Compared::ToTheEnd => (from, passes) = (FIRST_ROW.to_vec(), passes + 1),
                compared => panic!("seed {seed}: {compared:?}"),
            }
        }
        assert_eq!(ours.differing_rows(), 0, "seed {seed}");
    }
}

#[test]
fn a_page_proves_nothing_outside_the_two_views_or_in_another_history() {
    let (_dirs, [ours, theirs], mut serial) = pair(10, 8);
    let (_, _, mut other) = pair(10, 8);
    let compare = |page| ours.compare("n2", &ours.view(), FIRST_ROW, &page).unwrap();
    let early = theirs.view().page(FIRST_ROW);
    serial.run(&put("sold", "to Alice")).unwrap();
    other.run(&put("sold", "to Bob")).unwrap();
    theirs.apply(&other.log[10..]).unwrap();
    assert_eq!(compare(theirs.view().page(FIRST_ROW)), Compared::PageIsLate);
    ours.apply(&serial.log[10..]).unwrap();
    assert_eq!(compare(theirs.view().page(FIRST_ROW)), Compared::Unrelated);
    assert_eq!((compare(early), ours.differing_rows()), (Compared::PageIsEarly, 0));
}

#[test]
fn rows_that_have_yet_to_get_their_hashes_do_not_differ() {
    let (_dirs, [new, old], _) = pair(100, 500);
    remove_hashes_from_rows(&old);
    pass(&new, &old);
    pass(&old, &new);
    assert_eq!((new.differing_rows(), old.differing_rows()), (0, 0));
}

#[test]
fn a_difference_keeps_the_state_through_restarts_until_its_file_is_deleted() {
    let (dirs, [sound, wrong], mut serial) = pair(10, 8);
    lose(&wrong, 3..4);
    pass(&sound, &wrong);
    sound.snapshot_and_wait().unwrap();
    drop(sound);
    let sound = open(dirs[0].path());
    assert_eq!((sound.follow_differences_file(), refused(&sound, 10)), (Ok(false), vec![3]));
    serial.run(&put("later", "")).unwrap();
    wrong.apply(&serial.log[10..]).unwrap();
    let fetched = sound.fetch(&wrong, FetchPlan { at_least: Index(11), ..FetchPlan::default() });
    assert!(fetched.is_err_and(|error| error.to_string().contains("rows differ")));

    std::fs::remove_file(sound.differences_file()).unwrap();
    assert_eq!(sound.follow_differences_file(), Ok(true));
    assert_eq!(contents(&sound.view()).unwrap().len(), 10);
}

#[test]
fn the_differences_of_a_state_that_was_given_up_do_not_bind_the_next() {
    let (dirs, [sound, wrong], _) = pair(10, 8);
    lose(&wrong, 3..4);
    pass(&wrong, &sound);
    let database = wrong.view().database().path().to_owned();
    drop(wrong);
    std::fs::rename(database, dirs[1].path().join("aside")).unwrap();
    assert_eq!(open(dirs[1].path()).check_rows_agree(), Ok(()));
}

#[test]
fn a_damaged_list_of_differences_releases_no_row() {
    let (dirs, [store, _], _) = pair(10, 8);
    std::fs::write(store.differences_file(), b"key\t6b\xff\t6b\n").unwrap();
    drop(store);
    assert_eq!(refused(&open(dirs[0].path()), 10).len(), 10);
}

#[test]
fn many_differences_are_joined_and_none_is_dropped() {
    let (_dirs, [sound, wrong], _) = pair(3000, 8);
    lose(&wrong, 100..2900);
    pass(&sound, &wrong);
    assert_eq!(refused(&sound, 3000), (100..2900).collect::<Vec<_>>());
    assert!(sound.differing_rows() < 500);
}

#[test]
fn a_member_refuses_the_rows_of_which_it_is_told_and_later_describes_them() {
    let (_dirs, [sound, wrong], _) = pair(1000, 8);
    lose(&wrong, [0, 500, 999].into_iter());
    pass(&sound, &wrong);
    let tell = || {
        for report in sound.reports_of_differences() {
            let report = crate::StateRequest::decode(&report.encode()).unwrap();
            assert_eq!(wrong.answer(&report), crate::StateReply::Differences);
        }
        assert_eq!(refused(&wrong, 1000), [0, 500, 999]);
        std::fs::read_to_string(wrong.differences_file()).unwrap()
    };
    assert!(tell().contains("key \"slot00500\": another member lists it"));
    pass(&wrong, &sound);
    assert!(tell().contains("key \"slot00500\": nothing here"));
}
