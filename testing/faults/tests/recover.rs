//! `tidemark recover` and `restore` on a mounted fault disk, killed or power-cut at every file
//! operation. What is left is then started, and the command is run again.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;
use std::sync::Arc;

use tempfile::TempDir;
use tidemark_disk::FaultDisk;
use tidemark_etcd::pb::{KeyValue, PutRequest, RangeRequest};
use tidemark_harness::mount::{Mount, can_mount};
use tidemark_kv::{MemoryState, Outcome, Request, Response, Sequencer, View, kind, prefetch, read};
use tidemark_log::{Entry, Found, Index, Log, Meta, Mode, Op, Position, RealDisk, Term};
use tidemark_replica::{
    Boot, BootError, ClusterConfig, DiskId, Identity, Member, RecoveryEpoch, Role, Start,
    StateFound, WINDOW_DEFAULT, boot,
};
use tidemark_server::config::{Config, Settings};
use tidemark_server::recover::Recovery;
use tidemark_server::recover::restore::{refuse_if_unfinished, restore};
use tidemark_store::{Store, StoreConfig};

const TERM: Term = Term(3);
const LAST: Position = Position { term: TERM, index: Index(40) };
const APPLIED: usize = 20;
const OWN: DiskId = DiskId(1);
const VOTE: Option<u64> = Some(2);

/// A machine with a data directory, and a runtime directory that a power cut empties.
struct Machine {
    mount: Mount,
    dir: TempDir,
}

impl Machine {
    fn with(disk: FaultDisk) -> Self {
        let dir = tempfile::tempdir().unwrap();
        Self { mount: Mount::of(dir.path(), disk).unwrap(), dir }
    }

    /// One of three voters, killed with half of its log applied.
    fn stopped() -> Self {
        let (disk, entries) = (FaultDisk::new(1), history(LAST.index).0);
        disk.mount_volatile(Path::new("/run")).unwrap();
        let machine = Self::with(disk);
        let mut identity = Identity::blank("n1".into(), OWN, true);
        let voter = |id| Member {
            role: Role::Voter,
            ..Member::vacant(DiskId(id), format!("n{id}").into(), format!("n{id}:1"), false)
        };
        (identity.has_joined, identity.opens) = (true, 1);
        identity.membership.members = (1..=3).map(voter).collect();
        identity.membership.cluster =
            Some(ClusterConfig { cluster_id: 7, mode: Mode::Strict, window: WINDOW_DEFAULT });
        let meta = Meta { term: TERM, vote: VOTE, host: identity.encode() };
        let mut log = machine.examine().accept_stepped(meta).unwrap();
        log.submit(Op::Append(entries.clone())).unwrap();
        log.run_until_idle();
        let store = machine.store();
        store.apply(&entries[..APPLIED]).unwrap();
        store.snapshot_and_wait().unwrap();
        drop((log, store));
        machine
    }

    /// Replaces the log's files by copies that lack the last entries, and returns its new end.
    fn copy_log_badly(&self) -> Position {
        let tail = Log::inspect(Arc::new(RealDisk), &self.dir.path().join("data/log"));
        let tail = tail.unwrap().tail.unwrap();
        for file in fs::read_dir(tail.path.parent().unwrap()).unwrap().collect::<Vec<_>>() {
            let path = file.unwrap().path();
            let mut bytes = fs::read(&path).unwrap();
            if path == tail.path {
                bytes.truncate(tail.end_offset as usize - 2000);
            }
            fs::remove_file(&path).unwrap();
            fs::write(&path, bytes).unwrap();
            fs::File::open(&path).unwrap().sync_all().unwrap();
        }
        let kept = self.examine().terms.last();
        assert!(kept < LAST);
        kept
    }

    /// Corrupts every table file under `dir`.
    fn corrupt(dir: &Path) {
        for path in fs::read_dir(dir).unwrap().map(|file| file.unwrap().path()) {
            if path.is_dir() {
                Self::corrupt(&path);
            } else if path.extension().is_some_and(|it| it == "sst") {
                fs::write(&path, "rot").unwrap();
                fs::File::open(&path).unwrap().sync_all().unwrap();
            }
        }
    }

    fn examine(&self) -> Found {
        let dir = self.dir.path();
        let mut config = tidemark_log::Config::new(dir.join("data/log"), dir.join("run"));
        config.segment_size = 64 << 10;
        Log::examine(Arc::new(RealDisk), config).unwrap()
    }

    fn store(&self) -> Store {
        let path = self.dir.path().join("data/state");
        Store::open_or_discard(&path, StoreConfig::small(), Arc::new(|_| true)).unwrap().0
    }

    fn config(&self) -> Config {
        let settings = Settings {
            name: Some("n1".into()),
            data_dir: Some(self.dir.path().join("data")),
            runtime_dir: Some(self.dir.path().join("run")),
            initial_cluster: Some("n1=127.0.0.1:1,n2=127.0.0.1:2,n3=127.0.0.1:3".into()),
            segment_size: Some(bytesize::ByteSize::mib(2)),
            ..Settings::default()
        };
        Config::new(settings).unwrap()
    }

    fn recovery(&self) -> Recovery {
        Recovery::open(&self.dir.path().join("data"), &self.dir.path().join("run")).unwrap()
    }

    /// What a node would start as, with the end of its log and its state. `None` if it refuses to.
    fn boot(&self) -> Option<(Start, Position, Store)> {
        let (found, store) = (self.examine(), self.store());
        let config = tidemark_replica::Config {
            name: "n1".into(),
            initial_cluster: BTreeMap::new(),
            client_address: String::new(),
            mode: Mode::Strict,
            join: false,
            listen_ticks: 0,
            window: WINDOW_DEFAULT,
            retain_bytes: 0,
            pin_bytes_max: 0,
            recent_bytes_max: 0,
            backlog_bytes_max: 0,
            lag_entries_max: 0,
            seed: 0,
        };
        let membership = store.membership().unwrap().map(|it| it.payload);
        match boot(&config, &found, StateFound { applied: store.progress().position, membership }) {
            Ok(Boot::Start(start)) => Some((*start, found.terms.last(), store)),
            Err(BootError::Recovering) => None,
            other => panic!("{other:?}"),
        }
    }

    /// Runs `command`, and then `check` on all that a kill or a power cut could have left. Returns
    /// the outcomes that it named.
    fn interrupt_everywhere(
        &self,
        command: impl FnOnce(),
        check: impl Fn(&Self) -> &'static str + Sync,
    ) -> BTreeSet<&'static str> {
        let disk = self.mount.disk();
        disk.record_forks(true);
        command();
        let points: Vec<_> = disk.take_forks().into_iter().chain([disk.fork()]).collect();
        println!("{} file operations", points.len());

        let threads = std::thread::available_parallelism().map_or(1, |count| count.get().min(8));
        let interrupt = |point: &FaultDisk| {
            [None, Some(true), Some(false)].map(|forgetting| {
                let disk = point.fork();
                disk.crash();
                if let Some(forgetting) = forgetting {
                    disk.set_forgetting(forgetting);
                    disk.power_loss();
                }
                check(&Self::with(disk))
            })
        };
        let share = |first| -> Vec<_> {
            points.iter().skip(first).step_by(threads).flat_map(interrupt).collect()
        };
        std::thread::scope(|scope| {
            let shares: Vec<_> = (0..threads).map(|it| scope.spawn(move || share(it))).collect();
            shares.into_iter().flat_map(|share| share.join().unwrap()).collect()
        })
    }
}

/// A log of puts, and the state after it.
fn history(last: Index) -> (Vec<Entry>, MemoryState) {
    let (mut entries, mut state) = (Vec::new(), MemoryState::default());
    for index in (1..=last.0).map(Index) {
        let (key, value) = (index.to_string().into(), vec![index.0 as u8; 500].into());
        let put = Request::Put(PutRequest { key, value, ..PutRequest::default() });
        let mut sequencer = Sequencer::new(index - 1, usize::MAX);
        let ticket = sequencer.begin();
        let Outcome::Write { effects: payload, .. } =
            sequencer.evaluate(ticket, &put, prefetch(&state, &put), index)
        else {
            unreachable!("a put writes")
        };
        entries.push(Entry { index, term: TERM, kind: kind::EFFECTS, payload });
        state.apply(&entries[entries.len() - 1..]).unwrap();
    }
    (entries, state)
}

fn keys(view: &impl View) -> Vec<KeyValue> {
    let all = RangeRequest { key: "\0".into(), range_end: "\0".into(), ..RangeRequest::default() };
    match read(view, &Request::Range(all)) {
        Ok(Response::Range(range)) => range.kvs,
        other => panic!("{other:?}"),
    }
}

/// The node must have a new id in a new epoch, with all up to `kept`, and report the rest as lost.
fn assert_recovered(
    (start, last, store): (Start, Position, Store),
    kept: Position,
) -> RecoveryEpoch {
    let Identity { disk, membership, loss, doubt, .. } = &start.identity;
    let doubt = doubt.ack_mark();
    assert_eq!(keys(&store.view()), keys(&history(kept.index).1));
    assert_eq!([store.progress().position, membership.position], [last; 2]);
    assert!(last.index > LAST.index + (1 << 31) && last.term == start.meta().term);
    assert!(*disk != OWN && membership.is_voter(*disk) && doubt.is_none());
    assert_eq!(loss.map(|it| (it.from, it.through)), Some((kept.index + 1, last.index - 1)));
    membership.epoch
}

/// `kept` and `applied` are where the machine's log ends, and where its state opens.
fn interrupt_recovery(machine: &Machine, kept: Position, applied: usize) {
    let check = |machine: &Machine| {
        let started = Machine::with(machine.mount.disk().fork());
        let outcome = match started.boot() {
            None => "refuses",
            Some((start, last, store)) if start.meta().term == TERM => {
                let Identity { disk, doubt, .. } = start.identity;
                let doubt = doubt.ack_mark();
                assert_eq!((last, store.progress().position.index.0), (kept, applied as u64));
                assert!(
                    disk != OWN || (start.meta().vote == VOTE && doubt.is_none() == (kept == LAST))
                );
                "as before"
            }
            Some(started) => {
                assert_recovered(started, kept);
                "as after"
            }
        };

        let preview = machine.recovery().preview(|_| {}).unwrap();
        let warning = preview.to_string();
        preview.accept_loss(Some(kept.index)).unwrap();
        let epoch = assert_recovered(machine.boot().expect("it still refuses"), kept);
        if outcome != "as after" {
            // The operator may have given up on this node, and recovered another. This one must
            // not outrank it for having been interrupted.
            assert_eq!((epoch.number, epoch.origin.map(|(held, _)| held)), (1, Some(kept)));
            assert_eq!(warning.contains("knows of none"), kept == LAST, "{warning}");
        }
        outcome
    };
    let recover = || _ = machine.recovery().preview(|_| {}).unwrap().accept_loss(None).unwrap();
    let outcomes = machine.interrupt_everywhere(recover, check);
    assert_eq!(outcomes, ["as before", "refuses", "as after"].into());
}

#[test]
fn an_interrupted_recovery_starts_as_before_or_as_after_or_not_at_all_and_can_be_run_again() {
    if can_mount("a recovery on a faulty disk") {
        interrupt_recovery(&Machine::stopped(), LAST, APPLIED);
    }
}

#[test]
fn an_interrupted_recovery_from_a_corrupt_state_and_a_short_log_loses_no_more_than_it_said() {
    if can_mount("a recovery on a faulty disk") {
        let machine = Machine::stopped();
        Machine::corrupt(&machine.dir.path().join("data/state"));
        interrupt_recovery(&machine, machine.copy_log_badly(), 0);
    }
}

#[test]
fn an_interrupted_adoption_keeps_the_vote_and_the_doubt_with_the_id_and_can_be_run_again() {
    if !can_mount("a recovery on a faulty disk") {
        return;
    }
    // The move cuts the log short. The adoption repairs it, so only the doubt remembers that.
    let machine = Machine::stopped();
    let kept = machine.copy_log_badly();

    let is_adopted = |machine: &Machine| {
        let (start, last, _) = machine.boot().expect("it refuses");
        let (Meta { term, vote, .. }, Identity { disk, has_joined: seated, doubt, .. }) =
            (start.meta(), start.identity);
        assert_eq!((term, last, seated), (TERM, kept, disk == OWN));
        assert!(!seated || (vote == VOTE && doubt.ack_mark() >= Some(LAST)), "{vote:?} {doubt:?}");
        seated
    };
    let check = |machine: &Machine| {
        let (was_adopted, again) = (is_adopted(machine), machine.recovery().adopt());
        assert!(was_adopted || again.is_ok(), "{again:?}");
        assert!(is_adopted(machine));
        if was_adopted { "adopted" } else { "a copy" }
    };
    let adopt = || assert_eq!(machine.recovery().adopt().unwrap(), OWN);
    assert_eq!(machine.interrupt_everywhere(adopt, check), ["a copy", "adopted"].into());
}

#[test]
fn an_interrupted_restore_leaves_nothing_or_a_refusal_or_everything_and_can_be_run_again() {
    if !can_mount("a restore on a faulty disk") {
        return;
    }
    let (source, (entries, ledger)) = (tempfile::tempdir().unwrap(), history(LAST.index));
    let store = Store::open(source.path(), StoreConfig::small(), Arc::new(|_| true)).unwrap();
    store.apply(&entries).unwrap();
    store.snapshot_and_wait().unwrap();
    let backup = store.checkpoint().unwrap();

    let assert_restored = |machine: &Machine| {
        refuse_if_unfinished(&machine.dir.path().join("data")).unwrap();
        let (start, last, store) = machine.boot().expect("it refuses");
        let Identity { disk, membership, .. } = &start.identity;
        assert_eq!(keys(&store.view()), keys(&ledger));
        assert_eq!([store.progress().position, membership.position], [last; 2]);
        assert!(membership.is_voter(*disk) && last.index > LAST.index + (1 << 31));
    };
    let check = |machine: &Machine| {
        let data = machine.dir.path().join("data");
        let outcome = if refuse_if_unfinished(&data).is_err() {
            "refuses"
        } else if fs::read_dir(&data).is_ok_and(|mut files| files.next().is_some()) {
            assert_restored(machine);
            return "as after";
        } else {
            "empty"
        };
        restore(&backup, &machine.config(), |_| {}).unwrap();
        assert_restored(machine);
        outcome
    };
    let disk = FaultDisk::new(1);
    disk.mount_volatile(Path::new("/run")).unwrap();
    let machine = Machine::with(disk);
    let command = || _ = restore(&backup, &machine.config(), |_| {}).unwrap();
    let outcomes = machine.interrupt_everywhere(command, check);
    assert_eq!(outcomes, ["empty", "refuses", "as after"].into());

    // Once the command has returned, a power cut undoes nothing.
    let disk = machine.mount.disk().fork();
    disk.set_forgetting(true);
    disk.power_loss();
    assert_restored(&Machine::with(disk));
}
