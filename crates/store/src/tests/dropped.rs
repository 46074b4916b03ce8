//! A node that is not reconciled returns from a donor that has missed some writes, or from one that has only deleted keys.

use std::sync::Arc;
use std::time::Duration;

use tempfile::TempDir;
use tidemark_etcd::pb::DeleteRangeRequest;
use tidemark_formats::ClusterVersion;
use tidemark_kv::{Request, Table, revision};
use tidemark_log::Index;

use super::compare::{key, lose, refused, tamper};
use super::{History, Requests, Serial, open, put};
use crate::rows::rocks::layout::row_key;
use crate::{Donors, FetchPlan, StateReply, StateRequest, Store, StoreConfig};

const KEYS: usize = 300;
const HISTORY: Duration = Duration::from_mins(10);

/// The returning node, its donor and a third member.
struct Members {
    stores: [Store; 3],
    serial: Serial,
    lost: Option<Index>,
    have_compared: bool,
    dirs: [TempDir; 3],
}

impl Donors for Members {
    fn may_have_lost(&self, index: Index) -> bool {
        self.lost == Some(index)
    }

    fn have_had_rows_of(&self, source: u64) -> bool {
        self.have_compared && source == self.stores[0].source()
    }

    fn ask(&self, _: usize, request: &StateRequest) -> Result<StateReply, String> {
        Ok(self.stores[1].answer(request))
    }
}

impl Members {
    fn new(history: Duration) -> Self {
        let dirs = [(); 3].map(|()| TempDir::new().unwrap());
        let config = StoreConfig { history, ..StoreConfig::small() };
        let open = |dir: &TempDir| Store::open(dir.path(), config.clone(), Arc::new(|_| true));
        let stores = dirs.each_ref().map(|dir| open(dir).unwrap());
        Self { stores, serial: Serial::default(), lost: None, have_compared: false, dirs }
    }

    fn filled(mut self) -> Self {
        for number in 0..KEYS {
            self.serial.run(&put(key(number), vec![7; [200, 8][number % 2]])).unwrap();
        }
        self.apply_from(0);
        self
    }

    fn apply_from(&self, first: usize) {
        for store in &self.stores[first..] {
            store.apply(&self.serial.log[store.progress().position.index.0 as usize..]).unwrap();
            store.snapshot_and_wait().unwrap();
        }
    }

    /// The others delete every tenth key, and the node returns. Gives the keys that it then refuses.
    fn return_after_deletes(&mut self) -> Vec<usize> {
        for number in (0..KEYS).step_by(10) {
            let delete = DeleteRangeRequest { key: key(number).into(), ..Default::default() };
            self.serial.run(&Request::DeleteRange(delete)).unwrap();
        }
        self.come_back();
        refused(&self.stores[0], KEYS)
    }

    fn come_back(&self) {
        self.stores[0].view().database().note_cluster_version(ClusterVersion::SECOND);
        self.apply_from(1);
        let staged = self.stores[0].fetch(self, FetchPlan::default()).unwrap();
        assert_eq!(self.stores[0].install(staged), Ok(true));
    }

    /// The state that the node has set aside, if any.
    fn kept_state(&self) -> Option<Store> {
        let aside = self.dirs[0].path().join("aside");
        aside.exists().then(|| open(&aside))
    }

    fn assert_old_state_is_kept(&self) {
        let kept = self.kept_state().expect("the last copy is gone");
        assert!(self.serial.assert_prefix(&kept) >= KEYS as u64);
    }
}

#[test]
fn a_return_keeps_a_row_that_its_donor_has_lost() {
    let mut members = Members::new(HISTORY).filled();
    lose(&members.stores[1], [3, 151, 299].into_iter());
    assert_eq!(members.return_after_deletes(), [3, 151, 299]);
    members.assert_old_state_is_kept();
}

/// The fetch then copies the donor's tables.
#[test]
fn a_return_keeps_a_row_whose_put_its_donor_has_missed() {
    let mut members = Members::new(HISTORY).filled();
    let record = row_key(Table::Keys, &key(3));
    let earlier = members.stores[1].view().records().get(&record).unwrap().unwrap().to_vec();
    members.serial.run(&put(key(3), "sold")).unwrap();
    members.apply_from(0);
    tamper(&members.stores[1], |batch| batch.record(&record, &earlier));
    assert_eq!(members.return_after_deletes(), [3]);
    members.assert_old_state_is_kept();
}

#[test]
fn many_dropped_rows_are_refused_as_a_range() {
    let mut members = Members::new(HISTORY).filled();
    lose(&members.stores[1], (101..200).step_by(2));
    let expected: Vec<_> = (101..111).step_by(2).chain(111..200).collect();
    assert_eq!(members.return_after_deletes(), expected);
}

/// The row looks exactly like one that was deleted during the absence, so it cannot be refused.
#[test]
fn a_return_from_beyond_the_history_keeps_a_row_that_all_others_have_lost() {
    let mut members = Members::new(Duration::ZERO).filled();
    members.stores[1..].iter().for_each(|store| lose(store, 3..4));
    assert!(members.return_after_deletes().is_empty());
    members.assert_old_state_is_kept();
}

#[test]
fn a_failed_state_is_kept_too() {
    let mut members = Members::new(HISTORY).filled();
    let failure = crate::StoreError::damaged(members.dirs[0].path(), "a table is corrupt");
    members.stores[0].view().database().rocks.fail(failure);
    assert!(members.return_after_deletes().is_empty());
    members.assert_old_state_is_kept();
}

#[test]
fn nothing_is_kept_of_a_reconciled_state_or_of_one_whose_rows_the_donors_history_accounts_for() {
    for (history, is_reconciled) in [(HISTORY, false), (Duration::ZERO, true)] {
        let mut members = Members::new(history).filled();
        let returning = &members.stores[0];
        returning.view().database().note_cluster_version(ClusterVersion::SECOND);
        if is_reconciled {
            returning.note_reconciled(returning.source());
        }
        assert!(members.return_after_deletes().is_empty());
        assert!(members.kept_state().is_none());
    }
}

#[test]
fn a_state_whose_rows_the_donors_have_had_is_kept_only_for_a_row_that_was_dropped_since() {
    let mut members = Members { have_compared: true, ..Members::new(Duration::ZERO).filled() };
    assert!(members.return_after_deletes().is_empty());
    assert!(members.kept_state().is_none());

    let mut members = Members { have_compared: true, ..Members::new(HISTORY).filled() };
    lose(&members.stores[1], 3..4);
    assert_eq!(members.return_after_deletes(), [3]);
    members.assert_old_state_is_kept();
}

#[test]
fn no_return_from_a_sound_donor_raises_an_alarm() {
    for seed in 0..6 {
        let (mut members, mut requests) = (Members::new(HISTORY), Requests::new(seed));
        for _ in 0..8 {
            let end = members.serial.log.len() + 40;
            while members.serial.log.len() < end {
                let _ = members.serial.run(&requests.next(revision(members.serial.next_index())));
            }
            members.come_back();
            assert_eq!(members.stores[0].differing_rows(), 0, "seed {seed}");
            // The next donor may have just returned, and so lack the undo records of its absence.
            members.stores.rotate_right(seed as usize % 3);
        }
    }
}

#[test]
fn a_history_that_is_inherited_proves_nothing() {
    let mut members = Members::new(HISTORY).filled();
    let delete = DeleteRangeRequest { key: key(3).into(), ..Default::default() };
    members.serial.run(&Request::DeleteRange(delete)).unwrap();
    let other = Members::new(HISTORY);
    other.stores[0].apply(&members.serial.log).unwrap();
    let staged = members.stores[1].fetch(&other.stores[0], FetchPlan::default()).unwrap();
    members.stores[1].install(staged).unwrap();
    members.come_back();
    assert_eq!(members.stores[0].differing_rows(), 0);
}

#[test]
fn a_write_whose_loss_the_cluster_has_reported_is_no_dropped_row() {
    let mut members = Members::new(HISTORY).filled();
    let mut before_the_loss = Members::new(HISTORY).filled().serial;
    before_the_loss.run(&put(key(3), "sold")).unwrap();
    members.stores[0].apply(&before_the_loss.log[members.serial.log.len()..]).unwrap();
    members.lost = Some(members.stores[0].progress().position.index);
    assert_eq!(members.return_after_deletes(), [0; 0]);
    members.serial.assert_prefix(&members.stores[0]);
}
