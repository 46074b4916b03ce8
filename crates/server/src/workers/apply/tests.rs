use std::sync::{Arc, mpsc};

use parking_lot::Mutex;
use tidemark_core::watchdog::{LONG_WORK_TICKS, SHORT_WORK_TICKS, Watchdog};
use tidemark_kv::{HASH_INTERVAL, kind};
use tidemark_log::{Entry, Index, Log};
use tidemark_scheduler::Scheduler;
use tidemark_store::{StagedCheckpoint, Store, StoreConfig};

use super::{Applier, ApplyConfig, Command, Report, memory_bytes};
use crate::fixture::{
    Home, PATIENCE, append, assert_applied, eventually, flip, history, history_below,
};

struct Node {
    applier: Applier,
    reports: mpsc::Receiver<Report>,
    store: Arc<Store>,
    log: Log,
    home: Home,
}

impl Node {
    fn start(config: ApplyConfig) -> Self {
        let (home, (report, reports)) = (Home::new(), mpsc::channel());
        let (store, log) = (home.store(), home.log());
        let scheduler = Scheduler::default();
        let report = move |news| drop(report.send(news));
        let applier = Applier::start(
            store.clone(),
            &log.reader(),
            scheduler,
            config,
            &Watchdog::default(),
            report,
        )
        .unwrap();
        Self { applier, reports, store, log, home }
    }

    /// The reports up to the first that is `wanted`.
    fn until(&self, wanted: impl Fn(&Report) -> bool) -> Vec<Report> {
        let mut reports = Vec::new();
        while !reports.last().is_some_and(&wanted) {
            reports.push(self.reports.recv_timeout(PATIENCE).unwrap());
        }
        reports
    }

    fn until_applied(&self, index: u64) -> Vec<Report> {
        self.until(
            |report| matches!(report, Report::Applied(at, _) if at.position.index.0 == index),
        )
    }

    /// A checkpoint of a peer that has applied `entries`.
    fn staged(&self, entries: &[Entry]) -> StagedCheckpoint {
        let home = Home::new();
        let peer = home.store();
        peer.apply(entries).unwrap();
        self.store.fetch(&*peer, tidemark_store::FetchPlan::default()).unwrap()
    }
}

#[test]
fn entries_from_memory_and_from_the_log_are_applied_once_and_in_order() {
    let queue_bytes_max = 100 << 10;
    let node = Node::start(ApplyConfig { queue_bytes_max, ..ApplyConfig::default() });
    let (entries, mut rng) = (history(10_000, 500), fastrand::Rng::with_seed(1));
    for batch in entries.chunks(100) {
        // The applier hears first, so some of what it must read is not written yet.
        node.applier.apply(batch[99].index, batch[rng.usize(..=100)..].to_vec());
        assert!(node.applier.shared.queue.lock().bytes <= queue_bytes_max);
        node.log.append(batch.to_vec()).unwrap();
    }
    let milestones = node.until_applied(10_000).into_iter().filter_map(|report| match report {
        Report::Hash(milestone) => Some(milestone.position.index.0),
        _ => None,
    });
    assert!(milestones.eq([HASH_INTERVAL, 2 * HASH_INTERVAL]));
    assert_applied(&node.store, &entries);
}

#[test]
fn nothing_beyond_the_commit_is_applied_and_stopping_saves_a_snapshot() {
    let (node, entries) = (Node::start(ApplyConfig::default()), history(100, 10));
    append(&node.log, &entries);
    node.applier.apply(Index(60), Vec::new());
    node.until_applied(60);
    node.applier.stop();
    drop(node.store);
    assert_applied(&node.home.store(), &entries[..60]);
}

#[test]
fn stopping_saves_the_entries_that_wait_as_far_as_the_log_has_them() {
    let (node, entries) = (Node::start(ApplyConfig::default()), history(100, 10));
    append(&node.log, &entries[..60]);
    // The thread gets no turn between the entries and the stop.
    node.applier.post(|queue| {
        queue.through = Index(100);
        queue.bytes = entries.iter().map(memory_bytes).sum();
        queue.entries.extend(entries.clone());
        queue.commands.push_back(Command::Stop);
    });
    node.applier.stop();
    drop(node.store);
    assert_applied(&node.home.store(), &entries[..60]);
}

#[test]
fn a_tiny_state_is_snapshotted_all_the_same_so_that_the_log_can_be_trimmed() {
    let node =
        Node::start(ApplyConfig { snapshot_after_bytes: 20 << 10, ..ApplyConfig::default() });
    let entries = history(51, 1);
    node.applier.apply(Index(50), entries[..50].to_vec());
    node.until(|report| matches!(report, Report::SnapshotSaved(at) if at.index.0 == 50));

    node.applier.apply(Index(51), entries[50..].to_vec());
    node.until_applied(51);
    node.applier.snapshot();
    node.until(|report| matches!(report, Report::SnapshotSaved(at) if at.index.0 == 51));
}

#[test]
fn a_trimmed_log_blocks_until_a_checkpoint_and_an_older_one_is_refused() {
    let (node, mut entries) = (Node::start(ApplyConfig::default()), history(300, 50));
    entries[9] = Entry { kind: kind::MEMBERSHIP, payload: "members".into(), ..entries[9].clone() };
    node.log.reset(entries[99].position()).unwrap();
    append(&node.log, &entries[100..]);
    node.applier.apply(Index(300), entries[250..].to_vec());
    node.until(|report| {
        matches!(report, Report::Blocked { need: Index(100), is_corrupted: false })
    });

    node.applier.install(node.staged(&entries[..120]));
    let installed = node.until(|report| matches!(report, Report::Installed { .. })).pop();
    let Some(Report::Installed { position, membership: Some(membership) }) = installed else {
        panic!("{installed:?}")
    };
    assert_eq!((position.index, membership.index), (Index(120), Index(10)));
    node.until_applied(300);

    node.applier.install(node.staged(&entries[..299]));
    node.until(|report| matches!(report, Report::NotInstalled));
    assert_applied(&node.store, &entries);
}

#[test]
fn a_checkpoint_that_is_damaged_before_its_install_ends_the_fetch_so_that_another_can_follow() {
    let (node, entries) = (Node::start(ApplyConfig::default()), history(100, 50));
    let staged = node.staged(&entries);
    std::fs::remove_file(&node.home.files(&["incoming", "CURRENT"])[0]).unwrap();
    node.applier.install(staged);
    let reports = node.until(|report| matches!(report, Report::Damaged(_)));
    assert!(reports.iter().any(|report| matches!(report, Report::NotInstalled)), "{reports:?}");

    node.applier.install(node.staged(&entries));
    node.until_applied(100);
    assert_applied(&node.store, &entries);
}

#[test]
fn a_corrupted_entry_is_never_applied_or_skipped() {
    let (node, entries) = (Node::start(ApplyConfig::default()), history(500, 50));
    append(&node.log, &entries);
    node.home.corrupt_entry(&entries[40]);
    node.applier.apply(Index(500), Vec::new());
    let blocked = node.until(|report| matches!(report, Report::Blocked { .. })).pop();
    let Some(Report::Blocked { need, is_corrupted: true }) = blocked else { panic!("{blocked:?}") };
    assert_applied(&node.store, &entries[..40]);

    node.applier.install(node.staged(&entries[..need.0 as usize]));
    node.until_applied(500);
    assert_applied(&node.store, &entries);
}

#[test]
fn a_damaged_state_is_reported_and_replaced_by_a_checkpoint() {
    let (node, entries) = (Node::start(ApplyConfig::default()), history(100, 50));
    append(&node.log, &entries);
    node.applier.apply(Index(80), Vec::new());
    node.until_applied(80);

    node.store.snapshot_and_wait().unwrap();
    eventually("one database", || node.home.files(&["db-", "CURRENT"]).len() == 1);
    flip(&node.home.files(&["db-", ".sst"])[0], 100);
    let mut scrub = node.store.scrub().unwrap();
    while let Ok(Some(_)) = scrub.step() {}
    node.until(|report| matches!(report, Report::Damaged(_)));

    node.applier.apply(Index(90), Vec::new());
    node.applier.install(node.staged(&entries[..80]));
    node.until_applied(90);
    assert_applied(&node.store, &entries[..90]);
}

#[test]
fn effects_that_cannot_be_read_stop_the_node_and_change_nothing() {
    let (node, mut entries) = (Node::start(ApplyConfig::default()), history(2, 2));
    entries[1].payload = "\x7f from a later version".into();
    node.applier.apply(Index(2), entries);
    node.until(|report| matches!(report, Report::Failed(_)));
    assert_applied(&node.store, &[]);
}

/// For how many ticks applying one entry may last before it counts as a stall.
fn ticks_allowed(is_from_log: bool, has_pressure: bool) -> u64 {
    let (home, directory) = (Home::new(), tempfile::tempdir().unwrap());
    let flushes = Arc::new(Mutex::new(()));
    let gate = flushes.clone();
    let gate = Arc::new(move |_| {
        drop(gate.lock());
        true
    });
    let store = Arc::new(Store::open(directory.path(), StoreConfig::small(), gate).unwrap());
    let held = flushes.lock();
    // Such values stay in their rows, and so fill the memtables.
    let entries = history_below(128, 50_000, u32::MAX);
    let mut batches = entries.chunks(100);
    while has_pressure && store.poll().unwrap().pressure == 0.0 {
        store.apply(batches.next().unwrap()).unwrap();
    }
    let (log, next) = (home.log(), &entries[store.progress().position.index.0 as usize..][..1]);
    log.reset(store.progress().position).unwrap();
    append(&log, next);

    // A report is made within the step, so these ticks pass while that step lasts.
    let (watchdog, (sender, allowed)) = (Watchdog::default(), mpsc::channel());
    let clock = watchdog.clone();
    let report = move |report| {
        if matches!(report, Report::Applied(..)) {
            sender.send((0..1000).find(|_| clock.tick().is_some())).unwrap();
        }
    };
    let scheduler = Scheduler::default();
    let config = ApplyConfig::default();
    let applier =
        Applier::start(store, &log.reader(), scheduler, config, &watchdog, report).unwrap();
    applier.apply(next[0].index, if is_from_log { Vec::new() } else { next.to_vec() });
    let allowed = allowed.recv_timeout(PATIENCE);
    drop(held);
    applier.stop();
    allowed.unwrap().expect("it never counts as a stall")
}

#[test]
fn a_backlog_that_has_outrun_the_flushes_may_wait_for_one_without_a_stall() {
    assert_eq!(ticks_allowed(true, true), LONG_WORK_TICKS, "a sound disk is blamed");
}

#[test]
fn any_other_batch_that_takes_long_is_soon_a_stall() {
    assert_eq!(ticks_allowed(true, false), SHORT_WORK_TICKS);
    assert_eq!(ticks_allowed(false, true), SHORT_WORK_TICKS);
}

#[test]
fn an_entry_that_the_memory_has_corrupted_is_not_applied() {
    let entries = history(100, 1000);
    let at = (50..100).find(|at| entries[*at].payload.len() > 1000).unwrap();
    let (mut corrupted, mut payload) = (entries.clone(), entries[at].payload.to_vec());
    *payload.last_mut().unwrap() ^= 1;
    corrupted[at].payload = payload.into();

    let node = Node::start(ApplyConfig::default());
    append(&node.log, &entries);
    node.applier.apply(Index(100), corrupted.clone());
    node.until_applied(100);
    assert_applied(&node.store, &entries);

    let node = Node::start(ApplyConfig::default());
    append(&node.log, &corrupted);
    node.applier.apply(Index(100), corrupted);
    node.until(|report| matches!(report, Report::Blocked { is_corrupted: true, .. }));
    assert_applied(&node.store, &entries[..at]);
}
