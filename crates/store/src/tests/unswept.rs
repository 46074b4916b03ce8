//! The leader of a sweep lacks rows that this state has.

use tempfile::TempDir;
use tidemark_etcd::pb::{DeleteRangeRequest, LeaseGrantRequest, PutRequest, RangeRequest};
use tidemark_kv::lease::Revoke;
use tidemark_kv::testing::{Serial, contents, everything, put, round_of_sweep};
use tidemark_kv::{Command, Keys, MemoryState, Refusal, Request, Response, Span, Table, read};

use super::history::open;
use crate::Store;

const LEASE: i64 = 7;

/// A leader that has put `count` keys with a lease, but has only those that it `keeps`. Its log has them all.
fn leader(count: usize, keeps: impl Fn(usize) -> bool) -> Serial {
    let mut leader = Serial::upgraded();
    let grant = Command::Grant(LeaseGrantRequest { id: LEASE, ttl: 60 });
    leader.run(&Request::Command(grant)).unwrap();
    for number in 0..count {
        let (key, value) = (format!("1/{number:04}").into(), vec![7; 100 + number % 50].into());
        leader
            .run(&Request::Put(PutRequest { key, value, lease: LEASE, ..Default::default() }))
            .unwrap();
    }
    let mut applied = leader.log.clone();
    (0..count).filter(|it| !keeps(*it)).for_each(|it| applied[1 + it].payload.clear());
    leader.state = MemoryState::default();
    leader.state.apply(&applied).unwrap();
    leader
}

fn delete_all() -> Request {
    let (key, range_end) = ("1".into(), "\0".into());
    Request::DeleteRange(DeleteRangeRequest { key, range_end, prev_kv: false })
}

/// Lets `leader` end its sweep. A sound store applies its log in batches of this `size`.
fn follower(leader: &mut Serial, size: usize) -> (TempDir, Store) {
    while !leader.state.range_tombstones().is_empty() {
        for request in round_of_sweep(&leader.state, 20) {
            leader.run(&request).unwrap();
        }
    }
    let dir = TempDir::new().unwrap();
    let store = open(dir.path());
    for (number, batch) in leader.log.chunks(size).enumerate() {
        store.apply(batch).unwrap();
        if number % 50 == 0 {
            store.snapshot_and_wait().unwrap();
        }
    }
    (dir, store)
}

#[test]
fn rows_that_the_leader_of_a_sweep_lacks_do_not_come_back() {
    let revoke = Request::Command(Command::Revoke(Revoke { id: LEASE, is_closed: false }));
    for (delete, size) in [delete_all(), revoke].iter().flat_map(|it| [1, 7, 999].map(|n| (it, n)))
    {
        let mut leader = leader(100, |number| number % 3 != 1);
        let revision = leader.run_hiding(delete).unwrap().revision() - 1;
        leader.run(&put("1/0003", "sold again")).unwrap();
        let (_dir, store) = follower(&mut leader, size);

        let view = store.view();
        assert!(contents(&view) == contents(&leader.state), "deleted keys are back");
        assert_eq!(view.count(Span::From(b"")), Ok(Some(1)));
        view.scan(Table::Attachments, Span::From(b""), &mut |_| panic!("it is attached")).unwrap();
        let past = read(&view, &Request::Range(RangeRequest { revision, ..everything() }));
        assert!(matches!(past, Ok(Response::Range(it)) if it.kvs.len() == 100));
    }
}

#[test]
fn rows_that_are_too_many_to_delete_with_one_entry_are_refused() {
    let mut leader = leader(1000, |number| number < 5);
    leader.run_hiding(&delete_all()).unwrap();
    let (_dir, store) = follower(&mut leader, 100);
    assert!(contents(&store.view()) == Err(Refusal::RowsDiffer), "deleted keys are back");
}
