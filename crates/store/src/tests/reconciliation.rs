//! A state of an earlier cluster version meets the one that proves a comparison.

use tidemark_kv::{Membership, Write, kind};
use tidemark_log::{Entry, Index};

use super::compare::tamper;
use super::{Serial, open, put};
use crate::{FetchPlan, Store};

/// The store's next entry, as a membership of that version.
pub(super) fn membership(store: &Store, version: u32) -> Entry {
    let last = store.progress().position;
    let payload = format!(r#"{{"version":{version}}}"#).into();
    Entry { index: last.index + 1, term: last.term, kind: kind::MEMBERSHIP, payload }
}

/// Stores a membership as an earlier program would have, which went on with its counts.
pub(super) fn record_version(store: &Store, version: u32) {
    let (index, payload) = (Index(1), membership(store, version).payload);
    tamper(store, |batch| batch.write(index, &<Write>::Membership(Membership { index, payload })));
    store.snapshot_and_wait().unwrap();
}

fn at_version_11(path: &std::path::Path) -> Store {
    let (mut model, store) = (Serial::default(), open(path));
    model.run(&put("slot", "sold")).unwrap();
    store.apply(&model.log).unwrap();
    assert!(store.is_reconciled());
    store.apply(&[membership(&store, 11)]).unwrap();
    assert!(!store.is_reconciled());
    store.snapshot_and_wait().unwrap();
    store
}

#[test]
fn a_state_that_was_left_out_of_the_comparison_does_not_catch_up_from_the_log() {
    for is_own in [false, true] {
        let dir = tempfile::tempdir().unwrap();
        drop(at_version_11(dir.path()));
        let store = open(dir.path());
        store.recognise_own_memberships(move |_| is_own);
        let applied = store.apply(&[membership(&store, 12)]);
        assert_eq!([applied.is_ok(), store.is_reconciled(), !store.is_damaged()], [is_own; 3]);
    }
}

#[test]
fn a_state_that_came_from_a_member_needs_no_place_in_the_membership() {
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (donor, store) = (at_version_11(dirs[0].path()), open(dirs[1].path()));
    store.recognise_own_memberships(|_| false);
    let earlier_source = store.source();
    assert_eq!(store.install(store.fetch(&donor, FetchPlan::default()).unwrap()), Ok(true));
    store.note_reconciled(earlier_source);
    assert!(!store.is_reconciled(), "the comparison was of another state");
    store.apply(&[membership(&store, 12)]).unwrap();
    assert!(store.is_reconciled());
}
