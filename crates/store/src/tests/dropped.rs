//! A node returns from a donor that has missed some writes, or from one that has only deleted keys.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tempfile::TempDir;
use tidemark_etcd::pb::DeleteRangeRequest;
use tidemark_kv::{Request, Table, revision};
use tidemark_log::Index;

use super::compare::{key, lose, refused, tamper};
use super::{History, Requests, Serial, open, put};
use crate::rows::rocks::layout::row_key;
use crate::{Donors, FetchPlan, StateReply, StateRequest, Store, StoreConfig};

const KEYS: usize = 300;
const HISTORY: Duration = Duration::from_mins(10);

/// The returning node, its donor and a witness.
struct Members {
    stores: [Store; 3],
    serial: Serial,
    lost: Option<Index>,
    is_witness_up: bool,
    was_witness_asked: AtomicBool,
    dirs: [TempDir; 3],
}

impl Donors for Members {
    fn witness_count(&self) -> usize {
        1
    }

    fn may_have_lost(&self, index: Index) -> bool {
        self.lost == Some(index)
    }

    fn ask(&self, member: usize, request: &StateRequest) -> Result<StateReply, String> {
        self.was_witness_asked.fetch_or(member > 0, Relaxed);
        let is_up = member == 0 || self.is_witness_up;
        is_up.then(|| self.stores[1 + member].answer(request)).ok_or_else(|| "it is down".into())
    }
}

impl Members {
    fn new(history: Duration, is_witness_up: bool) -> Self {
        let dirs = [(); 3].map(|()| TempDir::new().unwrap());
        let config = StoreConfig { history, ..StoreConfig::small() };
        let open = |dir: &TempDir| Store::open(dir.path(), config.clone(), Arc::new(|_| true));
        let stores = dirs.each_ref().map(|dir| open(dir).unwrap());
        Self {
            stores,
            serial: Serial::default(),
            lost: None,
            is_witness_up,
            was_witness_asked: false.into(),
            dirs,
        }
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
        self.apply_from(1);
        let staged = self.stores[0].fetch(self, FetchPlan::default()).unwrap();
        assert_eq!(self.stores[0].install(staged), Ok(true));
    }

    fn assert_old_state_is_kept(&self) {
        let aside = self.dirs[0].path().join("aside");
        assert!(self.serial.assert_prefix(&open(&aside)) >= KEYS as u64);
    }
}

#[test]
fn a_return_keeps_a_row_that_its_donor_has_lost() {
    for (history, is_witness_up) in [(HISTORY, false), (Duration::ZERO, true)] {
        let mut members = Members::new(history, is_witness_up).filled();
        lose(&members.stores[1], [3, 151, 299].into_iter());
        assert_eq!(members.return_after_deletes(), [3, 151, 299]);
        members.assert_old_state_is_kept();
    }
}

/// The fetch then copies the donor's tables.
#[test]
fn a_return_keeps_a_row_whose_put_its_donor_has_missed() {
    let mut members = Members::new(Duration::ZERO, true).filled();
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
    let mut members = Members::new(HISTORY, false).filled();
    lose(&members.stores[1], (101..200).step_by(2));
    let expected: Vec<_> = (101..111).step_by(2).chain(111..200).collect();
    assert_eq!(members.return_after_deletes(), expected);
}

/// A known issue. The row looks exactly like one that was deleted during the absence.
#[test]
#[should_panic = "the last copy is gone"]
fn a_return_from_beyond_the_history_keeps_a_row_that_all_others_have_lost() {
    let mut members = Members::new(Duration::ZERO, true).filled();
    members.stores[1..].iter().for_each(|store| lose(store, 3..4));
    assert_eq!(members.return_after_deletes(), [3], "the last copy is gone");
}

#[test]
fn no_return_from_a_sound_donor_raises_an_alarm() {
    for seed in 0..6 {
        let (mut members, mut requests) = (Members::new(HISTORY, true), Requests::new(seed));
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
fn a_witness_that_is_behind_and_a_history_that_is_inherited_prove_nothing() {
    let mut members = Members::new(HISTORY, true).filled();
    let delete = DeleteRangeRequest { key: key(3).into(), ..Default::default() };
    members.serial.run(&Request::DeleteRange(delete)).unwrap();
    let other = Members::new(HISTORY, true);
    other.stores[0].apply(&members.serial.log).unwrap();
    let staged = members.stores[1].fetch(&other.stores[0], FetchPlan::default()).unwrap();
    members.stores[1].install(staged).unwrap();
    let staged = members.stores[0].fetch(&members, FetchPlan::default()).unwrap();
    assert_eq!(members.stores[0].install(staged), Ok(true));
    assert_eq!(members.stores[0].differing_rows(), 0);
}

#[test]
fn no_witness_is_asked_about_deletes_that_the_donors_history_shows() {
    for history in [HISTORY, Duration::ZERO] {
        let mut members = Members::new(history, true).filled();
        assert!(members.return_after_deletes().is_empty());
        assert_eq!(members.was_witness_asked.load(Relaxed), history.is_zero());
    }
}

#[test]
fn a_write_whose_loss_the_cluster_has_reported_is_no_dropped_row() {
    let mut members = Members::new(HISTORY, true).filled();
    let mut before_the_loss = Members::new(HISTORY, true).filled().serial;
    before_the_loss.run(&put(key(3), "sold")).unwrap();
    members.stores[0].apply(&before_the_loss.log[members.serial.log.len()..]).unwrap();
    members.lost = Some(members.stores[0].progress().position.index);
    assert_eq!(members.return_after_deletes(), [0; 0]);
    members.serial.assert_prefix(&members.stores[0]);
}
