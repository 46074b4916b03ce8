//! Whichever rows a rescue cannot read, every lease still ends, and takes its keys with it.

use std::collections::BTreeSet;

use tidemark_etcd::pb::{LeaseGrantRequest, PutRequest};
use tidemark_kv::auth::Principal;
use tidemark_kv::lease::{Due, FindDue};
use tidemark_kv::{Command, Keys, Request, Response, Span, Table, attachment_key, read};

use super::{Serial, copy, files_named, flip, open};
use crate::{ReadableState, StoreView, replace_state};

const LEASES: i64 = 600;
const TTL_SECONDS: i64 = 7200;

fn keys_in(view: &StoreView, table: Table) -> BTreeSet<Vec<u8>> {
    let mut keys = BTreeSet::new();
    let scanned = view.scan(table, Span::From(b""), &mut |row| {
        keys.insert(row.key.to_vec());
        Ok(())
    });
    scanned.map(|()| keys).unwrap()
}

fn assert_all_will_end(view: &StoreView) {
    let [leases, attachments, deadlines] =
        [Table::Leases, Table::Attachments, Table::Deadlines].map(|table| keys_in(view, table));
    let scanned = view.scan(Table::Keys, Span::From(b""), &mut |row| {
        let (key, lease) = (row.key, row.meta.lease);
        assert!(leases.contains(&lease.to_be_bytes()[..]), "{key:?} has no lease");
        assert!(attachments.contains(&attachment_key(lease, key)), "{key:?} is loose");
        Ok(())
    });
    scanned.unwrap();
    let due_ids = deadlines.iter().map(|key| key[8..].to_vec()).collect();
    assert!(leases.is_subset(&due_ids), "a lease has no deadline");

    if leases.is_empty() {
        return;
    }
    let find = Request::Command(Command::FindDue(FindDue::default())).by(Principal::operator());
    let Ok(Response::Command(reply)) = read(view, &find) else { panic!("nothing is found") };
    let next_in = reply.decode_body::<Due>().unwrap().next_in.unwrap();
    assert_eq!(next_in / 1000, TTL_SECONDS.cast_unsigned(), "a lease ends early or late");
}

#[test]
fn every_lease_and_every_held_key_ends_whichever_block_is_lost() {
    let (state, mut model) = (tempfile::tempdir().unwrap(), Serial::default());
    let three_days = [8, 0x80, 0x80, 0x80, 0x80, 1].as_slice();
    model.write_row(Table::Settings, "lease-clock".into(), Some(three_days.into()));
    for lease in 1..=LEASES {
        let grant = LeaseGrantRequest { id: lease, ttl: TTL_SECONDS };
        model.run(&Request::Command(Command::Grant(grant))).unwrap();
        let key = format!("slot/{lease:05}").into();
        model.run(&Request::Put(PutRequest { key, lease, ..PutRequest::default() })).unwrap();
    }
    let store = open(state.path());
    store.apply(&model.log).unwrap();
    store.snapshot_and_wait().unwrap();
    assert_all_will_end(&store.view());
    drop(store);

    let table_bytes = files_named(state.path(), ".sst")[0].metadata().unwrap().len();
    for offset in (0..table_bytes).step_by(2000) {
        let dir = tempfile::tempdir().unwrap();
        copy(state.path(), dir.path());
        let table = files_named(dir.path(), ".sst").remove(0);
        flip(&table, offset);
        let readable = ReadableState::read(table.parent().unwrap(), &[], &mut |_| {}).unwrap();
        replace_state(dir.path(), Some(&readable)).unwrap();
        assert_all_will_end(&open(dir.path()).view());
    }
}
