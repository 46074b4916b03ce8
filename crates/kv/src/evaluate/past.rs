//! Reads the keys as they were at a past revision.
//!
//! An effect that replaces or deletes a key also leaves an *undo record*, which holds the old row. A new
//! key leaves none, and present rows are read as if there were no history. At revision R a key had:
//!
//! 1. its present row, if that was put at R or earlier;
//! 2. otherwise the row in its first undo record after R, if that was put at R or earlier;
//! 3. otherwise no row.
//!
//! Each state has a *floor*. It keeps the undo records of all entries after its floor, and their values.
//! So it answers exactly from the floor on, and may raise the floor at any time.

use std::cmp::Ordering;

use bytes::Bytes;
use prost::Message;
use tidemark_etcd::pb::RangeResponse;
use tidemark_log::Index;
use tidemark_mutant::mutant;

use crate::commands::sweep::Ended;
use crate::ops::op::Range;
use crate::ops::range;
use crate::ops::range::Count;
use crate::rows::attachments::OfLease;
use crate::rows::budget::{ByteBudget, ROW_OVERHEAD_BYTES};
use crate::rows::metered::Metered;
use crate::rows::visible::{Visible, count_around};
use crate::{
    Cost, History, Keys, Meta, Meter, Previous, RangeTombstone, RangeTombstones, Refusal, Row,
    Span, Table, Undo, View, Visitor, is_long, revision, scan_while,
};

/// A scan takes the present rows in *windows*, each of which ends after so many undo records.
///
/// A million keys are deleted and swept. One scan of the present would step over all their tombstones before it showed the
/// first key, and would do so again for each page, and for each piece of a watcher's events.
const WINDOW_LEN_MIN: usize = if cfg!(test) { 2 } else { 8 };
const WINDOW_LEN_MAX: usize = if cfg!(test) { 3 } else { 128 };

/// Answers the ranges that name an earlier revision than the one at which their request is evaluated.
pub(crate) trait PastRanges {
    fn past_range(
        &self,
        request: &Range<&[u8]>,
        count: Count,
        budget: &mut ByteBudget,
        meter: &Meter<'_>,
    ) -> Result<RangeResponse, Refusal>;

    /// The history of a state that has applied just the entries up to `at`.
    fn history_through(&self, _at: Index) -> Option<&dyn History> {
        None
    }
}

impl<V: View> PastRanges for V {
    fn history_through(&self, at: Index) -> Option<&dyn History> {
        self.history().filter(|_| self.applied().index == at)
    }

    fn past_range(
        &self,
        request: &Range<&[u8]>,
        count: Count,
        budget: &mut ByteBudget,
        meter: &Meter<'_>,
    ) -> Result<RangeResponse, Refusal> {
        let at = Index(request.options.revision.cast_unsigned());
        match at.cmp(&self.applied().index) {
            Ordering::Less => {
                let keys = Past::new(self, at)?;
                range::answer(&Visible::of(&Metered { keys, meter }), request, count, budget)
            }
            Ordering::Equal => {
                range::answer(&Visible::of(&Metered { keys: self, meter }), request, count, budget)
            }
            // Only a prefetch asks this. The next attempt is a draft, which waits for the store.
            Ordering::Greater => Err(Refusal::Contended),
        }
    }
}

/// The answers to the past ranges of a write. No entry can change those, so its prefetch finds them.
#[derive(Debug, Default)]
pub(crate) struct PastAnswers(pub Vec<(Range<Bytes>, Result<RangeResponse, Refusal>)>);

fn bytes_of(response: &RangeResponse) -> usize {
    response.kvs.len() * ROW_OVERHEAD_BYTES + response.encoded_len()
}

impl PastRanges for PastAnswers {
    fn past_range(
        &self,
        request: &Range<&[u8]>,
        _: Count,
        budget: &mut ByteBudget,
        meter: &Meter<'_>,
    ) -> Result<RangeResponse, Refusal> {
        let (_, answer) = self
            .0
            .iter()
            .find(|(it, _)| it.map(Bytes::as_ref) == *request)
            .ok_or(Refusal::Stale)?;
        let response = answer.as_ref().map_err(|refusal| *refusal)?;
        meter.charge(response.kvs.len(), 0)?;
        budget.take(bytes_of(response))?;
        Ok(response.clone())
    }
}

/// The keys of `present` as they were at the entry `at`.
pub struct Past<'a, V> {
    present: &'a V,
    history: &'a dyn History,
    at: Index,
    /// Those of the present range tombstones that had begun by then.
    range_tombstones: RangeTombstones,
    /// A scan shows only the keys of this lease, if there is one.
    lease: Option<i64>,
}

impl<'a, V: View> Past<'a, V> {
    /// Nothing is read below the floor.
    ///
    /// Entry 8 freed a slot that entry 3 had sold, and that undo record is gone. A read at revision 5 would
    /// show the slot as free.
    pub fn new(present: &'a V, at: Index) -> Result<Self, Refusal> {
        let history = present.history().ok_or(Refusal::BelowFloor)?;
        let range_tombstones = present.range_tombstones().only(|range_tombstone| {
            mutant!(HideRowsInThePast => return true);
            range_tombstone.hidden_at <= at.0
        });
        mutant!(ReadBelowFloor => return Ok(Self { present, history, at, range_tombstones, lease: None }));
        if at < history.floor() {
            return Err(Refusal::BelowFloor);
        }
        Ok(Self { present, history, at, range_tombstones, lease: None })
    }

    /// Shows `visit` each row in `span` that `range_tombstone` has deleted, for as long as it returns true. This must be the past
    /// just before that range tombstone.
    pub fn scan_deleted_by(
        self,
        range_tombstone: &RangeTombstone,
        span: Span<'_>,
        visit: impl FnMut(Row<'_>) -> Result<bool, Refusal>,
    ) -> Result<(), Refusal> {
        let Some(span) = span.overlap(range_tombstone.span()) else { return Ok(()) };
        let keys = Self { lease: range_tombstone.lease, ..self };
        scan_while(&Visible::of(&keys), (Table::Keys, span), visit).map(drop)
    }

    /// Shows the rows in `window`, given the undo records of its keys.
    fn scan_window(
        &self,
        window: Span<'_>,
        undone: &[Undo],
        meter: &Meter<'_>,
        visit: &mut Visitor<'_>,
    ) -> Result<(), Refusal> {
        let mut undone = undone.iter().peekable();
        let mut show_undone_before = |end: Option<&[u8]>, visit: &mut Visitor<'_>| {
            while let Some(undo) = undone.next_if(|it| end.is_none_or(|end| *it.key < *end)) {
                meter.charge(1, 0)?;
                if undo.replaced_at > self.at {
                    self.show(undo, visit)?;
                }
            }
            Ok(())
        };
        let mut show_present = |row: Row<'_>| {
            show_undone_before(Some(row.key), visit)?;
            if row.meta.mod_revision <= revision(self.at) { visit(row) } else { meter.charge(1, 0) }
        };
        let keys = self.present;
        match self.lease {
            Some(lease) => OfLease { keys, lease }.scan(Table::Keys, window, &mut show_present)?,
            None => keys.scan_charging_skips(Table::Keys, window, meter, &mut show_present)?,
        }
        show_undone_before(None, visit)
    }

    /// Shows the row in a key's first undo record after `at`, if the key had it by then.
    ///
    /// A slot is sold at 10 and freed at 12. At revision 5 its first undo record is that of entry 12, but
    /// the slot was not sold yet.
    fn show(&self, undo: &Undo, visit: &mut Visitor<'_>) -> Result<(), Refusal> {
        match &undo.previous {
            Previous::Whole { meta, .. } if self.lease.is_some_and(|it| it != meta.lease) => Ok(()),
            // A row that a range tombstone has hidden is always described.
            Previous::Abridged(..) if self.lease.is_some() => Ok(()),
            Previous::Whole { meta, short_value, .. } => {
                let value = (!is_long(meta.value_len)).then_some(&short_value[..]);
                let row = Row { key: &undo.key, meta: *meta, value };
                mutant!(ShowRowBeforeItsPut => return visit(row));
                if meta.mod_revision <= revision(self.at) { visit(row) } else { Ok(()) }
            }
            // No member knows the rest of that row.
            Previous::Abridged(id, _) if id.index <= self.at => Err(Refusal::PastRevision),
            Previous::Abridged(..) => Ok(()),
        }
    }
}

impl<V: View> Keys for Past<'_, V> {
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
        // They are wanted only to find hidden rows, and the past shows none that the present lacks.
        if table == Table::Attachments {
            return self.present.scan_charging_skips(table, span, meter, visit);
        }
        assert_eq!(table, Table::Keys, "only the clients' keys have a history");
        let mut cursor = self.history.undo_records(span);
        let mut next = cursor.seek(span.start(), self.at)?;
        let (mut start, mut window_len) = (None::<Bytes>, WINDOW_LEN_MIN);
        loop {
            let mut undone = Vec::new();
            while let Some(undo) = next.take_if(|_| undone.len() < window_len) {
                next = if undo.replaced_at <= self.at {
                    cursor.seek(&undo.key, self.at)?
                } else {
                    cursor.seek(&[&undo.key[..], &[0]].concat(), self.at)?
                };
                undone.push(undo);
            }
            let from = start.as_deref().unwrap_or_default();
            let window = next.as_ref().map_or(Span::From(from), |it| Span::Between(from, &it.key));
            if let Some(window) = window.overlap(span) {
                self.scan_window(window, &undone, meter, visit)?;
            }
            let Some(undo) = &next else { return Ok(()) };
            start = Some(undo.key.clone());
            window_len = (2 * window_len).min(WINDOW_LEN_MAX);
        }
    }

    /// A stored count includes the rows that were hidden then, even if they have been swept since.
    ///
    /// A voyage is deleted at 10 and swept at 12. A page at revision 11 would be empty, and count all its bookings.
    fn count_charging(&self, span: Span<'_>, meter: &Meter<'_>) -> Result<Option<u64>, Refusal> {
        mutant!(CountRowsHiddenThen => return self.history.count_at(span, self.at, meter));
        let ended = Ended::of(self.present)?.range_tombstones;
        let ended = ended.iter().filter(|it| (it.hidden_at..it.ended_at).contains(&self.at.0));
        count_around(
            span,
            ended
                .chain(self.range_tombstones.iter().map(|(_, range_tombstone)| range_tombstone))
                .map(RangeTombstone::span),
            |span| self.history.count_at(span, self.at, meter),
            |span, visit| Metered { keys: self, meter }.scan(Table::Keys, span, visit),
        )
    }

    fn range_tombstones(&self) -> &RangeTombstones {
        &self.range_tombstones
    }

    fn value(&self, key: &[u8], meta: Meta) -> Result<Bytes, Refusal> {
        Ok(self.values(&[(key, meta)])?.remove(0))
    }

    fn values(&self, rows: &[(&[u8], Meta)]) -> Result<Vec<Bytes>, Refusal> {
        let long = rows.iter().copied().filter(|(_, meta)| is_long(meta.value_len));
        let mut long = self.history.long_values(&long.collect::<Vec<_>>())?.into_iter();
        let value = |&(key, meta): &(&[u8], Meta)| {
            let value = if is_long(meta.value_len) {
                long.next()
            } else {
                self.find_value(Table::Keys, key)?
            };
            value.ok_or(Refusal::StateUnreadable)
        };
        rows.iter().map(value).collect()
    }
}
