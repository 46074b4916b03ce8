//! Shows a set of keys as it will be once some changes have been applied to it.
//!
//! The leader stacks two layers of changes on the rows that it has read: the entries that are not
//! yet applied, and a transaction's own earlier writes. The layers are merged row by row before the
//! evaluation sees them, so the code for limits, counts and sorting deals with one set of keys.

use std::collections::HashMap;

use bytes::Bytes;
use tidemark_log::Index;

use crate::{Cost, Keys, Meta, Meter, Refusal, Row, Span, Visitor};

/// Checking whether this many keys are in a span costs about as much as visiting one row.
const CHECKS_PER_ROW: usize = 32;

/// The latest change to one key.
#[derive(Clone, Debug)]
pub(crate) struct Latest {
    /// The entry that made it.
    pub index: Index,
    /// What the key holds since, or `None` if it was deleted.
    pub content: Option<(Meta, Bytes)>,
}

/// The latest change to each of some keys.
///
/// This is a hash map because every write looks up single keys several times, and few name a range.
/// A range costs a pass over the whole layer, which is small: it holds only changes that are not yet
/// applied. That also limits what an attacker gains from colliding keys, so the hash is a fast one.
pub(crate) type Layer = HashMap<Bytes, Latest, foldhash::fast::RandomState>;

/// The keys of `below`, with the changes of `above` applied.
pub(crate) struct Layered<'a, K> {
    pub above: &'a Layer,
    pub below: &'a K,
}

impl<K: Keys> Keys for Layered<'_, K> {
    fn scan(&self, span: Span<'_>, visit: &mut Visitor<'_>) -> Result<(), Refusal> {
        self.scan_charging_skips(span, &Meter::new(Cost::UNLIMITED), visit)
    }

    fn scan_charging_skips(
        &self,
        span: Span<'_>,
        meter: &Meter<'_>,
        visit: &mut Visitor<'_>,
    ) -> Result<(), Refusal> {
        if let Span::Key(key) = span {
            return match self.above.get(key) {
                Some(latest) => show(key, latest, visit),
                None => self.below.scan(span, visit),
            };
        }
        meter.charge(self.above.len() / CHECKS_PER_ROW, 0)?;
        let mut above: Vec<_> = self.above.iter().filter(|(key, _)| span.contains(key)).collect();
        meter.charge(above.len(), 0)?;
        above.sort_unstable_by_key(|&(key, _)| key);
        let mut above = above.into_iter().peekable();
        self.below.scan_charging_skips(span, meter, &mut |row| {
            while let Some((key, latest)) = above.next_if(|(key, _)| key[..] <= *row.key) {
                show(key, latest, visit)?;
                if key == row.key {
                    return Ok(());
                }
            }
            visit(row)
        })?;
        above.try_for_each(|(key, latest)| show(key, latest, visit))
    }

    fn value(&self, key: &[u8], meta: Meta) -> Result<Bytes, Refusal> {
        match self.above.get(key).and_then(|latest| latest.content.as_ref()) {
            Some((_, value)) => Ok(value.clone()),
            None => self.below.value(key, meta),
        }
    }

    fn values(&self, rows: &[(&[u8], Meta)]) -> Result<Vec<Bytes>, Refusal> {
        if self.above.is_empty() {
            return self.below.values(rows);
        }
        rows.iter().map(|&(key, meta)| self.value(key, meta)).collect()
    }
}

fn show(key: &[u8], latest: &Latest, visit: &mut Visitor<'_>) -> Result<(), Refusal> {
    latest.content.as_ref().map_or(Ok(()), |&(meta, _)| visit(Row { key, meta, value: None }))
}
