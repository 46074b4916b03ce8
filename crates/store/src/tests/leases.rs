//! Whichever rows a rescue cannot read, every lease still ends, and takes its keys with it.

use std::collections::BTreeSet;
use std::path::Path;

use tidemark_etcd::pb::{
    LeaseGrantRequest, LeaseTimeToLiveRequest, LeaseTimeToLiveResponse, PutRequest,
};
use tidemark_kv::auth::Principal;
use tidemark_kv::lease::{Due, FindDue};
use tidemark_kv::{Command, Keys, Request, Response, Span, Table, View, attachment_key, read};

use super::{Serial, copy, files_named, flip, open};
use crate::{ReadableState, StoreView, replace_state};

const LEASES: usize = 600;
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

/// Gives each lease one key, and shows `check` the state and what is rescued of it with each block damaged in turn.
fn check_each_rescue(ttls: &[i64], check: impl Fn(&StoreView)) {
    let (state, mut model) = (tempfile::tempdir().unwrap(), Serial::default());
    let three_days = [8, 0x80, 0x80, 0x80, 0x80, 1].as_slice();
    model.write_row(Table::Settings, "lease-clock".into(), Some(three_days.into()));
    for (lease, &ttl) in (1..).zip(ttls) {
        model.run(&Request::Command(Command::Grant(LeaseGrantRequest { id: lease, ttl }))).unwrap();
        let key = format!("slot/{lease:05}").into();
        model.run(&Request::Put(PutRequest { key, lease, ..PutRequest::default() })).unwrap();
    }
    let store = open(state.path());
    store.apply(&model.log).unwrap();
    store.snapshot_and_wait().unwrap();
    check(&store.view());
    drop(store);
    rescue_each_block(state.path(), |_, view| check(view));
}

/// Damages each block of the only table of a stopped `state` in turn, and shows `check` its rescue.
pub(super) fn rescue_each_block(state: &Path, mut check: impl FnMut(&ReadableState, &StoreView)) {
    let table_bytes = files_named(state, ".sst")[0].metadata().unwrap().len();
    for offset in (0..table_bytes).step_by(2000) {
        let dir = tempfile::tempdir().unwrap();
        copy(state, dir.path());
        let table = files_named(dir.path(), ".sst").remove(0);
        flip(&table, offset);
        let readable = ReadableState::read(table.parent().unwrap(), &[], &mut |_| {}).unwrap();
        replace_state(dir.path(), Some(&readable)).unwrap();
        check(&readable, &open(dir.path()).view());
    }
}

#[test]
fn every_lease_and_every_held_key_ends_whichever_block_is_lost() {
    check_each_rescue(&[TTL_SECONDS; LEASES], assert_all_will_end);
}

/// Among few leases, its deadline is in the same block as its row.
#[test]
fn the_longest_lease_gets_its_whole_ttl_whichever_block_is_lost() {
    const WEEK: i64 = 7 * 24 * 3600;
    for others in [10, 30, 120, LEASES] {
        check_each_rescue(&[vec![WEEK], vec![60; others]].concat(), |view| {
            if !keys_in(view, Table::Keys).contains(&b"slot/00001"[..]) {
                return;
            }
            let ask = Command::TimeToLive(LeaseTimeToLiveRequest { id: 1, keys: false });
            let answer = read(view, &Request::Command(ask).by(Principal::operator()));
            let Ok(Response::Command(reply)) = answer else { panic!("{answer:?}") };
            let left = reply.decode_body::<LeaseTimeToLiveResponse>().unwrap().ttl;
            assert!(left >= WEEK - 1, "a lease of a week has {left} s left");
        });
    }
}

#[test]
fn a_rescue_does_not_take_the_rows_of_leases_for_a_sign_of_users() {
    check_each_rescue(&[TTL_SECONDS; LEASES], |view| assert!(!view.policy().is_on()));
}
