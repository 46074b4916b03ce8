//! Whichever block a rescue cannot read, the rows agree with each other after the log's tail too.

use tempfile::TempDir;
use tidemark_etcd::pb::{DeleteRangeRequest, PutRequest};
use tidemark_kv::auth::{Principal, locked_row};
use tidemark_kv::lease::Revoke;
use tidemark_kv::{Command, Keys, Request, Span, Table, attachment_key};

use super::leases::{
    TTL_SECONDS, assert_all_will_end, grant_with_key, keys_in, rescue_each_block_with,
};
use super::{Serial, contents, files_named, flip, open, put};
use crate::ReadableState;

/// Gives a stopped state one more table, with all that it lacks of `model`.
fn save(model: &Serial, state: &TempDir) {
    let store = open(state.path());
    store.apply(&model.log[store.progress().position.index.0 as usize..]).unwrap();
    store.snapshot_and_wait().unwrap();
}

fn with_leases() -> (Serial, TempDir) {
    let (mut model, state) = (Serial::default(), tempfile::tempdir().unwrap());
    for lease in 1..=300 {
        grant_with_key(&mut model, lease, TTL_SECONDS);
    }
    save(&model, &state);
    (model, state)
}

fn read(state: &TempDir) -> ReadableState {
    let [live, _] = ReadableState::databases_in(state.path()).unwrap();
    ReadableState::read(&live.unwrap(), &[], &mut drop).unwrap()
}

#[test]
fn a_lease_whose_row_the_tail_writes_again_has_the_deadline_that_it_names() {
    let (mut model, state) = with_leases();
    let deadlines = keys_in(&open(state.path()).view(), Table::Deadlines);
    for lease in (1..=300).map(i64::to_be_bytes) {
        let row = model.state.find_value(Table::Leases, &lease).unwrap();
        model.write_row(Table::Leases, lease.to_vec().into(), row);
    }
    rescue_each_block_with(state.path(), &model.log, |_, store| {
        assert_all_will_end(&store.view());
        assert!(deadlines.is_subset(&keys_in(&store.view(), Table::Deadlines)));
    });
}

#[test]
fn an_attachment_stays_as_old_as_its_key() {
    let (_, state) = with_leases();
    rescue_each_block_with(state.path(), &[], |_, store| {
        let view = store.view();
        let scanned = view.scan(Table::Keys, Span::From(b""), &mut |row| {
            let key = attachment_key(row.meta.lease, row.key);
            view.scan(Table::Attachments, Span::Key(&key), &mut |attachment| {
                assert_eq!(attachment.meta.mod_revision, row.meta.mod_revision);
                Ok(())
            })
        });
        scanned.unwrap();
    });
}

#[test]
fn a_lease_that_the_tail_ends_takes_the_keys_with_it_that_a_gap_has_brought_back() {
    let (mut model, state) = with_leases();
    for lease in 1..=300 {
        let key = format!("slot/{lease:05}").into();
        model.run(&Request::DeleteRange(DeleteRangeRequest { key, ..Default::default() })).unwrap();
    }
    save(&model, &state);
    for id in 1..=300 {
        model.run(&Request::Command(Command::Revoke(Revoke { id, is_closed: false }))).unwrap();
    }
    rescue_each_block_with(state.path(), &model.log, |_, store| {
        for table in [Table::Keys, Table::Leases, Table::Attachments] {
            assert_eq!(keys_in(&store.view(), table).len(), 0, "{table:?}");
        }
    });
}

#[test]
fn no_value_counts_as_lost_whose_key_the_tail_puts_again() {
    let (mut model, state) = (Serial::default(), tempfile::tempdir().unwrap());
    for round in 0..3 {
        save(&model, &state);
        for number in 0..500 {
            model.run(&put(format!("slot/{number:05}"), vec![round; 200])).unwrap();
        }
    }
    rescue_each_block_with(state.path(), &model.log, |_, store| {
        assert_eq!(store.damage().missing_values, 0);
        assert!(contents(&store.view()) == contents(&model.state));
        assert!(store.view().count(Span::From(b"")).unwrap().is_none_or(|count| count == 500));
    });
}

#[test]
fn a_damaged_value_is_not_named_if_a_large_delete_hides_its_key() {
    let (mut model, state) = (Serial::default(), tempfile::tempdir().unwrap());
    for key in ["a", "z"] {
        let value = vec![1; 200].into();
        model
            .run(&Request::Put(PutRequest { key: key.into(), value, ..Default::default() }))
            .unwrap();
    }
    let from_a_to_b = b"\x0a\x01a\x12\x01b".as_slice();
    model.write_row(Table::RangeTombstones, "clear/1".into(), Some(from_a_to_b.into()));
    save(&model, &state);
    for offset in [0, 200] {
        flip(&files_named(state.path(), ".values")[0], offset);
    }
    let named: Vec<_> = read(&state).lost_values().iter().map(|it| it.key.clone()).collect();
    assert_eq!(named, ["z"]);
}

#[test]
fn users_stay_on_although_their_table_is_lost_with_the_manifest() {
    for is_deleted in [false, true] {
        let (mut model, state) = (Serial::default(), tempfile::tempdir().unwrap());
        let (store, (key, users_are_on)) = (open(state.path()), locked_row());
        model.write_row(Table::Auth, key.into(), Some(users_are_on));
        model.run(&put("slot/1", "ada").by(Principal::operator())).unwrap();
        for entry in model.log.chunks(1) {
            store.apply(entry).unwrap();
            store.snapshot_and_wait().unwrap();
        }
        drop(store);
        flip(&files_named(state.path(), "MANIFEST")[0], 60);
        let table = files_named(state.path(), ".sst").into_iter().min().unwrap();
        if is_deleted { std::fs::remove_file(table) } else { std::fs::write(table, [0; 999]) }
            .unwrap();
        assert_eq!(read(&state).loses_users(), Ok(true));
    }
}

#[test]
fn a_lease_that_lacks_one_of_its_rows_is_found() {
    let (mut model, state) = with_leases();
    assert_eq!(read(&state).broken_leases().unwrap().len(), 0);
    let deadlines = keys_in(&open(state.path()).view(), Table::Deadlines);
    model.write_row(Table::Deadlines, deadlines.first().unwrap().clone().into(), None);
    model.write_row(Table::Leases, 2_i64.to_be_bytes().to_vec().into(), None);
    model.write_row(Table::Attachments, attachment_key(3, b"slot/00003").into(), None);
    save(&model, &state);
    assert_eq!(read(&state).broken_leases().unwrap(), [1, 2, 3].into());
}
