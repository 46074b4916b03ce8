//! The [sequencer's](crate::Sequencer) overlay: the entries that it has made, and that a view may lack.

use std::collections::VecDeque;

use bytes::Bytes;
use tidemark_log::Index;

use crate::state::changed_rows::{Change, ChangedRows};
use crate::state::layer::{Latest, Layer, Layered};
use crate::{Cost, Effect, Keys, Meta, Meter, RangeTombstones, Refusal, Row, Span, Table, Visitor};

/// Checking whether this many keys are in a span costs about as much as visiting one row.
const CHECKS_PER_ROW: usize = 32;
/// What a row takes in addition if it is kept in order.
const ORDERED_ROW_BYTES: usize = 2 * size_of::<(Bytes, Latest)>();

#[derive(Debug)]
pub(crate) struct Overlay {
    rows: ChangedRows,
    /// The tables other than [`Table::Keys`] are often read by range, so their rows are also kept in order.
    ordered: Layer,
    ordered_rows: VecDeque<(Index, Table, Bytes)>,
}

impl Overlay {
    pub fn new() -> Self {
        Self { rows: ChangedRows::new(), ordered: Layer::default(), ordered_rows: VecDeque::new() }
    }

    /// The memory that it holds.
    pub fn bytes(&self) -> usize {
        self.rows.bytes() + self.ordered_rows.len() * ORDERED_ROW_BYTES
    }

    pub fn rows(&self) -> &ChangedRows {
        &self.rows
    }

    /// Adds the next entry, with its changes.
    pub fn push(&mut self, index: Index, payload: Bytes, changes: &[Change]) {
        self.rows.add().push(index, payload, changes);
        for change in changes.iter().filter(|change| change.table != Table::Keys) {
            let entry = self.rows.newest().expect("it was just added");
            let (key, latest) = entry.found_at(change.place).shared();
            self.ordered.replace(change.table, &key, latest);
            self.ordered_rows.push_back((index, change.table, key));
        }
    }

    /// Forgets the entries up to `through`.
    pub fn prune(&mut self, through: Index) {
        self.rows.prune(through, 0);
        while let Some((index, table, key)) = self.ordered_rows.pop_front_if(|it| it.0 <= through) {
            self.ordered.remove_if(table, key, |latest| latest.index == index);
        }
    }

    /// The keys of `below`, with these entries applied.
    pub fn over<'a, K: Keys>(&'a self, below: &'a K) -> impl Keys {
        Overlaid { overlay: self, below }
    }

    /// The latest change to each row of [`Table::Keys`] in a range. That takes a pass over all rows,
    /// which are few, and few writes name a range.
    fn within(&self, span: Span<'_>, meter: &Meter<'_>) -> Result<Layer, Refusal> {
        meter.charge(self.rows.changes() / CHECKS_PER_ROW, 0)?;
        let mut layer = Layer::default();
        for found in self.rows.newest_first() {
            let Effect { table, key, .. } = found.effect;
            if table == Table::Keys && span.contains(key) && layer.get(table, key).is_none() {
                let (key, latest) = found.shared();
                layer.insert(table, key, latest);
                if layer.len() > Cost::SEQUENCER_MAX.rows {
                    return Err(Refusal::TooCostly);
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
            (_, Span::Key(key)) => {
                match overlay.rows.latest(table, key).map(|it| it.effect.content) {
                    Some(Some((meta, value))) => visit(Row::new(table, key, meta, value)),
                    Some(None) => Ok(()),
                    None => below.scan(table, span, visit),
                }
            }
            (Table::Keys, _) => Layered { above: &overlay.within(span, meter)?, below }
                .scan_charging_skips(table, span, meter, visit),
            _ => Layered { above: &overlay.ordered, below }
                .scan_charging_skips(table, span, meter, visit),
        }
    }

    fn range_tombstones(&self) -> &RangeTombstones {
        self.below.range_tombstones()
    }

    fn value(&self, key: &[u8], meta: Meta) -> Result<Bytes, Refusal> {
        let changed =
            self.overlay.rows.latest(Table::Keys, key).and_then(|it| it.shared().1.value());
        changed.unwrap_or_else(|| self.below.value(key, meta))
    }
}
