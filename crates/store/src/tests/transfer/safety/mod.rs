//! Random histories of real stores, checked against the serial model. They must catch every mutant of the store.
//!
//! Nodes apply, take snapshots, collect garbage, hold views, crash and fetch each other's states in any order.
//! Between those steps come the `accidents`, each of which damages something and sees it healed, and the `backups`.
//!
//! A seed fixes the choices, but not the order of the stores' own threads. `STORE_SEEDS=1000` runs more seeds,
//! and `STORE_FIRST_SEED` says where they begin.

mod accidents;
mod backups;
#[cfg(feature = "mutants")]
mod mutants;

use tidemark_kv::History as _;

use super::*;
use crate::StoreView;
use crate::tests::history::{assert_exact, raise_floor};

const SEEDS: u64 = 8;
const STEPS: usize = 250;
const STEPS_PER_BACKUP: usize = 25;
/// So few that most values are soon garbage.
const KEYS: usize = 40;

struct Run {
    /// This comes first, so that no view outlasts its store.
    views: Mutex<[Option<StoreView>; NODES]>,
    cluster: Cluster,
    shelf: Mutex<backups::Shelf>,
}

impl Run {
    fn below(&self, bound: usize) -> usize {
        self.cluster.rng.lock().usize(..bound)
    }

    fn store(&self, node: usize) -> MappedRwLockReadGuard<'_, Store> {
        self.cluster.nodes[node].store()
    }

    /// Commits some puts and deletes. No node has applied them yet.
    fn write(&self) {
        for _ in 0..self.below(60) {
            let (key, len) = (key(self.below(KEYS)), [0, 20, 4000, 4000, 4000][self.below(5)]);
            let request = if len == 0 {
                Request::DeleteRange(DeleteRangeRequest { key: key.into(), ..Default::default() })
            } else {
                put(key, self_checked(&mut self.cluster.rng.lock(), len))
            };
            self.cluster.ledger.lock().run(&request).unwrap();
        }
        self.cluster.put([self.below(KEYS)], 0..0);
    }

    /// What the model has at the index that `view` has applied.
    fn expected_in(&self, view: &StoreView) -> Vec<KeyValue> {
        let mut model = MemoryState::default();
        model.apply(&self.cluster.ledger.lock().log[..view.applied().index.0 as usize]).unwrap();
        assert_eq!(view.progress(), model.progress());
        contents(&model).unwrap()
    }

    /// Without any help from its peers, a node's `view` must be exactly the model at some index.
    fn assert_whole(&self, node: usize, view: &StoreView) {
        let was_cut_off = self.cluster.nodes[node].is_cut_off.swap(true, SeqCst);
        let found = contents(view).expect("a state lacks what it has applied");
        assert!(found == self.expected_in(view), "a state differs from the model");
        let (floor, applied) = (view.floor().max(Index(1)), view.applied().index);
        if floor < applied {
            for index in [floor, floor + self.below((applied.0 - floor.0) as usize) as u64] {
                assert_exact(&self.cluster.ledger.lock(), view, index);
            }
        }
        self.cluster.nodes[node].is_cut_off.store(was_cut_off, SeqCst);
    }

    fn check(&self, node: usize) {
        self.assert_whole(node, &self.store(node).view());
    }

    fn release_view(&self, node: usize) {
        let view = self.views.lock()[node].take();
        view.inspect(|view| self.assert_whole(node, view));
    }

    /// One thing that a running node does.
    fn work(&self, node: usize) {
        let cluster = &self.cluster;
        match self.below(8) {
            0..4 => {
                self.write();
                cluster.apply(node, cluster.last().saturating_sub(self.below(10))).unwrap();
            }
            4 | 5 => drop(self.store(node).snapshot_and_wait().unwrap()),
            // A snapshot has saved the values, and has yet to save the rows.
            6 => self.store(node).view().database().blobs.prepare_snapshot().unwrap(),
            _ => cluster.settle(node).unwrap(),
        }
        if !cluster.history.is_zero() && self.below(4) == 0 {
            let store = self.store(node);
            let applied = store.progress().position.index;
            raise_floor(&store, Index(applied.0.saturating_sub(self.below(200) as u64)));
            store.view().database().sweep_undo_records().unwrap();
        }
        if self.below(2) == 0 {
            self.store(node).collect_garbage_now().unwrap();
        }
    }

    /// A broken transfer leaves a checkpoint, which holds up collection. A server lets it expire after a minute.
    fn expire_checkpoints(&self) {
        let later = Instant::now() + Duration::from_mins(2);
        (0..NODES).for_each(|node| self.store(node).expire_checkpoints_at(later));
    }

    fn stop(&self, node: usize) {
        self.release_view(node);
        self.cluster.stop(node);
    }

    fn crash(&self, node: usize) {
        let snapshot = self.store(node).snapshot_position();
        self.stop(node);
        assert!(self.cluster.start(node), "a crash has cost a state");
        assert!(self.store(node).progress().position >= snapshot, "a snapshot is gone");
        self.check(node);
    }

    /// The donors go on working, and may lie once or go silent. The log may overtake the transfer.
    fn transfer(&self, receiver: usize) {
        let cluster = &self.cluster;
        let donors: Vec<_> = (1..=1 + self.below(2)).map(|it| (receiver + it) % NODES).collect();
        self.write();
        cluster.apply(donors[0], cluster.last()).unwrap();
        let will_lie = AtomicBool::new(self.below(2) == 0);
        let bytes_max = [20_000, u64::MAX, u64::MAX, u64::MAX][self.below(4)];
        let wire = cluster.wire(&donors).before(|donor, _, sent| {
            if self.below(8) == 0 {
                self.work(donor);
            }
            if sent.bytes < bytes_max { Ok(()) } else { Err(silence()) }
        });
        let wire = wire.bending(|_, reply| {
            if reply.len() > VALUE_BYTES as usize && will_lie.swap(false, SeqCst) {
                falsify_a_value(reply);
            }
        });
        match cluster.fetch(receiver, &wire) {
            Ok(staged) => {
                if self.below(4) == 0 {
                    self.write();
                    cluster.apply(receiver, cluster.last()).unwrap();
                }
                let furthest =
                    self.store(receiver).progress().position.max(staged.progress().position);
                self.store(receiver).install(staged).unwrap();
                assert_eq!(self.store(receiver).progress().position, furthest, "it has gone back");
            }
            Err(error) => assert!(bytes_max < u64::MAX, "{error}"),
        }
        self.check(receiver);
    }

    fn take_step(&self) {
        let node = self.below(NODES);
        match self.below(20) {
            0 => self.have_an_accident(node),
            1 => self.transfer(node),
            2..4 => self.crash(node),
            4..6 => {
                self.release_view(node);
                self.views.lock()[node] = Some(self.store(node).view());
            }
            _ => self.work(node),
        }
    }
}

fn run_seed(seed: u64, history: Duration) {
    let run = Run {
        views: Mutex::default(),
        cluster: Cluster::with_history(seed, history),
        shelf: Mutex::default(),
    };
    // These keep the keys out of the block that a start has to read.
    for number in 0..100 {
        run.cluster.ledger.lock().run(&put(format!("padding{number}"), vec![0; 100])).unwrap();
    }
    for step in 1..=STEPS {
        run.take_step();
        if step % STEPS_PER_BACKUP == 0 {
            run.back_up_and_restore();
        }
    }
    (0..NODES).for_each(|node| run.crash(node));
    (0..NODES).for_each(|node| run.store(node).abandon_transfer().unwrap());
    (0..NODES).for_each(|node| raise_floor(&run.store(node), Index(u64::MAX)));
    run.cluster.assert_nothing_leaks(0..NODES);
}

#[test]
fn every_state_is_the_model_at_some_index_whatever_happens() {
    run_seeds(|seed| run_seed(seed, Duration::ZERO));
}

#[test]
fn every_state_is_the_model_at_some_index_whatever_happens_and_so_is_its_history() {
    run_seeds(|seed| run_seed(seed, Duration::from_hours(24)));
}

#[test]
fn every_state_is_the_model_at_some_index_whatever_happens_and_so_are_its_counts() {
    run_seeds(crate::tests::counts::counts_are_exact_whatever_happens);
}

#[test]
fn every_state_is_the_model_at_some_index_whatever_happens_and_lacks_its_hidden_rows() {
    run_seeds(crate::tests::range_tombstones::hidden_rows_are_neither_shown_nor_counted);
}

#[test]
fn every_state_is_the_model_at_some_index_whatever_happens_and_so_are_its_old_views() {
    run_seeds(crate::tests::views::views_stay_exact);
}

#[test]
fn every_state_is_the_model_at_some_index_whatever_happens_and_so_are_the_rows_after_a_return() {
    run_seeds(super::returns::all_rows_are_the_donors);
    run_seeds(super::returns::a_few_differing_rows_are_found);
}

fn run_seeds(run: fn(u64)) {
    #[cfg(feature = "mutants")]
    mutants::activate_as_told();
    let number = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let start = number("STORE_FIRST_SEED", 0);
    let end = start + number("STORE_SEEDS", SEEDS);
    for first in (start..end).step_by(SEEDS as usize) {
        thread::scope(|scope| {
            for seed in first..end.min(first + SEEDS) {
                // A panic names its thread.
                let named = thread::Builder::new().name(format!("seed {seed}"));
                named.spawn_scoped(scope, move || run(seed)).unwrap();
            }
        });
    }
}
