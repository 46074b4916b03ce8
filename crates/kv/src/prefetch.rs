//! Reads everything that a write could need from the state, before the sequencer evaluates it.
//!
//! With a state of 2 TB, most reads go to the disk. Prefetches run on many threads, so those reads
//! overlap, and the one thread that orders writes finds all that it needs in memory. Both branches
//! of a transaction are read, because entries that are not yet applied may decide which one runs.
//! If that is too much, or meets a damaged value, only the values that the request uses are read.

use std::cell::{OnceCell, RefCell};

use bytes::Bytes;
use tidemark_etcd::pb::compare::CompareTarget;
use tidemark_etcd::pb::request_op::Request as Op;
use tidemark_etcd::pb::{DeleteRangeRequest, PutRequest, RangeRequest, TxnRequest};
use tidemark_log::Index;

use crate::budget::{ByteBudget, RESPONSE_BYTES_MAX, ROW_OVERHEAD_BYTES};
use crate::evaluate::evaluate;
use crate::metered::Metered;
use crate::range;
use crate::txn::ops;
use crate::{Cost, Keys, Meta, Meter, Refusal, Request, Row, Span, View, Visitor};

/// Bounds the keys that one write may touch, and so the memory that its draft takes.
const KEY_BYTES_MAX: usize = RESPONSE_BYTES_MAX / 2;
/// Bounds the values that one write may use.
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
            let value = row.value.get().and_then(|value| value.as_ref().ok());
            ROW_OVERHEAD_BYTES + row.key.len() + value.map_or(0, Bytes::len)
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
    let rows = rows.and_then(|(rows, values)| match values {
        Values::All => Ok(rows),
        Values::Some => with_used_values(rows, view, request, &meter.fresh()),
    });
    Prefetched { at: view.applied().index, rows }
}

/// Whether a prefetch has read every value that its request may look at.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Values {
    All,
    Some,
}

/// Gives `rows` the values that `request` uses when it is evaluated against `view`, and no others.
///
/// A swap overwrites a key whose value is lost, and would read it only if its compare failed. It must
/// not be refused for that value. Nor must a write that reads the last of 20 MiB of values.
fn with_used_values(
    mut rows: Rows,
    view: &impl View,
    request: &Request,
    meter: &Meter<'_>,
) -> Result<Rows, Refusal> {
    // A failed read has waited for the peers, and is not repeated.
    for row in rows.0.iter_mut().filter(|row| matches!(row.value.get(), Some(Ok(_)))) {
        row.value.take();
    }
    let loading = Loading { rows: &rows, view, budget: ByteBudget::new(VALUE_BYTES_MAX).into() };
    unless_stopped(evaluate(&loading, view.applied().index, request, meter)).map(|_| rows)
}

/// Separates a meter's refusal, which ends the prefetch, from one that is left to the sequencer.
fn unless_stopped<T>(outcome: Result<T, Refusal>) -> Result<Result<T, Refusal>, Refusal> {
    match outcome {
        Err(stop @ (Refusal::TooCostly | Refusal::Cancelled)) => Err(stop),
        outcome => Ok(outcome),
    }
}

/// Rows that get each value from the view when it is first used.
struct Loading<'a, V> {
    rows: &'a Rows,
    view: &'a V,
    budget: RefCell<ByteBudget>,
}

impl<V: Keys> Keys for Loading<'_, V> {
    fn scan(&self, span: Span<'_>, visit: &mut Visitor<'_>) -> Result<(), Refusal> {
        self.rows.scan(span, visit)
    }

    fn value(&self, key: &[u8], meta: Meta) -> Result<Bytes, Refusal> {
        let load = || {
            self.budget.borrow_mut().take(meta.value_len)?;
            self.view.value(key, meta)
        };
        self.rows.find(key)?.value.get_or_init(load).clone()
    }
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

    fn fetch(self, view: &impl Keys) -> Result<(Rows, Values), Refusal> {
        let (mut rows, mut values) = (Vec::new(), Values::All);
        let (mut key_budget, mut value_budget) =
            (ByteBudget::new(KEY_BYTES_MAX), ByteBudget::new(VALUE_BYTES_MAX));
        for (span, wants_values) in self.0 {
            view.scan(span, &mut |row| {
                key_budget.take(ROW_OVERHEAD_BYTES + row.key.len())?;
                let mut value = OnceCell::new();
                if wants_values && values == Values::All {
                    if value_budget.take(row.meta.value_len).is_ok() {
                        value = unless_stopped(row.load(view))?.into();
                    }
                    if !matches!(value.get(), Some(Ok(_))) {
                        values = Values::Some;
                    }
                }
                rows.push(Fetched { key: Bytes::copy_from_slice(row.key), meta: row.meta, value });
                Ok(())
            })?;
        }
        // Of two copies of a row, the one with its value sorts first and stays.
        let lacks_value = |row: &Fetched| row.value.get().is_none();
        rows.sort_unstable_by(|a, b| (&a.key, lacks_value(a)).cmp(&(&b.key, lacks_value(b))));
        rows.dedup_by(|later, first| later.key == first.key);
        Ok((Rows(rows), values))
    }
}

#[derive(Debug)]
struct Fetched {
    key: Bytes,
    meta: Meta,
    /// The value or the reason why it cannot be had, if it has been read.
    value: OnceCell<Result<Bytes, Refusal>>,
}

/// Every row of every span that the request names, in key order.
#[derive(Debug)]
pub(crate) struct Rows(Vec<Fetched>);

impl Rows {
    fn from(&self, key: &[u8]) -> &[Fetched] {
        &self.0[self.0.partition_point(|row| row.key[..] < *key)..]
    }

    fn find(&self, key: &[u8]) -> Result<&Fetched, Refusal> {
        self.from(key).first().filter(|row| row.key == key).ok_or(Refusal::Stale)
    }
}

impl Keys for Rows {
    fn scan(&self, span: Span<'_>, visit: &mut Visitor<'_>) -> Result<(), Refusal> {
        self.from(span.start())
            .iter()
            .take_while(|row| span.contains(&row.key))
            .try_for_each(|row| visit(Row { key: &row.key, meta: row.meta, value: None }))
    }

    /// A value that was left out is used only if other writes have changed the request's course.
    fn value(&self, key: &[u8], _: Meta) -> Result<Bytes, Refusal> {
        self.find(key)?.value.get().ok_or(Refusal::Contended)?.clone()
    }
}
