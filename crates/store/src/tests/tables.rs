//! Every way of copying or rebuilding a state keeps the rows of every table.

use bytes::Bytes;
use fastrand::Rng;
use tidemark_kv::auth::Principal;
use tidemark_kv::{Effect, Keys, Meta, Refusal, Span, Table, ValueId, kind, revision};

use super::checkpoint::{back_up, fetch};
use super::mend::{Member, SAVED};
use super::{History, Serial, files_named, flip, open};
use crate::{ReadableState, Store, replace_state};

/// Sets and removes rows with the same few keys in all tables, through several terms. Values lie on both
/// sides of the inline limit, and some keys have leases.
fn history() -> Serial {
    let (mut model, mut rng) = (Serial::default(), Rng::with_seed(1));
    while model.log.len() < SAVED + 200 {
        let key = Bytes::from(format!("{:03}", rng.u32(..300)));
        let mut value = vec![0; rng.usize(..260)];
        rng.fill(&mut value);
        match model.log.len() % 100 {
            0 => model.append(kind::EMPTY, value.into()),
            1 => model.append(kind::MEMBERSHIP, value.into()),
            2..6 => {
                let id = ValueId { index: model.next_index(), ordinal: 0 };
                let (create_revision, lease) = (revision(id.index), rng.i64(..));
                let meta = Meta { create_revision, lease, ..Meta::of_value(id, value.len()) };
                let (key, content) = (lease.to_string().into(), Some((meta, value.into())));
                model.append_effects(&[Effect {
                    table: Table::Keys,
                    key,
                    content,
                    previous: None,
                }]);
            }
            6..25 => model.write_row(rng.choice(Table::ALL).unwrap(), key, None),
            _ => model.write_row(rng.choice(Table::ALL).unwrap(), key, Some(value.into())),
        }
    }
    model
}

fn rows(keys: &impl Keys, table: Table) -> Vec<(Vec<u8>, Meta, Option<Bytes>)> {
    let mut rows = Vec::new();
    let scanned = keys.scan(table, Span::From(b""), &mut |row| {
        rows.push((row.key.to_vec(), row.meta, keys.find_value(table, row.key)?));
        Ok(())
    });
    scanned.map(|()| rows).unwrap()
}

#[test]
fn a_row_of_any_table_survives_a_snapshot_a_transfer_a_backup_a_restore_a_mend_and_a_rescue() {
    let model = history();
    let assert_whole = |store: &Store, after: &str| {
        assert_eq!(model.assert_prefix(store), model.log.len() as u64, "after {after}");
        assert_eq!(store.opening(), Ok(model.state.opening()), "after {after}");
        for table in Table::ALL {
            let expected = rows(&model.state, table);
            assert!(expected.len() > 100);
            assert!(rows(&store.view(), table) == expected, "{table:?} differs after {after}");
        }
    };
    let [first, second, third] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let store = open(first.path());
    store.apply(&model.log).unwrap();
    store.snapshot_and_wait().unwrap();
    drop(store);
    let store = open(first.path());
    assert_whole(&store, "a snapshot");

    let receiver = open(second.path());
    receiver.install(fetch(&store, &receiver)).unwrap();
    assert_whole(&receiver, "a transfer");

    let ((backup, _work), restored) = (back_up(&receiver), open(third.path()));
    assert_eq!(backup.verify(&mut |_| {}), Ok(Vec::new()));
    restored.restore(&backup, &mut drop).unwrap();
    assert_whole(&restored, "a backup and a restore");
    drop(restored);

    // The giver is behind, so its pages lack rows, a membership and an opening that only the log has.
    let giver = Member::damaged(&model.log, SAVED, &[(0, 0)]);
    let everywhere: Vec<_> = (15..97).map(|percent| (1, percent)).collect();
    let member = Member::damaged(&model.log, model.log.len(), &everywhere);
    member.mend(&[&giver]).unwrap();
    assert_whole(&member.store, "a mend");

    // The first rescue has only to copy. The second also has bad blocks among the rows, which it fills from the log.
    for bad_percents in [&[][..], &[2, 30, 45, 60, 75, 90]] {
        let [Some(database), _] = ReadableState::databases_in(third.path()).unwrap() else {
            panic!("the state is gone")
        };
        for file in files_named(&database, ".sst") {
            let len = file.metadata().unwrap().len();
            for percent in bad_percents {
                flip(&file, len * percent / 100);
            }
        }
        let readable = ReadableState::read(&database, &[member.log.reader()], &mut |_| {}).unwrap();
        assert_eq!(readable.faults().is_empty(), bad_percents.is_empty());
        replace_state(third.path(), Some(&readable)).unwrap();
        assert_whole(&open(third.path()), "a rescue");
    }
}

#[test]
fn a_state_whose_users_are_in_a_bad_block_opens_judges_nobody_and_reports_the_damage() {
    let (mut model, dir) = (Serial::default(), tempfile::tempdir().unwrap());
    for row in 0..2000 {
        let value: Bytes = std::iter::repeat_with(|| fastrand::u8(..)).take(40).collect();
        model.write_row(Table::Auth, format!("{row:04}").into(), Some(value));
    }
    let store = open(dir.path());
    store.apply(&model.log).unwrap();
    store.snapshot_and_wait().unwrap();
    drop(store);
    let table = &files_named(dir.path(), ".sst")[0];
    flip(table, table.metadata().unwrap().len() / 2);

    let store = open(dir.path());
    let policy = store.policy();
    assert_eq!(policy.identify(&Principal::anonymous()).err(), Some(Refusal::StateUnreadable));
    assert!(store.poll().unwrap_err().is_damage() && store.is_damaged());
}
