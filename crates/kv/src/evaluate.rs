//! Evaluates one request against a set of keys, and returns its response and its effects.
//!
//! Only this module and `commands` know what a request means. The leader, followers that answer reads
//! and the simulator all run it. It changes nothing, so a request that is refused at any point has
//! written nothing.

use tidemark_etcd::pb::request_op::Request as Op;
use tidemark_etcd::pb::response_op::Response as OpResponse;
use tidemark_etcd::pb::{
    DeleteRangeRequest, DeleteRangeResponse, PutRequest, PutResponse, RangeRequest, RangeResponse,
    RequestOp, ResponseHeader, ResponseOp, TxnRequest, TxnResponse,
};
use tidemark_log::Index;
use tidemark_mutant::mutant;

use crate::attachments::attach;
use crate::authorise::Verdict;
use crate::budget::{ByteBudget, RESPONSE_BYTES_MAX, ROW_OVERHEAD_BYTES};
use crate::commands::Rows;
use crate::commands::compact::compacted;
use crate::effect::detach;
use crate::layer::{Layer, Layered};
use crate::metered::Metered;
use crate::past::PastRanges;
use crate::range::{self, Count};
use crate::txn::ops;
use crate::{
    Context, Cost, Effect, EncodedResponse, Keys, Meta, Meter, Previous, Refusal, Request,
    Response, Row, Span, Table, ValueId, View, compare, lease, remove_key, revision,
};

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
    let mut evaluation = Evaluation {
        before: Metered { keys, meter },
        past,
        at,
        effects: Vec::new(),
        own: Layer::default(),
        own_effects: 0,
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
    budget: ByteBudget,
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
    fn now(&mut self) -> (Metered<'_, Layered<'_, K>>, &mut ByteBudget) {
        let index = self.next_index();
        for effect in &self.effects[self.own_effects..] {
            self.own.add(index, effect.clone());
        }
        self.own_effects = self.effects.len();
        let keys = Layered { above: &self.own, below: self.before.keys };
        (Metered { keys, meter: self.before.meter }, &mut self.budget)
    }

    fn range(&mut self, request: &RangeRequest, count: Count) -> Result<RangeResponse, Refusal> {
        self.check_revision(request)?;
        let response = if (1..revision(self.at)).contains(&request.revision) {
            self.past.past_range(request, count, &mut self.budget, self.before.meter)?
        } else if request.revision > 0 {
            range::answer(&self.before, request, count, &mut self.budget)?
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
        let (old, previous) = find(&keys, key, |row| (row.meta, Previous::of(row)))?.unzip();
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
        if let Some(old) = old.filter(|old| old.lease != meta.lease) {
            self.effects.extend(detach(key, old));
        }
        let id = ValueId { index: self.next_index(), ordinal: self.effects.len() as u32 };
        self.effects.extend(attach(key, meta.lease, id));
        Ok(PutResponse { header: Some(self.header()), prev_kv })
    }

    fn delete(&mut self, request: &DeleteRangeRequest) -> Result<DeleteRangeResponse, Refusal> {
        let (mut effects, mut prev_kvs, mut deleted) = (Vec::new(), Vec::new(), 0);
        let (keys, budget) = self.now();
        keys.scan(Table::Keys, Span::new(&request.key, &request.range_end), &mut |row| {
            let deletion = effects.len();
            effects.extend(remove_key(row));
            deleted += 1;
            if request.prev_kv {
                budget.take(ROW_OVERHEAD_BYTES + row.key.len() + row.meta.value_len)?;
                prev_kvs.push(row.meta.key_value(effects[deletion].key.clone(), row.load(&keys)?));
            }
            Ok(())
        })?;
        // A copy of a large delete's effects would take 30 MB.
        if self.effects.is_empty() {
            self.effects = effects;
        } else {
            self.effects.append(&mut effects);
        }
        Ok(DeleteRangeResponse { header: Some(self.header()), deleted, prev_kvs })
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

    /// Chooses every branch before any operation runs: in etcd even a nested transaction's
    /// compares see the state before the outer one.
    fn plan(&self, txn: &TxnRequest, plan: &mut Plan) -> Result<bool, Refusal> {
        let mut succeeded = true;
        for compare in &txn.compare {
            succeeded = succeeded && compare::holds(&self.before, compare)?;
        }
        for op in ops(taken(txn, succeeded)) {
            match op {
                Op::RequestPut(put) => {
                    let needs_key = put.ignore_value || put.ignore_lease;
                    if needs_key && find(&self.before, &put.key, |_| ())?.is_none() {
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
