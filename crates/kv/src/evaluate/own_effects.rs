//! The effects that a request has made so far, which its later operations must see.

use std::collections::BTreeMap;

use bumpalo::Bump;
use bumpalo::collections::Vec as ArenaVec;
use bytes::Bytes;

use crate::state::layer::{Changes, Shown};
use crate::{Effect, Meta, Meter, Refusal, Span, Table};

/// A lookup goes through this many effects one by one. So no plain write needs an index.
const UNINDEXED_MAX: usize = if cfg!(test) { 2 } else { 24 };

pub(crate) struct OwnEffects<'a> {
    /// It may only grow.
    pub list: ArenaVec<'a, Effect<&'a [u8]>>,
    /// The place of the last effect on each of the clients' keys, among the first `indexed`.
    places: BTreeMap<&'a [u8], usize>,
    indexed: usize,
}

impl<'a> OwnEffects<'a> {
    pub fn new(arena: &'a Bump) -> Self {
        Self { list: ArenaVec::new_in(arena), places: BTreeMap::new(), indexed: 0 }
    }

    /// Gets ready for a read of `span`.
    pub fn index_for(&mut self, span: Span<'_>) {
        if !matches!(span, Span::Key(_)) || self.list.len() - self.indexed > UNINDEXED_MAX {
            let new = self.list.iter().enumerate().skip(self.indexed);
            let new = new.filter(|(_, effect)| effect.table == Table::Keys);
            self.places.extend(new.map(|(place, effect)| (effect.key, place)));
            self.indexed = self.list.len();
        }
    }
}

impl Changes for OwnEffects<'_> {
    fn latest(&self, table: Table, key: &[u8]) -> Option<Shown<'_>> {
        assert_eq!(table, Table::Keys, "an operation reads back only keys");
        let unindexed =
            self.list[self.indexed..].iter().rfind(|it| (it.table, it.key) == (table, key));
        let effect = unindexed.or_else(|| self.places.get(key).map(|&place| &self.list[place]));
        effect.map(|it| Shown(it.content))
    }

    fn value(&self, key: &[u8]) -> Option<Result<Bytes, Refusal>> {
        self.latest(Table::Keys, key)?.0.map(|(_, value)| Ok(Bytes::copy_from_slice(value)))
    }

    fn surely_spares(&self, _: &[(&[u8], Meta)]) -> bool {
        self.list.is_empty()
    }

    fn within(
        &self,
        table: Table,
        span: Span<'_>,
        meter: &Meter<'_>,
    ) -> Result<impl Iterator<Item = (&[u8], Shown<'_>)>, Refusal> {
        assert_eq!(self.indexed, self.list.len(), "the keys are indexed");
        // A count follows attachments to hidden rows. A request adds none of those, so its own changes need not show.
        assert!(matches!(table, Table::Keys | Table::Attachments), "an operation reads no others");
        let places =
            self.places.range::<[u8], _>(span.bounds()).take_while(|_| table == Table::Keys);
        let changes: Vec<_> =
            places.map(|(&key, &place)| (key, Shown(self.list[place].content))).collect();
        meter.charge(changes.len(), 0)?;
        Ok(changes.into_iter())
    }
}
