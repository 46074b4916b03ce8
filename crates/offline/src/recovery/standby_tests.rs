//! Recoveries of a standby's disk, whose log has no identity.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use tidemark_core::LogDirectory;
use tidemark_log::{Config, Index, Log, Meta, RealDisk};
use tidemark_server::seed::{LogFiles, StandbyRecord};
use tidemark_store::{ReadableState, Store, StoreConfig};

use super::{Preview, Recovery};
use crate::fixture::history;

fn open_log(home: &Path) -> Log {
    let mut config = Config::new(home.join("log"), home.join("run"));
    config.segment_size = 1 << 20;
    LogFiles(config).examine().unwrap().open(Meta::default()).unwrap()
}

/// It has fetched a state of 10 entries, has logged 20 more, and has applied `applied` in all.
fn make_standby(home: &Path, applied: usize) {
    let entries = history(30, 1 << 40);
    let store = Store::open(&home.join("state"), StoreConfig::small(), Arc::new(|_| true)).unwrap();
    store.apply(&entries[..applied]).unwrap();
    store.snapshot_and_wait().unwrap();
    let log = open_log(home);
    log.reset(entries[9].position()).unwrap();
    log.durable(log.append(entries[10..].to_vec()).unwrap()).wait().unwrap();
    log.close().unwrap();
    StandbyRecord::default().save(home).unwrap();
}

fn preview(home: &Path) -> Preview {
    Recovery::open(home, &home.join("run")).unwrap().preview(|_| {}).unwrap()
}

#[test]
fn its_log_supplies_the_values_that_its_state_has_lost() {
    let home = tempfile::tempdir().unwrap();
    make_standby(home.path(), 30);
    let [live, _] = ReadableState::databases_in(&home.path().join("state")).unwrap();
    fs::remove_file(live.unwrap().join("000000.values")).unwrap();
    assert_eq!(preview(home.path()).remains.lost_values.len(), 10);
}

#[test]
fn a_tail_that_its_start_has_cut_off_is_not_given_up_without_consent() {
    let home = tempfile::tempdir().unwrap();
    make_standby(home.path(), 10);
    let tail = Log::inspect(Arc::new(RealDisk), &home.path().join("log")).unwrap().tail.unwrap();
    let mut bytes = fs::read(&tail.path).unwrap();
    bytes[tail.end_offset as usize - 20_000..][..8].iter_mut().for_each(|byte| *byte ^= 0xff);
    fs::write(&tail.path, bytes).unwrap();
    open_log(home.path()).close().unwrap();

    let preview = preview(home.path());
    assert_eq!(preview.claimed.index, Index(30));
    assert!(preview.consent_needed().after.is_some_and(|after| after < Index(30)));
}
