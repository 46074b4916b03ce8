//! Finds the latest change to a row among some consecutive entries. The leader's overlay and every node's
//! recent rows are such a table.
//!
//! A driver adds every entry and looks up few. So the table keeps the payloads as they are, and beside
//! them a queue with the hash of each changed row. The rows of one bucket form a chain, from the newest to
//! the oldest. Adding a row allocates nothing and counts no reference. Pruning only shortens the queue, and
//! a chain ends where it leaves the queue.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::LazyLock;

use bytes::Bytes;
use tidemark_log::Index;
use tidemark_mutant::mutant;

use crate::entry::{self, Place};
use crate::state::layer::Latest;
use crate::{Effect, Table};

/// What a row takes besides its payload. The queues may be half empty, and it has up to four buckets.
const ROW_BYTES: usize = 2 * (size_of::<Link>() + size_of::<Held>()) + 4 * size_of::<u64>();
/// The number of no link.
const NONE: u64 = 0;

/// The hash of a row's table and key. Its seed is this process's own, so it is never sent or stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RowHash(u64);

impl RowHash {
    pub fn of(table: Table, key: &[u8]) -> Self {
        static HASHER: LazyLock<foldhash::fast::RandomState> = LazyLock::new(Default::default);
        Self(HASHER.hash_one((table as u8, key)))
    }
}

/// A row that an entry changes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Change {
    hash: RowHash,
    pub place: Place,
    pub table: Table,
}

impl Change {
    /// Whether it may be to the row with this hash.
    pub fn is_to(&self, row: RowHash) -> bool {
        self.hash == row
    }

    /// The same change, as the only effect of another `list`.
    pub fn moved_to(self, list: &[u8]) -> Self {
        Self { place: Place::of_only_effect(list), ..self }
    }
}

/// The changes in a payload of effects, with or without its heading. They end with `None` unless it is
/// readable and intact, and has a list.
pub(crate) fn try_changes_in(payload: &[u8]) -> impl Iterator<Item = Option<Change>> {
    entry::placed_effects(payload).map(|found| {
        let (place, Effect { table, key, .. }) = found?;
        Some(Change { hash: RowHash::of(table, key), place, table })
    })
}

/// The changes in a payload that has just been encoded.
pub(crate) fn changes_in(payload: &[u8]) -> impl Iterator<Item = Change> {
    try_changes_in(payload).map(|change| change.expect("this node has encoded it"))
}

/// An entry in the table.
#[derive(Clone, Debug)]
pub(crate) struct Held {
    pub index: Index,
    pub payload: Bytes,
    rows: usize,
}

impl Held {
    /// The effect at `place`.
    pub fn found_at(&self, place: Place) -> Found<'_> {
        let (effect, value_hash) = place.effect_and_hash_in(self.index, &self.payload);
        Found { entry: self, effect, value_hash }
    }
}

/// The memory that the table needs for a payload of this length, which changes so many rows.
pub(crate) fn bytes_for(payload_len: usize, rows: usize) -> usize {
    payload_len + rows.max(1) * ROW_BYTES
}

/// A change that has been looked up.
pub(crate) struct Found<'a> {
    entry: &'a Held,
    pub effect: Effect<&'a [u8]>,
    value_hash: Option<u64>,
}

impl Found<'_> {
    /// The index of its entry.
    pub fn index(&self) -> Index {
        self.entry.index
    }

    /// The row's key and its change, which keep the payload alive.
    pub fn shared(&self) -> (Bytes, Latest) {
        let Held { index, ref payload, .. } = *self.entry;
        let content = self.effect.content.map(|(meta, value)| (meta, payload.slice_ref(value)));
        (payload.slice_ref(self.effect.key), Latest { index, content, value_hash: self.value_hash })
    }
}

/// A change, as a part of its bucket's chain.
#[derive(Debug)]
struct Link {
    hash: RowHash,
    index: Index,
    /// The number of its entry.
    entry: usize,
    place: Place,
    /// The number of the bucket's previous link.
    older: u64,
}

#[derive(Debug)]
pub(crate) struct ChangedRows {
    /// They are numbered from `first_entry` on.
    entries: VecDeque<Held>,
    first_entry: usize,
    /// The changes of those entries, in order. They are numbered from `first_link` on.
    links: VecDeque<Link>,
    first_link: u64,
    /// The number of the newest link in each bucket. Its length is a power of two.
    buckets: Vec<u64>,
    bytes: usize,
}

impl ChangedRows {
    pub fn new() -> Self {
        Self {
            entries: VecDeque::new(),
            first_entry: 0,
            links: VecDeque::new(),
            first_link: NONE + 1,
            buckets: vec![NONE],
            bytes: 0,
        }
    }

    /// The memory that it holds.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The number of its changes, of which several may be to one row.
    pub fn changes(&self) -> usize {
        self.links.len()
    }

    /// Begins to add entries. They can be looked up once the result has been dropped.
    pub fn add(&mut self) -> Adding<'_> {
        Adding { chained: self.links.len(), table: self }
    }

    /// Forgets the oldest entries up to `through`, while it holds more than `kept_bytes`. Returns the
    /// last that it has forgotten.
    pub fn prune(&mut self, through: Index, kept_bytes: usize) -> Option<Index> {
        let (mut rows, mut last) = (0, None);
        while self.bytes > kept_bytes
            && let Some(entry) = self.entries.pop_front_if(|entry| entry.index <= through)
        {
            self.bytes -= bytes_for(entry.payload.len(), entry.rows);
            self.first_entry += 1;
            rows += entry.rows;
            last = Some(entry.index);
        }
        self.drop_links(rows);
        last
    }

    /// Pruning an entry leaves a later entry's change to the same key in the table.
    ///
    /// Entry 5 frees a slot and entry 6 sells it. If pruning entry 5 dropped the key, a claim whose view
    /// is at entry 5 would find the slot free.
    fn drop_links(&mut self, count: usize) {
        mutant!(PruneLaterWrites => for at in 0..count {
            let hash = self.links[at].hash;
            for link in self.links.iter_mut().filter(|link| link.hash == hash) {
                link.hash = RowHash(hash.0.wrapping_add(1));
            }
        });
        self.links.drain(..count);
        self.first_link += count as u64;
    }

    /// Whether an entry after `index` changes this row, or another with the same hash.
    pub fn may_change_after(&self, hash: RowHash, index: Index) -> bool {
        self.chain(hash).take_while(|link| link.index > index).any(|link| link.hash == hash)
    }

    /// The latest change to a row.
    pub fn latest(&self, table: Table, key: &[u8]) -> Option<Found<'_>> {
        let hash = RowHash::of(table, key);
        let candidates = self.chain(hash).filter(|link| link.hash == hash);
        let mut candidates = candidates.map(|link| self.found(link));
        candidates.find(|it| (it.effect.table, it.effect.key) == (table, key))
    }

    /// Every change, from the newest to the oldest.
    pub fn newest_first(&self) -> impl Iterator<Item = Found<'_>> {
        self.links.iter().rev().map(|link| self.found(link))
    }

    /// The entries after `index`, in order.
    pub fn entries_after(&self, index: Index) -> impl Iterator<Item = &Held> {
        self.entries.range(self.entries.partition_point(|entry| entry.index <= index)..)
    }

    /// The last entry.
    pub fn newest(&self) -> Option<&Held> {
        self.entries.back()
    }

    fn found(&self, link: &Link) -> Found<'_> {
        self.entries[link.entry - self.first_entry].found_at(link.place)
    }

    fn bucket_of(&self, hash: RowHash) -> usize {
        hash.0 as usize & (self.buckets.len() - 1)
    }

    fn chain(&self, hash: RowHash) -> impl Iterator<Item = &Link> {
        let link = |number: u64| self.links.get(number.checked_sub(self.first_link)? as usize);
        std::iter::successors(link(self.buckets[self.bucket_of(hash)]), move |it| link(it.older))
    }

    /// Puts the links from `first` on into their buckets' chains.
    fn chain_from(&mut self, mut first: usize) {
        if 2 * self.links.len() > self.buckets.len() {
            self.buckets = vec![NONE; (2 * self.links.len()).next_power_of_two()];
            first = 0;
        }
        for at in first..self.links.len() {
            let bucket = self.bucket_of(self.links[at].hash);
            let number = self.first_link + at as u64;
            self.links[at].older = std::mem::replace(&mut self.buckets[bucket], number);
        }
    }
}

/// Adds entries to a table. It visits their buckets last, in one loop, so that those cache misses overlap.
pub(crate) struct Adding<'a> {
    table: &'a mut ChangedRows,
    chained: usize,
}

impl Adding<'_> {
    /// The memory that the table holds.
    pub fn bytes(&self) -> usize {
        self.table.bytes
    }

    /// Adds a later entry than any that is here, with its [changes](changes_in).
    pub fn push(&mut self, index: Index, payload: Bytes, changes: &[Change]) {
        let ChangedRows { entries, first_entry, links, bytes, .. } = self.table;
        let entry = *first_entry + entries.len();
        *bytes += bytes_for(payload.len(), changes.len());
        entries.push_back(Held { index, payload, rows: changes.len() });
        links.extend(changes.iter().map(|&Change { hash, place, .. }| Link {
            hash,
            index,
            entry,
            place,
            older: NONE,
        }));
    }
}

impl Drop for Adding<'_> {
    fn drop(&mut self) {
        self.table.chain_from(self.chained);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Serial, put};

    #[test]
    fn rows_with_one_hash_are_told_apart_by_their_keys() {
        let (mut model, mut rows) = (Serial::default(), ChangedRows::new());
        let hash = RowHash::of(Table::Keys, b"a");
        for (key, value) in [("a", "1"), ("a", "2"), ("b", "3")] {
            model.run(&put(key, value)).unwrap();
            let entry = model.log.last().unwrap();
            let changes: Vec<_> =
                changes_in(&entry.payload).map(|it| Change { hash, ..it }).collect();
            rows.add().push(entry.index, entry.payload.clone(), &changes);
        }
        let latest = |it: &ChangedRows| it.latest(Table::Keys, b"a").map(|it| it.entry.index);
        assert_eq!(latest(&rows), Some(Index(2)));
        assert_eq!(rows.prune(Index(1), 0), Some(Index(1)));
        assert_eq!(latest(&rows), Some(Index(2)));
        assert_eq!(rows.prune(Index(2), rows.bytes()), None);
        rows.prune(Index(2), 0);
        assert_eq!(latest(&rows), None);
        assert!(rows.may_change_after(hash, Index(2)));
        assert!(!rows.may_change_after(hash, Index(3)));
    }

    #[test]
    fn a_payload_that_is_cut_short_or_of_an_old_version_has_no_changes() {
        let mut model = Serial::default();
        model.run(&put("a", vec![1; 200])).unwrap();
        let payload = &model.log[0].payload;
        let cut = (1..payload.len()).map(|len| &payload[..len]);
        for payload in cut.chain([&[4, 1, b'k', 0][..]]) {
            assert!(try_changes_in(payload).last().is_some_and(|it| it.is_none()));
        }
    }
}
