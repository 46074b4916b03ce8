//! What a log may drop after its store has been opened again.

use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use fastrand::Rng;
use tempfile::TempDir;
use tidemark_kv::testing::Serial;
use tidemark_log::{Config, Index, Log, Op, Position, RealDisk, SteppedLog};

use super::{History, eventually, files_named, flip, open};
use crate::Store;

/// A stopped state, and a log that has all of its entries.
struct Stopped {
    dir: TempDir,
    log: SteppedLog,
    last: Position,
}

impl Stopped {
    /// Its files of values are copies, unless it `shares_segments`.
    fn new(shares_segments: bool) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let mut config = Config::new(dir.path().join("log"), dir.path().join("run"));
        config.segment_size = 256 << 10;
        let found = Log::examine(Arc::new(RealDisk), config).unwrap();
        let meta = found.meta.clone();
        let mut log = found.accept_stepped(meta).unwrap();
        let (store, mut model) = (open(&dir.path().join("state")), Serial::default());
        if shares_segments {
            store.share_segments_of(log.reader());
        }
        let entries = model.fill(&mut Rng::with_seed(1), 300);
        for batch in entries.chunks(10) {
            log.submit(Op::Append(batch.to_vec())).unwrap();
            log.run_until_idle();
        }
        // Either way there are two files, which the collector does not merge.
        for part in entries.chunks(if shares_segments { 300 } else { 150 }) {
            part.chunks(50).for_each(|batch| drop(store.apply(batch).unwrap()));
            store.snapshot_and_wait().unwrap();
        }
        let last = store.snapshot_position();
        Self { dir, log, last }
    }

    fn open(&self) -> Store {
        let store = open(&self.dir.path().join("state"));
        store.share_segments_of(self.log.reader());
        store
    }

    /// Returns how far the log may be trimmed once `store` has read all its files.
    fn limit(&self, store: &Store) -> Index {
        let view = store.view();
        eventually("the recheck", || {
            store.droppable_through(Index(0), self.last.index);
            view.database().recheck.due(Index(0)).is_none()
        });
        store.droppable_through(Index(0), self.last.index)
    }

    fn flip_in_last(&self, extension: &str) {
        flip(&files_named(self.dir.path(), extension).pop().unwrap(), 100);
    }

    fn count_emptied(&self) -> usize {
        self.log.reader().list_emptied().unwrap().len()
    }
}

#[test]
pub(crate) fn a_trim_ends_before_the_first_damaged_file_whether_or_not_the_disk_is_short() {
    for (is_short, extension) in [(false, ".slots"), (true, ".slots"), (true, ".values")] {
        let stopped = Stopped::new(false);
        stopped.flip_in_last(extension);
        let store = stopped.open();
        store.set_free_space(0, is_short);
        let trim = Op::TruncatePrefix { through: stopped.last.index, retain_bytes: 0 };
        let Op::TruncatePrefix { through, .. } = store.limit_trim(trim) else { panic!() };
        assert_eq!(through, Index(0), "nothing has been read yet");

        let limit = stopped.limit(&store);
        assert!((Index(140)..stopped.last.index).contains(&limit), "{limit}");
        assert_eq!(store.held_log_warning().is_some(), is_short);
        assert!(store.held_log_repair_bytes() > 0);
    }
}

#[test]
fn a_log_that_is_to_be_kept_whole_is_trimmed_only_on_a_disk_that_is_short() {
    let stopped = Stopped::new(false);
    let store = stopped.open();
    assert_eq!(stopped.limit(&store), stopped.last.index);
    store.keep_log_whole("its volume is missing".into());
    for is_short in [false, true] {
        store.set_free_space(0, is_short);
        let trim = Op::TruncatePrefix { through: stopped.last.index, retain_bytes: 0 };
        let Op::TruncatePrefix { through, .. } = store.limit_trim(trim) else { panic!() };
        assert_eq!(through == stopped.last.index, is_short);
        assert!(store.held_log_warning().is_some());
    }
}

#[test]
fn values_that_are_the_logs_own_segments_are_not_read_but_their_slots_are() {
    for extension in ["values", "slots"] {
        let stopped = Stopped::new(true);
        let files = files_named(stopped.dir.path(), ".values");
        let shared = files.iter().find(|it| it.metadata().unwrap().nlink() > 1).unwrap();
        flip(&shared.with_extension(extension), 100);
        let is_held = stopped.limit(&stopped.open()) < stopped.last.index;
        assert_eq!(is_held, extension == "slots");
    }
}

#[test]
pub(crate) fn an_emptied_log_goes_only_once_the_state_has_been_found_to_need_none_of_it() {
    for damaged in [None, Some(".slots"), Some(".sst")] {
        let stopped = Stopped::new(false);
        stopped.log.reader().keep_emptied(Index(0)).unwrap();
        damaged.inspect(|extension| stopped.flip_in_last(extension));
        let store = stopped.open();
        store.set_free_space(0, true);
        store.release_emptied_logs();
        match damaged {
            None => eventually("the recheck", || stopped.count_emptied() == 0),
            Some(".sst") => eventually("the recheck", || store.poll().is_err()),
            Some(_) => eventually("the recheck", || {
                store.view().database().recheck.emptied_held().is_some()
            }),
        }
        drop(store);
        assert_eq!(stopped.count_emptied(), usize::from(damaged.is_some()));
    }
}

#[test]
fn the_older_of_two_emptied_logs_goes_while_the_state_still_lacks_the_entries_of_the_other() {
    let mut stopped = Stopped::new(false);
    let (reader, snapshot) = (stopped.log.reader(), stopped.last.index);
    let mut later = reader.entries(snapshot, snapshot, 0).unwrap();
    later[0].index = snapshot + 1;
    stopped.log.submit(Op::Append(later)).unwrap();
    stopped.log.run_until_idle();
    reader.keep_emptied_between(Index(0), snapshot).unwrap();
    reader.keep_emptied(snapshot).unwrap();
    let logs = reader.emptied().unwrap();
    assert_eq!(logs[0].terms.base(), logs[1].terms.last());
    let entries = logs.iter().rev().flat_map(|log| log.entries().map(|it| it.unwrap().index.0));
    assert!(entries.eq(1..=snapshot.0 + 1));

    let store = stopped.open();
    store.release_emptied_logs();
    eventually("the recheck", || stopped.count_emptied() == 1);
    assert_eq!(reader.list_emptied().unwrap()[0].last.index, snapshot + 1);
}
