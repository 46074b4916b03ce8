//! Compares a state's latest rows with those that a checkpoint has kept from the same entries.
//!
//! Each row names the entry and the effect that wrote it. A fork is at the end of a state's history, so its latest
//! rows are enough. A row that is missing proves nothing, and nor does one flipped bit in a value or a revision.
//! Keys must be equal, since those of neighbouring slots often differ in one bit.

use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;
use tidemark_log::Index;

use crate::{Table, ValueId};

/// The rows that are kept take about this much, which is enough for all since the last milestone.
const BYTES_MAX: usize = 8 << 20;
/// About what the maps need for each.
const ROW_OVERHEAD_BYTES: usize = 256;

/// A row, as far as all members store it alike.
#[derive(Clone, Copy, Debug)]
pub struct StoredRow<'a> {
    /// Its table.
    pub table: Table,
    /// Its key.
    pub key: &'a [u8],
    /// The effect that wrote it.
    pub id: ValueId,
    /// Its value, or the hash of a long one. An old row may have neither.
    pub value: Option<&'a [u8]>,
}

struct Kept {
    table: Table,
    key: Bytes,
    value: Option<Bytes>,
}

impl Kept {
    fn bytes(&self) -> usize {
        ROW_OVERHEAD_BYTES + self.key.len() + self.value.as_ref().map_or(0, Bytes::len)
    }

    fn resembles(&self, row: &StoredRow<'_>) -> bool {
        let values = self.value.as_deref().zip(row.value);
        self.key == row.key && values.is_none_or(|(own, other)| are_alike(own, other))
    }
}

/// Whether at most one bit differs.
fn are_alike(one: &[u8], other: &[u8]) -> bool {
    let flips = one.iter().zip(other).map(|(one, other)| (one ^ other).count_ones());
    one.len() == other.len() && flips.sum::<u32>() <= 1
}

/// The rows that a state's latest entries have written.
#[derive(Default)]
pub struct LatestRows {
    /// Only a rescue or a flipped bit gives two rows one id.
    by_id: BTreeMap<ValueId, Vec<Kept>>,
    by_key: HashMap<(u8, Bytes), ValueId>,
    bytes: usize,
    /// The latest id that has been dropped for room.
    dropped: Option<ValueId>,
}

impl LatestRows {
    /// Whether it has no row.
    pub fn is_empty(&self) -> bool {
        self.by_id.is_empty()
    }

    /// Takes one of the state's rows. They may come in any order.
    pub fn add(&mut self, StoredRow { table, key, id, value }: StoredRow<'_>) {
        if Some(id) <= self.dropped {
            return;
        }
        let key = Bytes::copy_from_slice(key);
        self.by_key.insert((table as u8, key.clone()), id);
        let row = Kept { table, key, value: value.map(Bytes::copy_from_slice) };
        self.bytes += row.bytes();
        self.by_id.entry(id).or_default().push(row);
        while self.bytes > BYTES_MAX {
            let (id, rows) = self.by_id.pop_first().expect("those bytes are of some rows");
            self.dropped = Some(id);
            for row in rows {
                self.bytes -= row.bytes();
                self.by_key.remove(&(row.table as u8, row.key));
            }
        }
    }

    /// The index of an entry of this state that a later state with this `row` cannot have applied.
    ///
    /// The first effect of our entry 10 sells slot 1 to Ada, and in theirs it sells any slot to Ben.
    pub fn contradicted_by(&self, row: &StoredRow<'_>) -> Option<Index> {
        let own = self.by_id.get(&row.id)?;
        (!own.iter().any(|it| it.resembles(row))).then_some(row.id.index)
    }

    /// The index of an entry of this state that has replaced this `row`, although a later state still has that.
    /// That state has applied another entry there, unless it can have lost rows.
    pub fn missed_by(&self, row: &StoredRow<'_>) -> Option<Index> {
        if self.by_id.last_key_value().is_none_or(|(latest, _)| *latest <= row.id) {
            return None;
        }
        let id = *self.by_key.get(&(row.table as u8, Bytes::copy_from_slice(row.key)))?;
        let is_replaced = id > row.id && !self.by_id[&id].iter().any(|it| it.resembles(row));
        is_replaced.then_some(id.index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn row<'a>(index: u64, key: &'a str, value: &'a str) -> StoredRow<'a> {
        let id = ValueId { index: Index(index), ordinal: 0 };
        StoredRow { table: Table::Keys, key: key.as_bytes(), id, value: Some(value.as_bytes()) }
    }

    #[test]
    fn only_another_write_at_the_same_place_or_a_row_that_was_replaced_is_a_fork() {
        let mut own = LatestRows::default();
        own.add(row(10, "slot/1", "ada"));
        own.add(row(12, "slot/4", "ada"));
        own.add(row(12, "rescued", "eve"));
        for (theirs, contradicted, missed) in [
            (row(10, "slot/1", "ada"), None, None),
            (row(10, "slot/1", "ben"), Some(10), None),
            (row(10, "slot/3", "ada"), Some(10), None),
            (row(9, "slot/1", "free"), None, Some(10)),
            (row(20, "slot/1", "ben"), None, None),
            (row(12, "slot/4", "ada"), None, None),
            (StoredRow { value: None, ..row(10, "slot/1", "") }, None, None),
            // We have lost a row or a write.
            (row(9, "slot/7", "ben"), None, None),
            (row(11, "slot/1", "ben"), None, None),
            // A bit has flipped in the value or the revision.
            (row(10, "slot/1", "adA"), None, None),
            (row(8, "slot/1", "ada"), None, None),
        ] {
            assert_eq!(own.contradicted_by(&theirs), contradicted.map(Index), "{theirs:?}");
            assert_eq!(own.missed_by(&theirs), missed.map(Index), "{theirs:?}");
        }
    }

    #[test]
    fn the_latest_rows_are_kept_in_bounded_memory_whatever_their_order() {
        let (mut own, mut indexes) = (LatestRows::default(), (1..=100_000).collect::<Vec<_>>());
        fastrand::Rng::with_seed(1).shuffle(&mut indexes);
        for index in indexes {
            own.add(row(index, &format!("slot/{index}"), "ada"));
        }
        assert!(own.bytes <= BYTES_MAX && own.by_key.len() == own.by_id.len());
        let is_noticed = |index| own.contradicted_by(&row(index, "other", "ben")).is_some();
        assert!((80_000..=100_000).all(is_noticed) && !is_noticed(1));
    }
}
