//! Shows the keys as clients see them, without the rows that a [range tombstone](crate::RangeTombstone) hides.

use bytes::Bytes;
use tidemark_log::Index;
use tidemark_mutant::mutant;

use crate::rows::attachments::OfLease;
use crate::rows::key_set::KeyRanges;
use crate::{Keys, Meta, RangeTombstones, Refusal, Span, Table, Visitor};

/// The rows of `keys` that `range_tombstones` do not hide. Put any meter beneath this, so that hidden rows are charged too.
pub struct Visible<'a, K> {
    pub(crate) keys: K,
    pub(crate) range_tombstones: &'a RangeTombstones,
}

impl<'a, K: Keys> Visible<'a, &'a K> {
    /// What clients see of `keys`.
    pub fn of(keys: &'a K) -> Self {
        Self { keys, range_tombstones: keys.range_tombstones() }
    }
}

impl<K: Keys> Visible<'_, K> {
    /// Counts a span in which only the ends of leases hide rows. Their spans may have any number of other keys, so they
    /// are not scanned.
    fn count_without_ended_leases(&self, span: Span<'_>) -> Result<Option<u64>, Refusal> {
        let Some(mut count) = self.keys.count(span)? else { return Ok(None) };
        for (_, range_tombstone) in self.range_tombstones.iter() {
            let Some((lease, span)) =
                range_tombstone.lease.zip(range_tombstone.unswept().overlap(span))
            else {
                continue;
            };
            OfLease { keys: &self.keys, lease }.scan(Table::Keys, span, &mut |row| {
                count -= u64::from(
                    row.hidden_at(self.range_tombstones) == Some(Index(range_tombstone.hidden_at)),
                );
                Ok(())
            })?;
        }
        Ok(Some(count))
    }
}

impl<K: Keys> Keys for Visible<'_, K> {
    fn scan(&self, table: Table, span: Span<'_>, visit: &mut Visitor<'_>) -> Result<(), Refusal> {
        if self.range_tombstones.is_empty() || table != Table::Keys {
            return self.keys.scan(table, span, visit);
        }
        let within = (!matches!(span, Span::Key(_))).then(|| self.range_tombstones.within(span));
        let range_tombstones = within.as_ref().unwrap_or(self.range_tombstones);
        self.keys.scan(table, span, &mut |row| match row.hidden_at(range_tombstones) {
            Some(_) => Ok(()),
            None => visit(row),
        })
    }

    fn range_tombstones(&self) -> &RangeTombstones {
        RangeTombstones::NONE
    }

    /// A stored count includes a hidden row until that is swept.
    ///
    /// A voyage of 5,000 bookings is deleted. Its first page would be empty, and report 5,000 more.
    fn count(&self, span: Span<'_>) -> Result<Option<u64>, Refusal> {
        mutant!(CountHiddenRows => return self.keys.count(span));
        count_around(
            span,
            self.range_tombstones
                .iter()
                .filter(|(_, it)| it.lease.is_none())
                .map(|(_, it)| it.unswept()),
            |span| self.count_without_ended_leases(span),
            |span, visit| self.scan(Table::Keys, span, visit),
        )
    }

    fn value(&self, key: &[u8], meta: Meta) -> Result<Bytes, Refusal> {
        self.keys.value(key, meta)
    }

    fn values(&self, rows: &[(&[u8], Meta)]) -> Result<Vec<Bytes>, Refusal> {
        self.keys.values(rows)
    }
}

/// Counts the rows in `span`. It scans the parts that are `uncounted`, and asks for the counts of the others.
pub(crate) fn count_around<'a>(
    span: Span<'a>,
    uncounted: impl Iterator<Item = Span<'a>>,
    count: impl Fn(Span<'_>) -> Result<Option<u64>, Refusal>,
    scan: impl Fn(Span<'_>, &mut Visitor<'_>) -> Result<(), Refusal>,
) -> Result<Option<u64>, Refusal> {
    let scanned: KeyRanges = uncounted.filter_map(|it| it.overlap(span)).collect();
    let mut sum = 0;
    for part in scanned.gaps().filter_map(|gap| gap.overlap(span)) {
        let Some(count) = count(part)? else { return Ok(None) };
        sum += count;
    }
    for part in scanned.spans() {
        scan(part, &mut |_| {
            sum += 1;
            Ok(())
        })?;
    }
    Ok(Some(sum))
}
