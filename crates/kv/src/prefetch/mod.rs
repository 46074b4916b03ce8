//! Reads everything that a write could need from the state, before the sequencer evaluates it.
//!
//! With a state of 2 TB, most reads go to the disk. Prefetches run on many threads, so those reads
//! overlap, and the one thread that orders writes finds all that it needs in memory. Both branches
//! of a transaction are read, because entries that are not yet applied may decide which one runs.
//! If that is too much, or meets a damaged value, only the values that the request uses are read.

mod prepared;

use std::cell::{OnceCell, RefCell};

use bytes::Bytes;
use tidemark_etcd::pb::compare::CompareTarget;
use tidemark_etcd::pb::request_op::Request as Op;
use tidemark_etcd::pb::{Compare, DeleteRangeRequest, PutRequest, RangeRequest, TxnRequest};
use tidemark_log::Index;

pub(crate) use self::prepared::{Lists, Prepared, have_one_length};
use crate::attachments::{Named, attached_key};
use crate::auth::Policy;
use crate::authorise::{Judged, Verdict};
use crate::budget::{ByteBudget, RESPONSE_BYTES_MAX, ROW_OVERHEAD_BYTES};
use crate::commands::compact;
use crate::context::Context;
use crate::evaluate::evaluate_surveyed;
use crate::metered::Metered;
use crate::past::{PastAnswers, PastRanges};
use crate::range;
use crate::survey::{Questions, Survey};
use crate::txn::ops;
use crate::{Clears, Cost, Keys, Meta, Meter, Refusal, Request, Row, Span, Table, View, Visitor};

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
    policy: Policy,
    /// Each verdict but [`Verdict::Allowed`], with the number of its write.
    verdicts: Vec<(usize, Verdict)>,
    /// The size of all that has been read for it.
    read_bytes: usize,
}

impl Prefetched {
    /// Begins a batch in the memory of this one. Take `view` after [`Sequencer::begin`](crate::Sequencer::begin).
    #[must_use]
    pub fn reused_for(mut self, view: &impl View) -> Self {
        self.at = view.applied().index;
        self.read_bytes = 0;
        self.rows.clear();
        self.prepared.clear();
        self.lists.clear();
        self.policy = view.policy().clone();
        self.verdicts.clear();
        self
    }

    /// Adds a write, and reads what it could need unless `meter` refuses. If it is a plain write, this also
    /// lays out its entry, which leaves the sequencer little to do.
    ///
    /// If a read fails, the batch records that, and the sequencer refuses the write.
    pub fn add(&mut self, view: &impl View, request: &Request, meter: &Meter<'_>) {
        assert_eq!(view.applied().index, self.at, "the writes of a batch share one view");
        if let Err(refusal) = self.authorise(view, request) {
            return self.add_refused(refusal);
        }
        let needs = Needs::of(request);
        let rows = fetch_needed(view, request, (&needs, None), meter);
        let prepare = |rows| self.lists.prepare(rows, self.at, request, &needs);
        self.prepared.push(rows.as_ref().ok().and_then(prepare));
        self.rows.push(rows);
        self.read_bytes += meter.used().bytes;
    }

    /// Judges the write that is added next.
    fn authorise(&mut self, view: &impl View, request: &Request) -> Result<(), Refusal> {
        let verdict = Verdict::of(request, &self.policy, view);
        let outcome = verdict.check();
        if verdict != Verdict::Allowed {
            self.verdicts.push((self.count(), verdict));
        }
        outcome
    }

    pub(crate) fn judged(&self, number: usize) -> Judged<'_> {
        let verdict = self.verdicts.iter().find(|it| it.0 == number);
        let verdict = verdict.map_or(&Verdict::Allowed, |it| &it.1);
        Judged { verdict, policy: &self.policy, at: self.at }
    }

    /// Adds a write that the sequencer is to refuse, whatever the view shows.
    pub fn add_refused(&mut self, refusal: Refusal) {
        self.prepared.push(None);
        self.rows.push(Err(refusal));
    }

    /// The number of its writes.
    pub fn count(&self) -> usize {
        self.prepared.len()
    }

    /// Whether it now holds so little that it may be kept for [`Self::reused_for`]. No bound counts it there.
    pub fn is_worth_reusing(&self) -> bool {
        let payloads: usize = self.prepared.iter().flatten().map(Prepared::own_bytes).sum();
        self.read_bytes + self.lists.bytes() + payloads
            <= REUSED_BYTES_PER_WRITE * (self.count() + 3)
    }

    /// Why the rows of some write could not be read, if they could not.
    pub fn refusal(&self) -> Option<Refusal> {
        self.rows.iter().find_map(|rows| rows.as_ref().err().copied())
    }
}

/// A batch of this one write.
pub fn prefetch(view: &impl View, request: &Request) -> Prefetched {
    let mut batch = Prefetched::default().reused_for(view);
    batch.add(view, request, &Meter::new(Cost::UNLIMITED));
    batch
}

/// Like [`prefetch`], but prepares nothing, and so leaves all of the evaluation to the sequencer.
#[cfg(any(test, feature = "test-util"))]
pub(crate) fn prefetch_unprepared(view: &impl View, request: &Request) -> Prefetched {
    let mut batch = Prefetched::default().reused_for(view);
    let allowed = batch.authorise(view, request);
    let rows =
        vec![allowed.and_then(|()| fetch_rows(view, request, None, &Meter::new(Cost::UNLIMITED)))];
    Prefetched { rows, prepared: vec![None], ..batch }
}

/// Reads what `request` could need besides any `survey`, and ends as soon as `meter` refuses.
pub(crate) fn fetch_rows(
    view: &impl View,
    request: &Request,
    survey: Option<&Survey>,
    meter: &Meter<'_>,
) -> Result<Rows, Refusal> {
    let needs = if survey.is_some() { Needs::with_survey(request).0 } else { Needs::of(request) };
    fetch_needed(view, request, (&needs, survey), meter)
}

fn fetch_needed(
    view: &impl View,
    request: &Request,
    (needs, survey): (&Needs<'_>, Option<&Survey>),
    meter: &Meter<'_>,
) -> Result<Rows, Refusal> {
    let (rows, values) = needs.fetch(&Metered { keys: view, meter })?;
    let rows = match values {
        Values::All if request.follows_attachments() => {
            with_attached_keys(rows, &Metered { keys: view, meter })?
        }
        Values::All => rows,
        Values::Some => with_used_values(rows, view, request, survey, &meter.fresh())?,
    };
    Ok(Rows(rows.0, past_answers(view, request, meter)?, rows.2))
}

/// Adds the row of each key whose attachment is in `rows`. A key that is attached after this read is
/// in the overlay, together with its attachment.
fn with_attached_keys(mut rows: Rows, view: &impl Keys) -> Result<Rows, Refusal> {
    let mut needs = Needs::default();
    for row in rows.0.iter().filter(|row| row.table == Table::Attachments) {
        needs.replace_keys(Span::Key(attached_key(&row.key)), false);
    }
    let (keys, _) = needs.fetch(view)?;
    rows.0.splice(..0, keys.0);
    Ok(rows)
}

/// A refusal is kept as an answer, since its range may be in the branch that does not run.
fn past_answers(
    view: &impl View,
    request: &Request,
    meter: &Meter<'_>,
) -> Result<PastAnswers, Refusal> {
    let (mut ranges, mut budget) = (Vec::new(), ByteBudget::new(VALUE_BYTES_MAX));
    request.each_past_range(&mut |range| ranges.push(range));
    let answer = |range: &RangeRequest| {
        let answer = view.past_range(range, range::Count::Exact, &mut budget, meter);
        Ok((range.clone(), unless_stopped(answer)?))
    };
    ranges.into_iter().map(answer).collect::<Result<_, _>>().map(PastAnswers)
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
    survey: Option<&Survey>,
    meter: &Meter<'_>,
) -> Result<Rows, Refusal> {
    // A failed read has waited for the peers, and is not repeated.
    for row in &mut rows.0 {
        if matches!(row.value.get(), Some(Ok(_))) && !row.shows_value {
            row.value.take();
        }
    }
    let loading = Loading { rows: &rows, view, budget: ByteBudget::new(VALUE_BYTES_MAX).into() };
    unless_stopped(evaluate_surveyed(
        (&loading, survey.cloned()),
        view,
        view.applied().index,
        request,
        Context::default(),
        meter,
    ))
    .map(|_| rows)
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

    fn clears(&self) -> &Clears {
        self.rows.clears()
    }

    fn value(&self, key: &[u8], meta: Meta) -> Result<Bytes, Refusal> {
        let load = || {
            self.budget.borrow_mut().take(meta.value_len)?;
            self.view.value(key, meta)
        };
        self.rows.find(key)?.value.get_or_init(load).clone()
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
#[derive(Default)]
pub(crate) struct Needs<'a> {
    spans: Vec<(Table, Span<'a>, Use)>,
    leases: Vec<Named>,
    /// The ranges that are deleted and the compares of ranges, if a [`Survey`] stands in for their rows.
    surveyed: Option<(Vec<Span<'a>>, Vec<&'a Compare>)>,
}

impl<'a> Needs<'a> {
    pub fn of(request: &'a Request) -> Self {
        Self::gather(Self::default(), request)
    }

    /// What the request needs besides a survey, and what that must find out, if anything.
    pub fn with_survey(request: &'a Request) -> (Self, Option<Questions>) {
        let surveyed = Some((Vec::new(), Vec::new()));
        let mut needs = Self::gather(Self { surveyed, ..Self::default() }, request);
        let (deletes, compares) = needs.surveyed.take().unwrap_or_default();
        (needs, Questions::new(&deletes, &compares))
    }

    fn gather(mut needs: Self, request: &'a Request) -> Self {
        match request {
            Request::By(_, request) => return Self::gather(needs, request),
            Request::Range(range) | Request::Page(range) => needs.range(range),
            Request::Put(put) => needs.put(put),
            Request::DeleteRange(delete) => needs.delete(delete),
            Request::Txn(txn) => needs.txn(txn),
            Request::Command(command) => {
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

    fn range(&mut self, range: &'a RangeRequest) {
        self.read_keys(Span::new(&range.key, &range.range_end), range::reads_values(range));
        if range.revision > 0 {
            self.add(Table::Settings, Span::Key(compact::COMPACTED_KEY), Use::default());
        }
    }

    fn put(&mut self, put: &'a PutRequest) {
        self.replace_keys(Span::Key(&put.key), put.prev_kv || put.ignore_value);
        if put.lease != 0 && self.leases.last() != Some(&Named::alone(put.lease)) {
            self.leases.push(Named::alone(put.lease));
        }
    }

    fn delete(&mut self, delete: &'a DeleteRangeRequest) {
        let span = Span::new(&delete.key, &delete.range_end);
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

    fn txn(&mut self, txn: &'a TxnRequest) {
        for compare in &txn.compare {
            let span = Span::new(&compare.key, &compare.range_end);
            match &mut self.surveyed {
                Some((_, compares)) if !compare.range_end.is_empty() => compares.push(compare),
                _ => self.read_keys(span, compare.target() == CompareTarget::Value),
            }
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

    fn fetch(&self, view: &impl Keys) -> Result<(Rows, Values), Refusal> {
        let (mut rows, mut values) = (Vec::new(), Values::All);
        let (mut key_budget, mut value_budget) =
            (ByteBudget::new(KEY_BYTES_MAX), ByteBudget::new(VALUE_BYTES_MAX));
        let mut previous_budget = ByteBudget::new(PREVIOUS_BYTES_MAX);
        for (table, span, used) in self.uses() {
            view.scan(table, span, &mut |row| {
                let is_hidden = table == Table::Keys && row.hidden_at(view.clears()).is_some();
                // Only a write to a single key replaces a hidden row, and nothing reads one.
                if is_hidden && !(used.replaces && matches!(span, Span::Key(_))) {
                    return Ok(());
                }
                key_budget.take(ROW_OVERHEAD_BYTES + row.key.len())?;
                let mut value = OnceCell::new();
                if table != Table::Keys {
                    key_budget.take(row.meta.value_len)?;
                    value = Ok(row.load(view)?).into();
                } else if used.reads_value && !is_hidden && values == Values::All {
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
                let kept = row.value.filter(is_kept);
                if let Some(short) = kept {
                    value.get_or_init(|| Ok(Bytes::copy_from_slice(short)));
                }
                let key = row.key.into();
                let shows_value = table != Table::Keys || kept.is_some();
                rows.push(Fetched { table, key, meta: row.meta, value, shows_value });
                Ok(())
            })?;
        }
        // Of two copies of a row, the one with its value sorts first and stays.
        let lacks_value = |row: &Fetched| (!row.shows_value, row.value.get().is_none());
        rows.sort_unstable_by(|a, b| (a.name(), lacks_value(a)).cmp(&(b.name(), lacks_value(b))));
        rows.dedup_by(|later, first| later.name() == first.name());
        Ok((Rows(rows, PastAnswers::default(), view.clears().clone()), values))
    }
}

#[derive(Debug)]
struct Fetched {
    table: Table,
    key: Box<[u8]>,
    meta: Meta,
    /// The value or the reason why it cannot be had, if it has been read.
    value: OnceCell<Result<Bytes, Refusal>>,
    /// Whether a scan gives the value with the row. Whoever uses such a value copies it, so a delete of
    /// 130,000 keys would take 30 MB more if all did.
    shows_value: bool,
}

impl Fetched {
    fn name(&self) -> (Table, &[u8]) {
        (self.table, &self.key)
    }

    fn shown(&self) -> Row<'_> {
        match self.value.get() {
            Some(Ok(value)) if self.shows_value => {
                Row::new(self.table, &self.key, self.meta, value)
            }
            _ => Row { key: &self.key, meta: self.meta, value: None },
        }
    }
}

/// Every row of every span that the request names, in the order of their tables and keys, the
/// answers to its past ranges, and the view's clears.
#[derive(Debug)]
pub(crate) struct Rows(Vec<Fetched>, PastAnswers, Clears);

impl Rows {
    pub fn past(&self) -> &PastAnswers {
        &self.1
    }

    fn from(&self, table: Table, key: &[u8]) -> &[Fetched] {
        &self.0[self.0.partition_point(|row| row.name() < (table, key))..]
    }

    fn find(&self, key: &[u8]) -> Result<&Fetched, Refusal> {
        let first = self.from(Table::Keys, key).first();
        first.filter(|row| row.name() == (Table::Keys, key)).ok_or(Refusal::Stale)
    }
}

impl Keys for Rows {
    fn scan(&self, table: Table, span: Span<'_>, visit: &mut Visitor<'_>) -> Result<(), Refusal> {
        self.from(table, span.start())
            .iter()
            .take_while(|row| row.table == table && span.contains(&row.key))
            .try_for_each(|row| visit(row.shown()))
    }

    fn clears(&self) -> &Clears {
        &self.2
    }

    /// A value that was left out is used only if other writes have changed the request's course.
    fn value(&self, key: &[u8], _: Meta) -> Result<Bytes, Refusal> {
        self.find(key)?.value.get().ok_or(Refusal::Contended)?.clone()
    }
}
