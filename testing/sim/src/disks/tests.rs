//! Each fault does to a real log what it says.

use std::sync::Arc;

use fastrand::Rng;
use tidemark_disk::Restore;
use tidemark_log::{Entry, Error, Found, Index, Log, Meta, Mode, Op, Term};

use super::{Damage, DiskFault, Disks, log_config};
use crate::plan::Plan;

fn plan() -> Plan {
    Plan { segment_size: 64 << 10, ..Plan::plain(Mode::Strict, 1) }
}

fn examine(disks: &Disks) -> Result<Found, Error> {
    Log::examine(Arc::new(disks[0].files().clone()), log_config(&plan()))
}

fn last_index(disks: &Disks) -> u64 {
    examine(disks).unwrap().terms.last().index.0
}

fn append_one(disks: &Disks) {
    let found = examine(disks).unwrap();
    let index = found.terms.last().index + 1;
    let log = found.accept_stepped(Meta { term: Term(1), ..Meta::default() }).unwrap();
    let entry = Entry { index, term: Term(1), kind: 0, payload: vec![7; 100].into() };
    log.submit(Op::Append(vec![entry])).unwrap();
    log.close().unwrap();
}

fn one_disk_with_two_entries() -> Disks {
    let disks = Disks::new(1, &mut Rng::with_seed(0));
    append_one(&disks);
    append_one(&disks);
    disks
}

/// Returns whether entries may have been lost.
fn suffer(disks: &mut Disks, fault: DiskFault) -> bool {
    disks[0].suffer_at_next_boot(fault);
    disks.apply_pending(0, 0, &plan(), &mut Rng::with_seed(0))
}

#[test]
fn damage_to_the_tail_loses_the_last_entry() {
    for damage in [Damage::Flipped, Damage::Zeroed, Damage::Truncated, Damage::Deleted] {
        let mut disks = one_disk_with_two_entries();
        assert!(suffer(&mut disks, DiskFault::Tail(damage, 50)));
        assert!(disks[0].is_damaged());
        assert!(last_index(&disks) < 2, "{damage:?}");
    }
}

#[test]
fn losing_the_runtime_directory_loses_no_data() {
    let mut disks = one_disk_with_two_entries();
    assert!(!suffer(&mut disks, DiskFault::RuntimeLost));
    assert!(!disks[0].is_damaged());
    assert_eq!(last_index(&disks), 2);
}

#[test]
fn losing_both_copies_of_the_vote_keeps_the_log_from_opening() {
    let mut disks = one_disk_with_two_entries();
    suffer(&mut disks, DiskFault::MetaLost);
    assert!(matches!(examine(&disks), Err(Error::MetaLost { .. })));
}

#[test]
fn an_unmounted_disk_looks_empty_and_comes_back_as_it_was() {
    let mut disks = one_disk_with_two_entries();
    suffer(&mut disks, DiskFault::Unmounted);
    assert_eq!(last_index(&disks), 0);
    suffer(&mut disks, DiskFault::Remounted);
    assert_eq!(last_index(&disks), 2);
}

#[test]
fn an_old_copy_lacks_what_was_written_after_the_backup() {
    let mut disks = one_disk_with_two_entries();
    disks[0].take_backup();
    append_one(&disks);
    suffer(&mut disks, DiskFault::OldCopy { log: Some(Restore::NewFiles), state: true });
    assert_eq!(examine(&disks).unwrap().terms.last().index, Index(2));
}

#[test]
fn healing_spares_a_running_machine_its_pending_faults_but_not_one_that_is_down() {
    for is_running in [true, false] {
        let mut disks = one_disk_with_two_entries();
        disks[0].suffer_at_next_boot(DiskFault::Emptied);
        disks[0].heal(is_running);
        assert_eq!(disks[0].has_latent_fault(), !is_running);
    }
}
