//! A small log on a disk in memory.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidemark_log::{FaultDisk, Log};
use tidemark_log_groups::{Config, Disk, Entry, Group, Groups, Index, Meta, Result, Term};

pub const STREAM: &str = "/log/stream";
pub const VOTES: &str = "/log/votes";

pub fn machine(seed: u64) -> FaultDisk {
    let disk = FaultDisk::new(seed);
    disk.mount_volatile(Path::new("/run")).unwrap();
    disk
}

/// Segments, rounds, pages and carrying all come within a few dozen entries.
pub fn config() -> Config {
    let mut config = Config::new("/log", "/run");
    config.log.segment_size = 32 << 10;
    config.log.prepare_bytes_per_second = 0;
    (config.cache_bytes, config.replay_bytes, config.slack_bytes) = (2 << 10, 4 << 10, 0);
    config
}

pub fn open_with(disk: &FaultDisk, config: Config) -> Result<Groups> {
    Groups::examine(Arc::new(disk.clone()), config)?.open()
}

pub fn open(disk: &FaultDisk) -> Groups {
    open_with(disk, config()).unwrap()
}

pub fn group(log: &Groups, id: u64) -> Group {
    let found = log.examine_group(id).unwrap();
    let meta = found.meta.clone();
    found.open(meta).unwrap()
}

pub fn entry(group: u64, index: u64, term: u64, len: usize) -> Entry {
    let mut payload = vec![0; len];
    fastrand::Rng::with_seed(group << 40 ^ index << 8 ^ term).fill(&mut payload);
    Entry { index: Index(index), term: Term(term), kind: index as u8, payload: payload.into() }
}

pub fn vote(term: u64, vote: u64) -> Meta {
    Meta { term: Term(term), vote: Some(vote), host: format!("{term} for {vote}").into() }
}

pub fn all_entries(group: &Group) -> Vec<Entry> {
    group.entries(Index(0), Index(u64::MAX), usize::MAX).unwrap()
}

/// The last segment with entries in `dir`, and where they end.
pub fn tail(disk: &FaultDisk, dir: &str) -> Option<(PathBuf, u64)> {
    let tail = Log::inspect(Arc::new(disk.clone()), Path::new(dir)).ok()?.tail?;
    Some((tail.path, tail.end_offset))
}

pub fn segments(disk: &FaultDisk, dir: &str) -> Vec<PathBuf> {
    let paths =
        disk.list(Path::new(dir)).unwrap_or_default().into_iter().map(|it| Path::new(dir).join(it));
    paths.filter(|path| path.extension().is_some_and(|it| it == "seg")).collect()
}
