//! The state on a mounted fault disk: a power cut at every file operation of its life, RocksDB's
//! own included, and a disk that fills up or fails.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use tempfile::TempDir;
use tidemark_disk::{Disk, Fault, FaultDisk};
use tidemark_etcd::pb::{PutRequest, RangeRequest};
use tidemark_lab::mount::Mount;
use tidemark_ledger::{
    Checkpoint, MemoryState, Outcome, Request, Sequencer, Staged, Store, StoreConfig, StoreError,
    View, kind, prefetch, read, verify_state,
};
use tidemark_log::{Entry, Index, Term};

const ENTRIES: usize = 200;
const CHECKPOINT_AT: usize = 180;

/// A history, and a peer's checkpoint of part of it.
struct World {
    log: Vec<Entry>,
    /// The state at each index.
    states: Vec<MemoryState>,
    checkpoint: Checkpoint,
    _peer: TempDir,
}

impl World {
    fn new() -> Self {
        let (mut log, mut states) = (Vec::new(), vec![MemoryState::default()]);
        let mut rng = fastrand::Rng::with_seed(1);
        for index in (1..=ENTRIES as u64).map(Index) {
            let mut state = states.last().unwrap().clone();
            let key = rng.u8(..60).to_string().into();
            let value = vec![rng.u8(..); rng.usize(..3000)].into();
            let put = Request::Put(PutRequest { key, value, ..PutRequest::default() });
            let mut sequencer = Sequencer::new(index - 1, usize::MAX);
            let ticket = sequencer.begin();
            let Outcome::Write { effects: payload, .. } =
                sequencer.evaluate(ticket, &put, prefetch(&state, &put), index)
            else {
                unreachable!("a put writes")
            };
            log.push(Entry { index, term: Term(1), kind: kind::EFFECTS, payload });
            state.apply(&log[log.len() - 1..]).unwrap();
            states.push(state);
        }
        let peer = tempfile::tempdir().unwrap();
        let store = open(peer.path()).unwrap();
        store.apply(&log[..CHECKPOINT_AT]).unwrap();
        Self { log, states, checkpoint: store.checkpoint().unwrap(), _peer: peer }
    }

    fn flush_through(&self, store: &Store, index: usize) -> Result<(), StoreError> {
        store.apply(&self.log[store.progress().position.index.0 as usize..index])?;
        store.flush_and_wait().map(drop)
    }

    fn receive(&self, store: &Store) -> Result<Staged, StoreError> {
        let incoming = store.receive(self.checkpoint.listing().clone())?;
        for &number in incoming.missing() {
            let mut from = self.checkpoint.open(&incoming.listing().files[number])?;
            let mut to = incoming.create(number)?;
            while let Some(piece) = from.next_piece()? {
                to.write(piece)?;
            }
            to.finish()?;
        }
        store.stage(incoming)
    }

    /// A state's whole life. `done` hears the index that each step has made durable.
    fn live(&self, path: &Path, mut done: impl FnMut(usize)) -> Result<(), StoreError> {
        let mut store = open(path)?;
        done(0);
        // Enough flushes for a compaction.
        for index in (20..=120).step_by(20) {
            self.flush_through(&store, index)?;
            done(index);
        }
        store.checkpoint()?;
        drop(store);
        store = open(path)?;
        store.install(self.receive(&store)?)?;
        done(CHECKPOINT_AT);
        self.flush_through(&store, ENTRIES)?;
        done(ENTRIES);
        store.discard()?;
        done(0);
        self.flush_through(&store, 20)?;
        done(20);
        Ok(())
    }

    fn sound_index(&self, store: &Store) -> Result<usize, String> {
        let all =
            RangeRequest { key: "\0".into(), range_end: "\0".into(), ..RangeRequest::default() };
        let (view, all) = (store.view(), Request::Range(all));
        let index = view.applied().index.0 as usize;
        let expected = &self.states[index];
        let same =
            view.progress() == expected.progress() && read(&view, &all) == read(expected, &all);
        if same { Ok(index) } else { Err(format!("the state is not that of index {index}")) }
    }

    /// What is on `disk` must open undamaged at one of `allowed`, and finish a transfer.
    fn recover(&self, disk: &FaultDisk, allowed: [usize; 2]) -> Result<(), String> {
        // In memory if possible: recovery flushes a great deal, and none of that is under test.
        let dir = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
        export(disk, Path::new("/"), dir.path());
        let path = dir.path().join("state");
        verify_state(&path, |_| {}).map_err(|error| error.to_string())?;
        let store = open(&path).map_err(|error| error.to_string())?;
        let index = self.sound_index(&store)?;
        if !allowed.contains(&index) {
            return Err(format!("the state is at {index}, and not at one of {allowed:?}"));
        }
        if store.unfinished_transfer().is_some() {
            let installed = self.receive(&store).and_then(|staged| store.install(staged));
            installed.map_err(|error| format!("resuming: {error}"))?;
            self.sound_index(&store)?;
        }
        Ok(())
    }

    /// Returns how many power cuts it survived, or the first that it did not.
    fn cut_power_everywhere(&self, mount: &Mount, path: &Path) -> Result<usize, String> {
        let (mut steps, mut before) = (Vec::new(), 0);
        mount.disk().record_forks(true);
        let note = |index| {
            steps.push(([before, index], mount.disk().take_forks()));
            steps.push(([index, index], vec![mount.disk().fork()]));
            before = index;
        };
        self.live(&path.join("state"), note).unwrap();

        let mut cuts = 0;
        for (allowed, disks) in steps {
            for at_this_point in disks {
                for forgetting in [true, false, false] {
                    let disk = at_this_point.fork();
                    disk.set_forgetting(forgetting);
                    disk.power_loss();
                    self.recover(&disk, allowed).map_err(|why| format!("cut {cuts}: {why}"))?;
                    cuts += 1;
                }
            }
        }
        Ok(cuts)
    }
}

fn open(path: &Path) -> Result<Store, StoreError> {
    Store::open(path, StoreConfig::small(), Arc::new(|_| true))
}

fn export(disk: &FaultDisk, from: &Path, to: &Path) {
    let Ok(names) = disk.list(from) else {
        return fs::write(to, disk.read(from).unwrap()).unwrap();
    };
    fs::create_dir_all(to).unwrap();
    for name in names {
        export(disk, &from.join(&name), &to.join(&name));
    }
}

fn mounted(seed: u64) -> Option<(Mount, TempDir)> {
    let dir = tempfile::tempdir().unwrap();
    let mount = Mount::new(dir.path(), seed);
    let mount =
        mount.inspect_err(|error| eprintln!("NOT RUN: FUSE cannot be mounted here: {error}"));
    Some((mount.ok()?, dir))
}

#[test]
fn a_power_cut_at_any_file_operation_leaves_a_sound_state_and_loses_no_flush() {
    let Some((mount, dir)) = &mounted(1) else { return };
    let cuts = World::new().cut_power_everywhere(mount, dir.path()).unwrap();
    println!("{cuts} power cuts");
    assert!(cuts > 200);
}

#[test]
fn the_power_cuts_would_notice_a_disk_that_does_not_flush() {
    let world = World::new();
    let ignored: [fn(&Path) -> bool; 3] = [
        |path| path.extension().is_some_and(|extension| extension == "values"),
        |path| path.ends_with("part"),
        |path| path.ends_with("state"),
    ];
    for (number, ignored) in ignored.into_iter().enumerate() {
        let Some((mount, dir)) = &mounted(2) else { return };
        mount.disk().filter_flushes(move |_, path| !ignored(path));
        let caught = world.cut_power_everywhere(mount, dir.path());
        println!("filter {number}: {}", caught.expect_err("a missing flush went unnoticed"));
    }
}

/// Returns whether the fault that `step` stands for made the store fail.
fn fail_and_restart(world: &World, step: u64) -> bool {
    let Some((mount, dir)) = &mounted(step) else { return true };
    match step % 3 {
        0 => mount.disk().fail_after(Fault::Write, step * 2),
        1 => mount.disk().fail_after(Fault::Flush, step),
        _ => mount.disk().set_capacity(Some(step * 5000)),
    }
    let mut steps = vec![0];
    let Err(error) = world.live(&dir.path().join("state"), |index| steps.push(index)) else {
        return false;
    };
    let full = matches!(error, StoreError::Full { .. });
    assert!(!error.is_damage() && full == (step % 3 == 2), "step {step}: {error}");

    let life = [0, 0, 20, 40, 60, 80, 100, 120, CHECKPOINT_AT, ENTRIES, 0, 20];
    let (disk, allowed) = (mount.disk().fork(), [life[steps.len() - 1], life[steps.len()]]);
    disk.crash();
    world.recover(&disk, allowed).unwrap_or_else(|why| panic!("step {step}: {error}: {why}"));
    true
}

#[test]
fn a_failing_or_full_disk_is_not_taken_for_damage_and_a_restart_recovers() {
    // Mostly asleep: RocksDB's thread rests for a second after each failure.
    let world = World::new();
    let failures = (0..120).filter(|&step| fail_and_restart(&world, step)).count();
    assert!(failures > 60, "{failures}");
}
