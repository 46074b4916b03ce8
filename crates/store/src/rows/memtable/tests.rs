use std::collections::BTreeMap;

use super::*;

type Model = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

fn assert_shows(memtables: &[MemtableView], model: &Model, first: &[u8]) {
    let merged = merge_from(memtables, first).map(|it| (it.key, it.value()));
    let expected = model.range(first.to_vec()..).map(|(key, value)| (&key[..], value.as_deref()));
    assert!(merged.eq(expected));
    for key in (0..3000).step_by(7).map(|number| format!("{number}").into_bytes()) {
        let found = memtables.iter().rev().find_map(|memtable| memtable.get(&key));
        assert_eq!(found.map(|it| it.value()), model.get(&key).map(Option::as_deref));
    }
}

#[test]
fn every_view_shows_what_was_written_before_it_and_nothing_later() {
    let mut rng = fastrand::Rng::with_seed(1);
    let (mut model, mut sealed, mut kept) = (Model::new(), Vec::new(), Vec::new());
    let mut memtable = Memtable::new(0);
    for round in 0..2000 {
        let mut changes = Changes::default();
        let count = rng.choice([1, 1, 3, 40, 200]).unwrap();
        for _ in 0..count {
            let key = format!("{}", rng.u32(..3000) >> rng.u32(..8)).into_bytes();
            let value = (rng.u8(..4) > 0).then(|| vec![rng.u8(..); rng.usize(..9)]);
            match &value {
                Some(value) => changes.put(&key, value),
                None => changes.delete(&key),
            }
            model.insert(key, value);
        }
        if !memtable.has_room_for(&changes) {
            sealed.push(memtable.view());
            memtable = Memtable::with_room_for(&changes, rng.choice([100, 1 << 20]).unwrap());
        }
        memtable.write(&changes, |_| true);
        if round % 50 == 0 {
            kept.push(([&sealed[..], &[memtable.view()]].concat(), model.clone()));
        }
    }
    assert!(sealed.len() > 3);
    for (memtables, model) in &kept {
        assert_shows(memtables, model, b"");
        assert_shows(memtables, model, format!("{}", rng.u32(..3000)).as_bytes());
    }
}

#[test]
fn the_runs_stay_few_whatever_the_sizes_of_the_writes() {
    for sizes in [&[1][..], &[200], &[1, 1, 1, 700], &[5000, 2]] {
        let mut memtable = Memtable::new(8 << 20);
        for size in sizes.iter().cycle() {
            let mut changes = Changes::default();
            (0..*size).for_each(|_| changes.put(&fastrand::u64(..).to_le_bytes(), b""));
            if !memtable.has_room_for(&changes) {
                break;
            }
            memtable.write(&changes, |_| true);
            assert!(memtable.runs.all().count() < 64, "with writes of {sizes:?}");
        }
    }
}

#[test]
fn a_reader_beside_the_writer_sees_each_write_whole() {
    let mut memtable = Memtable::new(8 << 20);
    let (give, views) = std::sync::mpsc::channel::<MemtableView>();
    std::thread::scope(|scope| {
        scope.spawn(move || {
            for (round, view) in (0_u32..).zip(views) {
                for key in [b"from", b"into"] {
                    assert_eq!(view.get(key).unwrap().value().unwrap(), round.to_le_bytes());
                }
            }
        });
        for round in 0..3000_u32 {
            let mut changes = Changes::default();
            changes.put(b"from", &round.to_le_bytes());
            changes.put(b"into", &round.to_le_bytes());
            memtable.write(&changes, |_| true);
            give.send(memtable.view()).unwrap();
        }
        drop(give);
    });
}
