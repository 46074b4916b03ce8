//! Random histories, with a crash at every file operation: of appends, votes, summaries, carrying and recovery alike.
//!
//! Without damage, the groups must together be exactly as one batch left them, no earlier than the last durable one. With
//! damage, that holds too, or else every group is told, keeps its vote and has a prefix of its entries.
//! The log runs on its own threads, so a seed fixes the operations and not the order of the writes.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use fastrand::Rng;
use tidemark_log::FaultDisk;
use tidemark_log_groups::{
    Batch, Config, Disk, Entry, Error, Group, GroupId, Groups, Index, Meta, Position, Verdict,
};

use crate::model::{Expected, Model, add_operation};
use crate::rig::{self, STREAM, VOTES};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Harm {
    None,
    Stream,
    Votes,
    Both,
}

/// A group as an open found it. An entry is `None` if it is reported as damaged.
#[derive(Debug)]
struct Seen {
    meta: Meta,
    base: Position,
    last: Position,
    entries: Vec<Option<Entry>>,
    /// If it is in doubt, the last entry that it may have lost.
    mark: Option<Index>,
}

#[derive(Debug, Default)]
struct Counts {
    crashes: u64,
    losses: u64,
    carried_bytes: u64,
}

impl Seen {
    fn is_prefix_of(&self, expected: &Expected) -> bool {
        let indexes = (self.base.index.0 + 1..).map(Index);
        let is_known = |position: Position| {
            position == expected.base
                || expected.entries.get(&position.index).map(Entry::position) == Some(position)
                || expected.entries.first_key_value().is_some_and(|it| *it.0 == position.index + 1)
        };
        self.meta == expected.meta
            && self.base.index <= expected.base.index
            && is_known(self.base)
            && is_known(self.last)
            && indexes.zip(&self.entries).all(|(index, entry)| {
                entry.as_ref().is_none_or(|entry| expected.entries.get(&index) == Some(entry))
            })
    }

    fn is_all_of(&self, expected: &Expected) -> bool {
        self.is_prefix_of(expected) && (self.base, self.last) == (expected.base, expected.last())
    }
}

/// Opens every group, and reads all of it.
fn look(log: &Groups) -> (BTreeMap<GroupId, Seen>, BTreeMap<GroupId, Group>) {
    let look_at = |id| {
        let found = log.examine_group(id).unwrap();
        let mark = match found.verdict {
            Verdict::PossiblyLost { exact_mark, .. } => {
                Some(exact_mark.map_or(Index(u64::MAX), |it| it.index))
            }
            Verdict::Clean | Verdict::Torn { .. } => None,
        };
        let (meta, base, last) = (found.meta.clone(), found.terms.base(), found.terms.last());
        let (group, mut entries) = (found.open(meta.clone()).unwrap(), Vec::new());
        while base.index + (entries.len() as u64) < last.index {
            match group.entries(base.index + 1 + entries.len() as u64, last.index, 3000) {
                Ok(read) => entries.extend(read.into_iter().map(Some)),
                Err(Error::Damaged { .. }) => entries.push(None),
                Err(error) => panic!("{error}"),
            }
        }
        ((id, Seen { meta, base, last, entries, mark }), (id, group))
    };
    log.ids().into_iter().map(look_at).unzip()
}

/// Returns whether a loss was reported. `allowed` are the states from the last durable one on.
fn judge(seen: &BTreeMap<GroupId, Seen>, allowed: &[Model], harm: Harm) -> bool {
    let is_stream_sound = matches!(harm, Harm::None | Harm::Votes);
    assert!(!is_stream_sound || seen.values().flat_map(|it| &it.entries).all(Option::is_some));
    let is_state = |model: &Model| {
        model.keys().eq(seen.keys()) && seen.iter().all(|(id, it)| it.is_all_of(&model[id]))
    };
    if seen.values().all(|it| it.mark.is_none()) && allowed.iter().any(is_state) {
        return false;
    }
    assert!(!is_stream_sound, "{seen:#?} is none of {allowed:#?}");
    for id in 0..6 {
        let fits = |model: &Model| match (seen.get(&id), model.get(&id)) {
            (Some(seen), Some(expected)) => seen.is_prefix_of(expected),
            (seen, expected) => seen.is_none() && expected.is_none(),
        };
        assert!(allowed.iter().any(fits), "group {id} is {:#?}, of {allowed:#?}", seen.get(&id));
        // A later batch that was not durable yet may have removed what the group has lost.
        let ends =
            allowed.iter().map(|model| model.get(&id).map_or(Index(0), |it| it.last().index));
        assert!(seen.get(&id).is_none_or(|it| it.mark >= ends.min()), "group {id}: {seen:#?}");
    }
    true
}

fn damage(disk: &FaultDisk, dir: &str, rng: &mut Rng) {
    let Some((tail, end)) = rig::tail(disk, dir) else { return };
    let any = rng.choice(rig::segments(disk, dir)).unwrap();
    let done = match rng.u8(..8) {
        0 => disk.delete(&tail),
        1 => disk.truncate(&tail, rng.u64(..end)),
        2 => disk.delete(&any),
        3 => disk.overwrite(&any, rng.u64(3..9) << 12, &[0x55; 900]),
        4 => ["list.a", "list.b"].iter().try_for_each(|it| disk.delete(&Path::new(dir).join(it))),
        5 => disk.flip_bit(&tail, end - 1),
        _ => disk.flip_bit(&tail, rng.u64(3..=(end - 1) >> 12) << 12),
    };
    done.unwrap();
}

fn stop(disk: &FaultDisk, rng: &mut Rng) {
    disk.set_garbling(rng.bool());
    disk.set_forgetting(rng.u8(..4) == 0);
    if rng.u8(..5) == 0 { disk.crash() } else { disk.power_loss() }
}

struct History {
    rng: Rng,
    config: Config,
    counts: Counts,
}

impl History {
    /// Stops and perhaps damages a fork, and checks what an open finds. It may also crash that open, at every point.
    fn check(&mut self, disk: &FaultDisk, allowed: &[Model], mut harm: Harm, depth: u8) {
        self.counts.crashes += 1;
        disk.filter_syncs(|_, _| true);
        stop(disk, &mut self.rng);
        // With one fsync, damage to the last write can pass for a tear.
        if harm == Harm::None && self.config.log.wait_for_ack_mark && !allowed[0].is_empty() {
            let harms = [Harm::Stream, Harm::Stream, Harm::Stream, Harm::Votes, Harm::Both];
            harm = harms.get(self.rng.usize(..10)).copied().unwrap_or(Harm::None);
            if matches!(harm, Harm::Stream | Harm::Both) {
                damage(disk, STREAM, &mut self.rng);
            }
            if matches!(harm, Harm::Votes | Harm::Both) {
                damage(disk, VOTES, &mut self.rng);
            }
        }
        disk.record_forks(depth == 0 && self.rng.u8(..100) == 0);
        let log = match rig::open_with(disk, self.config.clone()) {
            Err(Error::MetaLost { .. }) if harm == Harm::Both => return,
            opened => opened.unwrap(),
        };
        let forks = disk.take_forks();
        disk.record_forks(false);
        self.counts.losses += u64::from(judge(&look(&log).0, allowed, harm));
        drop(log);
        for fork in forks {
            self.check(&fork, allowed, harm, 1);
        }
    }

    /// Runs one process on `disk`, and returns the states that its crash may leave.
    fn run(&mut self, disk: &FaultDisk, allowed: &[Model], harm: Harm) -> Vec<Model> {
        let log = rig::open_with(disk, self.config.clone()).unwrap();
        let (seen, mut groups) = look(&log);
        judge(&seen, allowed, harm);
        let mut model = Model::new();
        for (id, Seen { meta, base, entries, .. }) in seen {
            let entries =
                entries.into_iter().map(Option::unwrap).map(|it| (it.index, it)).collect();
            model.insert(id, Expected { meta, base, entries });
        }
        log.flush().wait().unwrap();
        disk.record_forks(true);
        let (mut allowed, mut harm) = (vec![model.clone()], Harm::None);
        for step in 0..45 {
            if step == 40 && self.config.log.wait_for_ack_mark && self.rng.bool() {
                // From here on, the disk says that it has flushed the stream's segments, and has not.
                disk.filter_syncs(|_, path| {
                    !path.starts_with(STREAM) || path.extension() != Some("seg".as_ref())
                });
                harm = Harm::Stream;
            }
            for _ in 0..self.rng.u8(1..4) {
                let mut batch = Batch::default();
                for _ in 0..self.rng.u8(1..4) {
                    let id = add_operation(&mut self.rng, &mut model, &mut batch);
                    if !model.contains_key(&id) {
                        groups.remove(&id);
                    }
                }
                log.submit(batch).unwrap();
                allowed.push(model.clone());
            }
            log.flush().wait().unwrap();
            let (earlier, at_once) = (disk.take_forks(), disk.fork());
            if self.rng.u8(..4) == 0 {
                log.tidy().unwrap();
            }
            for fork in earlier {
                self.check(&fork, &allowed, harm, 0);
            }
            allowed = vec![model.clone()];
            self.check(&at_once, &allowed, harm, 0);
        }
        for fork in disk.take_forks() {
            self.check(&fork, &allowed, harm, 0);
        }
        disk.record_forks(false);
        self.counts.carried_bytes += log.stats().carried_bytes;
        // The next process finds a disk that has flushed everything after all.
        disk.filter_syncs(|_, _| true);
        drop(log);
        for path in rig::segments(disk, STREAM) {
            disk.open(&path, tidemark_disk::OpenMode::Write).unwrap().sync().unwrap();
        }
        allowed
    }
}

fn run_history(seed: u64) -> Counts {
    let mut history =
        History { rng: Rng::with_seed(seed), config: rig::config(), counts: Counts::default() };
    history.config.log.wait_for_ack_mark = !seed.is_multiple_of(4);
    let (disk, mut allowed, mut harm) = (rig::machine(seed), vec![Model::new()], Harm::None);
    disk.record_forks(true);
    drop(rig::open(&disk));
    for fork in disk.take_forks() {
        history.check(&fork, &allowed, harm, 1);
    }
    disk.record_forks(false);
    for _ in 0..2 {
        allowed = history.run(&disk, &allowed, harm);
        stop(&disk, &mut history.rng);
        harm = if history.rng.bool() { Harm::Stream } else { Harm::None };
        if harm == Harm::Stream {
            let (tail, end) = rig::tail(&disk, STREAM).unwrap();
            disk.truncate(&tail, history.rng.u64(..end)).unwrap();
        }
    }
    history.counts
}

#[test]
fn crash_at_any_file_operation_keeps_whole_batches_and_every_vote() {
    let setting = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let (next_seed, goal) =
        (AtomicU64::new(setting("CRASH_SEED", 0)), setting("CRASH_POINTS", 8000));
    let total = Mutex::new(Counts::default());
    // An open mostly waits for its threads.
    std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| {
                while total.lock().unwrap().crashes < goal {
                    let seed = next_seed.fetch_add(1, Ordering::Relaxed);
                    let thread = std::thread::Builder::new().name(format!("seed {seed}"));
                    let counts = thread.spawn(move || run_history(seed)).unwrap().join().unwrap();
                    let mut total = total.lock().unwrap();
                    total.crashes += counts.crashes;
                    total.losses += counts.losses;
                    total.carried_bytes += counts.carried_bytes;
                }
            });
        }
    });
    let total = total.into_inner().unwrap();
    println!("{total:?}");
    assert!(total.losses > 0 && total.carried_bytes > 0);
}
