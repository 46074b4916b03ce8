//! Lookups in resident tables give what RocksDB would, and take no more than the cache lends.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::path::Path;
use std::sync::Arc;

use fastrand::Rng;
use tempfile::TempDir;
use tidemark_disk::{OnMiss, without_waiting};
use tidemark_log::Index;

use super::{History, Serial, eventually, files_named, flip, open};
use crate::database::create_rows;
use crate::rows::rocks::layout::Batch;
use crate::rows::rocks::options::write_options;
use crate::rows::rocks::{Cache, RecordView, ResidentLimits, Rocks};
use crate::{Answered, Peers, StoreConfig, ValueReply, ValueRequest, Waiter};

const CACHE_BYTES: usize = 64 << 20;
const ANY: ResidentLimits = ResidentLimits { tables_max: 1000, bytes_max: CACHE_BYTES };

type Records = BTreeMap<Vec<u8>, Vec<u8>>;

pub(super) struct Rig {
    pub rocks: Rocks,
    cache: Cache,
    pub records: Records,
    pub rng: Rng,
    pub keys: u32,
    padding: usize,
    dir: TempDir,
}

impl Rig {
    pub fn new(seed: u64) -> Self {
        let (dir, config) = (TempDir::new().unwrap(), StoreConfig::small());
        let (path, cache) = (dir.path().join("rows"), Cache::new(CACHE_BYTES));
        create_rows(&path, &config, &cache).unwrap();
        let mut options = write_options(&config, &cache).unwrap();
        options.set_target_file_size_base(100 << 10);
        options.set_max_bytes_for_level_base(200 << 10);
        options.set_write_buffer_size(16 << 20);
        let rocks = Rocks::open(&path, options, Box::new(|_| Ok(()))).unwrap();
        let (keys, padding) = [(30_000, 0), (300, 0), (4000, 300)][seed as usize % 3];
        Self {
            rocks,
            cache,
            records: Records::new(),
            rng: Rng::with_seed(seed),
            keys,
            padding,
            dir,
        }
    }

    /// Some keys begin with others, and some end in the lowest or the highest byte.
    pub fn key(&mut self) -> Vec<u8> {
        let number = self.rng.u32(..self.keys);
        let end: &[u8] = [&b""[..], b"\0", b"\xff\xff", b"/x"][number as usize % 4];
        [b"k", &b"p".repeat(self.padding)[..], (number / 4).to_string().as_bytes(), end].concat()
    }

    pub fn flush(&mut self, changes: u32) {
        let mut batch = Batch::default();
        for _ in 0..changes {
            let key = self.key();
            if self.rng.u8(..4) == 0 {
                batch.remove_record(&key);
                self.records.remove(&key);
            } else {
                let value = self.rng.u32(..).to_string().repeat(self.rng.usize(..12));
                batch.record(&key, value.as_bytes());
                self.records.insert(key, value.into());
            }
        }
        self.rocks.write(&batch, Index(0)).unwrap();
        self.rocks.flush_and_wait().unwrap();
    }

    fn keep_up(&self, limits: ResidentLimits) {
        self.rocks.resident.keep_up((self.rocks.db(), &self.cache), limits, &|| true);
    }

    /// Looks up 500 keys, and returns how many of them RocksDB was not asked for.
    fn check(&mut self, view: &RecordView, records: &Records) -> usize {
        let check = |_: &u32| {
            let key = self.key();
            let found = view.get(&key).unwrap();
            assert_eq!(found.as_deref(), records.get(&key).map(|it| &it[..]), "{key:?}");
            view.is_answered_by_resident_tables(&key)
        };
        (0..500).filter(check).count()
    }

    fn check_now(&mut self) -> usize {
        self.check(&self.rocks.view(), &self.records.clone())
    }

    /// The tables that this process has open, although they have been deleted.
    fn deleted_open_tables(&self) -> usize {
        let links = std::fs::read_dir("/proc/self/fd").into_iter().flatten().flatten();
        let paths = links.filter_map(|it| std::fs::read_link(it.path()).ok());
        let is_deleted = |path: &Path| path.to_string_lossy().ends_with(".sst (deleted)");
        paths.filter(|it| it.starts_with(self.dir.path()) && is_deleted(it)).count()
    }
}

/// The old views make compactions keep several versions of a key, which then lie in neighbouring blocks.
pub(super) fn every_view_finds_its_own_records_through_flushes_compactions_and_lack_of_memory() {
    for seed in 0..6 {
        let (mut rig, mut views, mut answered) = (Rig::new(seed), Vec::new(), Vec::new());
        for _ in 0..40 {
            let changes = rig.rng.u32(1..=rig.keys / 4);
            rig.flush(changes);
            views.push((rig.rocks.view(), rig.records.clone()));
            if views.len() > 12 {
                views.remove(rig.rng.usize(..views.len()));
            }
            match rig.rng.u8(..10) {
                0 => rig.rocks.compact_all(),
                1 => rig.cache.set_capacity(rig.rng.usize(..=rig.rocks.resident.needed_bytes())),
                2..6 => rig.cache.set_capacity(CACHE_BYTES),
                _ => {}
            }
            if rig.rng.bool() {
                rig.keep_up(ANY);
            }
            for (view, records) in [&views[views.len() - 1], &views[rig.rng.usize(..views.len())]] {
                answered.push(rig.check(view, records));
            }
        }
        let nearly_all = answered.iter().filter(|it| **it > 480).count();
        assert!(nearly_all > answered.len() / 4, "seed {seed}: {answered:?}");
    }
}

#[test]
fn every_view_finds_its_own_records() {
    every_view_finds_its_own_records_through_flushes_compactions_and_lack_of_memory();
}

/// A compaction ends a table wherever that is full. The large values make it do so between the two versions of each slot,
/// and leave nothing in the first of the two tables that the old view may show.
#[test]
fn an_old_view_finds_a_version_that_lies_in_the_next_table_of_its_level() {
    let mut rig = Rig::new(0);
    let key = |number: u8, end: &str| format!("k{number}/{end}").into_bytes();
    let mut large = vec![0; 150 << 10];
    rig.rng.fill(&mut large);
    let write = |records: &[(&str, &[u8])]| {
        let mut batch = Batch::default();
        for number in 0..10 {
            for (end, value) in records {
                batch.record(&key(number, end), value);
            }
        }
        rig.rocks.write(&batch, Index(0)).unwrap();
        rig.rocks.flush_and_wait().unwrap();
        rig.rocks.view()
    };
    let old = write(&[("slot", b"alice")]);
    let new = write(&[("a", &large), ("b", b""), ("c", &large), ("slot", b"bob")]);
    rig.rocks.compact_all();
    rig.keep_up(ANY);
    let tables = rig.rocks.db().live_files().unwrap();
    assert!(tables.windows(2).any(|it| it[0].end_key == it[1].start_key));
    for (view, owner) in [(old, &b"alice"[..]), (new, b"bob")] {
        for slot in (0..10).map(|number| key(number, "slot")) {
            assert_eq!(view.get(&slot).unwrap().as_deref(), Some(owner));
            assert!(view.is_answered_by_resident_tables(&slot));
        }
    }
}

#[test]
fn a_damaged_table_gives_the_right_record_or_an_error() {
    let mut errors = 0;
    for seed in 0..30 {
        let mut rig = Rig::new(seed);
        rig.rocks.pause_compactions(true);
        rig.flush(1000);
        rig.rocks.compact_all();
        rig.flush(1000);
        if rig.rng.bool() {
            rig.keep_up(ANY);
        }
        for table in rig.rocks.db().live_files().unwrap() {
            let (table, len) = (rig.rocks.path().join(&table.name[1..]), table.size as u64);
            let file = std::fs::File::options().write(true).open(&table).unwrap();
            match rig.rng.u8(..4) {
                0 => file.set_len(rig.rng.u64(..len)).unwrap(),
                1 => flip(&table, len - 1 - rig.rng.u64(..len.min(3000))),
                _ => flip(&table, rig.rng.u64(..len)),
            }
        }
        rig.keep_up(ANY);
        let view = rig.rocks.view();
        for _ in 0..2000 {
            let key = rig.key();
            match view.get(&key) {
                Ok(found) => assert_eq!(found.as_deref(), rig.records.get(&key).map(|it| &it[..])),
                Err(_) => errors += 1,
            }
        }
    }
    assert!(errors > 0);
}

#[test]
fn memory_and_descriptors_are_given_back() {
    let mut rig = Rig::new(0);
    rig.rocks.pause_compactions(true);
    (0..4).for_each(|_| rig.flush(20_000));
    let (lendable, resident) = (rig.cache.spare_bytes(), rig.rocks.resident.clone());
    rig.keep_up(ANY);
    let needed = resident.needed_bytes();
    assert!(needed > 100_000 && rig.cache.spare_bytes() == lendable - needed.cast_signed());
    assert!(!resident.is_upkeep_due(u64::MAX, false));

    rig.cache.set_capacity(needed / 2);
    assert!(resident.is_upkeep_due(u64::MAX, false));
    rig.keep_up(ANY);
    assert!(rig.cache.spare_bytes() >= 0 && rig.check_now() < 400);

    rig.cache.set_capacity(CACHE_BYTES);
    rig.rocks.compact_all();
    rig.keep_up(ANY);
    assert!(resident.needed_bytes() < needed / 2 && rig.check_now() > 490);
    eventually("the old tables are closed", || rig.deleted_open_tables() == 0);

    for limits in
        [ResidentLimits { tables_max: 1, ..ANY }, ResidentLimits { bytes_max: 1000, ..ANY }]
    {
        rig.keep_up(ANY);
        rig.keep_up(limits);
        assert_eq!((rig.cache.spare_bytes(), rig.check_now()), (lendable, 0));
    }
}

#[test]
fn a_flush_leaves_no_moment_at_which_rocksdb_is_asked() {
    let mut rig = Rig::new(0);
    rig.rocks.pause_compactions(true);
    rig.flush(5000);
    rig.keep_up(ANY);
    for round in 0..20 {
        if round % 5 == 4 {
            rig.rocks.compact_all();
        }
        rig.flush(5000);
        assert!(rig.check_now() > 480);
    }
}

#[test]
fn a_lookup_that_must_not_wait_knows_nearly_every_new_key_and_gives_no_wrong_answer() {
    let mut rig = Rig::new(0);
    rig.flush(20_000);
    rig.rocks.compact_all();
    rig.keep_up(ANY);
    let view = rig.rocks.view();
    for mode in [OnMiss::GiveUp, OnMiss::StartRead] {
        for file in files_named(rig.dir.path(), ".sst").into_iter().flat_map(std::fs::File::open) {
            _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
        }
        let mut missed_new = 0;
        for _ in 0..5000 {
            let key = rig.key();
            let found = without_waiting(mode, || view.get(&key).map(|it| it.map(|it| it.to_vec())));
            let expected = rig.records.get(&key).cloned();
            missed_new += usize::from(found.is_none() && expected.is_none());
            assert!(found.is_none_or(|it| it == Ok(expected)));
        }
        assert!(missed_new < 50, "{missed_new}");
    }
}

/// A store without these belongs to a tool.
struct NoPeers;

impl Peers for NoPeers {
    fn ask(
        &self,
        _: &ValueRequest,
        _: Waiter,
        _: &mut dyn FnMut(ValueReply) -> ControlFlow<()>,
    ) -> Answered {
        Answered::ByAll
    }
}

#[test]
fn a_store_makes_its_tables_resident_from_the_first_on() {
    let (dir, mut model, mut rng) = (TempDir::new().unwrap(), Serial::default(), Rng::with_seed(1));
    let store = open(dir.path());
    store.repair_from(Arc::new(NoPeers));
    let needed_bytes = || {
        store.poll().unwrap();
        store.view().database().rocks.resident.needed_bytes()
    };
    store.apply(&model.fill(&mut rng, 300)).unwrap();
    store.snapshot_and_wait().unwrap();
    eventually("the first table is resident", || needed_bytes() > 0);
    let first_bytes = needed_bytes();

    let first = model.log.len();
    for _ in 0..30_000 {
        let mut value = vec![0; 128];
        rng.fill(&mut value);
        model.run(&super::put(rng.u64(..).to_string(), value)).unwrap();
    }
    model.log[first..].chunks(1000).for_each(|entries| drop(store.apply(entries).unwrap()));
    store.snapshot_and_wait().unwrap();
    eventually("the later tables are resident", || needed_bytes() > first_bytes);
    model.assert_prefix(&store);
}
