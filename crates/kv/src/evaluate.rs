//! Evaluates one request against a set of keys, and returns its response and its effects.
//!
//! Only this module and `commands` know what a request means. The leader, followers that answer reads
//! and the simulator all run it. It changes nothing, so a request that is refused at any point has
//! written nothing.

use prost::Message;
use tidemark_etcd::pb::request_op::Request as Op;
use tidemark_etcd::pb::response_op::Response as OpResponse;
use tidemark_etcd::pb::{
    Compare, DeleteRangeRequest, DeleteRangeResponse, PutRequest, PutResponse, RangeRequest,
    RangeResponse, RequestOp, ResponseHeader, ResponseOp, TxnRequest, TxnResponse,
};
use tidemark_log::Index;
use tidemark_mutant::mutant;

use crate::attachments::attach;
use crate::authorise::Verdict;
use crate::budget::{ByteBudget, RESPONSE_BYTES_MAX, ROW_OVERHEAD_BYTES};
use crate::clears::NAME_PREFIX;
use crate::commands::Rows;
use crate::commands::compact::compacted;
use crate::effect::detach;
use crate::layer::{Changes, Layer, Layered};
use crate::metered::Metered;
use crate::past::PastRanges;
use crate::range::{self, Count};
use crate::survey::Survey;
use crate::txn::ops;
use crate::{
    Clear, Clears, Context, Cost, Effect, EncodedResponse, Keys, Meta, Meter, Previous, Refusal,
    Request, Response, Row, Span, Table, ValueId, View, Visible, compare, lease, remove_key,
    revision,
};

/// A large delete is refused while so many clears are open. Every lookup of a row goes through them.
const OPEN_CLEARS_MAX: usize = 256;
/// Every node keeps the bounds of each clear in memory, and each round of its sweep writes them again.
const CLEAR_BYTES_MAX: usize = 64 << 10;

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
    Verdict::of(request, view.policy(), view).check()?;
    evaluate(view, view, view.applied().index, request, context, meter)
        .map(|(response, _)| response)
}

/// Evaluates `request` against `keys`, the state at `at`. Its effects belong to the next index.
pub(crate) fn evaluate(
    keys: &impl Keys,
    past: &dyn PastRanges,
    at: Index,
    request: &Request,
    context: Context,
    meter: &Meter<'_>,
) -> Result<(Response, Vec<Effect>), Refusal> {
    evaluate_surveyed((keys, None), past, at, request, context, meter)
}

/// Like [`evaluate`]. Given a `survey` of the same state, it takes the compares of ranges from that, and hides the
/// ranges that it deletes.
pub(crate) fn evaluate_surveyed(
    (keys, survey): (&impl Keys, Option<Survey>),
    past: &dyn PastRanges,
    at: Index,
    request: &Request,
    context: Context,
    meter: &Meter<'_>,
) -> Result<(Response, Vec<Effect>), Refusal> {
    let mut evaluation = Evaluation {
        before: Metered { keys, meter },
        past,
        at,
        effects: Vec::new(),
        own: Layer::default(),
        own_effects: 0,
        hiding: survey
            .map(|survey| Box::new(Hiding { survey, followed: 0, clears: keys.clears().clone() })),
        budget: ByteBudget::new(RESPONSE_BYTES_MAX),
    };
    let response = match request.body() {
        Request::By(..) => return Err(Refusal::Malformed),
        Request::Range(range) => Response::Range(evaluation.range(range, Count::Exact)?),
        Request::Page(range) => Response::Range(evaluation.range(range, Count::Skip)?),
        Request::Put(put) => Response::Put(evaluation.put(put)?),
        Request::DeleteRange(delete) => Response::DeleteRange(evaluation.delete(delete)?),
        Request::Txn(txn) => Response::Txn(evaluation.txn(txn)?),
        Request::Command(command) => {
            let mut rows =
                Rows { before: &evaluation.before, at, context, effects: &mut evaluation.effects };
            let body = vec![command.evaluate(&mut rows)?];
            Response::Command(EncodedResponse { revision: evaluation.header().revision, body })
        }
    };
    Ok((response, evaluation.effects))
}

struct Evaluation<'a, K> {
    /// The keys before this request.
    before: Metered<'a, &'a K>,
    past: &'a dyn PastRanges,
    at: Index,
    effects: Vec<Effect>,
    /// The first `own_effects` effects, by key. Most requests never read after they write, so it
    /// is filled only when one does.
    own: Layer,
    own_effects: usize,
    hiding: Option<Box<Hiding>>,
    budget: ByteBudget,
}

/// What an evaluation needs in order to hide the ranges that it deletes.
struct Hiding {
    /// It has followed the first `followed` effects.
    survey: Survey,
    followed: usize,
    /// The open clears, with those of the operations so far.
    clears: Clears,
}

impl<K: Keys> Evaluation<'_, K> {
    fn next_index(&self) -> Index {
        Index(self.at.0 + 1)
    }

    /// The header for an operation at this point. Its revision rises with the request's first effect.
    fn header(&self) -> ResponseHeader {
        let index = if self.effects.is_empty() { self.at } else { self.next_index() };
        ResponseHeader { revision: revision(index), ..ResponseHeader::default() }
    }

    /// The keys as the operations so far have left them.
    fn now(&mut self) -> (Visible<'_, Metered<'_, Layered<'_, K>>>, &mut ByteBudget) {
        let index = self.next_index();
        for effect in &self.effects[self.own_effects..] {
            self.own.add(index, effect.clone());
        }
        self.own_effects = self.effects.len();
        let keys = Layered { above: &self.own, below: self.before.keys };
        let clears = self.hiding.as_ref().map_or(self.before.clears(), |it| &it.clears);
        (Visible { keys: Metered { keys, meter: self.before.meter }, clears }, &mut self.budget)
    }

    fn range(&mut self, request: &RangeRequest, count: Count) -> Result<RangeResponse, Refusal> {
        self.check_revision(request)?;
        let response = if (1..revision(self.at)).contains(&request.revision) {
            self.past.past_range(request, count, &mut self.budget, self.before.meter)?
        } else if request.revision > 0 {
            range::answer(&Visible::of(&self.before), request, count, &mut self.budget)?
        } else {
            let (keys, budget) = self.now();
            range::answer(&keys, request, count, budget)?
        };
        Ok(RangeResponse { header: Some(self.header()), ..response })
    }

    fn check_revision(&self, request: &RangeRequest) -> Result<(), Refusal> {
        match request.revision {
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

    fn put(&mut self, request: &PutRequest) -> Result<PutResponse, Refusal> {
        lease::check_open(&self.before, request.lease)?;
        let mod_revision = revision(self.next_index());
        let (key, ordinal) = (&request.key, self.effects.len() as u32);
        let (keys, budget) = self.now();
        let describe = |row: Row<'_>| (row.meta, Previous::of(row, row.hidden_at(keys.clears)));
        let (replaced, previous) = find(&keys.keys, key, describe)?.unzip();
        // A hidden row is replaced like any other, but its key begins anew.
        let old = replaced.filter(|_| !previous.as_ref().is_some_and(Previous::was_hidden));
        if old.is_none() && (request.ignore_value || request.ignore_lease) {
            return Err(Refusal::KeyNotFound);
        }
        let mut prev_kv = None;
        if let Some(old) = old.filter(|_| request.prev_kv) {
            budget.take(ROW_OVERHEAD_BYTES + key.len() + old.value_len)?;
            prev_kv = Some(old.key_value(key.clone(), keys.value(key, old)?));
        }
        let value = match old.filter(|_| request.ignore_value) {
            Some(old) => keys.value(key, old)?,
            None => request.value.clone(),
        };
        let meta = Meta {
            create_revision: old.map_or(mod_revision, |old| old.create_revision),
            mod_revision,
            renumbered_by: 0,
            ordinal,
            version: old.map_or(1, |old| old.version + 1),
            value_len: value.len(),
            lease: old.filter(|_| request.ignore_lease).map_or(request.lease, |old| old.lease),
        };
        let content = Some((meta, value));
        self.effects.push(Effect { table: Table::Keys, key: key.clone(), content, previous });
        if let Some(old) = replaced.filter(|old| old.lease != meta.lease) {
            self.effects.extend(detach(key, old));
        }
        let id = ValueId { index: self.next_index(), ordinal: self.effects.len() as u32 };
        self.effects.extend(attach(key, meta.lease, id));
        Ok(PutResponse { header: Some(self.header()), prev_kv })
    }

    fn delete(&mut self, request: &DeleteRangeRequest) -> Result<DeleteRangeResponse, Refusal> {
        let span = Span::new(&request.key, &request.range_end);
        let hides = self.hiding.is_some() && !request.range_end.is_empty();
        let (mut effects, mut prev_kvs, mut deleted) = (Vec::new(), Vec::new(), 0);
        let (keys, budget) = self.now();
        if request.prev_kv || !hides {
            keys.scan(Table::Keys, span, &mut |row| {
                if !hides {
                    effects.extend(remove_key(row, None));
                }
                deleted += 1;
                if request.prev_kv {
                    budget.take(ROW_OVERHEAD_BYTES + row.key.len() + row.meta.value_len)?;
                    prev_kvs.push(row.meta.key_value(row.key.to_vec().into(), row.load(&keys)?));
                }
                Ok(())
            })?;
        }
        self.effects.append(&mut effects);
        if hides {
            deleted = self.hide(request)?;
        }
        Ok(DeleteRangeResponse { header: Some(self.header()), deleted, prev_kvs })
    }

    /// Deletes a range by a [`Clear`], and returns the number of its keys.
    fn hide(&mut self, request: &DeleteRangeRequest) -> Result<i64, Refusal> {
        let span = Span::new(&request.key, &request.range_end);
        let hiding = self.hiding.as_mut().expect("the range was surveyed");
        self.effects[hiding.followed..].iter().for_each(|effect| hiding.survey.follow(effect));
        let deleted = hiding.survey.delete(span);
        // A clear hides only the rows of earlier entries.
        let (mut older, mut listed) = (deleted, Vec::new());
        for (key, latest) in self.own.within(Table::Keys, span, self.before.meter)? {
            if let Some((meta, value)) = &latest.content {
                listed.extend(remove_key(Row::new(Table::Keys, key, *meta, value), None));
                older -= 1;
            }
        }
        hiding.followed = self.effects.len() + usize::from(older > 0) + listed.len();
        if older > 0 {
            self.begin_clear(request)?;
        }
        self.effects.append(&mut listed);
        Ok(deleted)
    }

    fn begin_clear(&mut self, request: &DeleteRangeRequest) -> Result<(), Refusal> {
        let index = self.next_index();
        let hiding = self.hiding.as_mut().expect("the range was surveyed");
        let (key, range_end) = (request.key.clone(), request.range_end.clone());
        let value = Clear { key, range_end, ..Clear::default() }.encode_to_vec();
        if value.len() > CLEAR_BYTES_MAX {
            return Err(Refusal::WriteTooLarge);
        }
        if hiding.clears.iter().count() >= OPEN_CLEARS_MAX {
            let is_alone = self.before.clears().is_empty();
            return Err(if is_alone { Refusal::WriteTooLarge } else { Refusal::TooManyClears });
        }
        // Two drafts may be made after the same entry, but then only one is adopted unless their spans are apart.
        let id = ValueId { index, ordinal: self.effects.len() as u32 };
        let name = [NAME_PREFIX, &self.at.0.to_be_bytes(), &id.ordinal.to_be_bytes(), &request.key]
            .concat();
        hiding.clears.write(index, &name, Some(&value)).expect("it was just encoded");
        self.effects.push(Effect::set(Table::Clears, name.into(), value.into(), id));
        Ok(())
    }

    fn txn(&mut self, txn: &TxnRequest) -> Result<TxnResponse, Refusal> {
        let mut plan = Plan::default();
        let succeeded = self.plan(txn, &mut plan)?;
        if let Some(refusal) = plan.bad_put.or(plan.bad_range) {
            return Err(refusal);
        }
        let response = self.branch(txn, succeeded, &mut plan.nested.into_iter())?;
        Ok(TxnResponse { header: Some(self.header()), ..response })
    }

    fn holds(&self, compare: &Compare) -> Result<bool, Refusal> {
        let verdict = self.hiding.as_ref().and_then(|it| it.survey.verdict(compare));
        verdict.unwrap_or_else(|| compare::holds(&Visible::of(&self.before), compare))
    }

    /// Chooses every branch before any operation runs: in etcd even a nested transaction's
    /// compares see the state before the outer one.
    fn plan(&self, txn: &TxnRequest, plan: &mut Plan) -> Result<bool, Refusal> {
        let mut succeeded = true;
        for compare in &txn.compare {
            succeeded = succeeded && self.holds(compare)?;
        }
        for op in ops(taken(txn, succeeded)) {
            match op {
                Op::RequestPut(put) => {
                    let needs_key = put.ignore_value || put.ignore_lease;
                    if needs_key && find(&Visible::of(&self.before), &put.key, |_| ())?.is_none() {
                        plan.bad_put.get_or_insert(Refusal::KeyNotFound);
                    } else if let Err(refusal) = lease::check_open(&self.before, put.lease) {
                        plan.bad_put.get_or_insert(refusal);
                    }
                }
                Op::RequestRange(range) => {
                    plan.bad_range = plan.bad_range.or(self.check_revision(range).err());
                }
                Op::RequestTxn(inner) => {
                    let slot = plan.nested.len();
                    plan.nested.push(false);
                    plan.nested[slot] = self.plan(inner, plan)?;
                }
                Op::RequestDeleteRange(_) => {}
            }
        }
        Ok(succeeded)
    }

    fn branch(
        &mut self,
        txn: &TxnRequest,
        succeeded: bool,
        nested: &mut std::vec::IntoIter<bool>,
    ) -> Result<TxnResponse, Refusal> {
        let branch = taken(txn, succeeded);
        self.before.meter.charge(1, 0)?;
        let mut responses = Vec::with_capacity(branch.len());
        for op in ops(branch) {
            let response = match op {
                Op::RequestRange(range) => {
                    OpResponse::ResponseRange(self.range(range, Count::Exact)?)
                }
                Op::RequestPut(put) => OpResponse::ResponsePut(self.put(put)?),
                Op::RequestDeleteRange(delete) => {
                    OpResponse::ResponseDeleteRange(self.delete(delete)?)
                }
                Op::RequestTxn(inner) => {
                    let succeeded = nested.next().expect("every nested transaction was planned");
                    OpResponse::ResponseTxn(self.branch(inner, succeeded, nested)?)
                }
            };
            responses.push(ResponseOp { response: Some(response) });
        }
        // etcd leaves a nested transaction's header empty.
        Ok(TxnResponse { header: Some(ResponseHeader::default()), succeeded, responses })
    }
}

/// What is known about a transaction before it runs. etcd reports a bad put before a bad range.
#[derive(Default)]
struct Plan {
    /// Whether each nested transaction succeeds, in the order in which they start.
    nested: Vec<bool>,
    bad_put: Option<Refusal>,
    bad_range: Option<Refusal>,
}

fn taken(txn: &TxnRequest, succeeded: bool) -> &[RequestOp] {
    if succeeded { &txn.success } else { &txn.failure }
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
