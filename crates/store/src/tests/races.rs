//! Applying, flushes, manual compactions, collection, checkpoints and returns all run at once, and nothing shows a wrong state.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread;

use fastrand::Rng;
use tidemark_etcd::pb::DeleteRangeRequest;
use tidemark_kv::testing::{Serial, put};
use tidemark_kv::{Cost, History as _, Meter, Request, Span, View};
use tidemark_log::Index;

use super::checkpoint::fetch;
use super::history::{assert_exact, open, raise_floor};
use super::{History, contents};
use crate::Store;

/// Applying waits until every task has run this often during each of its stretches.
const RUNS_PER_STRETCH: usize = 2;
const STRETCH_ENTRIES: usize = 500;

/// Returns the history, and the number of keys at each of its indexes.
fn random_history(rng: &mut Rng) -> (Serial, Vec<u64>) {
    let (mut model, mut counts) = (Serial::default(), vec![0]);
    while model.log.len() < 10 * STRETCH_ENTRIES {
        let key = rng.u32(..400).to_string();
        let delete = DeleteRangeRequest { key: key.clone().into(), ..Default::default() };
        let put = put(key, vec![rng.u8(..); rng.usize(..600)]);
        model.run(&if rng.u8(..3) == 0 { Request::DeleteRange(delete) } else { put }).unwrap();
        counts.resize(model.log.len() + 1, contents(&model.state).unwrap().len() as u64);
    }
    (model, counts)
}

fn check_some_revision(store: &Store, (model, counts): (&Serial, &[u64]), rng: &mut Rng) {
    let view = store.view();
    let at = Index(rng.u64(view.floor().0.max(1)..=view.applied().index.0));
    assert_exact(model, &view, at);
    let count = view.count_at(Span::From(&[]), at, &Meter::new(Cost::UNLIMITED)).unwrap();
    assert!(count.is_none_or(|count| count == counts[at.0 as usize]), "{count:?} keys at {at}");
}

/// Ends the tasks even if applying panics.
struct SetOnDrop<'a>(&'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

#[test]
fn no_background_work_disturbs_another_or_a_reader() {
    let (dirs, mut rng) = ([(); 2].map(|()| tempfile::tempdir().unwrap()), Rng::with_seed(1));
    let (model, counts) = random_history(&mut rng);
    let [store, receiver] = dirs.each_ref().map(|dir| open(dir.path()));
    store.apply(&model.log[..1]).unwrap();
    let database = store.view().database().clone();
    let tasks: [&(dyn Fn(&mut Rng) + Sync); 7] = [
        &|_| database.rocks.compact_all(),
        &|_| database.sweep_undo_records().unwrap(),
        &|_| store.collect_garbage_now().unwrap(),
        &|_| store.start_snapshot().unwrap(),
        &|rng| {
            let applied = store.progress().position.index.0;
            raise_floor(&store, Index(applied.saturating_sub(rng.u64(100..1000))));
        },
        &|rng| check_some_revision(&store, (&model, &counts), rng),
        &|rng| {
            receiver.install(fetch(&store, &receiver)).unwrap();
            model.assert_prefix(&receiver);
            receiver.poll().unwrap();
            check_some_revision(&receiver, (&model, &counts), rng);
        },
    ];
    let (runs, is_done) = ([(); 7].map(|()| AtomicUsize::new(0)), AtomicBool::new(false));
    thread::scope(|scope| {
        let threads = tasks.iter().zip(&runs).map(|(task, runs)| {
            let (mut rng, is_done) = (rng.fork(), &is_done);
            scope.spawn(move || {
                while !is_done.load(Relaxed) {
                    task(&mut rng);
                    runs.fetch_add(1, Relaxed);
                    thread::sleep(std::time::Duration::from_millis(1));
                }
            })
        });
        let threads: Vec<_> = threads.collect();
        let _stop = SetOnDrop(&is_done);
        for (number, entries) in model.log[1..].chunks(10).enumerate() {
            store.apply(entries).unwrap();
            let wanted = number * 10 * RUNS_PER_STRETCH / STRETCH_ENTRIES;
            super::eventually("every task runs", || {
                let is_due = |(runs, thread): (&AtomicUsize, &thread::ScopedJoinHandle<'_, ()>)| {
                    runs.load(Relaxed) < wanted && !thread.is_finished()
                };
                !runs.iter().zip(&threads).any(is_due)
            });
        }
    });
    store.snapshot_and_wait().unwrap();
    drop((database, store));
    assert_eq!(model.assert_prefix(&open(dirs[0].path())), model.log.len() as u64);
}
