//! The [sequencer's](crate::Sequencer) overlay: the entries that it has made, and that a view may lack.
//!
//! Nearly every write only asks whether any of its keys is here, and adds its own. So the overlay keeps
//! the payloads as they are, and beside them a queue with the hash of each changed row. The rows of one
//! bucket form a chain, from the newest to the oldest. Adding a row decodes and allocates nothing.
//! Pruning only shortens the queue, and a chain ends where it leaves the queue.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::LazyLock;

use bytes::Bytes;
use tidemark_log::Index;
use tidemark_mutant::mutant;

use crate::entry::{self, Place};
use crate::layer::{Latest, Layer, Layered};
use crate::{Cost, Effect, Effects, Keys, Meta, Meter, Refusal, Row, Span, Table, Visitor};

/// Checking whether this many keys are in a span costs about as much as visiting one row.
const CHECKS_PER_ROW: usize = 32;
/// What a row takes besides its entry. The queues may be half empty, and it has up to four buckets.
const ROW_BYTES: usize = 2 * (size_of::<Link>() + size_of::<Pending>()) + 4 * size_of::<u64>();
/// What a row of another table than [`Table::Keys`] takes in addition.
const ORDERED_ROW_BYTES: usize = 2 * size_of::<(Bytes, Latest)>();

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
    place: Place,
    table: Table,
}

/// The changes of a payload that has just been encoded, with or without its heading.
pub(crate) fn changes_in(payload: &[u8]) -> impl Iterator<Item = Change> {
    entry::places(payload).map(|place| {
        let (table, key) = place.row_in(payload);
        Change { hash: RowHash::of(table, key), place, table }
    })
}

#[derive(Debug)]
struct Pending {
    index: Index,
    payload: Bytes,
    rows: usize,
    bytes: usize,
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
pub(crate) struct Overlay {
    /// They are numbered from `first_entry` on.
    entries: VecDeque<Pending>,
    first_entry: usize,
    /// The changes of those entries, in order. They are numbered from `first_link` on.
    links: VecDeque<Link>,
    first_link: u64,
    /// The number of the newest link in each bucket. Its length is a power of two.
    buckets: Vec<u64>,
    /// The tables other than [`Table::Keys`] are often read by range, so their rows are also kept in order.
    ordered: Layer,
    ordered_rows: VecDeque<(Index, Table, Bytes)>,
    bytes: usize,
}

/// The number of no link.
const NONE: u64 = 0;

impl Overlay {
    pub fn new() -> Self {
        Self {
            entries: VecDeque::new(),
            first_entry: 0,
            links: VecDeque::new(),
            first_link: NONE + 1,
            buckets: vec![NONE],
            ordered: Layer::default(),
            ordered_rows: VecDeque::new(),
            bytes: 0,
        }
    }

    /// The memory that it holds.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether an entry after `index` changes this row, or another with the same hash.
    pub fn may_change_after(&self, hash: RowHash, index: Index) -> bool {
        self.chain(hash).take_while(|link| link.index > index).any(|link| link.hash == hash)
    }

    /// Adds the next entry, with its [changes](changes_in).
    pub fn push(&mut self, index: Index, payload: Bytes, changes: impl Iterator<Item = Change>) {
        let (mut rows, mut bytes) = (0, payload.len());
        let entry = self.first_entry + self.entries.len();
        for Change { hash, place, table } in changes {
            if 2 * self.links.len() >= self.buckets.len() {
                self.add_buckets();
            }
            self.links.push_back(Link { hash, index, entry, place, older: NONE });
            self.chain_link(self.links.len() - 1);
            rows += 1;
            bytes += ROW_BYTES;
            if table != Table::Keys {
                let Effect { key, content, .. } = Effects::at(index, &payload, place);
                self.ordered.replace(table, &key, Latest { index, content });
                self.ordered_rows.push_back((index, table, key));
                bytes += ORDERED_ROW_BYTES;
            }
        }
        self.bytes += bytes;
        self.entries.push_back(Pending { index, payload, rows, bytes });
    }

    /// Forgets the entries up to `through`.
    pub fn prune(&mut self, through: Index) {
        let mut rows = 0;
        while let Some(entry) = self.entries.pop_front_if(|entry| entry.index <= through) {
            self.bytes -= entry.bytes;
            self.first_entry += 1;
            rows += entry.rows;
        }
        self.drop_links(rows);
        while let Some((index, table, key)) = self.ordered_rows.pop_front_if(|it| it.0 <= through) {
            self.ordered.remove_if(table, key, |latest| latest.index == index);
        }
    }

    /// Pruning an entry leaves a later entry's change to the same key in the overlay.
    ///
    /// Entry 5 frees a slot and entry 6 sells it. If pruning entry 5 dropped the key, a claim whose view
    /// is at entry 5 would find the slot free.
    fn drop_links(&mut self, count: usize) {
        mutant!(PruneLaterWrites => for at in 0..count {
            let hash = self.links[at].hash;
            for link in self.links.iter_mut().filter(|link| link.hash == hash) {
                link.hash = RowHash(!hash.0);
            }
        });
        self.links.drain(..count);
        self.first_link += count as u64;
    }

    /// The keys of `below`, with these entries applied.
    pub fn over<'a, K: Keys>(&'a self, below: &'a K) -> impl Keys {
        Overlaid { overlay: self, below }
    }

    fn bucket_of(&self, hash: RowHash) -> usize {
        hash.0 as usize & (self.buckets.len() - 1)
    }

    fn chain(&self, hash: RowHash) -> impl Iterator<Item = &Link> {
        let link = |number: u64| self.links.get(number.checked_sub(self.first_link)? as usize);
        std::iter::successors(link(self.buckets[self.bucket_of(hash)]), move |it| link(it.older))
    }

    fn chain_link(&mut self, at: usize) {
        let bucket = self.bucket_of(self.links[at].hash);
        let number = self.first_link + at as u64;
        self.links[at].older = std::mem::replace(&mut self.buckets[bucket], number);
    }

    fn add_buckets(&mut self) {
        self.buckets = vec![NONE; 2 * self.buckets.len()];
        for at in 0..self.links.len() {
            self.chain_link(at);
        }
    }

    /// The latest change to a row of [`Table::Keys`].
    fn latest(&self, key: &[u8]) -> Option<Effect> {
        let hash = RowHash::of(Table::Keys, key);
        self.chain(hash).filter(|link| link.hash == hash).find_map(|link| {
            let entry = &self.entries[link.entry - self.first_entry];
            let effect = Effects::at(link.index, &entry.payload, link.place);
            (effect.table == Table::Keys && effect.key == key).then_some(effect)
        })
    }

    /// The latest change to each row of [`Table::Keys`] in a range. That takes a pass over all rows,
    /// which are few, and few writes name a range.
    fn within(&self, span: Span<'_>, meter: &Meter<'_>) -> Result<Layer, Refusal> {
        meter.charge(self.links.len() / CHECKS_PER_ROW, 0)?;
        let (mut layer, mut links) = (Layer::default(), self.links.iter().rev());
        for Pending { index, payload, rows, .. } in self.entries.iter().rev() {
            for link in links.by_ref().take(*rows) {
                let (table, key) = link.place.row_in(payload);
                if table == Table::Keys && span.contains(key) && layer.get(table, key).is_none() {
                    layer.add(*index, Effects::at(*index, payload, link.place));
                    if layer.len() > Cost::SEQUENCER_MAX.rows {
                        return Err(Refusal::TooCostly);
                    }
                }
            }
        }
        Ok(layer)
    }
}

struct Overlaid<'a, K> {
    overlay: &'a Overlay,
    below: &'a K,
}

impl<K: Keys> Keys for Overlaid<'_, K> {
    fn scan(&self, table: Table, span: Span<'_>, visit: &mut Visitor<'_>) -> Result<(), Refusal> {
        self.scan_charging_skips(table, span, &Meter::new(Cost::UNLIMITED), visit)
    }

    fn scan_charging_skips(
        &self,
        table: Table,
        span: Span<'_>,
        meter: &Meter<'_>,
        visit: &mut Visitor<'_>,
    ) -> Result<(), Refusal> {
        let Self { overlay, below } = *self;
        match (table, span) {
            (Table::Keys, Span::Key(key)) => match overlay.latest(key).map(|it| it.content) {
                Some(Some((meta, value))) => visit(Row::new(table, key, meta, &value)),
                Some(None) => Ok(()),
                None => below.scan(table, span, visit),
            },
            (Table::Keys, _) => Layered { above: &overlay.within(span, meter)?, below }
                .scan_charging_skips(table, span, meter, visit),
            _ => Layered { above: &overlay.ordered, below }
                .scan_charging_skips(table, span, meter, visit),
        }
    }

    fn value(&self, key: &[u8], meta: Meta) -> Result<Bytes, Refusal> {
        let changed = self.overlay.latest(key).and_then(|effect| effect.content);
        changed.map_or_else(|| self.below.value(key, meta), |(_, value)| Ok(value))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryState;
    use crate::testing::{Serial, put};

    #[test]
    fn rows_with_one_hash_are_told_apart_by_their_keys() {
        let (mut model, mut overlay) = (Serial::default(), Overlay::new());
        let hash = RowHash::of(Table::Keys, b"a");
        for (key, value) in [("a", "1"), ("a", "2"), ("b", "3")] {
            model.run(&put(key, value)).unwrap();
            let entry = model.log.last().unwrap();
            let changes = changes_in(&entry.payload).map(|it| Change { hash, ..it });
            overlay.push(entry.index, entry.payload.clone(), changes);
        }
        let value = |it: &Overlay| it.over(&MemoryState::default()).find_value(Table::Keys, b"a");
        assert_eq!(value(&overlay), Ok(Some("2".into())));
        overlay.prune(Index(1));
        assert_eq!(value(&overlay), Ok(Some("2".into())));
        overlay.prune(Index(2));
        assert_eq!(value(&overlay), Ok(None));
        assert!(overlay.may_change_after(hash, Index(2)));
        assert!(!overlay.may_change_after(hash, Index(3)));
    }
}
