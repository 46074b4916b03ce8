//! `tidemark recover` and `restore` on a mounted fault disk, killed or power-cut at every file
//! operation. What is left is then started, and the command is run again.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tempfile::TempDir;
use tidemark_disk::FaultDisk;
use tidemark_etcd::pb::{KeyValue, PutRequest, RangeRequest};
use tidemark_harness::mount::{Mount, can_mount};
use tidemark_kv::{MemoryState, Outcome, Request, Response, Sequencer, View, kind, prefetch, read};
use tidemark_log::{Entry, Found, Index, Log, Meta, Mode, Op, Position, RealDisk, Term};
use tidemark_offline::restore::restore;
use tidemark_offline::{Consent, Recovery, rejoin};
use tidemark_replica::{
    Boot, ClusterConfig, DiskId, Identity, Lineage, Member, Membership, Replica, Start, StateFound,
    WINDOW_DEFAULT, Waiting, boot,
};
use tidemark_server::config::{Config, Settings};
use tidemark_server::seed::refuse_if_unfinished;
use tidemark_store::{ReadableState, Store, StoreConfig, verify_state};

const TERM: Term = Term(3);
const LAST: Position = Position { term: TERM, index: Index(40) };
const APPLIED: usize = 20;
const OWN: DiskId = DiskId(1);
const VOTE: Option<u64> = Some(2);
const CLUSTER_ID: u64 = 7;

/// A machine with a data directory, and a runtime directory that a power cut empties.
struct Machine {
    mount: Mount,
    dir: TempDir,
    /// The runtime directory, on a tmpfs. Without this it is on the mount, where it is interrupted
    /// with the rest of the machine, but vouches for nothing.
    memory: Option<TempDir>,
}

impl Machine {
    fn with(disk: FaultDisk) -> Self {
        let dir = tempfile::tempdir().unwrap();
        Self { mount: Mount::of(dir.path(), disk).unwrap(), dir, memory: None }
    }

    /// Moves the runtime directory to a tmpfs.
    fn with_memory(self) -> Self {
        let memory = tidemark_cluster::runtime_root().unwrap();
        for file in fs::read_dir(self.runtime_dir()).unwrap().map(Result::unwrap) {
            fs::write(memory.path().join(file.file_name()), fs::read(file.path()).unwrap())
                .unwrap();
        }
        Self { memory: Some(memory), ..self }
    }

    /// Links to the runtime files from a tmpfs. They then vouch, and are still interrupted with the machine.
    /// The file of a log that is created later is lost at every interruption.
    fn with_links_in_memory(self) -> Self {
        let memory = tidemark_cluster::runtime_root().unwrap();
        for file in fs::read_dir(self.runtime_dir()).unwrap().map(Result::unwrap) {
            std::os::unix::fs::symlink(file.path(), memory.path().join(file.file_name())).unwrap();
        }
        Self { memory: Some(memory), ..self }
    }

    fn runtime_dir(&self) -> PathBuf {
        self.memory.as_ref().map_or_else(|| self.dir.path().join("run"), |it| it.path().to_owned())
    }

    /// One of three voters, killed with half of its log applied.
    fn stopped() -> Self {
        let (disk, entries) = (FaultDisk::new(1), history(LAST.index).0);
        disk.mount_volatile(Path::new("/run")).unwrap();
        let machine = Self::with(disk);
        let mut identity = Identity::blank("n1".into(), OWN, true);
        (identity.has_joined, identity.opens) = (true, 1);
        identity.membership = membership(CLUSTER_ID);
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
        let mut config = tidemark_log::Config::new(dir.join("data/log"), self.runtime_dir());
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
            initial_cluster: Some("n1=127.0.0.1:1,n2=127.0.0.1:2,n3=127.0.0.1:3".into()),
            segment_size: Some(bytesize::ByteSize::mib(2)),
            ..Settings::default()
        };
        Config { runtime_dir: self.runtime_dir(), ..Config::new(settings).unwrap() }
    }

    fn recovery(&self) -> Recovery {
        Recovery::open(&self.dir.path().join("data"), &self.runtime_dir()).unwrap()
    }

    /// Boots as a node does. Returns what it would start as, with the end of its log and its state.
    fn boot(&self) -> (Start, Position, Store) {
        let (found, store) = (self.examine(), self.store());
        loop {
            let membership = store.membership().unwrap().map(|it| it.payload);
            let state =
                StateFound { applied: store.progress().position, membership, opening: None };
            match boot(&replica_config(), &found, state) {
                Ok(Boot::Start(start)) => return (*start, found.terms.last(), store),
                Ok(Boot::BeginCluster(first)) => {
                    store.skip_to(first.position, first.encode()).unwrap();
                }
                other => panic!("{other:?}"),
            }
        }
    }

    /// What a node that was started now would say that it waits for.
    fn waiting(&self) -> Option<Waiting> {
        let (start, ..) = self.boot();
        Replica::new(replica_config(), start, self.examine().terms).waiting()
    }

    /// It must be a seed that `init` can use, with all up to `kept`, that loses all from `first_lost`.
    fn assert_is_seed(&self, kept: Position, first_lost: Index) {
        assert_eq!(self.waiting(), Some(Waiting::Seed { last: kept.index, live_caller: None }));
        let (Start { identity, .. }, _, store) = self.boot();
        assert_eq!(keys(&store.view()), keys(&history(kept.index.min(LAST.index)).1));
        assert_eq!(store.progress().position, kept);
        assert!(identity.disk != OWN && identity.membership.cluster.is_none());
        let seed = identity.seed.unwrap();
        assert_eq!((seed.cluster_id, seed.last, seed.first_lost), (CLUSTER_ID, kept, first_lost));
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
                check(&Self::with(disk).with_memory())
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

fn has_files(dir: &Path) -> bool {
    let paths = fs::read_dir(dir).into_iter().flatten().map(|it| it.unwrap().path());
    paths.into_iter().any(|path| !path.is_dir() || has_files(&path))
}

fn replica_config() -> tidemark_replica::Config {
    tidemark_replica::Config {
        name: "n1".into(),
        initial_cluster: BTreeMap::new(),
        client_address: String::new(),
        mode: Mode::Strict,
        host: tidemark_replica::Host::default(),
        join: false,
        record: None,
        joined: None,
        has_data_set_aside: false,
        listen_ticks: 0,
        newest_version: tidemark_replica::ClusterVersion::NEWEST,
        silence_max: std::time::Duration::MAX,
        window: WINDOW_DEFAULT,
        retain_bytes: 0,
        pin_bytes_max: 0,
        recent_bytes_max: 0,
        uncommitted_extra_bytes: 0,
        backlog_bytes_max: 0,
        lag_entries_max: 0,
        spare_secret: tidemark_replica::Secret([1; 16]),
        seed: 0,
    }
}

/// Three voters, of which the first has the disk `OWN`.
fn membership(cluster_id: u64) -> Membership {
    let name = |id| format!("n{id}").parse().unwrap();
    let voter = |id| Member::voter(DiskId(id), name(id), format!("n{id}:1"));
    Membership {
        cluster: Some(ClusterConfig {
            cluster_id,
            mode: Mode::Strict,
            window: WINDOW_DEFAULT,
            epoch: 0,
        }),
        members: (1..=3).map(voter).collect(),
        ..Membership::default()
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

/// `kept` and `applied` are where the machine's log ends, and where its state opens. Nothing beyond
/// that state is known to have committed.
fn interrupt_recovery(machine: &Machine, kept: Position, applied: usize) {
    let first_lost = Index(applied as u64 + 1);
    let check = |machine: &Machine| {
        let started = Machine::with(machine.mount.disk().fork());
        let outcome = match started.waiting() {
            Some(Waiting::IncompleteSeed) => "refuses",
            Some(Waiting::Seed { .. }) => {
                started.assert_is_seed(kept, first_lost);
                "as after"
            }
            _ => {
                let (start, last, store) = started.boot();
                let (Meta { term, vote, .. }, identity) = (start.meta(), start.identity);
                assert_eq!((term, identity.membership), (TERM, membership(CLUSTER_ID)));
                assert_eq!((last, store.progress().position.index.0), (kept, applied as u64));
                let is_sure = identity.doubt.ack_mark().is_none();
                assert!(identity.disk != OWN || (vote == VOTE && is_sure == (kept == LAST)));
                "as before"
            }
        };

        let preview = machine.recovery().preview(|_| {}).unwrap();
        let warning = preview.to_string();
        preview.accept_loss(Consent { after: Some(kept.index), missing_spans: 0 }).unwrap();
        machine.assert_is_seed(kept, first_lost);
        let has_lost_nothing = outcome == "as before" && kept == LAST;
        assert_eq!(warning.contains("knows of none"), has_lost_nothing, "{outcome}: {warning}");
        outcome
    };
    let consent = Consent { after: (kept < LAST).then_some(kept.index), missing_spans: 0 };
    let recover = || machine.recovery().preview(|_| {}).unwrap().accept_loss(consent).unwrap();
    let outcomes = machine.interrupt_everywhere(recover, check);
    assert_eq!(outcomes, ["as before", "refuses", "as after"].into());
}

#[test]
fn an_interrupted_recovery_leaves_a_member_or_a_seed_or_a_refusal_and_can_be_run_again() {
    if can_mount("a recovery on a faulty disk") {
        interrupt_recovery(&Machine::stopped(), LAST, APPLIED);
    }
}

#[test]
fn an_interrupted_recovery_of_a_log_that_is_vouched_for_can_be_run_again() {
    if can_mount("a recovery on a faulty disk") {
        let machine = Machine::stopped().with_links_in_memory();
        assert!(machine.examine().is_vouched_for);
        interrupt_recovery(&machine, LAST, APPLIED);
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

/// Flips a bit in the value of entry 30 in the log, which the state has not applied.
fn flip_a_bit(machine: &Machine) {
    let log = Log::inspect(Arc::new(RealDisk), &machine.dir.path().join("data/log")).unwrap();
    let path = log.tail.unwrap().path;
    let mut bytes = fs::read(&path).unwrap();
    let at = bytes.windows(500).position(|it| it == [30; 500]).unwrap();
    bytes[at + 100] ^= 4;
    fs::write(&path, bytes).unwrap();
    fs::File::open(&path).unwrap().sync_all().unwrap();
}

/// The log has to move, and only it has the entries.
fn interrupt_recovery_of_a_nameless_log(damage: fn(&Machine)) {
    if !can_mount("a recovery on a faulty disk") {
        return;
    }
    let machine = Machine::stopped();
    let log_dir = machine.dir.path().join("data/log");
    damage(&machine);
    for name in ["meta.a", "meta.b"] {
        fs::remove_file(log_dir.join(name)).unwrap();
    }
    for dir in [&log_dir, log_dir.parent().unwrap()] {
        fs::File::open(dir).unwrap().sync_all().unwrap();
    }
    let recover = |machine: &Machine| {
        let consent = Consent { after: Some(LAST.index), missing_spans: 0 };
        machine.recovery().preview(|_| {}).unwrap().accept_loss(consent).unwrap();
    };
    let check = |machine: &Machine| {
        let has_moved = machine.dir.path().join("data/log/aside.2").exists();
        recover(machine);
        let store = machine.store();
        assert_eq!(store.progress().position, LAST);
        assert_eq!(keys(&store.view()), keys(&history(LAST.index).1));
        if has_moved { "moved" } else { "in place" }
    };
    let outcomes = machine.interrupt_everywhere(|| recover(&machine), check);
    assert_eq!(outcomes, ["in place", "moved"].into());
}

#[test]
fn an_interrupted_recovery_of_a_log_without_an_identity_or_a_state_keeps_every_entry() {
    interrupt_recovery_of_a_nameless_log(|machine| {
        fs::remove_dir_all(machine.dir.path().join("data/state")).unwrap();
    });
}

#[test]
fn an_interrupted_recovery_of_a_log_without_an_identity_corrects_a_bit_beside_a_corrupt_state() {
    interrupt_recovery_of_a_nameless_log(|machine| {
        Machine::corrupt(&machine.dir.path().join("data/state"));
        flip_a_bit(machine);
    });
}

/// A value is corrupt, and the state has lost its list of blob files. The log has a copy of the value.
#[test]
fn an_interrupted_rescue_of_a_damaged_state_loses_nothing_and_can_be_run_again() {
    if !can_mount("a recovery on a faulty disk") {
        return;
    }
    let machine = Machine::stopped();
    let state = machine.dir.path().join("data/state");
    let [Some(database), _] = ReadableState::databases_in(&state).unwrap() else { panic!() };
    for name in ["000000.values", "VALUES"] {
        let mut bytes = fs::read(database.join(name)).unwrap();
        bytes[3] ^= 4;
        fs::write(database.join(name), bytes).unwrap();
        fs::File::open(database.join(name)).unwrap().sync_all().unwrap();
    }
    let damaged = fs::read(database.join("000000.values")).unwrap();

    let recover = |machine: &Machine| {
        machine.recovery().preview(|_| {}).unwrap().accept_loss(Consent::default()).unwrap();
    };
    let check = |machine: &Machine| {
        let state = machine.dir.path().join("data/state");
        let was_replaced = verify_state(&state, |_| {}).is_ok();
        recover(machine);
        machine.assert_is_seed(LAST, Index(APPLIED as u64 + 1));
        let [aside, _] = ReadableState::databases_in(&state.join("aside")).unwrap();
        assert!(fs::read(aside.unwrap().join("000000.values")).unwrap() == damaged);
        if was_replaced { "replaced" } else { "damaged" }
    };
    let outcomes = machine.interrupt_everywhere(|| recover(&machine), check);
    assert_eq!(outcomes, ["damaged", "replaced"].into());
}

/// `init` has saved the new cluster in the seed's identity, and the next boot moves the state there.
#[test]
fn a_seed_whose_first_boot_in_its_new_cluster_is_interrupted_keeps_its_state() {
    if !can_mount("a recovery on a faulty disk") {
        return;
    }
    let machine = Machine::stopped();
    machine.recovery().preview(|_| {}).unwrap().accept_loss(Consent::default()).unwrap();
    let (found, position) = (machine.examine(), Position { term: Term(900), index: Index(900) });
    let mut identity = Identity::decode(&found.meta.host).unwrap();
    let seeded =
        Some(Lineage { root: CLUSTER_ID, first_index: position.index, seed_last: LAST, epoch: 0 });
    identity.membership = Membership { position, seeded, ..membership(CLUSTER_ID + 1) };
    identity.membership.members[0].disk = identity.disk;
    let meta = Meta { host: identity.encode(), ..found.meta.clone() };
    found.open(meta).unwrap().close().unwrap();

    let check = |machine: &Machine| {
        let had_moved = machine.store().progress().position == position;
        let (start, _, store) = machine.boot();
        let mut expected = keys(&history(LAST.index).1);
        for kv in expected.iter_mut().filter(|kv| kv.mod_revision.cast_unsigned() > APPLIED as u64)
        {
            kv.mod_revision += (position.index.0 - 1 - LAST.index.0).cast_signed();
            kv.create_revision = kv.mod_revision;
        }
        assert_eq!(keys(&store.view()), expected);
        assert_eq!(store.progress().position, position);
        assert!(start.identity.membership.is_voter(start.identity.disk));
        if had_moved { "as after" } else { "as before" }
    };
    let outcomes = machine.interrupt_everywhere(|| drop(machine.boot()), check);
    assert_eq!(outcomes, ["as before", "as after"].into());
}

fn interrupt_rejoin(machine: &Machine) {
    let run = |machine: &Machine| {
        let dir = machine.dir.path();
        rejoin(&dir.join("data"), &machine.runtime_dir(), |_| {}).unwrap();
    };
    let check = |machine: &Machine| {
        let fork = || Machine::with(machine.mount.disk().fork());
        let [is_member, _] = [fork(), fork().with_memory()].map(|started| {
            let (start, last, _store) = started.boot();
            let is_member = start.identity.disk == OWN;
            let is_sure = start.identity.doubt.ack_mark().is_none();
            assert!(!is_member || (start.meta().vote == VOTE && (last == LAST || !is_sure)));
            is_member
        });

        run(machine);
        assert_eq!(machine.waiting(), Some(Waiting::NeedsInit { missing: Vec::new() }));
        let data = machine.dir.path().join("data");
        let log = Log::inspect(Arc::new(RealDisk), &data.join("log/aside")).unwrap();
        assert_eq!(log.terms.last(), LAST);
        let state = verify_state(&data.join("state/aside"), |_| {}).unwrap();
        assert_eq!(state.position.index.0, APPLIED as u64);
        if is_member { "a member" } else { "no member" }
    };
    let outcomes = machine.interrupt_everywhere(|| run(machine), check);
    assert_eq!(outcomes, ["a member", "no member"].into());
}

#[test]
fn an_interrupted_rejoin_deletes_nothing_and_forgets_no_vote_and_can_be_run_again() {
    if can_mount("a recovery on a faulty disk") {
        interrupt_rejoin(&Machine::stopped());
    }
}

#[test]
fn an_interrupted_rejoin_of_a_log_that_is_vouched_for_can_be_run_again() {
    if can_mount("a recovery on a faulty disk") {
        let machine = Machine::stopped().with_links_in_memory();
        assert!(machine.examine().is_vouched_for);
        interrupt_rejoin(&machine);
    }
}

/// `kept` is where the machine's log ends, since a move has cut it short.
fn interrupt_adoption(machine: &Machine, kept: Position) {
    let is_adopted = |machine: &Machine| {
        let (start, last, _) = machine.boot();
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

/// The adoption repairs the log, so only the doubt remembers that it was cut.
#[test]
fn an_interrupted_adoption_keeps_the_vote_and_the_doubt_with_the_id_and_can_be_run_again() {
    if can_mount("a recovery on a faulty disk") {
        let machine = Machine::stopped();
        interrupt_adoption(&machine, machine.copy_log_badly());
    }
}

/// The node has run since the move, which is how its operator usually learns that it needs adopting.
#[test]
fn an_interrupted_adoption_of_a_log_that_is_vouched_for_can_be_run_again() {
    if can_mount("a recovery on a faulty disk") {
        let machine = Machine::stopped();
        let kept = machine.copy_log_badly();
        let start = machine.boot().0;
        start.prepare(machine.examine()).open(start.meta()).unwrap().close().unwrap();
        let machine = machine.with_links_in_memory();
        assert!(machine.examine().is_vouched_for);
        interrupt_adoption(&machine, kept);
    }
}

#[test]
fn an_interrupted_restore_leaves_nothing_or_a_refusal_or_everything_and_can_be_run_again() {
    if !can_mount("a restore on a faulty disk") {
        return;
    }
    let (source, mut entries) = (tempfile::tempdir().unwrap(), history(LAST.index).0);
    let last = Position { index: LAST.index + 1, ..LAST };
    let payload = Membership { position: last, ..membership(CLUSTER_ID) }.encode();
    entries.push(Entry { index: last.index, term: TERM, kind: kind::MEMBERSHIP, payload });
    let store = Store::open(source.path(), StoreConfig::small(), Arc::new(|_| true)).unwrap();
    store.apply(&entries).unwrap();
    store.snapshot_and_wait().unwrap();
    let work = tempfile::tempdir().unwrap();
    let backup =
        Store::back_up(&store, tidemark_store::FetchPlan::default(), None, work.path()).unwrap();

    let assert_restored = |machine: &Machine| {
        refuse_if_unfinished(&machine.dir.path().join("data")).unwrap();
        machine.assert_is_seed(last, last.index + 1);
    };
    let check = |machine: &Machine| {
        let data = machine.dir.path().join("data");
        let outcome = if refuse_if_unfinished(&data).is_err() {
            "refuses"
        } else if has_files(&data) {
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
    let command = || drop(restore(&backup, &machine.config(), |_| {}).unwrap());
    let outcomes = machine.interrupt_everywhere(command, check);
    assert_eq!(outcomes, ["empty", "refuses", "as after"].into());

    // Once the command has returned, a power cut undoes nothing.
    let disk = machine.mount.disk().fork();
    disk.set_forgetting(true);
    disk.power_loss();
    assert_restored(&Machine::with(disk));
}
