//! Shows a set of keys as it will be once some changes have been applied to it.
//!
//! The leader stacks two layers of changes on the rows that it has read: the entries that are not
//! yet applied, and a transaction's own earlier writes. The layers are merged row by row before the
//! evaluation sees them, so the code for limits, counts and sorting deals with one set of keys.

use std::collections::hash_map::Entry as MapEntry;
use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;
use tidemark_log::Index;

use crate::entry::hash_of;
use crate::{Cost, Keys, Meta, Meter, RangeTombstones, Refusal, Row, Span, Table, Visitor};

/// Checking whether this many keys are in a span costs about as much as visiting one row.
const CHECKS_PER_ROW: usize = 32;

/// The latest change to one key.
#[derive(Clone, Debug)]
pub(crate) struct Latest {
    /// The entry that made it.
    pub index: Index,
    /// What the key holds since, or `None` if it was deleted.
    pub content: Option<(Meta, Bytes)>,
    /// The hash that its entry has of a long value.
    pub value_hash: Option<u64>,
}

impl Latest {
    pub fn shown(&self) -> Shown<'_> {
        Shown(self.content.as_ref().map(|(meta, value)| (*meta, &value[..])))
    }

    /// The value, unless the row was deleted. It is refused if the memory has corrupted it.
    pub fn value(&self) -> Option<Result<Bytes, Refusal>> {
        let (_, value) = self.content.as_ref()?;
        let is_intact = self.value_hash.is_none_or(|hash| hash == hash_of(value));
        Some(if is_intact { Ok(value.clone()) } else { Err(Refusal::StateUnreadable) })
    }
}

/// What a changed row holds, unless it was deleted.
#[derive(Clone, Copy)]
pub(crate) struct Shown<'a>(pub Option<(Meta, &'a [u8])>);

/// The latest change to each of some rows, as a read needs them.
pub(crate) trait Changes {
    fn latest(&self, table: Table, key: &[u8]) -> Option<Shown<'_>>;

    /// The value that the latest change has given to one of the clients' keys.
    fn value(&self, key: &[u8]) -> Option<Result<Bytes, Refusal>>;

    /// Whether it is quick to see that none of these keys has changed.
    fn surely_spares(&self, rows: &[(&[u8], Meta)]) -> bool;

    /// The changes within `span`, in the order of their keys.
    fn within(
        &self,
        table: Table,
        span: Span<'_>,
        meter: &Meter<'_>,
    ) -> Result<impl Iterator<Item = (&[u8], Shown<'_>)>, Refusal>;
}

/// The latest change to each of some rows.
#[derive(Debug, Default)]
pub(crate) struct Layer {
    /// This is a hash map because every write looks up single keys several times, and few name a range.
    /// A range costs a pass over the whole map, which is small: it holds only changes that are not yet
    /// applied. That also limits what an attacker gains from colliding keys, so the hash is a fast one.
    keys: HashMap<Bytes, Latest, foldhash::fast::RandomState>,
    /// The other tables are often read by range, and so are kept in order.
    others: BTreeMap<Table, BTreeMap<Bytes, Latest>>,
}

impl Layer {
    pub fn len(&self) -> usize {
        self.keys.len() + self.others.values().map(BTreeMap::len).sum::<usize>()
    }

    pub fn clear(&mut self) {
        self.keys.clear();
        self.others.clear();
    }

    pub fn get(&self, table: Table, key: &[u8]) -> Option<(&Bytes, &Latest)> {
        match table {
            Table::Keys => self.keys.get_key_value(key),
            _ => self.others.get(&table)?.get_key_value(key),
        }
    }

    pub fn changes(&self) -> impl Iterator<Item = &Latest> {
        self.keys.values().chain(self.others.values().flat_map(BTreeMap::values))
    }

    /// Adds an effect of the entry at `index`.
    #[cfg(test)]
    pub fn add(&mut self, index: Index, crate::Effect { table, key, content, .. }: crate::Effect) {
        self.insert(table, key, Latest { index, content, value_hash: None });
    }

    /// If the row is here already, its old copy of the key stays.
    pub fn insert(&mut self, table: Table, key: Bytes, latest: Latest) {
        match table {
            Table::Keys => self.keys.insert(key, latest),
            _ => self.others.entry(table).or_default().insert(key, latest),
        };
    }

    /// Like [`Self::insert`], but drops the old copy of the key, which would keep an old entry's whole
    /// payload alive. A row that is new here takes one lookup.
    pub fn replace(&mut self, table: Table, key: &Bytes, latest: Latest) {
        if table == Table::Keys {
            match self.keys.entry(key.clone()) {
                MapEntry::Vacant(slot) => {
                    slot.insert(latest);
                    return;
                }
                MapEntry::Occupied(slot) => drop(slot.remove()),
            }
        } else {
            self.remove(table, key);
        }
        self.insert(table, key.clone(), latest);
    }

    /// Forgets the change to a row, if there is one and it `is_done`.
    pub fn remove_if(&mut self, table: Table, key: Bytes, is_done: impl FnOnce(&Latest) -> bool) {
        if table == Table::Keys {
            if let MapEntry::Occupied(slot) = self.keys.entry(key)
                && is_done(slot.get())
            {
                slot.remove();
            }
        } else if self.get(table, &key).is_some_and(|(_, latest)| is_done(latest)) {
            self.remove(table, &key);
        }
    }

    pub fn remove(&mut self, table: Table, key: &[u8]) {
        match table {
            Table::Keys => self.keys.remove(key),
            _ => self.others.get_mut(&table).and_then(|rows| rows.remove(key)),
        };
    }
}

impl Changes for Layer {
    fn surely_spares(&self, _: &[(&[u8], Meta)]) -> bool {
        self.keys.is_empty()
    }

    fn latest(&self, table: Table, key: &[u8]) -> Option<Shown<'_>> {
        self.get(table, key).map(|(_, latest)| latest.shown())
    }

    fn value(&self, key: &[u8]) -> Option<Result<Bytes, Refusal>> {
        self.keys.get(key)?.value()
    }

    fn within(
        &self,
        table: Table,
        span: Span<'_>,
        meter: &Meter<'_>,
    ) -> Result<impl Iterator<Item = (&[u8], Shown<'_>)>, Refusal> {
        let mut changes = Vec::new();
        if table == Table::Keys {
            meter.charge(self.keys.len() / CHECKS_PER_ROW, 0)?;
            changes.extend(self.keys.iter().filter(|(key, _)| span.contains(key)));
        } else if let Some(rows) = self.others.get(&table) {
            changes.extend(rows.range::<[u8], _>(span.bounds()));
        }
        meter.charge(changes.len(), 0)?;
        changes.sort_unstable_by_key(|&(key, _)| key);
        Ok(changes.into_iter().map(|(key, latest)| (&key[..], latest.shown())))
    }
}

/// The keys of `below`, with the changes of `above` applied.
pub(crate) struct Layered<'a, K, C = Layer> {
    pub above: &'a C,
    pub below: &'a K,
}

impl<K: Keys, C: Changes> Keys for Layered<'_, K, C> {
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
        if let Span::Key(key) = span {
            return match self.above.latest(table, key) {
                Some(latest) => show(table, key, latest, visit),
                None => self.below.scan(table, span, visit),
            };
        }
        let mut above = self.above.within(table, span, meter)?.peekable();
        self.below.scan_charging_skips(table, span, meter, &mut |row| {
            while let Some((key, latest)) = above.next_if(|(key, _)| key[..] <= *row.key) {
                show(table, key, latest, visit)?;
                if key == row.key {
                    return Ok(());
                }
            }
            visit(row)
        })?;
        above.try_for_each(|(key, latest)| show(table, key, latest, visit))
    }

    /// Each changed key is looked up below, since `below` may have some of the changes already.
    fn count_charging(&self, span: Span<'_>, meter: &Meter<'_>) -> Result<Option<u64>, Refusal> {
        let Some(mut count) = self.below.count_charging(span, meter)? else { return Ok(None) };
        for (key, latest) in self.above.within(Table::Keys, span, meter)? {
            meter.charge(1, 0)?;
            count += u64::from(latest.0.is_some());
            self.below.scan(Table::Keys, Span::Key(key), &mut |_| {
                count -= 1;
                Ok(())
            })?;
        }
        Ok(Some(count))
    }

    fn range_tombstones(&self) -> &RangeTombstones {
        self.below.range_tombstones()
    }

    fn value(&self, key: &[u8], meta: Meta) -> Result<Bytes, Refusal> {
        self.above.value(key).unwrap_or_else(|| self.below.value(key, meta))
    }

    fn values(&self, rows: &[(&[u8], Meta)]) -> Result<Vec<Bytes>, Refusal> {
        if self.above.surely_spares(rows) {
            return self.below.values(rows);
        }
        let changed: Vec<_> = rows.iter().map(|(key, _)| self.above.value(key)).collect();
        let unchanged = rows.iter().zip(&changed).filter(|(_, value)| value.is_none());
        let unchanged: Vec<_> = unchanged.map(|(row, _)| *row).collect();
        let mut read = self.below.values(&unchanged)?.into_iter();
        changed.into_iter().filter_map(|value| value.or_else(|| read.next().map(Ok))).collect()
    }
}

fn show(table: Table, key: &[u8], row: Shown<'_>, visit: &mut Visitor<'_>) -> Result<(), Refusal> {
    row.0.map_or(Ok(()), |(meta, value)| visit(Row::new(table, key, meta, value)))
}
