//! A small log on a fault-injecting disk, with entries that are a function of their index.

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidemark_log::{
    Config, Disk, Entry, FaultDisk, Found, Index, Inspection, Log, Meta, Notice, Op, Reader,
    Result, SteppedLog, Term,
};

pub fn entry(index: u64) -> Entry {
    let mut rng = fastrand::Rng::with_seed(index);
    let mut payload = vec![0; rng.usize(..700)];
    rng.fill(&mut payload);
    Entry {
        index: Index(index),
        term: Term(1 + index / 50),
        kind: rng.u8(..),
        payload: payload.into(),
    }
}

pub fn entries(indexes: RangeInclusive<u64>) -> Vec<Entry> {
    indexes.map(entry).collect()
}

pub fn vote(term: u64) -> Meta {
    Meta { term: Term(term), vote: Some(3), host: "n3".into() }
}

/// Carries out an operation, and everything that follows from it.
pub fn apply(log: &mut SteppedLog, op: Op) -> Vec<Notice> {
    log.submit(op).unwrap();
    let notices = log.run_until_idle();
    assert!(!notices.iter().any(|notice| matches!(notice, Notice::Failed(_))), "{notices:?}");
    notices
}

/// Appends in batches of ten.
pub fn fill(log: &mut SteppedLog, indexes: RangeInclusive<u64>) {
    for batch in entries(indexes).chunks(10) {
        apply(log, Op::Append(batch.to_vec()));
    }
}

pub fn assert_holds(reader: &Reader, indexes: RangeInclusive<u64>) {
    let got = reader.entries(Index(*indexes.start()), Index(*indexes.end()), usize::MAX).unwrap();
    assert!(got == entries(indexes.clone()), "{indexes:?} came back as {} others", got.len());
}

pub fn crash(disk: &FaultDisk, power_is_lost: bool) {
    if power_is_lost { disk.power_loss() } else { disk.crash() }
}

pub struct Rig {
    pub disk: FaultDisk,
    pub config: Config,
}

impl Rig {
    pub fn new() -> Self {
        let (disk, mut config) = (FaultDisk::new(1), Config::new("/log", "/run"));
        disk.mount_volatile(Path::new("/run")).unwrap();
        config.segment_size = 32 << 10;
        Self { disk, config }
    }

    /// A log of several segments, with a vote in term 9, whose process was killed.
    pub fn killed_at(last: u64) -> Self {
        let rig = Self::new();
        let mut log = rig.open();
        apply(&mut log, Op::Save(vote(9)));
        fill(&mut log, 1..=last);
        rig.disk.crash();
        rig
    }

    pub fn fork(&self) -> Self {
        Self { disk: self.disk.fork(), config: self.config.clone() }
    }

    pub fn seam(&self) -> Arc<dyn Disk> {
        Arc::new(self.disk.clone())
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.config.dir.join(name)
    }

    pub fn segment_files(&self) -> Vec<PathBuf> {
        let names = self.disk.list(&self.config.dir).unwrap();
        let paths = names.iter().map(|name| self.path(name));
        paths.filter(|path| path.extension().is_some_and(|extension| extension == "seg")).collect()
    }

    pub fn examine(&self) -> Result<Found> {
        Log::examine(self.seam(), self.config.clone())
    }

    pub fn inspect(&self) -> Inspection {
        Log::inspect(self.seam(), &self.config.dir).unwrap()
    }

    pub fn open(&self) -> SteppedLog {
        let found = self.examine().unwrap();
        let meta = found.meta.clone();
        found.accept_stepped(meta).unwrap()
    }
}
