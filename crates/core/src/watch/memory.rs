//! What a node remembers of its reads of the log, so that all its watchers share them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use super::changes::Changes;
use super::digest::Digests;

/// Whom a read is for. Each kind has its own room, so those that catch up take nothing from the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Audience {
    Live,
    Behind,
}

/// The kept reads of one audience, by their first entries, with the one that was read first in front.
#[derive(Default)]
struct Room {
    firsts: VecDeque<u64>,
    bytes: usize,
}

/// The latest reads, and the digests of many more.
pub(super) struct Memory {
    by_first: BTreeMap<u64, Arc<Changes>>,
    rooms: [Room; 2],
    /// The bound of each room, and of the digests. A room always keeps its latest read.
    part_bytes_max: usize,
    pub digests: Digests,
}

impl Memory {
    pub fn new(bytes_max: usize) -> Self {
        let part_bytes_max = bytes_max / 3;
        let digests = Digests::new(part_bytes_max);
        Self { by_first: BTreeMap::new(), rooms: Default::default(), part_bytes_max, digests }
    }

    pub fn clear(&mut self) {
        *self = Self::new(3 * self.part_bytes_max);
    }

    /// A read that includes the entry `index`. One that begins there is always found.
    pub fn find(&self, index: u64) -> Option<&Arc<Changes>> {
        let (_, changes) = self.by_first.range(..=index).next_back()?;
        (index <= changes.last).then_some(changes)
    }

    /// Where the next read after the entry `index` begins.
    pub fn next_after(&self, index: u64) -> Option<u64> {
        self.by_first.range(index + 1..).next().map(|(first, _)| *first)
    }

    pub fn keep(&mut self, changes: &Arc<Changes>, audience: Audience) {
        if self.by_first.contains_key(&changes.first) {
            return;
        }
        // The keys of a range tombstone have no fingerprints, so no watcher may skip it.
        if changes.range_tombstones.is_empty() {
            self.digests.add(changes.first, changes.last, &changes.fingerprints);
        }
        self.by_first.insert(changes.first, Arc::clone(changes));
        let room = &mut self.rooms[audience as usize];
        room.firsts.push_back(changes.first);
        room.bytes += changes.bytes();
        while room.firsts.len() > 1 && room.bytes > self.part_bytes_max {
            let oldest = room.firsts.pop_front().and_then(|first| self.by_first.remove(&first));
            room.bytes -= oldest.expect("each read is in one room").bytes();
        }
    }
}
