//! Reads everything that a write could need from the state, before the sequencer evaluates it.
//!
//! With a state of 2 TB, most reads go to the disk. Prefetches run on many threads, so those reads
//! overlap, and the one thread that orders writes finds all that it needs in memory. Both branches
//! of a transaction are read, because entries that are not yet applied may decide which one runs.

use bytes::Bytes;
use tidemark_etcd::pb::compare::CompareTarget;
use tidemark_etcd::pb::request_op::Request as Op;
use tidemark_etcd::pb::{DeleteRangeRequest, PutRequest, RangeRequest, TxnRequest};
use tidemark_log::Index;

use crate::budget::{ByteBudget, RESPONSE_BYTES_MAX, ROW_OVERHEAD_BYTES};
use crate::metered::Metered;
use crate::range;
use crate::txn::ops;
use crate::{Cost, Keys, Meta, Meter, Refusal, Request, Row, Span, View, Visitor};

/// Bounds the keys that one write may touch, and so the memory that its draft takes.
const KEY_BYTES_MAX: usize = RESPONSE_BYTES_MAX / 2;
/// Values beyond this are left out. That refuses only a request that turns out to need one.
const VALUE_BYTES_MAX: usize = RESPONSE_BYTES_MAX / 2;

/// The part of a view that one request can touch.
#[derive(Debug)]
pub struct Prefetched {
    /// The index of the view.
    pub(crate) at: Index,
    pub(crate) rows: Result<Rows, Refusal>,
}

impl Prefetched {
    /// Why the rows could not be read, if they could not.
    pub fn refusal(&self) -> Option<Refusal> {
        self.rows.as_ref().err().copied()
    }

    /// The memory that it holds.
    pub fn bytes(&self) -> usize {
        let bytes = |row: &Fetched| {
            ROW_OVERHEAD_BYTES + row.key.len() + row.value.as_ref().map_or(0, Bytes::len)
        };
        self.rows.as_ref().map_or(0, |rows| rows.0.iter().map(bytes).sum())
    }
}

/// Reads what `request` could need. Take `view` after [`Sequencer::begin`](crate::Sequencer::begin).
///
/// If a read fails, the result records that, and the sequencer refuses the request.
pub fn prefetch(view: &impl View, request: &Request) -> Prefetched {
    prefetch_within(view, request, &Meter::new(Cost::UNLIMITED))
}

/// Like [`prefetch`], but ends as soon as `meter` refuses.
pub fn prefetch_within(view: &impl View, request: &Request, meter: &Meter<'_>) -> Prefetched {
    let rows = Needs::of(request).fetch(&Metered { keys: view, meter });
    Prefetched { at: view.applied().index, rows }
}

/// Every span that `request` may read or write, in either branch.
pub(crate) fn spans(request: &Request) -> impl Iterator<Item = Span<'_>> {
    Needs::of(request).0.into_iter().map(|(span, _)| span)
}

/// The spans that a request names, and whether it may look at their values.
struct Needs<'a>(Vec<(Span<'a>, bool)>);

impl<'a> Needs<'a> {
    fn of(request: &'a Request) -> Self {
        let mut needs = Self(Vec::new());
        match request {
            Request::Range(range) | Request::Page(range) => needs.range(range),
            Request::Put(put) => needs.put(put),
            Request::DeleteRange(delete) => needs.delete(delete),
            Request::Txn(txn) => needs.txn(txn),
        }
        needs
    }

    fn add(&mut self, key: &'a [u8], range_end: &'a [u8], values: bool) {
        // A compare-and-swap names one key two or three times in a row, and it is read once. Ranges
        // are not merged: each use of one is work for the sequencer, and must be charged.
        match (Span::new(key, range_end), self.0.last_mut()) {
            (span @ Span::Key(_), Some((last, last_values))) if span == *last => {
                *last_values |= values;
            }
            (span, _) => self.0.push((span, values)),
        }
    }

    fn range(&mut self, range: &'a RangeRequest) {
        self.add(&range.key, &range.range_end, range::reads_values(range));
    }

    fn put(&mut self, put: &'a PutRequest) {
        self.add(&put.key, &[], put.prev_kv || put.ignore_value);
    }

    fn delete(&mut self, delete: &'a DeleteRangeRequest) {
        self.add(&delete.key, &delete.range_end, delete.prev_kv);
    }

    fn txn(&mut self, txn: &'a TxnRequest) {
        for compare in &txn.compare {
            self.add(&compare.key, &compare.range_end, compare.target() == CompareTarget::Value);
        }
        for op in ops(&txn.success).chain(ops(&txn.failure)) {
            match op {
                Op::RequestRange(range) => self.range(range),
                Op::RequestPut(put) => self.put(put),
                Op::RequestDeleteRange(delete) => self.delete(delete),
                Op::RequestTxn(inner) => self.txn(inner),
            }
        }
    }

    fn fetch(self, view: &impl Keys) -> Result<Rows, Refusal> {
        let mut rows = Vec::new();
        let (mut key_budget, mut value_budget) =
            (ByteBudget::new(KEY_BYTES_MAX), ByteBudget::new(VALUE_BYTES_MAX));
        for (span, values) in self.0 {
            view.scan(span, &mut |row| {
                key_budget.take(ROW_OVERHEAD_BYTES + row.key.len())?;
                let load = values && value_budget.take(row.meta.value_len).is_ok();
                let value = load.then(|| row.load(view)).transpose()?;
                rows.push(Fetched { key: Bytes::copy_from_slice(row.key), meta: row.meta, value });
                Ok(())
            })?;
        }
        // Of two copies of a row, the one with its value sorts first and stays.
        rows.sort_by(|a, b| (&a.key, a.value.is_none()).cmp(&(&b.key, b.value.is_none())));
        rows.dedup_by(|later, first| later.key == first.key);
        Ok(Rows(rows))
    }
}

#[derive(Debug)]
struct Fetched {
    key: Bytes,
    meta: Meta,
    value: Option<Bytes>,
}

/// Every row of every span that the request names, in key order.
#[derive(Debug)]
pub(crate) struct Rows(Vec<Fetched>);

impl Rows {
    fn from(&self, key: &[u8]) -> &[Fetched] {
        &self.0[self.0.partition_point(|row| row.key[..] < *key)..]
    }
}

impl Keys for Rows {
    fn scan(&self, span: Span<'_>, visit: &mut Visitor<'_>) -> Result<(), Refusal> {
        self.from(span.start())
            .iter()
            .take_while(|row| span.contains(&row.key))
            .try_for_each(|row| visit(Row { key: &row.key, meta: row.meta, value: None }))
    }

    fn value(&self, key: &[u8], _: Meta) -> Result<Bytes, Refusal> {
        let row = self.from(key).first().filter(|row| row.key == key);
        row.and_then(|row| row.value.clone()).ok_or(Refusal::RangeTooLarge)
    }
}
