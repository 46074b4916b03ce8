//! Reads everything that a write could need from the state, before the sequencer evaluates it.
//!
//! With a state of 2 TB, most reads go to the disk. Prefetches run on many threads, so those reads
//! overlap, and the one thread that orders writes finds all that it needs in memory. Both branches
//! of a transaction are read, because entries that are not yet applied may decide which one runs.
//! If that is too much, or meets a damaged value, only the values that the request uses are read.

pub(crate) mod chunks;
mod prepared;
mod rows;

use std::cell::{OnceCell, RefCell};

use bumpalo::Bump;
use bumpalo::collections::Vec as ArenaVec;
use bytes::Bytes;
use tidemark_etcd::pb::compare::CompareTarget;
use tidemark_log::Index;

pub(crate) use self::prepared::{Lists, Prepared, have_one_length};
pub(crate) use self::rows::Rows;
use crate::auth::Policy;
use crate::commands::compact;
use crate::context::Context;
use crate::evaluate::evaluate_surveyed;
use crate::evaluate::past::{PastAnswers, PastRanges};
use crate::ops::op::{Compare, Delete, Op, Put, Range, Txn};
use crate::ops::range;
use crate::ops::survey::{Questions, Survey};
use crate::request::authorise::{Judged, Verdict};
use crate::request::request_ref::{Body, RequestRef, recycled};
use crate::rows::attachments::{Named, attached_key};
use crate::rows::budget::{ByteBudget, RESPONSE_BYTES_MAX, ROW_OVERHEAD_BYTES};
use crate::rows::metered::Metered;
use crate::{
    Cost, Keys, Meta, Meter, OnMiss, RangeTombstones, RecordStart, Refusal, Request, Row, Source,
    Span, Table, View, Visitor,
};

/// Bounds the keys that one write may touch, and so the memory that its draft takes.
const KEY_BYTES_MAX: usize = RESPONSE_BYTES_MAX / 2;
/// Bounds the values that one write may use.
const VALUE_BYTES_MAX: usize = RESPONSE_BYTES_MAX / 2;
/// Bounds the keys and short values of the [previous rows](crate::Previous) that are kept whole. No entry
/// has room for more.
const PREVIOUS_BYTES_MAX: usize = 2 << 20;

/// What a batch may hold for each of its writes while it waits to be reused.
const REUSED_BYTES_PER_WRITE: usize = 8 << 10;

/// A batch of writes, each with the part of one view that it can touch.
#[derive(Debug, Default)]
pub struct Prefetched {
    /// The index of the view.
    pub(crate) at: Index,
    pub(crate) rows: Vec<Result<Rows, Refusal>>,
    pub(crate) prepared: Vec<Option<Prepared>>,
    pub(crate) lists: Lists,
    /// Where each write begins, if it is a record.
    pub(crate) starts: Vec<RecordStart>,
    /// These two are kept for their memory.
    spare_rows: Vec<Rows>,
    arena: Bump,
    policy: Policy,
    /// Each verdict but [`Verdict::Allowed`], with the number of its write.
    verdicts: Vec<(usize, Verdict)>,
    /// The size of all that has been read for it, and of the long entries that have been laid out.
    held_bytes: usize,
}

impl Prefetched {
    /// Begins a batch in the memory of this one. Take `view` after [`Sequencer::begin`](crate::Sequencer::begin).
    pub fn begin(&mut self, view: &impl View) {
        self.at = view.applied().index;
        self.held_bytes = 0;
        self.spare_rows.extend(self.rows.drain(..).flatten().filter_map(Rows::recycled));
        self.starts.clear();
        self.prepared.clear();
        self.lists.clear();
        self.policy = view.policy().clone();
        self.verdicts.clear();
    }

    /// Adds a write, and reads what it could need unless `meter` refuses. If it is a plain write, this also
    /// lays out its entry, which leaves the sequencer little to do.
    ///
    /// If a read fails, the batch records that, and the sequencer refuses the write. Given `on_miss`, it waits for no disk, and
    /// instead returns false without adding the write.
    pub fn add(
        &mut self,
        view: &impl View,
        source: Source<'_>,
        meter: &Meter<'_>,
        on_miss: Option<OnMiss>,
    ) -> bool {
        assert_eq!(view.applied().index, self.at, "the writes of a batch share one view");
        let arena = std::mem::take(&mut self.arena);
        let added = source.read(&arena).map(|it| self.read_and_prepare(view, &it, meter, on_miss));
        self.arena = recycled(arena);
        let Some((rows, prepared)) = added.unwrap_or_else(|refusal| Some((Err(refusal), None)))
        else {
            return false;
        };
        self.held_bytes += meter.used().bytes + prepared.as_ref().map_or(0, Prepared::own_bytes);
        self.starts.push(source.start());
        self.rows.push(rows);
        self.prepared.push(prepared);
        true
    }

    /// Ends the batch, which may then be ordered.
    pub fn finish(&mut self) {
        self.lists.share_out(&mut self.prepared);
    }

    /// Returns `None`, and leaves no trace, if a read would have waited.
    fn read_and_prepare(
        &mut self,
        view: &impl View,
        request: &RequestRef<'_>,
        meter: &Meter<'_>,
        on_miss: Option<OnMiss>,
    ) -> Option<(Result<Rows, Refusal>, Option<Prepared>)> {
        let (needs, mut rows) = (Needs::of(request), self.spare_rows.pop().unwrap_or_default());
        let mut read = || {
            let verdict = Verdict::of(request, &self.policy, view);
            let fetch = |()| fetch_needed(&mut rows, view, request, (&needs, None), meter);
            (verdict.check().and_then(fetch), verdict)
        };
        let outcome = match on_miss {
            Some(on_miss) => view.without_waiting(on_miss, read),
            None => Some(read()),
        };
        let Some((fetched, verdict)) = outcome else {
            self.spare_rows.extend(rows.recycled());
            return None;
        };
        self.note_verdict(verdict);
        let prepared =
            fetched.ok().and_then(|()| self.lists.prepare(&rows, self.at, request, &needs));
        Some((fetched.map(|()| rows), prepared))
    }

    /// Takes the verdict on the write that is added next.
    fn note_verdict(&mut self, verdict: Verdict) {
        if verdict != Verdict::Allowed {
            self.verdicts.push((self.count(), verdict));
        }
    }

    pub(crate) fn judged(&self, number: usize) -> Judged<'_> {
        let verdict = self.verdicts.iter().find(|it| it.0 == number);
        let verdict = verdict.map_or(&Verdict::Allowed, |it| &it.1);
        Judged { verdict, policy: &self.policy, at: self.at }
    }

    /// The number of its writes.
    pub fn count(&self) -> usize {
        self.prepared.len()
    }

    /// About the memory that its rows and its long entries take.
    pub fn bytes(&self) -> usize {
        self.held_bytes
    }

    /// Whether it now holds so little that it may be kept for [`Self::begin`]. No bound counts it there.
    pub fn is_worth_reusing(&self) -> bool {
        self.held_bytes + self.lists.bytes() <= REUSED_BYTES_PER_WRITE * (self.count() + 3)
    }

    /// Why the rows of some write could not be read, if they could not.
    pub fn refusal(&self) -> Option<Refusal> {
        self.rows.iter().find_map(|rows| rows.as_ref().err().copied())
    }
}

/// A batch of this one write.
pub fn prefetch(view: &impl View, request: &Request) -> Prefetched {
    let mut batch = Prefetched::default();
    batch.begin(view);
    batch.add(view, Source::Request(request), &Meter::new(Cost::UNLIMITED), None);
    batch.finish();
    batch
}

/// Like [`prefetch`], but prepares nothing, and so leaves all of the evaluation to the sequencer.
#[cfg(any(test, feature = "test-util"))]
pub(crate) fn prefetch_unprepared(view: &impl View, request: &Request) -> Prefetched {
    let (mut batch, arena) = (Prefetched::default(), Bump::new());
    batch.begin(view);
    let request = &RequestRef::of(request, &arena);
    let verdict = Verdict::of(request, view.policy(), view);
    let allowed = verdict.check();
    batch.note_verdict(verdict);
    let rows =
        vec![allowed.and_then(|()| fetch_rows(view, request, None, &Meter::new(Cost::UNLIMITED)))];
    Prefetched { rows, prepared: vec![None], starts: vec![RecordStart::default()], ..batch }
}

/// Reads what `request` could need besides any `survey`, and ends as soon as `meter` refuses.
pub(crate) fn fetch_rows(
    view: &impl View,
    request: &RequestRef<'_>,
    survey: Option<&Survey>,
    meter: &Meter<'_>,
) -> Result<Rows, Refusal> {
    let needs = if survey.is_some() { Needs::with_survey(request).0 } else { Needs::of(request) };
    let mut rows = Rows::default();
    fetch_needed(&mut rows, view, request, (&needs, survey), meter).map(|()| rows)
}

fn fetch_needed(
    rows: &mut Rows,
    view: &impl View,
    request: &RequestRef<'_>,
    (needs, survey): (&Needs<'_>, Option<&Survey>),
    meter: &Meter<'_>,
) -> Result<(), Refusal> {
    let keys = Metered { keys: view, meter };
    rows.range_tombstones = view.range_tombstones().clone();
    let values = needs.fetch(&keys, rows)?;
    if needs.keeps_leases() {
        needs.of_kept_leases(rows).fetch(&keys, rows)?;
    }
    match values {
        Values::All if request.follows_attachments() => {
            add_attached_keys(rows, &keys, request.arena)?;
        }
        Values::All => {}
        Values::Some => load_used_values(rows, view, request, survey, &meter.fresh())?,
    }
    if !request.is_plain_write {
        rows.past = past_answers(view, request, meter)?;
    }
    Ok(())
}

/// Adds the row of each key whose attachment is in `rows`. A key that is attached after this read is
/// in the overlay, together with its attachment.
fn add_attached_keys(rows: &mut Rows, view: &impl Keys, arena: &Bump) -> Result<(), Refusal> {
    let mut needs = Needs::new(arena);
    rows.scan(Table::Attachments, Span::From(&[]), &mut |row| {
        needs.replace_keys(Span::Key(arena.alloc_slice_copy(attached_key(row.key))), false);
        Ok(())
    })?;
    needs.fetch(view, rows).map(drop)
}

/// A refusal is kept as an answer, since its range may be in the branch that does not run.
fn past_answers(
    view: &impl View,
    request: &RequestRef<'_>,
    meter: &Meter<'_>,
) -> Result<PastAnswers, Refusal> {
    let (mut ranges, mut budget) = (Vec::new(), ByteBudget::new(VALUE_BYTES_MAX));
    request.each_range(&mut |range| ranges.extend((range.options.revision > 0).then_some(*range)));
    let answer = |range: &Range<&[u8]>| {
        let answer = view.past_range(range, range::Count::Exact, &mut budget, meter);
        Ok((range.map(|it| Bytes::copy_from_slice(it)), unless_stopped(answer)?))
    };
    ranges.iter().map(answer).collect::<Result<_, _>>().map(PastAnswers)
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
fn load_used_values(
    rows: &mut Rows,
    view: &impl View,
    request: &RequestRef<'_>,
    survey: Option<&Survey>,
    meter: &Meter<'_>,
) -> Result<(), Refusal> {
    rows.unload();
    let loading = Loading { rows, view, budget: ByteBudget::new(VALUE_BYTES_MAX).into() };
    unless_stopped(evaluate_surveyed(
        (&loading, survey.cloned()),
        view,
        view.applied().index,
        request,
        Context::default(),
        meter,
    ))
    .map(drop)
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
    fn scan(&self, table: Table, span: Span<'_>, visit: &mut Visitor<'_>) -> Result<(), Refusal> {
        self.rows.scan(table, span, visit)
    }

    fn range_tombstones(&self) -> &RangeTombstones {
        self.rows.range_tombstones()
    }

    fn value(&self, key: &[u8], meta: Meta) -> Result<Bytes, Refusal> {
        let load = || {
            self.budget.borrow_mut().take(meta.value_len)?;
            self.view.value(key, meta)
        };
        self.rows.value_or(key, |loaded| loaded.get_or_init(load).clone())
    }
}

/// How much of each row in a span a request may use.
#[derive(Clone, Copy, Default)]
struct Use {
    /// It may look at the value.
    reads_value: bool,
    /// It may replace the row, which its effect then has as its [previous row](crate::Previous).
    replaces: bool,
}

/// The spans that a request names. The rows of other tables than [`Table::Keys`] are always read whole.
pub(crate) struct Needs<'a> {
    spans: ArenaVec<'a, (Table, Span<'a>, Use)>,
    leases: Vec<Named>,
    /// The keys that are put with whatever lease they have.
    keeping_leases: Vec<&'a [u8]>,
    /// The ranges that are deleted and the compares of ranges, if a [`Survey`] stands in for their rows.
    surveyed: Option<Surveyed<'a>>,
}

type Surveyed<'a> = (Vec<Span<'a>>, Vec<Compare<&'a [u8]>>);

impl<'a> Needs<'a> {
    fn new(arena: &'a Bump) -> Self {
        Self {
            spans: ArenaVec::new_in(arena),
            leases: Vec::new(),
            keeping_leases: Vec::new(),
            surveyed: None,
        }
    }

    pub fn of(request: &RequestRef<'a>) -> Self {
        Self::gather(Self::new(request.arena), request)
    }

    /// What the request needs besides a survey, and what that must find out, if anything.
    pub fn with_survey(request: &RequestRef<'a>) -> (Self, Option<Questions>) {
        let surveyed = Some((Vec::new(), Vec::new()));
        let mut needs = Self::gather(Self { surveyed, ..Self::new(request.arena) }, request);
        let (deletes, compares) = needs.surveyed.take().unwrap_or_default();
        (needs, Questions::new(&deletes, &compares))
    }

    fn gather(mut needs: Self, request: &RequestRef<'a>) -> Self {
        match &request.body {
            Body::Op(op) => needs.op(op),
            Body::Page(range) => needs.range(range),
            &Body::Command(command) => {
                for (table, span) in command.needs() {
                    needs.add(table, span, Use { reads_value: false, replaces: true });
                }
                needs.leases = command.leases();
            }
        }
        needs
    }

    /// Every span that the request may read or write, in either branch.
    pub fn spans(&self) -> impl Iterator<Item = (Table, Span<'_>)> {
        self.uses().map(|(table, span, _)| (table, span))
    }

    /// The attachments of the leases that it names, on which its rights may depend.
    pub fn attachments(&self) -> impl Iterator<Item = (Table, Span<'_>)> {
        self.leases.iter().map(|lease| (Table::Attachments, lease.attachments()))
    }

    /// Whether it also needs leases that it does not name, and that only its keys' rows do.
    pub fn keeps_leases(&self) -> bool {
        !self.keeping_leases.is_empty()
    }

    /// Those leases, once the rows of its keys have been read.
    fn of_kept_leases(&self, rows: &Rows) -> Self {
        let ids = self.keeping_leases.iter().filter_map(|key| rows.lease_of(key));
        Self { leases: ids.map(Named::alone).collect(), ..Self::new(self.spans.bump()) }
    }

    fn uses(&self) -> impl Iterator<Item = (Table, Span<'_>, Use)> {
        let of_leases = self.leases.iter().flat_map(Named::spans);
        self.spans
            .iter()
            .copied()
            .chain(of_leases.map(|(table, span)| (table, span, Use::default())))
    }

    fn add(&mut self, table: Table, span: Span<'a>, used: Use) {
        // A compare-and-swap names one key two or three times in a row, and it is read once. Ranges
        // are not merged: each use of one is work for the sequencer, and must be charged.
        match self.spans.last_mut() {
            Some((last_table, last @ Span::Key(_), all))
                if (*last_table, *last) == (table, span) =>
            {
                all.reads_value |= used.reads_value;
                all.replaces |= used.replaces;
            }
            _ => self.spans.push((table, span, used)),
        }
    }

    fn read_keys(&mut self, span: Span<'a>, reads_value: bool) {
        self.add(Table::Keys, span, Use { reads_value, replaces: false });
    }

    fn replace_keys(&mut self, span: Span<'a>, reads_value: bool) {
        self.add(Table::Keys, span, Use { reads_value, replaces: true });
    }

    fn range(&mut self, range: &Range<&'a [u8]>) {
        self.read_keys(range.span(), range::reads_values(&range.options));
        if range.options.revision > 0 {
            self.add(Table::Settings, Span::Key(compact::COMPACTED_KEY), Use::default());
        }
    }

    fn put(&mut self, put: &Put<'a>) {
        self.replace_keys(Span::Key(put.key), put.prev_kv || put.ignore_value);
        self.keeping_leases.extend(put.ignore_lease.then_some(put.key));
        if put.lease != 0 && self.leases.last() != Some(&Named::alone(put.lease)) {
            self.leases.push(Named::alone(put.lease));
        }
    }

    fn delete(&mut self, delete: &Delete<'a>) {
        let span = delete.span();
        match &mut self.surveyed {
            Some((deletes, _)) if !delete.range_end.is_empty() => {
                deletes.push(span);
                if delete.prev_kv {
                    self.read_keys(span, true);
                }
            }
            _ => self.replace_keys(span, delete.prev_kv),
        }
    }

    fn txn(&mut self, txn: &Txn<'a>) {
        for compare in txn.compare {
            let span = compare.span();
            match &mut self.surveyed {
                Some((_, compares)) if !compare.range_end.is_empty() => compares.push(*compare),
                _ => self.read_keys(span, compare.target == CompareTarget::Value),
            }
        }
        txn.ops().for_each(|op| self.op(op));
    }

    fn op(&mut self, op: &Op<'a>) {
        match op {
            Op::Range(range) => self.range(range),
            Op::Put(put) => self.put(put),
            Op::Delete(delete) => self.delete(delete),
            Op::Add(add) => {
                self.put(&Put {
                    key: add.key,
                    prev_kv: true,
                    ignore_lease: true,
                    ..Put::default()
                });
            }
            Op::Txn(txn) => self.txn(txn),
        }
    }

    fn fetch(&self, view: &impl Keys, rows: &mut Rows) -> Result<Values, Refusal> {
        let mut values = Values::All;
        let (mut key_budget, mut value_budget) =
            (ByteBudget::new(KEY_BYTES_MAX), ByteBudget::new(VALUE_BYTES_MAX));
        let mut previous_budget = ByteBudget::new(PREVIOUS_BYTES_MAX);
        for (table, span, used) in self.uses() {
            view.scan(table, span, &mut |row| {
                let is_hidden =
                    table == Table::Keys && row.hidden_at(view.range_tombstones()).is_some();
                // Only a write to a single key replaces a hidden row, and nothing reads one.
                if is_hidden && !(used.replaces && matches!(span, Span::Key(_))) {
                    return Ok(());
                }
                key_budget.take(ROW_OVERHEAD_BYTES + row.key.len())?;
                if table != Table::Keys {
                    key_budget.take(row.meta.value_len)?;
                    assert!(row.value.is_some(), "only a key has its value elsewhere");
                    rows.push(table, row, OnceCell::new());
                    return Ok(());
                }
                let mut value = OnceCell::new();
                if used.reads_value && !is_hidden && values == Values::All {
                    if value_budget.take(row.meta.value_len).is_ok() {
                        value = unless_stopped(row.load(view))?.into();
                    }
                    if !matches!(value.get(), Some(Ok(_))) {
                        values = Values::Some;
                    }
                }
                let is_kept = |short: &&[u8]| {
                    let bytes = row.key.len() + short.len();
                    is_hidden || (used.replaces && previous_budget.take(bytes).is_ok())
                };
                rows.push(table, Row { value: row.value.filter(is_kept), ..row }, value);
                Ok(())
            })?;
        }
        rows.sort();
        Ok(values)
    }
}
