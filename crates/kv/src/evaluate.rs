//! Evaluates one request against a set of keys, and returns its response and its effects.
//!
//! Only this module and `commands` know what a request means. The leader, followers that answer reads
//! and the simulator all run it. It changes nothing, so a request that is refused at any point has
//! written nothing.

pub(crate) mod own_effects;
mod pages;
pub(crate) mod past;

use bumpalo::Bump;
use bumpalo::collections::Vec as ArenaVec;
use bytes::Bytes;
use prost::Message;
use tidemark_etcd::pb::{
    AddResponse, DeleteRangeResponse, PutResponse, RangeResponse, ResponseHeader,
};
use tidemark_log::Index;
use tidemark_mutant::mutant;

use crate::commands::Rows;
use crate::commands::compact::compacted;
use crate::evaluate::own_effects::OwnEffects;
use crate::evaluate::past::PastRanges;
use crate::ops::add::{Add, NUMBER_BYTES_MAX};
use crate::ops::compare;
use crate::ops::contender::adoption;
use crate::ops::op::{Compare, Delete, Op, Put, Range, Txn};
use crate::ops::range;
use crate::ops::range::Count;
use crate::ops::survey::Survey;
use crate::request::answer::Answer;
use crate::request::authorise::Verdict;
use crate::request::request_ref::{Body, RequestRef};
use crate::rows::attachments::attach;
use crate::rows::budget::{ByteBudget, RESPONSE_BYTES_MAX, ROW_OVERHEAD_BYTES};
use crate::rows::effect::{detach, remove_key_with};
use crate::rows::metered::Metered;
use crate::rows::range_tombstones::NAME_PREFIX;
use crate::state::layer::{Changes, Layered};
use crate::{
    Command, Context, Cost, Effect, EncodedResponse, Keys, Meta, Meter, Previous, RangeTombstone,
    RangeTombstones, Refusal, Request, Response, Row, Span, Table, ValueId, View, Visible, lease,
    revision,
};

/// Every node keeps the bounds of each range tombstone in memory, and each round of its sweep writes them again.
const RANGE_TOMBSTONE_BYTES_MAX: usize = 64 << 10;

/// Answers a validated, read-only request. The header's revision names the state shown.
pub fn read(view: &impl View, request: &Request) -> Result<Response, Refusal> {
    read_within(view, request, Context::default(), &Meter::new(Cost::UNLIMITED))
}

/// Like [`read`], but ends as soon as `meter` refuses.
pub fn read_within(
    view: &impl View,
    request: &Request,
    context: Context,
    meter: &Meter<'_>,
) -> Result<Response, Refusal> {
    assert!(request.is_read_only(), "only the leader's sequencer may evaluate a write");
    let arena = Bump::new();
    let request = &RequestRef::of(request, &arena);
    let (verdict, cost) = Verdict::with_cost(request, view.policy(), view);
    meter.note(cost);
    verdict.check()?;
    evaluate(view, view, view.applied().index, request, context, meter)
        .map(|it| it.answer.into_response())
}

/// Evaluates `request` against `keys`, the state at `at`. Its effects belong to the next index.
pub(crate) fn evaluate<'r>(
    keys: &impl Keys,
    past: &dyn PastRanges,
    at: Index,
    request: &RequestRef<'r>,
    context: Context,
    meter: &Meter<'_>,
) -> Result<Evaluated<'r>, Refusal> {
    evaluate_surveyed((keys, None), past, at, request, context, meter)
}

/// Like [`evaluate`]. Given a `survey` of the same state, it takes the compares of ranges from that, and hides the
/// ranges that it deletes.
pub(crate) fn evaluate_surveyed<'r>(
    (keys, survey): (&impl Keys, Option<Survey>),
    past: &dyn PastRanges,
    at: Index,
    request: &RequestRef<'r>,
    context: Context,
    meter: &Meter<'_>,
) -> Result<Evaluated<'r>, Refusal> {
    let mut evaluation = Evaluation {
        before: Metered { keys, meter },
        past,
        at,
        arena: request.arena,
        effects: OwnEffects::new(request.arena),
        hiding: survey.map(|survey| {
            Box::new(Hiding {
                survey,
                followed: 0,
                range_tombstones: keys.range_tombstones().clone(),
            })
        }),
        budget: ByteBudget::new(RESPONSE_BYTES_MAX),
    };
    let answer = match &request.body {
        Body::Op(Op::Txn(txn)) => evaluation.txn(txn)?,
        Body::Op(Op::Range(range)) if range.options.limit > 0 => {
            Answer::Range(evaluation.counted_page(range)?)
        }
        Body::Op(op) => evaluation.run(op, &mut [].iter())?,
        Body::Page(range) => Answer::Range(evaluation.range(range, Count::Skip)?),
        Body::Command(command) => evaluation.command(command, context)?,
    };
    let revision = evaluation.header().revision;
    Ok(Evaluated { answer, revision, effects: evaluation.effects.list.into_bump_slice() })
}

/// What a request answers and changes. It borrows from the request and its arena.
pub(crate) struct Evaluated<'r> {
    pub answer: Answer<'r>,
    /// That of the answer's outer header.
    pub revision: i64,
    pub effects: &'r [Effect<&'r [u8]>],
}

/// Copies bytes that would not outlast the evaluation.
fn copy_to<'r>(arena: &'r Bump) -> impl Fn(&[u8]) -> &'r [u8] + Copy {
    |bytes| arena.alloc_slice_copy(bytes)
}

struct Evaluation<'a, 'r, K> {
    /// The keys before this request.
    before: Metered<'a, &'a K>,
    past: &'a dyn PastRanges,
    at: Index,
    arena: &'r Bump,
    effects: OwnEffects<'r>,
    hiding: Option<Box<Hiding>>,
    budget: ByteBudget,
}

/// What an evaluation needs in order to hide the ranges that it deletes.
struct Hiding {
    /// It has followed the first `followed` effects.
    survey: Survey,
    followed: usize,
    /// The open range tombstones, with those of the operations so far.
    range_tombstones: RangeTombstones,
}

impl<'r, K: Keys> Evaluation<'_, 'r, K> {
    fn next_index(&self) -> Index {
        Index(self.at.0 + 1)
    }

    /// The header for an operation at this point. Its revision rises with the request's first effect.
    fn header(&self) -> ResponseHeader {
        let index = if self.effects.list.is_empty() { self.at } else { self.next_index() };
        ResponseHeader { revision: revision(index), ..ResponseHeader::default() }
    }

    /// The keys in `span` as the operations so far have left them.
    fn now(&mut self, span: Span<'_>) -> (Now<'_, 'r, K>, &mut ByteBudget) {
        self.effects.index_for(span);
        let keys = Layered { above: &self.effects, below: self.before.keys };
        let range_tombstones =
            self.hiding.as_ref().map_or(self.before.range_tombstones(), |it| &it.range_tombstones);
        (
            Visible { keys: Metered { keys, meter: self.before.meter }, range_tombstones },
            &mut self.budget,
        )
    }

    fn range(&mut self, request: &Range<&[u8]>, count: Count) -> Result<RangeResponse, Refusal> {
        self.check_revision(request)?;
        let response = if (1..revision(self.at)).contains(&request.options.revision) {
            self.past.past_range(request, count, &mut self.budget, self.before.meter)?
        } else if request.options.revision > 0 {
            range::answer(&Visible::of(&self.before), request, count, &mut self.budget)?
        } else {
            let (keys, budget) = self.now(request.span());
            range::answer(&keys, request, count, budget)?
        };
        Ok(RangeResponse { header: Some(self.header()), ..response })
    }

    fn check_revision(&self, request: &Range<&[u8]>) -> Result<(), Refusal> {
        match request.options.revision {
            asked if asked > revision(self.at) => Err(Refusal::FutureRevision),
            asked if asked > 0 && asked < revision(self.at) => self.check_not_compacted(asked),
            _ => Ok(()),
        }
    }

    /// A `Compact` binds at once and on every member, although each drops its history only later.
    fn check_not_compacted(&self, asked: i64) -> Result<(), Refusal> {
        mutant!(ReadBelowCompaction => return Ok(()));
        if Some(asked) < compacted(&self.before)? { Err(Refusal::PastRevision) } else { Ok(()) }
    }

    fn put(&mut self, request: &Put<'r>) -> Result<PutResponse, Refusal> {
        lease::check_open(&self.before, request.lease)?;
        let id = ValueId { index: self.next_index(), ordinal: self.effects.list.len() as u32 };
        let key = request.key;
        let copy = copy_to(self.arena);
        let (keys, budget) = self.now(Span::Key(key));
        let describe = |row: Row<'_>| {
            (row.meta, Previous::of(row, row.hidden_at(keys.range_tombstones), copy))
        };
        let (replaced, previous) = find(&keys.keys, key, describe)?.unzip();
        // A hidden row is replaced like any other, but its key begins anew.
        let old = replaced.filter(|_| !previous.as_ref().is_some_and(Previous::was_hidden));
        if old.is_none() && (request.ignore_value || request.ignore_lease) {
            return Err(Refusal::KeyNotFound);
        }
        let mut prev_kv = None;
        if let Some(old) = old.filter(|_| request.prev_kv) {
            budget.take(ROW_OVERHEAD_BYTES + key.len() + old.value_len)?;
            prev_kv = Some(old.key_value(Bytes::copy_from_slice(key), keys.value(key, old)?));
        }
        let value = match old.filter(|_| request.ignore_value) {
            Some(old) => copy(&keys.value(key, old)?),
            None => request.value,
        };
        let lease = old.filter(|_| request.ignore_lease).map_or(request.lease, |old| old.lease);
        let meta = Meta { lease, ..Meta::of_put(old, id, value.len()) };
        if request.ignore_lease {
            lease::check_not_closed(&self.before, meta.lease)?;
        }
        let content = Some((meta, value));
        self.effects.list.push(Effect { table: Table::Keys, key, content, previous });
        if let Some(old) = replaced.filter(|old| old.lease != meta.lease) {
            self.effects.list.extend(detach(key, old, copy));
        }
        let id = ValueId { index: self.next_index(), ordinal: self.effects.list.len() as u32 };
        self.effects.list.extend(attach(key, meta.lease, id, copy));
        Ok(PutResponse { header: Some(self.header()), prev_kv })
    }

    fn add(&mut self, request: &Add<'r>) -> Result<AddResponse, Refusal> {
        let (key, (keys, _)) = (request.key, self.now(Span::Key(request.key)));
        let load = |row: Row<'_>| {
            if row.meta.value_len > NUMBER_BYTES_MAX {
                Err(Refusal::NotANumber)
            } else {
                row.load(&keys)
            }
        };
        let old = find(&keys, key, load)?.transpose()?;
        let sum = request.sum(old.as_deref())?;
        let value = bumpalo::format!(in self.arena, "{}", sum).into_bump_str().as_bytes();
        let put = self.put(&Put { key, value, ignore_lease: old.is_some(), ..Put::default() })?;
        Ok(AddResponse { header: put.header, value: sum })
    }

    fn delete(&mut self, request: &Delete<'_>) -> Result<DeleteRangeResponse, Refusal> {
        let (span, copy) = (request.span(), copy_to(self.arena));
        let hides = self.hiding.is_some() && !request.range_end.is_empty();
        let (mut effects, mut prev_kvs, mut deleted) =
            (ArenaVec::new_in(self.arena), Vec::new(), 0);
        let (keys, budget) = self.now(span);
        if request.prev_kv || !hides {
            keys.scan(Table::Keys, span, &mut |row| {
                if !hides {
                    effects.extend(remove_key_with(row, None, copy));
                }
                deleted += 1;
                if request.prev_kv {
                    budget.take(ROW_OVERHEAD_BYTES + row.key.len() + row.meta.value_len)?;
                    prev_kvs.push(row.meta.key_value(row.key.to_vec().into(), row.load(&keys)?));
                }
                Ok(())
            })?;
        }
        self.effects.list.extend(effects);
        if hides {
            deleted = self.hide(request)?;
        }
        Ok(DeleteRangeResponse { header: Some(self.header()), deleted, prev_kvs })
    }

    /// Deletes a range by a [`RangeTombstone`], and returns the number of its keys.
    fn hide(&mut self, request: &Delete<'_>) -> Result<i64, Refusal> {
        let (span, copy) = (request.span(), copy_to(self.arena));
        let hiding = self.hiding.as_mut().expect("the range was surveyed");
        self.effects.list[hiding.followed..].iter().for_each(|effect| hiding.survey.follow(effect));
        let deleted = hiding.survey.delete(span);
        // A range tombstone hides only the rows of earlier entries.
        let (mut older, mut listed) = (deleted, Vec::new());
        for (key, latest) in self.effects.within(Table::Keys, span, self.before.meter)? {
            if let Some((meta, value)) = latest.0 {
                listed.extend(remove_key_with(Row::new(Table::Keys, key, meta, value), None, copy));
                older -= 1;
            }
        }
        hiding.followed = self.effects.list.len() + usize::from(older > 0) + listed.len();
        if older > 0 {
            self.begin_range_tombstone(request)?;
        }
        self.effects.list.extend(listed);
        Ok(deleted)
    }

    fn begin_range_tombstone(&mut self, request: &Delete<'_>) -> Result<(), Refusal> {
        let index = self.next_index();
        let hiding = self.hiding.as_mut().expect("the range was surveyed");
        let [key, range_end] = [request.key, request.range_end].map(Bytes::copy_from_slice);
        let value = RangeTombstone { key, range_end, ..RangeTombstone::default() }.encode_to_vec();
        if value.len() > RANGE_TOMBSTONE_BYTES_MAX {
            return Err(Refusal::WriteTooLarge);
        }
        if hiding.range_tombstones.is_full() {
            let is_alone = self.before.range_tombstones().is_empty();
            return Err(if is_alone {
                Refusal::WriteTooLarge
            } else {
                Refusal::TooManyRangeTombstones
            });
        }
        // Two drafts may be made after the same entry, but then only one is adopted unless their spans are apart.
        let id = ValueId { index, ordinal: self.effects.list.len() as u32 };
        let name = [NAME_PREFIX, &self.at.0.to_be_bytes(), &id.ordinal.to_be_bytes(), request.key]
            .concat();
        hiding.range_tombstones.write(index, &name, Some(&value)).expect("it was just encoded");
        let copy = copy_to(self.arena);
        self.effects.list.push(Effect::set(Table::RangeTombstones, copy(&name), copy(&value), id));
        Ok(())
    }

    fn txn(&mut self, txn: &Txn<'r>) -> Result<Answer<'r>, Refusal> {
        let mut plan = Plan::default();
        let succeeded = self.plan(txn, &mut plan)?;
        if let Some(refusal) = plan.bad_put.or(plan.bad_range) {
            return Err(refusal);
        }
        if !succeeded
            && let Some(put) = adoption(txn)
            && self.lease_of(put.key)? == Some(put.lease)
        {
            self.put(&put)?;
        }
        let answers = self.branch(txn, succeeded, &mut plan.nested.iter())?;
        Ok(Answer::Txn { header: self.header(), succeeded, answers })
    }

    /// The lease that a key had before this request, if the key existed.
    fn lease_of(&self, key: &[u8]) -> Result<Option<i64>, Refusal> {
        find(&Visible::of(&self.before), key, |row| row.meta.lease)
    }

    fn holds(&self, compare: &Compare<&[u8]>) -> Result<bool, Refusal> {
        let verdict = self.hiding.as_ref().and_then(|it| it.survey.verdict(compare));
        verdict.unwrap_or_else(|| compare::holds(&Visible::of(&self.before), compare))
    }

    /// Chooses every branch before any operation runs: in etcd even a nested transaction's
    /// compares see the state before the outer one.
    fn plan(&self, txn: &Txn<'_>, plan: &mut Plan) -> Result<bool, Refusal> {
        let mut succeeded = true;
        for compare in txn.compare {
            succeeded = succeeded && self.holds(compare)?;
        }
        for op in txn.branch(succeeded) {
            match op {
                Op::Put(put) => {
                    let needs_key = put.ignore_value || put.ignore_lease;
                    if needs_key && self.lease_of(put.key)?.is_none() {
                        plan.bad_put.get_or_insert(Refusal::KeyNotFound);
                    } else if let Err(refusal) = lease::check_open(&self.before, put.lease) {
                        plan.bad_put.get_or_insert(refusal);
                    }
                }
                Op::Range(range) => {
                    plan.bad_range = plan.bad_range.or(self.check_revision(range).err());
                }
                Op::Txn(inner) => {
                    let slot = plan.nested.len();
                    plan.nested.push(false);
                    plan.nested[slot] = self.plan(inner, plan)?;
                }
                Op::Delete(_) | Op::Add(_) => {}
            }
        }
        Ok(succeeded)
    }

    fn branch(
        &mut self,
        txn: &Txn<'r>,
        succeeded: bool,
        nested: &mut Nested<'_>,
    ) -> Result<ArenaVec<'r, Answer<'r>>, Refusal> {
        let branch = txn.branch(succeeded);
        self.before.meter.charge(1, 0)?;
        let mut answers = ArenaVec::with_capacity_in(branch.len(), self.arena);
        for op in branch {
            answers.push(self.run(op, nested)?);
        }
        Ok(answers)
    }

    fn run(&mut self, op: &Op<'r>, nested: &mut Nested<'_>) -> Result<Answer<'r>, Refusal> {
        match op {
            Op::Range(range) => self.range(range, Count::Exact).map(Answer::Range),
            Op::Put(put) => self.put(put).map(Answer::Put),
            Op::Delete(delete) => self.delete(delete).map(Answer::Delete),
            Op::Add(add) => self.add(add).map(Answer::Add),
            Op::Txn(inner) => {
                let succeeded = *nested.next().expect("every nested transaction was planned");
                let answers = self.branch(inner, succeeded, nested)?;
                // etcd leaves a nested transaction's header empty.
                Ok(Answer::Txn { header: ResponseHeader::default(), succeeded, answers })
            }
        }
    }

    fn command(&mut self, command: &Command, context: Context) -> Result<Answer<'r>, Refusal> {
        let mut effects = Vec::new();
        let mut rows = Rows { before: &self.before, at: self.at, context, effects: &mut effects };
        let body = vec![command.evaluate(&mut rows)?];
        self.effects.list.extend(effects.iter().map(|it| it.copied(copy_to(self.arena))));
        Ok(Answer::Command(EncodedResponse { revision: self.header().revision, body }))
    }
}

type Now<'a, 'r, K> = Visible<'a, Metered<'a, Layered<'a, K, OwnEffects<'r>>>>;
/// What is left of [`Plan::nested`].
type Nested<'a> = std::slice::Iter<'a, bool>;

/// What is known about a transaction before it runs. etcd reports a bad put before a bad range.
#[derive(Default)]
struct Plan {
    /// Whether each nested transaction succeeds, in the order in which they start.
    nested: Vec<bool>,
    bad_put: Option<Refusal>,
    bad_range: Option<Refusal>,
}

/// What `take` makes of the row of `key`, if there is one.
fn find<T>(
    keys: &impl Keys,
    key: &[u8],
    take: impl Fn(Row<'_>) -> T,
) -> Result<Option<T>, Refusal> {
    let mut found = None;
    keys.scan(Table::Keys, Span::Key(key), &mut |row| {
        found = Some(take(row));
        Ok(())
    })?;
    Ok(found)
}
