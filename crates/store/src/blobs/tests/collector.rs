//! Tests of the collector while the rest of the store goes on: writes, snapshots, views, reads and
//! checkpoints all happen between the steps of its rewrites.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use tidemark_disk::{Disk, FaultDisk, OpenMode};
use tidemark_kv::testing::{Serial, put};
use tidemark_kv::{MemoryState, ValueId, View};
use tidemark_log::{Entry, Index};
use tidemark_scheduler::Observation;

use super::{
    DATABASE, MemoryTombstones, apply, buffer_of, crash_at_every_step, create_database,
    open_blobs_in, verify_blobs, write_log,
};
use crate::blobs::{BlobRead, BlobStore, BlobTombstones};
use crate::config::StoreConfig;
use crate::error::StoreError;

/// Its blob files end at 1 MiB, and its garbage may take a third of the live blobs.
fn config() -> StoreConfig {
    StoreConfig { garbage_bytes_min: 0, lenient_garbage_bytes: 0, ..StoreConfig::small() }
}

/// Where a rewrite has got to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    /// It has just read the tombstones of one input.
    Scanned,
    /// Its output is written, but is not yet in the catalog.
    Copied,
    /// Its inputs are retired, and their tombstones are about to be deleted.
    Retired,
}

/// Calls `meanwhile` at each step of each rewrite.
struct Interrupted<'a, F> {
    tombstones: &'a MemoryTombstones,
    meanwhile: RefCell<F>,
}

impl<F: FnMut(Step)> BlobTombstones for Interrupted<'_, F> {
    fn scan(&self, first: Index, last: Index) -> Result<Vec<(ValueId, Index)>, StoreError> {
        let found = self.tombstones.scan(first, last);
        self.meanwhile.borrow_mut()(Step::Scanned);
        found
    }

    fn referenced(
        &self,
        ids: &RangeInclusive<ValueId>,
    ) -> Result<Vec<(ValueId, u32, u64)>, StoreError> {
        self.tombstones.referenced(ids)
    }

    fn delete(&self, ids: &[ValueId]) -> Result<(), StoreError> {
        self.meanwhile.borrow_mut()(Step::Retired);
        self.tombstones.delete(ids)
    }

    fn has_failed(&self) -> bool {
        false
    }

    fn note_rewrite(&self, copied_bytes: u64) {
        self.tombstones.note_rewrite(copied_bytes);
        self.meanwhile.borrow_mut()(Step::Copied);
    }
}

/// Blobs, with a model in place of their rows.
struct Node {
    disk: FaultDisk,
    blobs: BlobStore,
    tombstones: MemoryTombstones,
    model: RefCell<Serial>,
    rng: RefCell<Rng>,
    /// The rows that a crash would bring back.
    snapshot: RefCell<MemoryState>,
    /// Whether to crash at every step before each snapshot.
    is_crashing: Cell<bool>,
}

impl Node {
    fn new(seed: u64, config: StoreConfig) -> Self {
        let (disk, snapshot) = (FaultDisk::new(seed), MemoryState::default());
        create_database(&disk);
        Self {
            blobs: open_blobs_in(&disk, Path::new(DATABASE), &snapshot, config).unwrap(),
            disk,
            tombstones: MemoryTombstones::default(),
            model: RefCell::default(),
            rng: Rng::with_seed(seed).into(),
            snapshot: snapshot.into(),
            is_crashing: false.into(),
        }
    }

    fn rows(&self) -> MemoryState {
        self.model.borrow().state.clone()
    }

    fn put(&self, keys: impl IntoIterator<Item = usize>, len: usize) {
        let (mut model, mut rng) = (self.model.borrow_mut(), self.rng.borrow_mut());
        let logged = model.log.len();
        for key in keys {
            let mut value = vec![0; len];
            rng.fill(&mut value);
            model.run(&put(key.to_string(), value)).unwrap();
        }
        apply(&self.blobs, &self.tombstones, &model.log[logged..]);
    }

    fn put_random(&self, count: usize, among: Range<usize>, len: usize) {
        let keys: Vec<_> = (0..count).map(|_| self.rng.borrow_mut().usize(among.clone())).collect();
        self.put(keys, len);
    }

    /// Makes `rows` the snapshot. The blobs of any later entries are flushed along with theirs.
    fn snapshot_at(&self, rows: MemoryState) {
        self.blobs.prepare_snapshot().unwrap();
        if self.is_crashing.get() {
            assert_eq!(crash_at_every_step(&self.disk, &self.snapshot.borrow()), Ok(()));
        }
        self.blobs.horizon().note_snapshot(rows.applied().index);
        self.snapshot.replace(rows);
    }

    fn snapshot(&self) {
        self.snapshot_at(self.rows());
    }

    fn collect(&self, meanwhile: impl FnMut(Step)) {
        let interrupted = Interrupted { tombstones: &self.tombstones, meanwhile: meanwhile.into() };
        self.blobs.collect_garbage(&interrupted).unwrap();
    }

    /// Links the present files into a new directory, as a checkpoint does.
    fn checkpoint(&self, name: &str) -> (PathBuf, MemoryState) {
        let path = Path::new("/state/outgoing").join(name);
        self.disk.create_dir_all(&path).unwrap();
        self.blobs.with_list(|list| {
            for file in list.files() {
                let original = Path::new(DATABASE).join(&file.name);
                self.disk.hard_link(&original, &path.join(&file.name)).unwrap();
            }
            list.save(&self.disk, &path).unwrap();
        });
        (path, self.snapshot.borrow().clone())
    }

    /// Cuts the power, opens the snapshot, and applies the later entries again.
    fn restart(self) -> Self {
        let disk = self.disk.fork();
        disk.power_loss();
        let snapshot = self.snapshot.borrow().clone();
        let blobs = open_blobs_in(&disk, Path::new(DATABASE), &snapshot, config()).unwrap();
        let replayed = snapshot.applied().index.0 as usize..;
        apply(&blobs, &self.tombstones, &self.model.borrow().log[replayed]);
        Self { disk, blobs, ..self }
    }

    /// The sizes of the `.values` files.
    fn sizes(&self) -> Vec<u64> {
        self.blobs.with_list(|list| list.records.iter().map(|it| it.values.size).collect())
    }

    fn bytes(&self) -> u64 {
        self.sizes().iter().sum()
    }
}

/// Each round leaves small files, and restarts with one of them reaching beyond the snapshot. The
/// collector then merges them beside a view, a checkpoint and a read that all began before it, and
/// new writes, snapshots and checkpoints come between its steps.
#[test]
fn a_merge_loses_nothing_beside_snapshots_views_reads_and_checkpoints_or_at_any_crash() {
    for seed in 0..4 {
        let mut node = Node::new(seed, config());
        let (mut rng, mut checkpoints) = (Rng::with_seed(seed), Vec::new());
        let (mut merges, mut interruptions) = (0, 0);
        for _ in 0..3 {
            for _ in 0..3 {
                node.put_random(8, 0..40, 300);
                let rows = node.rows();
                node.put_random(2, 0..40, 300);
                node.snapshot_at(rows);
            }
            node = node.restart();
            node.disk.record_forks(true);
            node.is_crashing.set(true);
            node.snapshot();
            let view = node.rows();
            node.blobs.horizon().pin(view.applied().index);
            checkpoints.push(node.checkpoint(&checkpoints.len().to_string()));
            node.put_random(15, 0..40, 300);
            node.snapshot();
            let read = begin_read(&node, &view);

            let (mut inputs, mut interruptions_left) = (0, 4);
            node.collect(|step| {
                assert_eq!(verify_blobs(&node.blobs, &view), Ok(()), "the view, at {step:?}");
                assert_eq!(verify_blobs(&node.blobs, &node.rows()), Ok(()), "at {step:?}");
                read();
                merges += usize::from(step == Step::Copied && inputs > 1);
                inputs = if step == Step::Scanned { inputs + 1 } else { 0 };
                if interruptions_left > 0 && (step != Step::Scanned || rng.bool()) {
                    interruptions_left -= 1;
                    interruptions += usize::from(step == Step::Copied);
                    node.put_random(5, 0..40, 300);
                    node.snapshot();
                    checkpoints.push(node.checkpoint(&checkpoints.len().to_string()));
                }
            });
            read();
            drop(read);
            assert_no_blob_is_kept_twice(&node, &view);
            assert_eq!(verify_blobs(&node.blobs, &view), Ok(()));
            node.blobs.horizon().unpin(view.applied().index);
            node.put_random(15, 0..40, 300);
            node.collect(|_| {});
            node.snapshot();
            node.is_crashing.set(false);
            node.disk.record_forks(false);

            for (path, rows) in &checkpoints {
                let linked = open_blobs_in(&node.disk.fork(), path, rows, config()).unwrap();
                assert_eq!(verify_blobs(&linked, rows), Ok(()), "{}", path.display());
            }
            checkpoints.clear();
            remove_checkpoints(&node.disk);
            assert!(node.sizes().len() <= 5, "{:?}", node.sizes());
        }
        assert!(merges >= 3 && interruptions > 0, "seed {seed}: {merges}, {interruptions}");
    }
}

/// Finds the file of the oldest blob in `rows`, as a read does, and returns the rest of that read.
fn begin_read(node: &Node, rows: &MemoryState) -> impl Fn() + use<> {
    let (meta, expected) =
        super::blobs_of(rows).into_iter().min_by_key(|it| it.0.value_id()).unwrap();
    let file = node.blobs.file_of(meta.value_id());
    move || {
        let mut value = Bytes::new();
        let wanted = BlobRead { id: meta.value_id(), len: meta.value_len, value: &mut value };
        file.read(&mut [wanted]).unwrap();
        assert!(value == expected);
    }
}

/// A restart leaves blobs in a file that are then applied again. A merge must take only the new ones.
fn assert_no_blob_is_kept_twice(node: &Node, rows: &MemoryState) {
    for (meta, _) in super::blobs_of(rows) {
        let slots = node.blobs.file_of(meta.value_id()).slots().unwrap();
        assert!(slots.is_sorted_by(|one, next| one.id < next.id), "{slots:?}");
    }
}

fn remove_checkpoints(disk: &FaultDisk) {
    let outgoing = Path::new("/state/outgoing");
    for directory in disk.list(outgoing).unwrap().iter().map(|name| outgoing.join(name)) {
        for name in disk.list(&directory).unwrap() {
            disk.remove_file(&directory.join(name)).unwrap();
        }
    }
}

#[test]
fn the_padding_of_a_shared_segment_is_garbage() {
    let mut model = Serial::default();
    for key in 0..1000 {
        model.run(&put(format!("{key:0300}"), vec![1; 1100])).unwrap();
    }
    // The files end at 256 KiB, so that four segments would not fit into one.
    let node = Node::new(1, StoreConfig { memory_bytes: 0, ..config() });
    let log = write_log(&node.disk, &model.log, 256 << 10);
    node.blobs.context().log.get_or_init(|| log.reader());
    model.log.chunks(20).for_each(|batch: &[Entry]| apply(&node.blobs, &node.tombstones, batch));
    node.snapshot_at(model.state.clone());
    assert!(node.bytes() > 1_550_000, "{:?}", node.sizes());

    node.collect(|_| {});
    assert!(node.bytes() <= 1_100_000 * 4 / 3, "{:?}", node.sizes());
    assert_eq!(verify_blobs(&node.blobs, &model.state), Ok(()));
}

/// Eight full files, of which every other blob has been replaced by a short value.
fn half_empty(config: StoreConfig) -> Node {
    let node = Node::new(1, config);
    node.put(0..1024, 8192);
    node.put((0..1024).step_by(2), 1);
    node.snapshot();
    node
}

#[test]
fn small_files_are_merged_while_there_is_always_garbage_to_collect() {
    let (node, mut rewrites) = (half_empty(config()), 0);
    for key in 2000..2010 {
        node.put([key], 200);
        node.snapshot();
    }
    node.collect(|step| {
        rewrites += usize::from(step == Step::Copied);
        let small_files = node.sizes().iter().filter(|size| **size == 200).count();
        assert!(rewrites < 3 || small_files == 0, "{:?}", node.sizes());
    });
    assert!(rewrites >= 3);
}

#[test]
fn garbage_is_collected_while_there_are_many_small_files_to_merge() {
    let (node, mut rewrites) = (half_empty(config()), 0);
    for key in 2000..2300 {
        node.put([key], 200);
        node.snapshot();
    }
    node.collect(|step| {
        rewrites += usize::from(step == Step::Copied);
        assert!(rewrites < 3 || node.bytes() < 8 << 20, "{:?}", node.sizes());
    });
    assert!(rewrites >= 3);
}

#[test]
fn a_file_that_a_view_kept_full_is_collected_in_the_same_run_once_the_view_is_gone() {
    let node = half_empty(config());
    let view = node.rows().applied().index;
    node.blobs.horizon().pin(view);
    node.put(0..1024, 1);
    node.snapshot();
    let mut view = Some(view);
    node.collect(|step| {
        if let Some(view) = view.take_if(|_| step == Step::Retired) {
            node.blobs.horizon().unpin(view);
        }
    });
    assert_eq!(node.sizes(), [0_u64; 0]);
}

#[test]
fn writes_that_outrun_the_collector_raise_the_pressure_until_it_stops() {
    let node = half_empty(StoreConfig { collection_debt_bytes_max: 1 << 20, ..config() });
    let mut pressures = Vec::new();
    node.collect(|step| {
        if step == Step::Scanned && pressures.is_empty() {
            for _ in 0..5 {
                pressures.push(node.blobs.pressure());
                node.put_random(16, 0..1024, 1 << 14);
                node.blobs.prepare_snapshot().unwrap();
            }
        }
    });
    assert_eq!(pressures, [0.0, 0.0, 0.5, 1.0, 1.0]);
    assert!(node.blobs.pressure() == 0.0);
}

#[test]
fn a_mass_of_garbage_slows_no_writes_that_the_collector_outruns() {
    let node = half_empty(StoreConfig { collection_debt_bytes_max: 1 << 20, ..config() });
    let mut written_bytes = 0;
    node.collect(|step| {
        if step == Step::Copied {
            node.put_random(16, 2000..3000, 1 << 14);
            node.blobs.prepare_snapshot().unwrap();
            written_bytes += 16 << 14;
        }
        assert!(node.blobs.pressure() == 0.0);
    });
    assert!(written_bytes > 1 << 19);
}

#[test]
fn garbage_that_a_view_holds_slows_no_writes() {
    let node = Node::new(1, StoreConfig { collection_debt_bytes_max: 1 << 20, ..config() });
    node.put(0..128, 8192);
    node.blobs.horizon().pin(node.rows().applied().index);
    for _ in 0..5 {
        node.put(0..128, 8192);
        node.snapshot();
        assert!(node.blobs.pressure() == 0.0);
        node.collect(|_| {});
    }
    assert_eq!(node.sizes().len(), 6);
}

#[test]
fn a_collector_that_has_no_room_to_work_slows_no_writes() {
    let node = half_empty(StoreConfig { collection_debt_bytes_max: 1 << 20, ..config() });
    node.blobs.context().free_space.set(0, true);
    node.collect(|step| panic!("nothing fits, but a rewrite has {step:?}"));
    node.put(2000..2128, 8192);
    node.snapshot();
    assert!(node.blobs.pressure() == 0.0);
}

/// The disk is in memory, so this thread gives up its core only when it pauses.
#[test]
fn a_collector_in_debt_does_not_pause() {
    let sleeps = || -> u64 {
        let status = std::fs::read_to_string("/proc/thread-self/status").unwrap();
        let count = status.lines().find_map(|line| line.strip_prefix("voluntary_ctxt_switches:"));
        count.unwrap().trim().parse().unwrap()
    };
    let sleeps_in_first_rewrite = |written_blobs: usize| {
        let config = StoreConfig { collection_debt_bytes_max: 1 << 20, ..config() };
        let (scheduler, node) = (config.scheduler.clone(), half_empty(config));
        let (mut before, mut during) = (0, None);
        node.collect(|step| match step {
            Step::Scanned if during.is_none() => {
                node.put(2000..2000 + written_blobs, 8192);
                node.blobs.prepare_snapshot().unwrap();
                let sync_time = Duration::from_millis(1);
                scheduler.observe(Observation { sync_time, ..Observation::default() });
                before = sleeps();
            }
            _ => drop(during.get_or_insert(sleeps() - before)),
        });
        during.unwrap()
    };
    assert!(sleeps_in_first_rewrite(1) >= 16);
    // A page fault may have to wait too, so one of a few tries has to be clean.
    assert!((0..10).any(|_| sleeps_in_first_rewrite(128) < 8));
}

#[test]
fn a_file_that_a_crash_has_cut_back_goes_once_its_blobs_are_replaced() {
    let node = Node::new(1, config());
    node.put(0..20, 1000);
    let rows = node.rows();
    // This is one entry in 21, but nearly all of the file.
    node.put([20], 800_000);
    node.snapshot_at(rows);
    let node = node.restart();
    node.put(0..=20, 0);
    node.snapshot();
    node.collect(|_| {});
    assert_eq!(node.sizes(), [0_u64; 0]);
}

#[test]
fn correcting_an_estimate_forgets_no_blob_that_is_replaced_meanwhile() {
    let node = Node::new(1, config());
    node.put(0..100, 1000);
    node.snapshot();
    // The replay counts these a second time, so the file seems worth a rewrite.
    node.put(0..20, 0);
    node.blobs.prepare_snapshot().unwrap();
    let node = node.restart();
    node.snapshot();
    let mut rest = Some(20..100);
    node.collect(|_| {
        if let Some(keys) = rest.take() {
            node.put(keys, 0);
            node.snapshot();
        }
    });
    assert_eq!(rest, None);
    node.collect(|_| {});
    assert_eq!(node.sizes(), [0_u64; 0]);
}

#[test]
fn the_garbage_of_a_batch_counts_although_its_blobs_are_flushed_before_its_tombstones_exist() {
    let node = Node::new(1, config());
    node.put(0..100, 1000);
    node.snapshot();
    for key in 0..100 {
        node.model.borrow_mut().run(&put(key.to_string(), "")).unwrap();
    }
    let (blobs, written_through) = (&node.blobs, &node.tombstones.written_through);
    *written_through.lock() = Some(node.snapshot.borrow().applied().index);
    let buffer = buffer_of(&node.tombstones, &node.model.borrow().log[100..]);
    let ((flushed, is_flushed), (scanned, is_scanned)) = (mpsc::channel(), mpsc::channel());
    let write_rows = move || {
        flushed.send(blobs.prepare_snapshot()).unwrap();
        // This times out, unless the collector goes on without the tombstones.
        let _ = is_scanned.recv_timeout(Duration::from_millis(100));
        *written_through.lock() = None;
        Ok(())
    };
    std::thread::scope(|scope| {
        scope.spawn(|| blobs.add(buffer, write_rows).unwrap());
        is_flushed.recv().unwrap().unwrap();
        node.collect(|_| _ = scanned.send(()));
    });
    node.snapshot();
    node.collect(|_| {});
    assert_eq!(node.sizes(), [0_u64; 0]);
}

/// Eight small files with as much garbage as [`half_empty`], of which no two would fit into one. Four go in a round.
fn half_empty_for_four_threads(seed: u64) -> Node {
    let config = StoreConfig { collection_threads: 4, file_bytes_max: 16 << 10, ..config() };
    let node = Node::new(seed, config);
    node.put(0..128, 1024);
    // All of the third file goes, so that the later ones move.
    node.put((0..128).filter(|key| key % 16 >= 9 || key / 16 == 2), 1);
    node.snapshot();
    node
}

#[test]
fn a_round_of_several_rewrites_loses_nothing_beside_writes_or_at_any_crash() {
    for seed in 0..3 {
        let (node, mut steps) = (half_empty_for_four_threads(seed), Vec::new());
        node.disk.record_forks(true);
        node.is_crashing.set(true);
        node.collect(|step| {
            assert_eq!(verify_blobs(&node.blobs, &node.rows()), Ok(()), "at {step:?}");
            steps.push(step);
            if steps.len() % 3 == 0 && steps.len() < 10 {
                node.put_random(2, 0..128, 300);
                node.snapshot();
            }
        });
        node.snapshot();
        assert_eq!(steps[..8], [[Step::Scanned; 4], [Step::Copied; 4]].concat());
        assert!(node.bytes() <= 63 * 1024 * 4 / 3 + 2000, "{:?}", node.sizes());
    }
}

#[test]
fn a_file_that_cannot_be_copied_holds_up_no_other_of_its_round() {
    let node = half_empty_for_four_threads(1);
    let bad = node.blobs.catalog().files()[1].clone();
    node.disk.open(bad.values_path(), OpenMode::Write).unwrap().write_at(5, &[0; 16]).unwrap();
    let mut steps = Vec::new();
    node.collect(|step| steps.push(step));
    assert_eq!(steps[..7], [&[Step::Scanned; 4][..], &[Step::Copied; 3]].concat());
    assert!(node.blobs.catalog().damage().is_damaged(bad.record().number));
    assert!(node.blobs.has_file(bad.values_path().to_str().unwrap()), "it may be the last copy");
}

/// A rewrite keeps blobs at random, so that a guess of where one's slot lies is often far off.
#[test]
fn a_cold_value_of_a_rewritten_file_takes_one_read_of_slots_and_opens_no_file() {
    let config = StoreConfig { memory_bytes: 256 << 20, ..config() };
    let node = Node::new(1, config);
    node.put(0..40_000, 130);
    node.snapshot();
    node.put_random(24_000, 0..40_000, 1);
    node.snapshot();
    node.collect(|_| {});
    assert!(node.sizes().len() == 1 && node.bytes() < 23_000 * 130, "{:?}", node.sizes());

    let blobs = super::blobs_of(&node.rows());
    let read = |meta: &tidemark_kv::Meta| {
        let mut value = Bytes::new();
        let wanted = BlobRead { id: meta.value_id(), len: meta.value_len, value: &mut value };
        node.blobs.read(&mut [wanted], &|_| panic!("nothing needs a repair")).map(|()| value)
    };
    read(&blobs[0].0).unwrap();
    node.disk.set_out_of_descriptors(true);
    let before = node.disk.reads();
    for (meta, value) in &blobs {
        assert_eq!(read(meta).as_ref(), Ok(value));
    }
    let reads = (node.disk.reads() - before) as f64 / blobs.len() as f64;
    assert!((2.0..2.03).contains(&reads), "{reads} reads for each value");
}
