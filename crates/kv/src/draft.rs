//! Evaluates a costly write away from the sequencer.
//!
//! A *draft* is the outcome that a write would have if it came right after the entry that a view
//! shows. A worker thread makes it, at whatever cost. The sequencer
//! [adopts](crate::Sequencer::adopt) it at a later index, if no write in between has changed a key
//! that the request names. Only the response's revisions then differ, and [`DraftReply`] corrects them.
//! This is optimistic concurrency control: other writes never wait for a draft.

use bytes::Bytes;
use tidemark_etcd::pb::request_op::Request as Op;
use tidemark_etcd::pb::{RequestOp, TxnRequest};
use tidemark_log::Index;

use crate::auth::Policy;
use crate::authorise::{Judged, Verdict};
use crate::entry::Encoder;
use crate::evaluate::evaluate;
use crate::key_set::SortedKeys;
use crate::prefetch::{Rows, fetch_rows};
use crate::txn::lowest_named_revision;
use crate::{Context, Cost, DraftReply, Effect, Meter, Refusal, Request, Response, View, revision};

/// A write's outcome against one view. It can be large, so drop it on a thread that has time.
#[derive(Debug)]
pub struct Draft {
    /// The index of the view.
    pub(crate) at: Index,
    /// The lowest revision from `at` on that the request compares revisions with.
    named_revision: Option<i64>,
    pub(crate) outcome: Result<(DraftEffects, DraftReply), Refusal>,
    /// What the request read, if the sequencer has the time to evaluate it again.
    pub(crate) rows: Option<Rows>,
    verdict: Verdict,
    policy: Policy,
}

impl Draft {
    /// Evaluates `request` against `view`, which must be taken once the
    /// [ticket](crate::DraftTicket::after) allows it.
    pub fn new(
        view: &impl View,
        request: &Request,
        context: Context,
        entry_bytes_max: usize,
        meter: &Meter<'_>,
    ) -> Self {
        let at = view.applied().index;
        let named_revision = match request.body() {
            Request::Txn(txn) => lowest_named_revision(txn, revision(at)),
            Request::Range(range) | Request::Page(range) => {
                let request = Some(Op::RequestRange(range.clone()));
                let txn = TxnRequest { success: vec![RequestOp { request }], ..Default::default() };
                lowest_named_revision(&txn, revision(at))
            }
            Request::Command(command) => {
                command.named_revision().filter(|&named| named >= revision(at))
            }
            Request::Put(_) | Request::DeleteRange(_) | Request::By(..) => None,
        };
        let (verdict, policy) = (Verdict::of(request, view.policy(), view), view.policy().clone());
        let allowed = verdict.check();
        let draft = |outcome, rows| Self { at, named_revision, outcome, rows, verdict, policy };
        if let Err(refusal) = allowed {
            return draft(Err(refusal), None);
        }
        let encode = |(response, effects): (Response, Vec<Effect>)| {
            Ok((DraftEffects::new(&effects, at, entry_bytes_max)?, DraftReply::new(response, at)))
        };
        // A prefetch would read all of a lease's keys, and the evaluation stops at those that fit an entry.
        if request.follows_attachments() {
            let outcome = evaluate(view, view, at, request, context, meter).and_then(encode);
            return draft(outcome, None);
        }
        let rows = match fetch_rows(view, request, meter) {
            Ok(rows) => rows,
            Err(refusal) => return draft(Err(refusal), None),
        };
        let meter = meter.fresh();
        let outcome = evaluate(&rows, rows.past(), at, request, context, &meter).and_then(encode);
        let rows = meter.used().is_within(Cost::SEQUENCER_MAX).then_some(rows);
        draft(outcome, rows)
    }

    pub(crate) fn judged(&self) -> Judged<'_> {
        Judged { verdict: &self.verdict, policy: &self.policy, at: self.at }
    }

    /// A draft must not move past a revision that its request names.
    ///
    /// A transaction puts a key and then asks for the keys changed since revision 12. Drafted as
    /// entry 10 it does not find its own key, but as entry 15 it must.
    pub(crate) fn may_follow(&self, saw: Index) -> bool {
        saw == self.at || self.named_revision.is_none_or(|named| revision(saw) + 1 < named)
    }
}

/// A draft's effects. Their encoding does not depend on the index that they are given.
#[derive(Debug)]
pub(crate) struct DraftEffects {
    pub payload: Bytes,
    pub keys: SortedKeys,
}

impl DraftEffects {
    fn new(effects: &[Effect], at: Index, entry_bytes_max: usize) -> Result<Self, Refusal> {
        let payload = Encoder::new(effects, at + 1, entry_bytes_max)?.to_bytes();
        let keys = SortedKeys::new(effects.iter().map(|effect| (effect.table, &effect.key[..])));
        Ok(Self { payload, keys })
    }
}
