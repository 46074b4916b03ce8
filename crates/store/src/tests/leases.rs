//! Whichever rows a rescue cannot read, every lease still ends, and takes its keys with it.

use std::collections::BTreeSet;
use std::path::Path;

use tidemark_etcd::pb::{
    LeaseGrantRequest, LeaseTimeToLiveRequest, LeaseTimeToLiveResponse, PutRequest,
};
use tidemark_kv::auth::Principal;
use tidemark_kv::lease::{Close, Due, FindDue, Revoke};
use tidemark_kv::{Command, Keys, Request, Response, Span, Table, View, attachment_key, read};
use tidemark_log::{Entry, Index, Position, Term};

use super::{Serial, copy, files_named, flip, open};
use crate::{ReadableState, Store, StoreView, rescue_state};

const LEASES: usize = 600;
pub(super) const TTL_SECONDS: i64 = 7200;
const WEEK: i64 = 7 * 24 * 3600;

pub(super) fn keys_in(view: &StoreView, table: Table) -> BTreeSet<Vec<u8>> {
    let mut keys = BTreeSet::new();
    let scanned = view.scan(table, Span::From(b""), &mut |row| {
        keys.insert(row.key.to_vec());
        Ok(())
    });
    scanned.map(|()| keys).unwrap()
}

pub(super) fn assert_all_will_end(view: &StoreView) {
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

pub(super) fn grant_with_key(model: &mut Serial, lease: i64, ttl: i64) {
    model.run(&Request::Command(Command::Grant(LeaseGrantRequest { id: lease, ttl }))).unwrap();
    let key = format!("slot/{lease:05}").into();
    model.run(&Request::Put(PutRequest { key, lease, ..PutRequest::default() })).unwrap();
}

/// Gives each lease one key, and shows `check` the state and what is rescued of it with each block damaged in turn.
fn check_each_rescue(ttls: &[i64], check: impl Fn(&StoreView)) {
    let (state, mut model) = (tempfile::tempdir().unwrap(), Serial::default());
    let three_days = [8, 0x80, 0x80, 0x80, 0x80, 1].as_slice();
    model.write_row(Table::Settings, "lease-clock".into(), Some(three_days.into()));
    for (lease, &ttl) in (1..).zip(ttls) {
        grant_with_key(&mut model, lease, ttl);
    }
    let store = open(state.path());
    store.apply(&model.log).unwrap();
    store.snapshot_and_wait().unwrap();
    check(&store.view());
    drop(store);
    rescue_each_block(state.path(), |_, view| check(view));
}

/// Damages each block of the newest table of a stopped `state` in turn, and shows `check` its rescue.
pub(super) fn rescue_each_block(state: &Path, mut check: impl FnMut(&ReadableState, &StoreView)) {
    rescue_each_block_with(state, &[], |readable, store| check(readable, &store.view()));
}

/// The same, for a state that goes on with the rest of `log`.
pub(super) fn rescue_each_block_with(
    state: &Path,
    log: &[Entry],
    mut check: impl FnMut(&ReadableState, &Store),
) {
    let newest_table = |dir: &Path| files_named(dir, ".sst").into_iter().max().unwrap();
    let table_bytes = newest_table(state).metadata().unwrap().len();
    for offset in (0..table_bytes).step_by(2000) {
        let dir = tempfile::tempdir().unwrap();
        copy(state, dir.path());
        let table = newest_table(dir.path());
        flip(&table, offset);
        let readable = ReadableState::read(table.parent().unwrap(), &[], &mut |_| {}).unwrap();
        let tail = log.get(readable.progress().position.index.0 as usize..).unwrap_or_default();
        rescue_state(dir.path(), &readable, &mut tail.chunks(100).map(|it| Ok(it.to_vec())))
            .unwrap();
        check(&readable, &open(dir.path()));
    }
}

#[test]
fn every_lease_and_every_held_key_ends_whichever_block_is_lost() {
    check_each_rescue(&[TTL_SECONDS; LEASES], assert_all_will_end);
}

fn assert_first_has_a_week(view: &StoreView) {
    if !keys_in(view, Table::Keys).contains(&b"slot/00001"[..]) {
        return;
    }
    let ask = Command::TimeToLive(LeaseTimeToLiveRequest { id: 1, keys: false });
    let answer = read(view, &Request::Command(ask).by(Principal::operator()));
    let Ok(Response::Command(reply)) = answer else { panic!("{answer:?}") };
    let left = reply.decode_body::<LeaseTimeToLiveResponse>().unwrap().ttl;
    assert!(left >= WEEK - 1, "a lease of a week has {left} s left");
}

/// Among few leases, its deadline is in the same block as its row.
#[test]
fn the_longest_lease_gets_its_whole_ttl_whichever_block_is_lost() {
    for others in [10, 30, 120, LEASES] {
        check_each_rescue(&[vec![WEEK], vec![60; others]].concat(), assert_first_has_a_week);
    }
}

/// The older table has the row and the deadline of an earlier lease of that id, which may have been closed.
#[test]
fn a_lease_whose_id_was_used_before_gets_its_whole_ttl_whichever_block_is_lost() {
    for (others, was_closed) in [(30, false), (600, false), (600, true)] {
        let (state, mut model) = (tempfile::tempdir().unwrap(), Serial::default());
        let store = open(state.path());
        grant_with_key(&mut model, 1, 60);
        if was_closed {
            model.run(&Request::Command(Command::Close(Close { id: 1, if_due_at: None }))).unwrap();
        }
        store.apply(&model.log).unwrap();
        store.snapshot_and_wait().unwrap();

        let stored = model.log.len();
        let revoke = Revoke { id: 1, is_closed: was_closed };
        model.run(&Request::Command(Command::Revoke(revoke))).unwrap();
        grant_with_key(&mut model, 1, WEEK);
        for lease in 2..others {
            grant_with_key(&mut model, lease, 60);
        }
        store.apply(&model.log[stored..]).unwrap();
        store.snapshot_and_wait().unwrap();
        drop(store);
        assert_eq!(files_named(state.path(), ".sst").len(), 2);
        rescue_each_block(state.path(), |_, view| assert_first_has_a_week(view));
    }
}

#[test]
fn a_rescue_does_not_take_the_rows_of_leases_for_a_sign_of_users() {
    check_each_rescue(&[TTL_SECONDS; LEASES], |view| assert!(!view.policy().is_on()));
}

/// Its row and its deadline are in one block, and nothing else has its id.
#[test]
fn no_bad_block_makes_a_lease_without_keys_pass_for_expired() {
    let (state, mut model) = (tempfile::tempdir().unwrap(), Serial::default());
    model.run(&Request::Command(Command::Grant(LeaseGrantRequest { id: 1, ttl: 60 }))).unwrap();
    let store = open(state.path());
    store.apply(&model.log).unwrap();
    store.snapshot_and_wait().unwrap();
    drop(store);
    let mut refusals = 0;
    rescue_each_block_with(state.path(), &[], |_, store| {
        let position = Position { term: Term(9), index: Index(9000) };
        store.skip_to(position, r#"{"version":12}"#.into()).unwrap();
        let ask = Command::TimeToLive(LeaseTimeToLiveRequest { id: 1, keys: false });
        match read(&store.view(), &Request::Command(ask).by(Principal::operator())) {
            Ok(Response::Command(reply)) => {
                assert!(reply.decode_body::<LeaseTimeToLiveResponse>().unwrap().ttl >= 59);
            }
            Err(tidemark_kv::Refusal::LeaseInDoubt) => refusals += 1,
            other => panic!("{other:?}"),
        }
    });
    assert!(refusals > 0, "no block had the lease");
}
