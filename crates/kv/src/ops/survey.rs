//! Stands in for the rows of a write's large ranges, so that it needs no memory for them and no other write can spoil it.
//!
//! A delete needs only the number of its keys. A compare needs that number, and how many of them fail it. A *survey* has
//! those numbers as one view shows them. Every effect names the row that it replaces, so the sequencer can tell how each
//! later entry moves them. It keeps those steps as the *drift*, and adds them when the [draft](crate::Draft) comes back.

use bytes::Bytes;
use tidemark_etcd::pb::compare::CompareTarget;
use tidemark_log::Index;
use tidemark_mutant::mutant;

use crate::ops::compare::{accepts, accepts_row, holds_without_keys};
use crate::ops::op::Compare;
use crate::rows::key_set::KeyRanges;
use crate::{Effect, Keys, Previous, Refusal, Row, Span, Table, is_long, scan_while};

/// What a row adds to the [weight](Survey::weight) besides its key. An entry of 2 MiB so lists up to about 3,700 short keys.
const ROW_WEIGHT: usize = 512;
/// The scan for a compare ends once this many rows have failed it. Other writes will hardly change them all.
const FAILURES_ENOUGH: i64 = if cfg!(test) { 2 } else { 1024 };
/// The sequencer has the time to try each effect against this many compares.
const FOLLOWED_COMPARES_MAX: usize = 16;
/// A drift forgets its steps once it has this many, which take 8 MiB.
const STEPS_MAX: usize = 1 << 19;

/// The numbers that a survey of one request has. Each has a *slot*.
#[derive(Clone, Debug)]
pub(crate) struct Questions {
    /// Every bound of a range that may be deleted, in order. A *segment* goes from one to the next, or has no end.
    cuts: Vec<Bytes>,
    /// Whether each segment is in such a range. Its slot is its place here, and has the number of its keys.
    is_deleted: Vec<bool>,
    /// Each has two further slots, for its keys and for those that fail it. They are in order.
    compares: Vec<Compare<Bytes>>,
}

impl Questions {
    /// Those about these deletes and compares of ranges, unless there are none.
    pub fn new(deletes: &[Span<'_>], compares: &[Compare<&[u8]>]) -> Option<Self> {
        let bounds = deletes.iter().flat_map(|span| [Some(span.start()), span.end()]).flatten();
        let mut cuts: Vec<_> = bounds.map(Bytes::copy_from_slice).collect();
        cuts.sort_unstable();
        cuts.dedup();
        let deleted: KeyRanges = deletes.iter().copied().collect();
        let is_deleted = cuts.iter().map(|cut| deleted.contains(cut)).collect();
        let mut compares: Vec<_> =
            compares.iter().map(|it| it.map(|bytes| Bytes::copy_from_slice(bytes))).collect();
        compares.sort_unstable();
        (cuts.len() + compares.len() > 0).then_some(Self { cuts, is_deleted, compares })
    }

    fn segment(&self, slot: usize) -> Span<'_> {
        let start = &self.cuts[slot];
        self.cuts.get(slot + 1).map_or(Span::From(start), |end| Span::Between(start, end))
    }

    /// Each compare, after the first of its slots.
    fn compares(&self) -> impl Iterator<Item = (usize, Compare<&[u8]>)> {
        (self.cuts.len()..).step_by(2).zip(self.compares.iter().map(|it| it.map(Bytes::as_ref)))
    }

    /// The segment whose number of keys `effect` changes, if there is one, and by how much.
    fn step_of_segment(&self, effect: &Effect<impl AsRef<[u8]>>) -> Option<(usize, i8)> {
        let step = step_of_count(effect)?;
        let slot = self.cuts.partition_point(|cut| **cut <= *effect.key.as_ref()).checked_sub(1)?;
        self.is_deleted[slot].then_some((slot, step))
    }
}

/// The row that `effect` replaces, if clients could see that.
fn visible_previous<B>(effect: &Effect<B>) -> Option<&Previous<B>> {
    effect.previous.as_ref().filter(|it| !it.was_hidden())
}

/// By how much `effect` changes the number of the clients' keys, if at all.
fn step_of_count<B>(effect: &Effect<B>) -> Option<i8> {
    let step = i8::from(effect.content.is_some()) - i8::from(visible_previous(effect).is_some());
    (effect.table == Table::Keys && step != 0).then_some(step)
}

/// By how much `effect` changes the number of keys that fail `compare`, unless it says too little about the old row.
fn step_of_failures(compare: &Compare<&[u8]>, effect: &Effect) -> Option<i8> {
    let needs_value = compare.target == CompareTarget::Value;
    let failed = match visible_previous(effect) {
        None => false,
        Some(Previous::Whole { meta, .. }) if needs_value && is_long(meta.value_len) => {
            return None;
        }
        Some(Previous::Whole { meta, short_value, .. }) => !accepts(compare, *meta, short_value),
        Some(Previous::Abridged(..)) => return None,
    };
    let fails = effect.content.as_ref().is_some_and(|(meta, it)| !accepts(compare, *meta, it));
    Some(i8::from(fails) - i8::from(failed))
}

/// The answers to some [`Questions`].
#[derive(Clone, Debug)]
pub(crate) struct Survey {
    questions: Questions,
    numbers: Vec<i64>,
    /// Why the scan for each compare has ended early, if it has. Its numbers are then lower bounds.
    unfinished: Vec<Option<Refusal>>,
    /// About what the rows would take in an entry, counted at least as far as was asked.
    pub weight: usize,
}

impl Survey {
    /// Surveys the visible `keys`. Beyond `weight_max` it asks for counts, where it can do without a scan.
    pub fn new(questions: Questions, keys: &impl Keys, weight_max: usize) -> Result<Self, Refusal> {
        let (mut numbers, mut unfinished, mut weight) = (Vec::new(), Vec::new(), 0);
        let mut weigh = |row: Row<'_>, with_value: bool| {
            weight += ROW_WEIGHT + 2 * row.key.len() + usize::from(with_value) * row.meta.value_len;
            weight
        };
        for (slot, is_deleted) in questions.is_deleted.iter().enumerate() {
            let count =
                || count(keys, questions.segment(slot), |row| weigh(row, false) > weight_max);
            numbers.push(is_deleted.then(count).transpose()?.unwrap_or(0));
        }
        for (_, compare) in questions.compares() {
            let (span, mut rows, mut failures) = (compare.span(), 0, 0);
            let scanned = keys.scan(Table::Keys, span, &mut |row| {
                weigh(row, compare.target == CompareTarget::Value);
                rows += 1;
                failures += i64::from(!accepts_row(keys, &compare, row)?);
                if failures < FAILURES_ENOUGH { Ok(()) } else { Err(Refusal::Contended) }
            });
            numbers.extend([rows, failures]);
            unfinished.push(scanned.err());
        }
        Ok(Self { questions, numbers, unfinished, weight })
    }

    /// Whether `compare` holds, if it was surveyed.
    pub fn verdict(&self, compare: &Compare<&[u8]>) -> Option<Result<bool, Refusal>> {
        let Questions { cuts, compares, .. } = &self.questions;
        let number = compares.binary_search_by(|it| it.map(Bytes::as_ref).cmp(compare)).ok()?;
        let slot = cuts.len() + 2 * number;
        Some(match (self.numbers[slot], self.numbers[slot + 1], self.unfinished[number]) {
            (_, 1.., _) => Ok(false),
            (.., Some(refusal)) => Err(refusal),
            (rows, ..) => Ok(rows > 0 || holds_without_keys(compare)),
        })
    }

    /// Follows an effect of the request itself. All its compares come before those.
    pub fn follow(&mut self, effect: &Effect<&[u8]>) {
        if let Some((slot, step)) = self.questions.step_of_segment(effect) {
            self.numbers[slot] += i64::from(step);
        }
    }

    /// Notes that the request deletes `span`, and returns how many keys that had.
    pub fn delete(&mut self, span: Span<'_>) -> i64 {
        let cuts = &self.questions.cuts;
        let first = cuts.partition_point(|cut| **cut < *span.start());
        let len = cuts[first..].partition_point(|cut| span.contains(cut));
        self.numbers[first..][..len].iter_mut().map(std::mem::take).sum()
    }
}

/// Counts rows one by one until they `are_many`, and then asks for their count.
fn count(
    keys: &impl Keys,
    span: Span<'_>,
    mut are_many: impl FnMut(Row<'_>) -> bool,
) -> Result<i64, Refusal> {
    let (mut visited, mut has_asked, mut told) = (0, false, None);
    scan_while(keys, (Table::Keys, span), |row| {
        visited += 1;
        if !has_asked && are_many(row) {
            has_asked = true;
            told = keys.count(span)?;
        }
        Ok(told.is_none())
    })?;
    Ok(told.map_or(visited, u64::cast_signed))
}

/// How other writes have moved the numbers of a survey that is being made.
#[derive(Debug)]
pub(crate) struct Drift {
    questions: Questions,
    /// Each step's entry, slot and size, oldest first.
    steps: Vec<(Index, u32, i8)>,
    /// The steps of the entries up to this index may be missing.
    forgotten_through: Index,
}

impl Drift {
    /// Starts to record the entries that follow `after`.
    pub fn new(questions: Questions, after: Index) -> Self {
        Self { questions, steps: Vec::new(), forgotten_through: after }
    }

    /// Notes an effect on the clients' keys, of the entry at `index`.
    pub fn record(&mut self, index: Index, effect: &Effect) {
        if self.add_steps(index, effect).is_none() || self.steps.len() >= STEPS_MAX {
            self.forget_through(index);
        }
    }

    fn add_steps(&mut self, index: Index, effect: &Effect) -> Option<()> {
        let mut add = |slot: usize, step: i8| {
            self.steps.extend((step != 0).then_some((index, slot as u32, step)));
        };
        if let Some((slot, step)) = self.questions.step_of_segment(effect) {
            add(slot, step);
        }
        if self.questions.compares.len() > FOLLOWED_COMPARES_MAX {
            return None;
        }
        for (slot, compare) in self.questions.compares() {
            if compare.span().contains(&effect.key) {
                add(slot, step_of_count(effect).unwrap_or(0));
                add(slot + 1, step_of_failures(&compare, effect)?);
            }
        }
        Some(())
    }

    pub fn forget_through(&mut self, index: Index) {
        self.steps.clear();
        self.forgotten_through = index;
    }

    /// Brings a survey of the view at `at` up to date, unless too much has changed.
    ///
    /// A survey finds no booking in a voyage, and a slot is then sold. A transaction that deletes the voyage only if
    /// it has no booking would delete that one.
    pub fn applied_to(&self, mut survey: Survey, at: Index) -> Option<Survey> {
        mutant!(IgnoreDrift => return Some(survey));
        for &(_, slot, step) in self.steps.iter().rev().take_while(|(index, ..)| *index > at) {
            survey.numbers[slot as usize] += i64::from(step);
        }
        (self.forgotten_through <= at).then_some(survey)
    }
}
