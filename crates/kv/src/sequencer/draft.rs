//! Evaluates a costly write away from the sequencer.
//!
//! A *draft* is the outcome that a write would have if it came right after the entry that a view
//! shows. A worker thread makes it, at whatever cost. The sequencer
//! [adopts](crate::Sequencer::adopt) it at a later index, if no write in between has changed a key
//! that the request names. Only the response's revisions then differ, and [`DraftReply`] corrects them.
//! This is optimistic concurrency control: other writes never wait for a draft.
//!
//! A write that deletes or compares many keys is evaluated with a [`Survey`] in place of their rows. That can be brought up
//! to date, however many of them change.

use bumpalo::Bump;
use bytes::Bytes;
use tidemark_log::Index;

use crate::auth::Policy;
use crate::entry::Encoder;
use crate::evaluate::{Evaluated, evaluate, evaluate_surveyed};
use crate::lease::Revoke;
use crate::ops::survey::Survey;
use crate::prefetch::{Needs, Rows, fetch_rows};
use crate::request::authorise::{Judged, Verdict};
use crate::request::request_ref::{Body, RequestRef};
use crate::rows::key_set::Footprint;
use crate::rows::metered::Metered;
use crate::{
    Command, Context, Cost, DraftReply, Effect, Meter, Refusal, Request, View, Visible, revision,
};

/// Ranges that would fill this share of an entry are not short. They are hidden if that saves a contended draft.
const SHORT_SHARE: usize = 8;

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
    /// A survey of its ranges and all else that it read, if those ranges are not short and the sequencer has the time.
    pub(crate) surveyed: Option<(Survey, Rows)>,
    /// If `outcome` lists many keys of a closed lease: the outcome that hides them instead.
    pub(crate) hiding: Option<(DraftEffects, DraftReply)>,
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
        Self::within(view, request, context, (entry_bytes_max, entry_bytes_max), meter)
    }

    /// Like [`Self::new`]. It lists the keys of its ranges only if their [weight](Survey::weight) is within `weight_max`.
    pub(crate) fn within(
        view: &impl View,
        request: &Request,
        context: Context,
        (entry_bytes_max, weight_max): (usize, usize),
        meter: &Meter<'_>,
    ) -> Self {
        let at = view.applied().index;
        let arena = Bump::new();
        let request = &RequestRef::of(request, &arena);
        let named_revision = request.lowest_named_revision(revision(at));
        let (verdict, policy) = (Verdict::of(request, view.policy(), view), view.policy().clone());
        let allowed = verdict.check();
        let draft = |outcome, rows, surveyed| Self {
            at,
            named_revision,
            outcome,
            rows,
            surveyed,
            hiding: None,
            verdict,
            policy,
        };
        if let Err(refusal) = allowed {
            return draft(Err(refusal), None, None);
        }
        let encode = |Evaluated { answer, effects, .. }: Evaluated<'_>| {
            Ok((
                DraftEffects::new(effects, at, entry_bytes_max)?,
                DraftReply::new(answer.into_response(), at),
            ))
        };
        // A prefetch would read all of a lease's keys, and the evaluation stops at those that fit an entry.
        if request.follows_attachments() {
            let listing = |weight_max| {
                let context = Context { listed_weight_max: Some(weight_max), ..context };
                evaluate(view, view, at, request, context, meter).and_then(encode)
            };
            let outcome = listing(weight_max);
            let is_long =
                outcome.as_ref().is_ok_and(|(it, _)| it.payload.len() > weight_max / SHORT_SHARE);
            let may_need_hiding = is_long && closed_lease_of(request).is_some();
            let hiding = may_need_hiding.then(|| listing(0).ok()).flatten();
            return Self { hiding, ..draft(outcome, None, None) };
        }
        let attempt = |survey: Option<&Survey>| match fetch_rows(view, request, survey, meter) {
            Ok(rows) => {
                let (keys, meter) = ((&rows, survey.cloned()), meter.fresh());
                let outcome = evaluate_surveyed(keys, rows.past(), at, request, context, &meter);
                let is_cheap = meter.used().is_within(Cost::SEQUENCER_MAX);
                (outcome.and_then(encode), is_cheap.then_some(rows))
            }
            Err(refusal) => (Err(refusal), None),
        };
        let keys = Metered { keys: view, meter };
        let survey = |questions| Survey::new(questions, &Visible::of(&keys), weight_max);
        let survey = match Needs::with_survey(request).1.map(survey).transpose() {
            Ok(survey) => survey.filter(|it| it.weight > weight_max / SHORT_SHARE),
            Err(refusal) => return draft(Err(refusal), None, None),
        };
        let Some(survey) = survey else {
            let (outcome, rows) = attempt(None);
            return draft(outcome, rows, None);
        };
        // An entry that lists its keys is better where it fits, since watchers then need nothing but the log.
        let listed = (survey.weight <= weight_max).then(|| attempt(None));
        let (hiding, beside) = attempt(Some(&survey));
        let (outcome, rows) = listed.filter(|(it, _)| it.is_ok()).unwrap_or((hiding, None));
        draft(outcome, rows, beside.map(|rows| (survey, rows)))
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

/// The lease of which `request` is a step.
pub(crate) fn closed_lease_of(request: &RequestRef<'_>) -> Option<i64> {
    match request.body {
        Body::Command(&Command::Revoke(Revoke { id, is_closed: true, .. })) => Some(id),
        _ => None,
    }
}

/// A draft's effects. Their encoding does not depend on the index that they are given.
#[derive(Debug)]
pub(crate) struct DraftEffects {
    pub payload: Bytes,
    pub keys: Footprint,
}

impl DraftEffects {
    pub fn new(
        effects: &[Effect<&[u8]>],
        at: Index,
        entry_bytes_max: usize,
    ) -> Result<Self, Refusal> {
        let payload = Encoder::new(effects, at + 1, entry_bytes_max)?.to_bytes();
        Ok(Self { payload, keys: Footprint::of(effects) })
    }
}
