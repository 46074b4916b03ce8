//! The hashes by which two logs are [compared](crate::safety::fork).

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use tidemark_kv::link;
use tidemark_log::{Entry, Index, Position};

/// How many hashes of committed entries stay in memory. Those of uncommitted ones all do.
const NEWEST_MAX: usize = 1 << 16;
/// How many entries that were read back from the log are remembered.
const READS_MAX: usize = 64;

/// Names one entry beyond doubt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Sample {
    /// Its position.
    pub position: Position,
    /// Its hash, unless its node cannot read it. It then counts as any entry at that position.
    pub hash: Option<u64>,
}

/// What the read of one entry has shown. Both are absent if it failed.
#[derive(Clone, Copy, Default)]
struct Read {
    link: Option<u64>,
    hash: Option<u64>,
}

/// The hashes of a log's entries, as far as they are in memory.
#[derive(Default)]
pub(crate) struct Hashes {
    /// Those of the entries that this process has appended, without gaps and up to the end of the log.
    newest: VecDeque<u64>,
    /// Each is `None` while it is being read.
    reads: BTreeMap<Index, Option<Read>>,
}

impl Hashes {
    /// `is_first` says that the log holds no other entry, so that only the link tells of its base.
    pub fn append(&mut self, entry: &Entry, hash: u64, is_first: bool) {
        if is_first && self.newest.is_empty() {
            self.newest.extend(link::split(&entry.payload).0);
        }
        self.newest.push_back(hash);
    }

    /// The log is empty, and this is the hash of its base, unless that is known already.
    pub fn note_base(&mut self, hash: u64) {
        if self.newest.is_empty() {
            self.newest.push_back(hash);
        }
    }

    /// The log, which ended at `last`, loses its entries from `from` on.
    pub fn truncate_suffix(&mut self, from: Index, last: Index) {
        let removed = (last.0 + 1).saturating_sub(from.0) as usize;
        self.newest.truncate(self.newest.len().saturating_sub(removed));
        self.reads.split_off(&from);
    }

    pub fn evict(&mut self, uncommitted: u64) {
        self.newest.drain(..self.newest.len().saturating_sub(NEWEST_MAX + uncommitted as usize));
    }

    /// Takes the entries that were read from `from` on, or none if they could not be read.
    pub fn finish_read(&mut self, from: Index, entries: &[Entry]) {
        if let Some(slot @ None) = self.reads.get_mut(&from) {
            let read = |it: &Entry| Read {
                link: link::split(&it.payload).0,
                hash: Some(link::hash_of(it)),
            };
            *slot = Some(entries.first().map(read).unwrap_or_default());
        }
    }

    /// Lets that entry be asked for again, if it is still awaited.
    pub fn abandon_read(&mut self, index: Index) {
        self.reads.retain(|at, read| *at != index || read.is_some());
    }

    /// The hash at `index`, in a log that starts after `base` and ends at `last`. If that is not in
    /// memory, the error is the entry that must be read.
    pub fn get(&self, index: Index, base: Index, last: Index) -> Result<Option<u64>, Index> {
        let from_end = (last.0 - index.0) as usize;
        if from_end < self.newest.len() {
            return Ok(Some(self.newest[self.newest.len() - 1 - from_end]));
        }
        let read = |index: Index| self.reads.get(&index).copied().flatten().ok_or(index);
        if index > base {
            Ok(read(index)?.hash)
        } else if from_end > self.newest.len() && base > Index(0) {
            Ok(read(index + 1)?.link)
        } else {
            Ok(None)
        }
    }

    /// Returns whether that entry is not being read already.
    pub fn begin_read(&mut self, index: Index) -> bool {
        if self.reads.contains_key(&index) {
            return false;
        }
        if self.reads.len() >= READS_MAX {
            self.reads.retain(|_, read| read.is_none());
        }
        self.reads.len() < READS_MAX && self.reads.insert(index, None).is_none()
    }
}
