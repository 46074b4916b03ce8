//! Damages a node's files, as bad disks and careless operators do.
//!
//! All damage goes through the ordinary file system, so it works the same on a mounted disk and on
//! a plain directory. It is synced, so that no power cut can undo it.

use std::collections::BTreeMap;
use std::fs::{self, File, OpenOptions};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::{fmt, io};

use anyhow::Result;
use prost::encoding::decode_varint;
use tidemark_cluster::remove_dir_if_present;

use super::harness::{Harness, names};
use crate::check::Promise;
use crate::history::DiskChange;
use crate::run::{RECOVERY_LIMIT, RunSettings};

/// The most that is damaged of a tail, as a power of two.
const TAIL_BYTES_LOG2_MAX: u32 = 20;
/// The scrub promises a rate, and not a time. If one pass at the default rate would take longer
/// than this, the node gets a higher rate. This is half of what [`RECOVERY_LIMIT`] leaves after the
/// pause between two passes.
const SCRUB_PASS_SECONDS: u64 = 45;
const SCRUB_REST_SECONDS: u64 = 30;
const SCRUB_RATE_DEFAULT: u64 = 8 << 20;

/// What a stopped node may find when it starts again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Damage {
    TornTail,
    TruncatedTail,
    ZeroedTail,
    FlippedTail,
    MissingTail,
    /// Noise after the last record, which is what a write that was never acknowledged leaves.
    TornWrite,
    LostState,
    LostLog,
    LostVote,
    EmptyDisk,
    OldCopy,
    OldCopyInPlace,
    /// The directory is replaced by an up-to-date copy of itself, so its files are new.
    Moved,
    CorruptSegment,
    MissingSegment,
    CorruptState,
    /// A flipped bit in one of RocksDB's tables.
    CorruptTable,
    /// A flipped bit in a blob file.
    CorruptValues,
    /// A sector of a blob file that gives `EIO`. It needs a mounted disk.
    UnreadableValues,
    CorruptMeta,
}

impl Damage {
    pub const TAILS: [Self; 5] = [
        Self::TornTail,
        Self::TruncatedTail,
        Self::ZeroedTail,
        Self::FlippedTail,
        Self::MissingTail,
    ];
    /// These make the disk count as a different one, which has to join under a new id.
    pub const DISKS: [Self; 5] =
        [Self::LostLog, Self::LostVote, Self::EmptyDisk, Self::OldCopy, Self::OldCopyInPlace];

    pub fn needs_backup(self) -> bool {
        matches!(self, Self::OldCopy | Self::OldCopyInPlace)
    }

    fn name(self) -> &'static str {
        match self {
            Self::TornTail => "tail torn",
            Self::TruncatedTail => "tail truncated",
            Self::ZeroedTail => "tail zeroed",
            Self::FlippedTail => "tail with a flipped bit",
            Self::MissingTail => "tail segment deleted",
            Self::LostState => "state directory lost",
            Self::TornWrite => "noise after the tail",
            Self::LostLog => "log directory lost",
            Self::LostVote => "both copies of the vote lost",
            Self::MissingSegment => "any segment deleted",
            Self::EmptyDisk => "empty disk",
            Self::OldCopy => "old copy",
            Self::OldCopyInPlace => "old copy, restored in place",
            Self::Moved => "directory moved",
            Self::CorruptSegment => "corruption in a segment",
            Self::CorruptState => "corruption in the state",
            Self::CorruptTable => "corruption in a table",
            Self::CorruptValues => "corruption in a blob file",
            Self::UnreadableValues => "unreadable sector in a blob file",
            Self::CorruptMeta => "corruption in one copy of the log's metadata",
        }
    }
}

/// A byte that was flipped, and what it became.
#[derive(Clone)]
pub(super) struct Corruption {
    path: PathBuf,
    offset: u64,
    byte: u8,
}

impl Corruption {
    fn is_still_there(&self) -> bool {
        let mut byte = [0];
        let read =
            File::open(&self.path).and_then(|file| file.read_exact_at(&mut byte, self.offset));
        read.is_ok()
            && byte[0] == self.byte
            && listed_size(&self.path).is_none_or(|size| self.offset < size)
    }
}

/// Returns the size that the database's list gives for a blob file. A shared segment may go on
/// beyond that, with bytes that the state never reads.
fn listed_size(path: &Path) -> Option<u64> {
    let number: u64 = path.file_name()?.to_str()?.strip_suffix(".values")?.parse().ok()?;
    let list = fs::read(path.with_file_name("VALUES")).ok()?;
    let mut bytes = list.split_last_chunk::<4>()?.0;
    let numbers: Vec<_> = std::iter::from_fn(|| decode_varint(&mut bytes).ok()).collect();
    let records = numbers.get(3..)?.as_chunks::<10>().0;
    records.iter().find(|record| record[0] == number).map(|record| record[5])
}

impl fmt::Display for Corruption {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "at {} in {}", self.offset, self.path.display())
    }
}

/// A copy of a data directory: each path's bytes, or `None` for a directory. Parents sort first.
#[derive(Default)]
pub(super) struct Backup(BTreeMap<PathBuf, Option<Vec<u8>>>);

impl Harness {
    /// Copies the files of a node that is stopped or paused.
    pub fn back_up(&mut self, node: usize) -> Result<Backup> {
        let mut backup = Backup::default();
        for path in walk(self.data_dir(node))? {
            let bytes = path.is_file().then(|| fs::read(&path)).transpose()?;
            backup.0.insert(path, bytes);
        }
        Ok(backup)
    }

    /// Damages a node, which must be stopped unless the damage is corruption. Damage that finds nothing
    /// to strike, such as the tail of an empty log, is not counted.
    pub fn damage(&mut self, node: usize, damage: Damage, backup: &Backup) -> Result<()> {
        let dir = self.data_dir(node).to_owned();
        let detail = match damage {
            Damage::LostState => Some(remove(&dir.join("state"))?),
            Damage::LostLog => Some(remove(&dir.join("log"))?),
            Damage::LostVote => {
                for copy in files(&dir.join("log"), |name| name.starts_with("meta."))? {
                    let file = OpenOptions::new().write(true).open(copy)?;
                    file.write_all_at(&[0; 512], 0)?;
                    file.sync_all()?;
                }
                Some(String::new())
            }
            Damage::MissingSegment => {
                let segments = files(&dir.join("log"), |name| name.contains(".seg"))?;
                self.rng.fork().choice(&segments).map(|path| delete(path)).transpose()?
            }
            Damage::EmptyDisk => Some(remove(&dir)?),
            Damage::OldCopy | Damage::Moved => Some(remove(&dir)? + &restore(&dir, backup)?),
            Damage::OldCopyInPlace => Some(restore(&dir, backup)?),
            Damage::CorruptSegment => {
                self.log_is_corrupt[node] = true;
                let segments = files(&dir.join("log"), |name| name.contains(".seg"))?;
                let corruption = self.corrupt_one_of(&segments)?;
                corruption
                    .iter()
                    .try_for_each(|corruption| self.note_corruption_in_segment(node, corruption))?;
                corruption.map(|corruption| corruption.to_string())
            }
            Damage::CorruptState => {
                let matters = |name: &str| {
                    [".sst", ".values", ".slots", "VALUES", "MANIFEST", "CURRENT"]
                        .iter()
                        .any(|part| name.contains(part))
                };
                self.corrupt_state(node, &self.state_files(node, matters)?)?
            }
            Damage::CorruptTable => {
                self.corrupt_state(node, &self.state_files(node, |name| name.contains(".sst"))?)?
            }
            Damage::CorruptValues => {
                let values = self.listed_values(node)?;
                let slots = values.iter().map(|path| path.with_extension("slots")).collect();
                self.corrupt_state(node, &[values, slots].concat())?
            }
            Damage::UnreadableValues => self.spoil_values(node)?,
            Damage::CorruptMeta => {
                let is_copy = |name: &str| name.starts_with("meta.") || name.starts_with("list.");
                self.corrupt_one_of(&files(&dir.join("log"), is_copy)?)?
                    .map(|corruption| corruption.to_string())
            }
            _ => {
                let scale = 1 << self.rng.u32(..TAIL_BYTES_LOG2_MAX);
                let length = self.rng.u64(scale..2 * scale);
                return self.damage_tail(node, damage, length);
            }
        };
        if Damage::DISKS.contains(&damage) {
            self.forget_reports(node);
            self.run.history.disk_changes.push(DiskChange { node, at: self.run.clock.now() });
        }
        if let Some(detail) = detail {
            self.record(damage.name(), &[node], &detail);
        }
        Ok(())
    }

    /// The files of a node's newest database whose names are `wanted`.
    fn state_files(&self, node: usize, wanted: impl Fn(&str) -> bool) -> io::Result<Vec<PathBuf>> {
        let databases = files(&self.data_dir(node).join("state"), |name| name.starts_with("db-"))?;
        databases.last().map_or(Ok(Vec::new()), |database| files(database, wanted))
    }

    /// The `.values` files that a restart would keep.
    fn listed_values(&self, node: usize) -> io::Result<Vec<PathBuf>> {
        let mut paths = self.state_files(node, |_| true)?;
        paths.retain(|path| listed_size(path).is_some());
        Ok(paths)
    }

    fn corrupt_state(&mut self, node: usize, paths: &[PathBuf]) -> io::Result<Option<String>> {
        let Some(corruption) = self.corrupt_one_of(paths)? else { return Ok(None) };
        let log = self.data_dir(node).join("log");
        self.log_is_corrupt[node] |= !names_in(&log, &corruption.path)?.is_empty();
        self.state_corruption[node].push(corruption.clone());
        Ok(Some(corruption.to_string()))
    }

    /// A running node may delete the file first.
    fn spoil_values(&mut self, node: usize) -> io::Result<Option<String>> {
        let mut rng = self.rng.fork();
        let Some(path) = rng.choice(self.listed_values(node)?) else { return Ok(None) };
        let Some(size) = listed_size(&path) else { return Ok(None) };
        let offset = rng.u64(..size);
        self.log_is_corrupt[node] |= !names_in(&self.data_dir(node).join("log"), &path)?.is_empty();
        let spoilt = self.machines.mounts[node].spoil_sector(&path, offset);
        Ok(spoilt.ok().map(|()| format!("at {offset} in {}", path.display())))
    }

    /// Corruption in a segment that the state has hard-linked is corruption in the state too.
    fn note_corruption_in_segment(
        &mut self,
        node: usize,
        corruption: &Corruption,
    ) -> io::Result<()> {
        for path in self.names_in_state(node, &corruption.path)? {
            self.record("damage to a segment that the state shares", &[node], "");
            self.state_corruption[node].push(Corruption { path, ..corruption.clone() });
        }
        Ok(())
    }

    fn names_in_state(&self, node: usize, segment: &Path) -> io::Result<Vec<PathBuf>> {
        let databases = files(&self.data_dir(node).join("state"), |name| name.starts_with("db-"))?;
        let names = databases.iter().map(|database| names_in(database, segment));
        Ok(names.collect::<io::Result<Vec<_>>>()?.concat())
    }

    /// Deletes a stopped node's tail until it is a segment that the state shares, or none is left.
    pub fn uncover_shared_tail(&mut self, node: usize) -> Result<bool> {
        while let Some(tail) = self.inspect_log(node)?.tail {
            let path = self.data_dir(node).join(tail.path);
            if !self.names_in_state(node, &path)?.is_empty() {
                return Ok(true);
            }
            self.record(Damage::MissingTail.name(), &[node], &delete(&path)?);
        }
        Ok(false)
    }

    /// Waits until all corruption in this node's state has been repaired, as it must be before that
    /// state becomes the only copy. A start finds corruption in RocksDB's own records, and the
    /// scrub has to find the rest.
    pub fn await_scrub(&mut self, node: usize) -> Result<()> {
        self.await_scrubs(&[node])
    }

    /// Does the same for several nodes at once. They are restarted one at a time.
    pub fn await_scrubs(&mut self, nodes: &[usize]) -> Result<()> {
        let corrupt = |harness: &Self| {
            let is_corrupt = |node: &usize| {
                harness.state_corruption[*node].iter().any(Corruption::is_still_there)
            };
            nodes.iter().copied().filter(is_corrupt).collect::<Vec<_>>()
        };
        let found = corrupt(self);
        if found.is_empty() {
            return Ok(());
        }
        for &node in &found {
            if node != found[0] {
                self.heal()?;
            }
            self.kill(&[node])?;
            let faster = self.scrub_rate_needed(node)?.map(|rate| format!("--scrub-rate={rate}"));
            self.start_with(&[node], faster.as_slice())?;
        }
        if !self.until(RECOVERY_LIMIT, |harness| corrupt(harness).is_empty())? {
            let description = format!(
                "the state of {} is still corrupt after {RECOVERY_LIMIT:?}",
                names(&corrupt(self))
            );
            return Err(self.report_violation(Promise::Heals, &description));
        }
        self.record("unread corruption was found and repaired", &found, "");
        self.heal().map(drop)
    }

    /// Returns the rate at which a stopped node's next scrub pass ends in time, if the default is
    /// too low. By then its state will have gained what is in its log, and what is written before
    /// the pass begins.
    fn scrub_rate_needed(&self, node: usize) -> io::Result<Option<u64>> {
        let files = walk(self.data_dir(node))?;
        let held: u64 = files.iter().filter_map(|it| it.metadata().ok()).map(|it| it.len()).sum();
        let RunSettings { rate, sizes, .. } = self.run.settings;
        let writes = if self.run.load.is_paused() { 0 } else { u64::from(rate) };
        let bytes = held + SCRUB_REST_SECONDS * writes * sizes.entry_bytes();
        let rate = SCRUB_RATE_DEFAULT.max(bytes / SCRUB_PASS_SECONDS);
        self.run.timeline.note(format!("  the scrub has up to {bytes} bytes, at {rate} a second"));
        Ok((rate > SCRUB_RATE_DEFAULT).then_some(rate))
    }

    /// Empties a stopped node's runtime directory, which takes the copy of the ack mark in it too.
    pub fn lose_runtime_dir(&mut self, node: usize) -> Result<()> {
        self.machines.cluster.clear_runtime_dir(node)?;
        self.record("runtime directory lost", &[node], "");
        Ok(())
    }

    /// Damages the last `length` bytes of a stopped node's log, as far as they are in one file.
    pub fn damage_tail(&mut self, node: usize, damage: Damage, length: u64) -> Result<()> {
        let mut noise = self.rng.fork();
        let tail = self.inspect_log(node)?.tail.filter(|tail| tail.end_offset > 0);
        let Some(tail) = tail else { return Ok(()) };
        let (path, end) = (self.data_dir(node).join(tail.path), tail.end_offset);
        if damage == Damage::MissingTail {
            self.record(damage.name(), &[node], &delete(&path)?);
            return Ok(());
        }
        let start = end.saturating_sub(length);
        let file = OpenOptions::new().read(true).write(true).open(&path)?;
        let mut bytes = vec![0; (end - start) as usize];
        let before = fs::read(&path)?;
        match damage {
            Damage::TruncatedTail => file.set_len(start)?,
            Damage::FlippedTail => flip(&file, start, noise.u8(..8))?,
            Damage::ZeroedTail => file.write_all_at(&bytes, start)?,
            _ => {
                noise.fill(&mut bytes);
                file.write_all_at(&bytes, if damage == Damage::TornWrite { end } else { start })?;
            }
        }
        file.sync_all()?;
        self.record(damage.name(), &[node], &format!("at {start} of {end} in {}", path.display()));
        // A file that is short is noticed at the next start. Changed bytes may lie unread.
        let after = fs::read(&path)?;
        if let Some(at) = before.iter().zip(&after).position(|(old, new)| old != new) {
            self.note_corruption_in_segment(
                node,
                &Corruption { path, offset: at as u64, byte: after[at] },
            )?;
        }
        Ok(())
    }

    /// Flips one bit among the bytes in use. A running node may delete the file first.
    fn corrupt_one_of(&mut self, paths: &[PathBuf]) -> io::Result<Option<Corruption>> {
        let mut rng = self.rng.fork();
        let Some(path) = rng.choice(paths) else { return Ok(None) };
        let file = match OpenOptions::new().read(true).write(true).open(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        let bytes = fs::read(path).unwrap_or_default();
        let Some(last) = bytes.iter().rposition(|&byte| byte != 0) else { return Ok(None) };
        let offset = rng.usize(..=last);
        let bit = rng.u8(..8);
        flip(&file, offset as u64, bit)?;
        file.sync_all()?;
        Ok(Some(Corruption {
            path: path.clone(),
            offset: offset as u64,
            byte: bytes[offset] ^ (1 << bit),
        }))
    }
}

fn flip(file: &File, offset: u64, bit: u8) -> io::Result<()> {
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset)?;
    file.write_all_at(&[byte[0] ^ (1 << bit)], offset)
}

fn delete(path: &Path) -> io::Result<String> {
    fs::remove_file(path)?;
    sync_parent(path)?;
    Ok(path.display().to_string())
}

fn remove(dir: &Path) -> io::Result<String> {
    remove_dir_if_present(dir)?;
    sync_parent(dir)?;
    Ok(String::new())
}

/// Makes `dir` hold exactly the backup. Files that are there keep their inodes.
fn restore(dir: &Path, backup: &Backup) -> io::Result<String> {
    for path in walk(dir)?.iter().rev().filter(|&path| !backup.0.contains_key(path)) {
        if path.is_dir() { fs::remove_dir(path) } else { fs::remove_file(path) }?;
    }
    for (path, bytes) in &backup.0 {
        match bytes {
            Some(bytes) => fs::write(path, bytes)?,
            None => fs::create_dir_all(path)?,
        }
    }
    backup.0.keys().try_for_each(|path| File::open(path)?.sync_all())?;
    sync_parent(dir)?;
    Ok(format!("{} files and directories", backup.0.len()))
}

/// Makes the names of `root` and of everything under it durable.
pub(super) fn sync_names(root: &Path) -> io::Result<()> {
    walk(root)?.iter().try_for_each(|path| sync_parent(path))
}

fn sync_parent(path: &Path) -> io::Result<()> {
    path.parent().map_or(Ok(()), |parent| File::open(parent)?.sync_all())
}

/// What is directly in `dir` and whose name is `wanted`, in order.
fn files(dir: &Path, wanted: impl Fn(&str) -> bool) -> io::Result<Vec<PathBuf>> {
    let is_wanted = |path: &PathBuf| path.file_name().is_some_and(|n| wanted(&n.to_string_lossy()));
    Ok(walk(dir)?.into_iter().filter(is_wanted).filter(|path| path.parent() == Some(dir)).collect())
}

/// The names that `file` has directly in `dir`. A running node may delete any of them meanwhile.
fn names_in(dir: &Path, file: &Path) -> io::Result<Vec<PathBuf>> {
    let inode = |path: &Path| fs::metadata(path).ok().map(|it| it.ino());
    let (wanted, mut names) = (inode(file), files(dir, |_| true)?);
    names.retain(|name| wanted.is_some() && inode(name) == wanted);
    Ok(names)
}

/// `root` and everything under it, in order.
fn walk(root: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    let mut unread = Vec::from_iter(root.exists().then(|| root.to_owned()));
    while let Some(path) = unread.pop() {
        match fs::read_dir(&path) {
            Ok(entries) => unread.extend(entries.filter_map(|entry| Some(entry.ok()?.path()))),
            Err(error) if path.is_dir() => return Err(error),
            Err(_) => {}
        }
        paths.push(path);
    }
    paths.sort();
    Ok(paths)
}
