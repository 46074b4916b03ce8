//! One random history: several lives of one log, each ended by another kind of fault.
//!
//! The disk is forked before every file operation, and each fork is killed and loses power.

use std::path::Path;

use fastrand::Rng;
use tidemark_disk::Fault;
use tidemark_log::{
    Config, Entry, Error, FaultDisk, Index, Meta, Mode, Notice, Op, Position, Step, SteppedLog,
    Term,
};

use crate::model::{Checked, Crash, Model, State};
use crate::recovery::{Examiner, crash, words};
use crate::require;

const LIVES: usize = 5;

struct History {
    rng: Rng,
    disk: FaultDisk,
    examiner: Examiner,
    model: Model,
}

/// Runs the history of this seed on an empty disk, and returns how many crashes it checked.
pub fn run(seed: u64, disk: FaultDisk) -> Checked<u64> {
    run_with(seed, disk, |_| {})
}

/// Likewise, after `configure` has changed the default settings.
pub fn run_with(seed: u64, disk: FaultDisk, configure: fn(&mut Config)) -> Checked<u64> {
    let mut rng = Rng::with_seed(seed);
    disk.mount_volatile(Path::new("/run")).map_err(words)?;
    disk.set_garbling(rng.bool());
    let mut config = Config::new("/data/node/log", "/run/tidemark");
    configure(&mut config);
    config.mode = if seed.is_multiple_of(2) { Mode::Strict } else { Mode::Relaxed };
    let examiner = Examiner { rng: rng.fork(), config, points: 0, damaged: None };
    let model = Model::new(State::default(), examiner.is_relaxed());
    let mut history = History { rng, disk, examiner, model };
    let mut ending = Crash { cache_kept: true, tail_damaged: false };
    for life in 0..LIVES {
        ending =
            history.live(ending).map_err(|broken| format!("seed {seed}, life {life}: {broken}"))?;
    }
    Ok(history.examiner.points)
}

impl History {
    fn live(&mut self, before: Crash) -> Checked<Crash> {
        let (config, rng) = (&mut self.examiner.config, &mut self.rng);
        config.segment_size = rng.choice([6000, 12 << 10, 16 << 10, 40 << 10]).unwrap();
        config.batch_bytes_max = rng.choice([1, 5000, 1 << 20]).unwrap();
        config.unsynced_entries_max = rng.choice([4, 4096]).unwrap();
        config.recycled_segments_max = rng.usize(..3);
        config.cached_segments_max = rng.usize(..3);
        config.prepare_bytes_per_second = u64::from(rng.bool());
        let (mut log, state) = self.examiner.reopen(&self.disk, &self.model, before)?;
        self.model = Model::new(state, self.examiner.is_relaxed());

        let fuse = self.rng.u64(..60);
        let ending = self.rng.u8(..8);
        match ending {
            0 => self.disk.fail_after(Fault::Write, fuse),
            1 | 2 => self.disk.fail_after(Fault::Sync, fuse / 2),
            3 => self.disk.set_capacity(Some(self.disk.used_bytes() + fuse * 1000)),
            4..7 => self.disk.halt_after(fuse),
            _ => {}
        }
        let mut running = true;
        for _ in 0..80 {
            if self.rng.u8(..5) < 2 {
                self.submit(&log)?;
            } else if running {
                running = self.step(&mut log)?;
            }
            if !running {
                require!(ending < 7, "the log failed on a sound disk");
                require!(matches!(log.submit(Op::Sync), Err(Error::Stopped(_))), "it went on");
                break;
            }
        }
        if running && ending == 7 {
            log.close().map_err(words)?;
            self.check_forks()?;
            let all = self.model.submitted();
            (self.model.written, self.model.synced, self.model.durable) = (all, all, all);
        }
        self.disk.set_capacity(None);
        let cache_kept = self.rng.bool();
        crash(&self.disk, cache_kept);
        // A failed write can tear the runtime copy, and a failed sync loses pages.
        Ok(Crash { cache_kept: cache_kept && (running || ending > 2), tail_damaged: false })
    }

    fn submit(&mut self, log: &SteppedLog) -> Checked {
        let ticket = self.model.submitted();
        let (base, last) = (self.model.trimmed(ticket), self.model.state(ticket).last());
        let rng = &mut self.rng;
        let op = match rng.u8(..24) {
            0 | 1 => Op::TruncateSuffix {
                from: Index(rng.u64(base.0.max(last.index.0.saturating_sub(8))..=last.index.0)) + 1,
            },
            2 => Op::Reset(Position { term: Term(rng.u64(..9)), index: Index(rng.u64(..40)) }),
            3..6 => Op::TruncatePrefix {
                through: Index(rng.u64(base.0..=last.index.0)),
                retain_bytes: rng.choice([0, 0, 5000]).unwrap(),
            },
            6 | 7 => Op::Overrule(Meta {
                term: Term(rng.u64(..)),
                vote: rng.bool().then(|| rng.u64(..5)),
                host: bytes(rng, &[0, 100, 3000, 9000]).into(),
            }),
            8 => Op::Sync,
            _ => Op::Append(entries(rng, last)),
        };
        let accepted = log.submit(op.clone()).map_err(words)?;
        require!(accepted.0 as usize == ticket + 1, "{accepted:?} follows {ticket}");
        self.model.submit(op);
        Ok(())
    }

    /// Takes one step and checks every point in it. Returns whether the log still runs.
    fn step(&mut self, log: &mut SteppedLog) -> Checked<bool> {
        let steps = [Step::Write, Step::Write, Step::Sync, Step::Mark, Step::Background];
        let step = self.rng.choice(steps).unwrap();
        let notices = log.step(step);
        let changed = self.check_forks()?;
        notices.iter().try_for_each(|notice| self.model.hear(notice))?;
        if notices.iter().any(|notice| matches!(notice, Notice::Failed(_))) {
            return Ok(false);
        }
        if changed {
            self.examiner.try_crashes(&self.disk, &self.model, true)?;
        }
        self.read(log).map(|()| true)
    }

    fn check_forks(&mut self) -> Checked<bool> {
        let machines = self.disk.take_forks();
        for machine in &machines {
            self.examiner.try_crashes(machine, &self.model, false)?;
        }
        Ok(!machines.is_empty())
    }

    /// A reader sees exactly what is written.
    fn read(&mut self, log: &SteppedLog) -> Checked {
        let state = self.model.state(self.model.written);
        let (base, last) = (self.model.trimmed(self.model.written), state.last().index);
        let reader = if self.rng.bool() { log.reader() } else { log.reader().bulk() };
        let from = Index(self.rng.u64(base.0..=last.0 + 1));
        let (through, bytes_max) = (from + self.rng.u64(..20), self.rng.usize(..20_000));
        match reader.entries(from, through, bytes_max) {
            Err(Error::PrefixTruncated { .. }) if from == base => {}
            Err(Error::NotThere { .. }) if from > last => {}
            Ok(got) if base < from && from <= last => {
                let mut bytes = 0;
                let wanted =
                    state.entries.iter().filter(|entry| (from..=through).contains(&entry.index));
                let wanted = wanted.take_while(|entry| {
                    let full = bytes >= bytes_max;
                    bytes += entry.payload.len();
                    entry.index == from || (!full && bytes <= bytes_max)
                });
                require!(wanted.eq(&got), "a read from {from} gave {} wrong entries", got.len());
            }
            other => {
                return Err(format!(
                    "a read from {from} of {base}..{last} gave {:?}",
                    other.map(|e| e.len())
                ));
            }
        }
        Ok(())
    }
}

/// Few sizes and terms, so that a replacement often lies exactly where a lost entry did. With
/// their headers, some fill a block and some leave less of it than a header needs.
fn entries(rng: &mut Rng, mut last: Position) -> Vec<Entry> {
    let count = rng.usize(1..=4);
    let entry = |_| {
        last = Position {
            term: Term(last.term.0 + u64::from(rng.u8(..8) == 0)),
            index: last.index + 1,
        };
        let payload = bytes(rng, &[0, 100, 100, 996, 996, 4060, 4066, 4068, 5900]).into();
        Entry { index: last.index, term: last.term, kind: rng.u8(..), payload }
    };
    (0..count).map(entry).collect()
}

fn bytes(rng: &mut Rng, lens: &[usize]) -> Vec<u8> {
    let mut bytes = vec![0; *rng.choice(lens).unwrap()];
    rng.fill(&mut bytes);
    bytes
}
