//! Random transfers. In each round of a seed, one node falls behind or is damaged, and then fetches a
//! state while its donors go on working and failing. It is a donor in later rounds.
//!
//! A seed fixes the choices, but not the order of the stores' own threads. `TRANSFER_SEEDS=1000` runs
//! more seeds, and `TRANSFER_FIRST_SEED` says where they begin.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use tidemark_etcd::pb::request_op::Request as Op;
use tidemark_etcd::pb::{RequestOp, TxnRequest};

use super::*;

const SEEDS: u64 = 24;
const KEYS: usize = 900;
const ROUNDS: usize = 3;
const RESERVE_BYTES: u64 = 2 * FILE_BYTES;
/// Once the faults have stopped, a fetch must end within this many tries.
const QUIET_TRIES_MAX: usize = 6;
/// The key whose value may be corrupt on every node.
const DOOMED: &str = "doomed";

/// How often each case has come about, so that the test fails if it no longer reaches one.
type Reached = Mutex<BTreeMap<&'static str, usize>>;

struct Round<'a> {
    cluster: &'a Cluster,
    reached: &'a Reached,
    /// Whether each node has had a slot or a whole blob file damaged, in any round so far.
    may_lack_slots: &'a [AtomicBool; NODES],
    receiver: usize,
    /// The only donor whose disk goes bad, so that every value has a good copy somewhere.
    rotten: usize,
    has_rotten_tables: AtomicBool,
    faults_left: AtomicUsize,
    silent: Mutex<Vec<usize>>,
    /// The size of the receiver's disk, if that is tight.
    capacity: Option<u64>,
    /// How many values have had a bit flipped on the receiver's own disk.
    flipped_values: usize,
    has_lost_a_file: bool,
}

impl Round<'_> {
    fn below(&self, bound: usize) -> usize {
        self.cluster.rng.lock().usize(..bound)
    }

    fn one_in(&self, count: usize) -> bool {
        self.below(count) == 0
    }

    fn note(&self, case: &'static str) {
        *self.reached.lock().entry(case).or_default() += 1;
    }

    fn node(&self) -> &Node {
        &self.cluster.nodes[self.receiver]
    }

    /// The other nodes, in a random order.
    fn donors(&self) -> Vec<usize> {
        let mut donors: Vec<_> = (0..NODES).filter(|node| *node != self.receiver).collect();
        self.cluster.rng.lock().shuffle(&mut donors);
        donors
    }

    /// Lets a donor do one thing at its own pace.
    fn work(&self, donor: usize) {
        let (cluster, node) = (self.cluster, &self.cluster.nodes[donor]);
        let done = match self.below(8) {
            0 => cluster.apply(donor, cluster.last().saturating_sub(self.below(40))),
            1..4 => cluster.apply(donor, cluster.last()),
            4 => node.store().snapshot_and_wait().map(drop),
            5 => node.store().collect_garbage_now(),
            _ => cluster.settle(donor),
        };
        if let Err(error) = done {
            assert!(donor == self.rotten && self.has_rotten_tables.load(SeqCst), "{error}");
            self.rebuild_rotten();
        }
    }

    fn rebuild_rotten(&self) {
        self.has_rotten_tables.store(false, SeqCst);
        self.cluster.nodes[self.rotten].store().discard().unwrap();
        self.cluster.settle(self.rotten).unwrap();
        // A restart may have found the rot, and kept that state. A server deletes it once it has caught up.
        self.cluster.nodes[self.rotten].store().delete_leftovers().unwrap();
    }

    /// Flips a bit in one of these files. Returns whether there was one.
    fn flip_one_of(&self, files: &[PathBuf]) -> bool {
        let Some(path) = self.cluster.rng.lock().choice(files) else { return false };
        let len = path.metadata().map_or(0, |file| file.len() as usize);
        try_flip(path, self.below(len.max(1)) as u64);
        true
    }

    /// What happens between two requests.
    fn meanwhile(&self, asked: usize) -> Result<(), String> {
        if self.one_in(3) {
            write(self.cluster, self.below(30));
            self.work(self.donors()[0]);
        }
        // The receiver's own collector may replace the files that the fetch is about to link.
        if self.one_in(30) {
            let _ = self.node().store().collect_garbage_now();
        }
        if self.faults_left.load(SeqCst) > 0 && self.one_in(10) {
            self.faults_left.fetch_sub(1, SeqCst);
            self.inject_fault();
        }
        if self.silent.lock().contains(&asked) { Err(silence()) } else { Ok(()) }
    }

    fn inject_fault(&self) {
        let (donor, rotten) = (self.donors()[0], &self.cluster.nodes[self.rotten]);
        match self.below(10) {
            0 => self.silent.lock().push(donor),
            // To the donors, the receiver has died.
            1 | 2 => *self.silent.lock() = self.donors(),
            3 | 4 => {
                let has_opened = self.cluster.restart(donor);
                assert!(has_opened || donor == self.rotten && self.has_rotten_tables.load(SeqCst));
            }
            5 => drop(self.flip_one_of(&rotten.files("/db-", ".values"))),
            6 => {
                self.may_lack_slots[self.rotten].store(true, SeqCst);
                self.flip_one_of(&rotten.files("/db-", ".slots"));
            }
            7 => {
                self.has_rotten_tables.store(true, SeqCst);
                self.flip_one_of(&rotten.files("/db-", ".sst"));
            }
            _ => {
                write(self.cluster, 200);
                self.donors().into_iter().for_each(|donor| self.work(donor));
            }
        }
    }

    /// Damages one of the receiver's blob files in a `directory`, while it is stopped.
    fn damage_blob_file(&mut self, directory: &str) {
        let [values, slots] = [".values", ".slots"].map(|it| self.node().files(directory, it));
        match self.below(4) {
            0 => self.flipped_values += usize::from(self.flip_one_of(&values)),
            1 => self.has_lost_a_file |= self.flip_one_of(&slots),
            _ => {
                let Some(path) = self.cluster.rng.lock().choice([values, slots].concat()) else {
                    return;
                };
                self.has_lost_a_file = true;
                if self.one_in(2) {
                    fs::remove_file(path).unwrap();
                } else {
                    let file = fs::File::options().write(true).open(path).unwrap();
                    file.set_len(file.metadata().unwrap().len() / 2).unwrap();
                }
            }
        }
    }

    /// Leaves the receiver old, empty or damaged. Returns whether its rows can be read.
    fn afflict_receiver(&mut self) -> bool {
        let (cluster, receiver) = (self.cluster, self.receiver);
        cluster.stop(receiver);
        if self.one_in(3) {
            self.damage_blob_file("/db-");
        }
        let kind = self.below(6);
        if kind == 0 {
            fs::remove_dir_all(self.node().dir.path()).unwrap();
        } else if kind == 1 {
            self.node().files("/db-", ".sst").iter().for_each(|it| fs::write(it, "").unwrap());
        }
        assert_eq!(cluster.start(receiver), kind != 1);
        if kind == 2 {
            self.node().files("/db-", ".sst").iter().for_each(|table| try_flip(table, 30));
            assert!(!self.node().scrub());
        }
        self.note(["empty", "corrupt at open", "corrupt at run time", "old"][kind.min(3)]);
        kind != 2
    }

    /// Until the install, the old state is whole.
    fn check_old_state(&self) {
        let unreadable = self.cluster.unreadable(self.receiver);
        let gone = unreadable.iter().filter(|kv| kv.key != DOOMED).count();
        assert!(self.has_lost_a_file || gone <= self.flipped_values, "{gone} values are gone");
    }

    /// One try. Returns how many lost values the donors have told of, too.
    fn fetch(&self) -> (Result<StagedCheckpoint, StoreError>, usize) {
        let mut donors = self.donors();
        donors.truncate(1 + self.below(NODES - 1));
        self.silent.lock().clear();
        let wire = self.cluster.wire(&donors).before(|node, _, _| self.meanwhile(node));
        let wire = wire.bending(|_, reply| {
            if self.faults_left.load(SeqCst) > 0 && self.one_in(40) {
                falsify_a_value(reply);
            }
        });
        let at_least = Index(self.node().applied() as u64 + 1);
        self.cluster.apply(donors[0], at_least.0 as usize).ok();
        let plan = FetchPlan {
            at_least,
            history: 1,
            reserve_bytes: RESERVE_BYTES,
            ..FetchPlan::default()
        };
        let fetch = || self.node().store().fetch(&wire, plan);
        let fetched = match self.capacity {
            Some(capacity) => self.node().on_disk_of(capacity, RESERVE_BYTES, fetch),
            None => fetch(),
        };
        (fetched, wire.traffic().lost_values)
    }

    fn run(mut self) {
        let (cluster, receiver) = (self.cluster, self.receiver);
        let mut has_rows = self.afflict_receiver();
        write(cluster, 1 + [0, 100, 700, 700][self.below(4)]);
        for donor in self.donors() {
            cluster.apply(donor, cluster.last()).unwrap();
            self.work(donor);
        }
        if self.one_in(2) {
            let live = contents(&cluster.ledger.lock().state).unwrap();
            let live_bytes: u64 = live.iter().map(|kv| kv.value.len() as u64).sum();
            let needed_bytes = self.node().used_bytes().max(live_bytes * 5 / 4);
            self.capacity = Some(needed_bytes + RESERVE_BYTES + 2 * FILE_BYTES);
        }

        let (mut quiet_tries, mut lost_values) = (0, 0);
        loop {
            if self.faults_left.load(SeqCst) == 0 {
                quiet_tries += 1;
                self.heal_donors();
            }
            let (fetched, lost) = self.fetch();
            lost_values += lost;
            if has_rows {
                self.check_old_state();
            }
            match fetched {
                Ok(staged) if quiet_tries > 0 || !self.one_in(4) => {
                    assert_eq!(self.node().store().install(staged), Ok(true));
                    let unreadable = cluster.unreadable(receiver);
                    let unreadable = unreadable.iter().filter(|kv| kv.key != DOOMED).count();
                    assert!(unreadable <= self.flipped_values + lost_values, "{unreadable} holes");
                    self.note(if lost_values > 0 {
                        "installed with a lost value"
                    } else {
                        "installed"
                    });
                    break;
                }
                Ok(staged) => {
                    drop(staged);
                    self.note("staged, and then stale");
                }
                Err(error @ (StoreError::Donor { .. } | StoreError::NoRoom { .. })) => {
                    assert!(quiet_tries < QUIET_TRIES_MAX, "the fetch never ends: {error}");
                    self.note("failed");
                    if let StoreError::NoRoom { bytes } = error {
                        // A server asks for one and a half reserves beside those bytes.
                        let asked_bytes = bytes + RESERVE_BYTES * 3 / 2;
                        self.capacity = Some(self.node().used_bytes() + asked_bytes);
                        self.note("asked for room");
                    }
                }
                Err(error) => panic!("{error}"),
            }
            if has_rows && self.one_in(8) {
                cluster.apply(receiver, cluster.last()).unwrap();
                self.node().store().delete_leftovers().unwrap();
                self.note("overtaken by the log");
                break;
            }
            if quiet_tries == 0 && self.one_in(2) {
                cluster.stop(receiver);
                if self.one_in(2) {
                    self.damage_blob_file("/incoming/values");
                }
                let has_opened = cluster.start(receiver);
                assert!(has_opened || !has_rows, "the old state no longer opens");
                has_rows |= !has_opened;
            }
        }
        self.may_lack_slots[receiver].fetch_or(self.has_lost_a_file, SeqCst);
        self.finish();
    }

    fn heal_donors(&self) {
        if self.has_rotten_tables.load(SeqCst) {
            self.rebuild_rotten();
        }
        for donor in self.donors() {
            let later = Instant::now() + Duration::from_mins(2);
            self.cluster.nodes[donor].store().expire_checkpoints_at(later);
            self.cluster.settle(donor).unwrap();
        }
    }

    /// Every node goes on to the last entry, repairs what is damaged, and then has every value itself.
    fn finish(&self) {
        let cluster = self.cluster;
        if self.one_in(2) {
            assert!(cluster.restart(self.receiver));
        }
        // A file that has lost the slot of a lost value cannot be rewritten while its key lasts.
        cluster.ledger.lock().run(&put(DOOMED, "")).unwrap();
        write(cluster, 50);
        self.heal_donors();
        cluster.settle(self.receiver).unwrap();
        self.node().store().delete_leftovers().unwrap();
        for number in [self.receiver, self.rotten] {
            let node = &cluster.nodes[number];
            assert!(node.scrub());
            eventually("the repairs end", || {
                node.store().collect_garbage_now().unwrap();
                let damage = node.store().damage();
                (damage.damaged_files, damage.missing_values) == (0, 0)
            });
            assert_eq!(cluster.unreadable(number), []);
        }
    }
}

/// Commits this many random puts, deletes and transactions. Half of the long values end with their own
/// CRC, and those all have one length, so nothing but their ids tells them apart.
fn write(cluster: &Cluster, count: usize) {
    let (mut ledger, mut rng) = (cluster.ledger.lock(), cluster.rng.lock().fork());
    let random_put = |rng: &mut Rng, number| {
        let len = [rng.usize(4..260), rng.usize(129..9000), 4000, 4000][rng.usize(..4)];
        let mut value = self_checked(rng, len);
        value[0] ^= u8::from(len != 4000);
        put(key(number % KEYS), value)
    };
    for _ in 0..count {
        let first = rng.usize(..KEYS);
        let request = match rng.u8(..20) {
            0 => Request::DeleteRange(DeleteRangeRequest {
                key: key(first).into(),
                range_end: key(first + rng.usize(1..4)).into(),
                prev_kv: false,
            }),
            1 | 2 => {
                let numbers = first..first + rng.usize(2..8);
                let op = |number| {
                    let Request::Put(put) = random_put(&mut rng, number) else { unreachable!() };
                    RequestOp { request: Some(Op::RequestPut(put)) }
                };
                Request::Txn(TxnRequest {
                    success: numbers.map(op).collect(),
                    ..Default::default()
                })
            }
            _ => random_put(&mut rng, first),
        };
        ledger.run(&request).unwrap();
    }
    ledger.run(&put("last", "write")).unwrap();
}

fn run_seed(seed: u64, reached: &Reached) {
    let cluster = &Cluster::new(seed);
    let mut rng = cluster.rng.lock().fork();
    for _ in 0..6 {
        write(cluster, 300);
        (0..NODES).filter(|_| rng.bool()).for_each(|node| cluster.settle(node).unwrap());
    }
    (0..NODES).for_each(|node| cluster.settle(node).unwrap());
    let mut doomed_values = Vec::new();
    let may_lack_slots = &[const { AtomicBool::new(false) }; NODES];
    for _ in 0..ROUNDS {
        if rng.u8(..4) == 0 {
            let doomed = self_checked(&mut rng, 1000);
            cluster.ledger.lock().run(&put(DOOMED, doomed.clone())).unwrap();
            (0..NODES).for_each(|node| cluster.settle(node).unwrap());
            cluster.nodes.iter().for_each(|node| node.corrupt(&doomed));
            doomed_values.push(doomed);
        }
        let receiver = rng.usize(..NODES);
        let round = Round {
            cluster,
            reached,
            may_lack_slots,
            receiver,
            rotten: (receiver + rng.usize(1..NODES)) % NODES,
            has_rotten_tables: false.into(),
            faults_left: rng.usize(..10).into(),
            silent: Mutex::default(),
            capacity: None,
            flipped_values: 0,
            has_lost_a_file: false,
        };
        round.run();
    }
    for node in (0..NODES).filter(|node| may_lack_slots[*node].load(SeqCst)) {
        remove_kept_last_copies(&cluster.nodes[node], &doomed_values);
    }
    cluster.assert_nothing_leaks(0..NODES);
}

/// A file that has lost the slot of a value which no member can supply is kept for the operator. Any other is a leak.
fn remove_kept_last_copies(node: &Node, doomed_values: &[Vec<u8>]) {
    for path in node.files("/aside", ".values") {
        let bytes = fs::read(&path).unwrap();
        let has = |value: &Vec<u8>| bytes.windows(32).any(|it| it == &value[..32]);
        let is_of_no_database = path.ancestors().nth(2) == Some(node.dir.path());
        if is_of_no_database && doomed_values.iter().any(has) {
            fs::remove_file(path).unwrap();
        }
    }
}

#[test]
fn no_mix_of_faults_gets_a_wrong_state_installed_or_loses_a_current_value() {
    let number = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let first = number("TRANSFER_FIRST_SEED", 0);
    let seeds = first..first + number("TRANSFER_SEEDS", SEEDS);
    let (next, reached) = (AtomicU64::new(first), Reached::default());
    let run_seeds = || {
        let seeds = std::iter::repeat_with(|| next.fetch_add(1, SeqCst))
            .take_while(|seed| seeds.contains(seed));
        for seed in seeds {
            // A panic names its thread.
            let named = thread::Builder::new().name(format!("seed {seed}"));
            let run = || run_seed(seed, &reached);
            thread::scope(|scope| named.spawn_scoped(scope, run).unwrap().join().unwrap());
        }
    };
    thread::scope(|scope| (0..8).for_each(|_| drop(scope.spawn(run_seeds))));
    let reached = reached.into_inner();
    println!("{reached:?}");
    if seeds == (0..SEEDS) {
        for case in ["empty", "corrupt at open", "corrupt at run time", "failed", "asked for room"]
        {
            assert!(reached.contains_key(case), "no seed reaches the case: {case}");
        }
    }
}
