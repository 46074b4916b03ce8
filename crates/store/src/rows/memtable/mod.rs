//! Holds the records that have changed since the last snapshot. It does no I/O.
//!
//! A *memtable* is written by one thread, and read by any others without a lock. Each version of a record
//! is appended to an arena, and is never moved. A [hash index](index) finds one key, and a few sorted
//! [runs] give the keys in order. A write so costs a copy, one cache miss and its share of a merge sort.
//! RocksDB's skip list takes a cache miss for each of its levels.
//!
//! A [`MemtableView`] shows the versions that were written before it was taken, and no others.

mod arena;
mod index;
mod merge;
mod record;
mod runs;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use tidemark_mutant::mutant;

use self::arena::{Appender, Arena};
use self::index::HashIndex;
pub(crate) use self::merge::Merge;
pub(crate) use self::record::{Changes, Presence, Version};
use self::record::{NOWHERE, Offset, versions_in};
use self::runs::{Run, Runs};

/// What a version takes in the index and the runs.
const OVERHEAD_BYTES: usize = 24;
/// The index has a slot for each this many bytes. A version takes more, so some slot is always free.
const BYTES_PER_SLOT: usize = 32;

/// The writer's end of a memtable.
pub(crate) struct Memtable {
    appender: Appender,
    index: Arc<HashIndex>,
    runs: Runs,
    bytes: usize,
    /// The part of `bytes` that later versions of the same keys have replaced.
    replaced_bytes: usize,
    bytes_max: usize,
}

impl Memtable {
    /// An empty memtable of `bytes_max`, or a larger one if its `first` changes need that.
    pub fn with_room_for(first: &Changes, bytes_max: usize) -> Self {
        Self::new(bytes_max.max(bytes_of(first)))
    }

    /// This takes some milliseconds for a large one.
    pub fn new(bytes_max: usize) -> Self {
        Self {
            appender: Appender::new(bytes_max),
            index: Arc::new(HashIndex::new(bytes_max / BYTES_PER_SLOT + 1, bytes_max)),
            runs: Runs::default(),
            bytes: 0,
            replaced_bytes: 0,
            bytes_max,
        }
    }

    pub fn has_room_for(&self, changes: &Changes) -> bool {
        self.bytes + bytes_of(changes) <= self.bytes_max
    }

    /// Adds `changes`. Those whose keys are not `is_looked_up` can be found only by a scan, and cost less.
    pub fn write(&mut self, changes: &Changes, is_looked_up: impl Fn(&[u8]) -> bool) {
        assert!(self.has_room_for(changes));
        self.bytes += bytes_of(changes);
        let hash_of = |key| is_looked_up(key).then(|| self.index.hash(key));
        let versions: Vec<_> = changes.versions().map(|it| (it, hash_of(it.key))).collect();
        versions.iter().filter_map(|(_, hash)| *hash).for_each(|hash| self.index.warm(hash));

        let mut sorted = Vec::with_capacity(versions.len());
        for (version, hash) in versions {
            let arena = self.appender.arena();
            let offset = arena.bytes().len() as Offset;
            let found = hash.map(|hash| (hash, self.index.find(arena, version.key, hash)));
            let earlier = found.map_or(NOWHERE, |(_, (_, earlier))| earlier);
            if earlier != NOWHERE {
                self.replaced_bytes += Version::at(arena.bytes(), earlier).len() + OVERHEAD_BYTES;
            }
            self.appender.append([&earlier.to_le_bytes(), version.body()]);
            if let Some((hash, (place, _))) = found {
                self.index.set(place, hash, offset);
            }
            sorted.push((version.key, offset));
        }
        sorted.sort_unstable_by(|one, other| one.0.cmp(other.0).then(other.1.cmp(&one.1)));
        sorted.dedup_by_key(|(key, _)| *key);
        let run = sorted.iter().map(|(_, offset)| *offset).collect();
        self.runs.add(run, self.appender.arena().bytes());
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// About the size of its table, which has only the latest version of each key.
    pub fn table_bytes(&self) -> usize {
        self.bytes - self.replaced_bytes
    }

    pub fn view(&self) -> MemtableView {
        let arena = self.appender.arena().clone();
        MemtableView {
            end: arena.bytes().len() as Offset,
            arena,
            index: self.index.clone(),
            runs: self.runs.all().cloned().collect(),
            bytes: self.bytes,
            table_bytes: self.table_bytes(),
        }
    }
}

fn bytes_of(changes: &Changes) -> usize {
    changes.len() + OVERHEAD_BYTES * changes.count()
}

/// A memtable as it was at one moment. It keeps all of that memtable in memory.
#[derive(Clone)]
pub(crate) struct MemtableView {
    arena: Arc<Arena>,
    index: Arc<HashIndex>,
    runs: Arc<[Run]>,
    /// The versions from here on are later than this view.
    end: Offset,
    bytes: usize,
    /// See [`Memtable::table_bytes`].
    pub table_bytes: usize,
}

impl MemtableView {
    /// The memory that the memtable took when this view was taken.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The latest version of `key`, which must be one that is looked up.
    pub fn get(&self, key: &[u8]) -> Option<Version<'_>> {
        let (_, mut offset) = self.index.find(&self.arena, key, self.index.hash(key));
        while offset != NOWHERE {
            let version = Version::at(self.arena.bytes(), offset);
            if self.shows(offset) {
                return Some(version.checked());
            }
            offset = version.earlier();
        }
        None
    }

    /// Every change of presence, with its key, in the order in which they were written.
    pub fn changes_of_presence(&self) -> impl Iterator<Item = (&[u8], Presence)> {
        let versions = versions_in(&self.arena.bytes()[..self.end as usize]);
        versions.filter_map(|version| Some((version.key, version.presence()?)))
    }

    /// The changes of presence in one of its versions, and in the earlier ones of that key.
    pub fn changes_up_to<'a>(&'a self, version: Version<'a>) -> impl Iterator<Item = Presence> {
        let earlier = |version: &Version<'a>| {
            let offset = Some(version.earlier()).filter(|offset| *offset != NOWHERE)?;
            Some(Version::at(self.arena.bytes(), offset))
        };
        std::iter::successors(Some(version), earlier).filter_map(|version| version.presence())
    }

    /// A view passes over the versions that were written after it.
    ///
    /// A transaction reads two slots at revision 9, while entry 10 moves a booking from one to the other. If it
    /// saw entry 10 in its second lookup, it would find that booking in both.
    fn shows(&self, offset: Offset) -> bool {
        mutant!(ViewShowsLaterVersion => return true);
        offset < self.end
    }
}

/// The latest version of each key from `first` on, in `memtables`, which are in the order of their age.
pub(crate) fn merge_from<'a>(memtables: &'a [MemtableView], first: &[u8]) -> Merge<'a> {
    let mut merge = Merge::default();
    for (number, memtable) in (0..).zip(memtables) {
        let arena = memtable.arena.bytes();
        for rest in runs::seek(&memtable.runs, arena, first) {
            merge.add(arena, rest, generation_of(number));
        }
    }
    merge
}

/// Of a key's versions in two memtables, that of the later memtable counts, wherever each lies in its arena.
fn generation_of(number: u32) -> u32 {
    mutant!(OlderMemtableWins => return !number);
    number
}
