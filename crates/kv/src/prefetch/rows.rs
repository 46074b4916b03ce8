//! The rows that have been read for one write.

use std::cell::OnceCell;
use std::ops::Range;

use bytes::Bytes;

use crate::evaluate::past::PastAnswers;
use crate::{Keys, Meta, RangeTombstones, Refusal, Row, Span, Table, Visitor};

/// The memory of one write's rows is used for another's if it is no larger than this.
const REUSED_BYTES_MAX: usize = 2 << 10;

/// A value or the reason why it cannot be had, if it has been read.
pub(super) type Loaded = OnceCell<Result<Bytes, Refusal>>;

/// Its ranges are parts of [`Rows::bytes`].
#[derive(Debug)]
struct Fetched {
    table: Table,
    key: Range<u32>,
    meta: Meta,
    /// The value, if a scan gives it with the row. Whoever uses such a value copies it, so a delete of
    /// 130,000 keys would take 30 MB more if all did.
    shown: Option<Range<u32>>,
    loaded: Loaded,
}

impl Fetched {
    fn name<'a>(&self, bytes: &'a [u8]) -> (Table, &'a [u8]) {
        (self.table, part(bytes, &self.key))
    }
}

fn part<'a>(bytes: &'a [u8], range: &Range<u32>) -> &'a [u8] {
    &bytes[range.start as usize..range.end as usize]
}

/// Every row of every span that the request names, in the order of their tables and keys, the
/// answers to its past ranges, and the view's range tombstones.
#[derive(Debug, Default)]
pub(crate) struct Rows {
    list: Vec<Fetched>,
    bytes: Vec<u8>,
    pub(super) past: PastAnswers,
    pub(super) range_tombstones: RangeTombstones,
}

impl Rows {
    pub fn past(&self) -> &PastAnswers {
        &self.past
    }

    /// Its memory without its rows, if that is worth keeping.
    pub(super) fn recycled(self) -> Option<Self> {
        let Self { mut list, mut bytes, .. } = self;
        let size = list.capacity() * size_of::<Fetched>() + bytes.capacity();
        list.clear();
        bytes.clear();
        (1..=REUSED_BYTES_MAX).contains(&size).then(|| Self { list, bytes, ..Self::default() })
    }

    /// Adds a row, with the value that scans are to show. Nothing may be read before the next [`Self::sort`].
    pub(super) fn push(&mut self, table: Table, row: Row<'_>, loaded: Loaded) {
        let mut keep = |bytes: &[u8]| {
            let start = self.bytes.len() as u32;
            self.bytes.extend_from_slice(bytes);
            start..self.bytes.len() as u32
        };
        let (key, shown) = (keep(row.key), row.value.map(keep));
        self.list.push(Fetched { table, key, meta: row.meta, shown, loaded });
    }

    /// Of two copies of a row, the one with its value sorts first and stays.
    pub(super) fn sort(&mut self) {
        let Self { list, bytes, .. } = self;
        list.sort_unstable_by_key(|it| {
            (it.name(bytes), it.shown.is_none(), it.loaded.get().is_none())
        });
        list.dedup_by_key(|it| it.name(bytes));
    }

    /// Drops the values that scans do not show. A failed read has waited for the peers, and is not repeated.
    pub(super) fn unload(&mut self) {
        for row in self.list.iter_mut().filter(|it| matches!(it.loaded.get(), Some(Ok(_)))) {
            row.loaded.take();
        }
    }

    /// The value of a key, which is left to `unshown` unless scans show it.
    pub(super) fn value_or(
        &self,
        key: &[u8],
        unshown: impl FnOnce(&Loaded) -> Result<Bytes, Refusal>,
    ) -> Result<Bytes, Refusal> {
        let row = self.within(Table::Keys, Span::Key(key)).next().ok_or(Refusal::Stale)?;
        match &row.shown {
            Some(value) => Ok(Bytes::copy_from_slice(part(&self.bytes, value))),
            None => unshown(&row.loaded),
        }
    }

    /// The lease of a key, if it has one.
    pub(super) fn lease_of(&self, key: &[u8]) -> Option<i64> {
        self.within(Table::Keys, Span::Key(key)).map(|row| row.meta.lease).find(|&id| id != 0)
    }

    fn within(&self, table: Table, span: Span<'_>) -> impl Iterator<Item = &Fetched> {
        let first = self.list.partition_point(|it| it.name(&self.bytes) < (table, span.start()));
        let is_within =
            move |it: &&Fetched| it.table == table && span.contains(part(&self.bytes, &it.key));
        self.list[first..].iter().take_while(is_within)
    }
}

impl Keys for Rows {
    fn scan(&self, table: Table, span: Span<'_>, visit: &mut Visitor<'_>) -> Result<(), Refusal> {
        self.within(table, span).try_for_each(|row| {
            let value = row.shown.as_ref().map(|it| part(&self.bytes, it));
            visit(Row { key: part(&self.bytes, &row.key), meta: row.meta, value })
        })
    }

    fn range_tombstones(&self) -> &RangeTombstones {
        &self.range_tombstones
    }

    /// A value that was left out is used only if other writes have changed the request's course.
    fn value(&self, key: &[u8], _: Meta) -> Result<Bytes, Refusal> {
        self.value_or(key, |loaded| loaded.get().ok_or(Refusal::Contended)?.clone())
    }
}
