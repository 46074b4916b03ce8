//! Puts the leader's writes in one order. It does no I/O and reads no clock.
//!
//! A write is evaluated against rows that were read earlier, on another thread, plus an **overlay**
//! of the entries that this leader has produced since. That equals the state at the end of the
//! log as long as:
//!
//! > the overlay holds every entry above the view of any read that is still outstanding.
//!
//! A [`ReadTicket`] records the applied index before its view is taken, and the overlay is
//! pruned no further than the oldest ticket. Without that rule a slot is sold twice: B reads
//! "free"; A's claim is sequenced, applied and pruned; B is evaluated against what it read.
//!
//! Most writes arrive [prepared](Prefetched::add), and are only checked against the overlay.
//!
//! The sequencer runs on the consensus thread, so it spends at most [`Cost::SEQUENCER_MAX`] on a
//! request. A write that needs more is evaluated elsewhere as a [`Draft`], which pins nothing, and
//! is then [adopted](Sequencer::adopt). It also [counts](Sequencer::take_spent) its work, so that its caller can bound the sum.
//!
//! The caller's duties:
//! - Make a new sequencer for each term, once the term's first entry is applied. Entries of
//!   earlier leaders are in no overlay.
//! - Append every [`Outcome::Write`] at the index given. If that fails, drop the sequencer.
//! - Give a write's response only when that index is committed in this term, and any other
//!   outcome only when `saw` is committed and leadership is confirmed.

mod blind_put;
pub(crate) mod conflicts;
pub(crate) mod contended_step;
mod contenders;
pub(crate) mod draft;
pub(crate) mod draft_reply;
pub(crate) mod overlay;

use std::cell::Cell;
use std::collections::VecDeque;
use std::slice::from_ref;
use std::sync::atomic::{AtomicU64, Ordering};

use bumpalo::Bump;
use bumpalo::collections::Vec as ArenaVec;
use bytes::Bytes;
use tidemark_log::Index;
use tidemark_mutant::mutant;

use crate::context::Context;
use crate::entry::Encoder;
use crate::evaluate::{Evaluated, evaluate, evaluate_surveyed};
use crate::prefetch::chunks::Chunks;
use crate::prefetch::{Lists, Needs, Prepared, Rows, have_one_length};
use crate::request::authorise::{Judged, SequencedPolicy};
use crate::request::request_ref::{RequestRef, recycled};
use crate::rows::key_set::Footprint;
use crate::sequencer::conflicts::Conflicts;
use crate::sequencer::contended_step::{resort_to_hiding, without_detached_keys};
use crate::sequencer::contenders::Contenders;
use crate::sequencer::draft::DraftEffects;
use crate::sequencer::overlay::Overlay;
use crate::state::changed_rows::{Change, changes_in};
use crate::state::layer::Layered;
use crate::{
    Cost, Draft, DraftReply, Effect, Effects, Heading, Keys, Meter, Prefetched, RecordStart,
    Refusal, Request, Response, ResponseRef, Source, revision,
};

/// An entry that changes more keys than this is a bulk entry: there is no time to put them in the
/// overlay. So is one that hides rows. Tests use a few keys only.
const OVERLAID_KEYS_MAX: usize = if cfg!(test) { 3 } else { 512 };

/// What an entry costs besides its changes, in rows.
const ROWS_PER_ENTRY: usize = 2;

/// Each row is tried against every open range tombstone. So many tries cost as much as the row itself.
const RANGE_TOMBSTONES_PER_ROW: usize = 32;

/// The right to have one draft adopted. Hand it back to [`Sequencer::adopt`] or
/// [`Sequencer::abandon_draft`].
#[derive(Debug)]
#[must_use]
pub struct DraftTicket {
    sequencer: u64,
    number: u64,
    after: Index,
    context: Context,
}

impl DraftTicket {
    /// The entry that the draft's view must show, at least.
    pub fn after(&self) -> Index {
        self.after
    }

    /// The context in which the draft must be made.
    pub fn context(&self) -> Context {
        self.context
    }
}

/// The right to have one batch of writes ordered. Until it is handed back to [`Sequencer::abandon`], the
/// overlay only grows.
#[derive(Debug)]
#[must_use]
pub struct ReadTicket {
    sequencer: u64,
    applied: Index,
}

/// What became of a request.
#[derive(Debug)]
pub enum Outcome<R = Response> {
    /// It changes something, and takes the next index.
    Write {
        /// The payload of its [`kind::EFFECTS`](crate::entry::kind::EFFECTS) entry.
        effects: Bytes,
        /// The answer, once the entry is committed.
        response: R,
    },
    /// It changes nothing, like a claim on a slot that is taken.
    Read {
        /// The answer, once `saw` is committed and leadership is confirmed.
        response: R,
        /// The last entry that the answer reflects, and its revision.
        saw: Index,
    },
    /// It is refused. The reason may rest on entries up to `saw`, so it waits like a read.
    Refused {
        /// The reason.
        refusal: Refusal,
        /// The last entry that the refusal reflects.
        saw: Index,
    },
    /// Its answer would be larger than the caller has room for. Nothing was written.
    ReplyTooLarge {
        /// The size of the answer.
        bytes: usize,
    },
}

impl<R> Outcome<R> {
    fn map<T>(self, convert: impl FnOnce(R) -> T) -> Outcome<T> {
        match self {
            Self::Write { effects, response } => {
                Outcome::Write { effects, response: convert(response) }
            }
            Self::Read { response, saw } => Outcome::Read { response: convert(response), saw },
            Self::Refused { refusal, saw } => Outcome::Refused { refusal, saw },
            Self::ReplyTooLarge { bytes } => Outcome::ReplyTooLarge { bytes },
        }
    }
}

/// What the sequencer is told of a write when its turn has come.
#[derive(Clone, Copy, Debug)]
pub struct Turn {
    /// The index that its entry would take.
    pub index: Index,
    /// What that entry would begin with.
    pub heading: Heading,
    /// The size of the answer that its caller has room for.
    pub reply_bytes_max: usize,
}

/// Turns requests into entries, one at a time, for one term of one leader.
#[derive(Debug)]
pub struct Sequencer {
    /// Tells this sequencer's tickets from those of an earlier term.
    id: u64,
    entry_bytes_max: usize,
    context: Context,
    applied: Index,
    last_write: Index,
    last_range_tombstone: Index,
    overlay: Overlay,
    policy: SequencedPolicy,
    contenders: Contenders,
    /// How many tickets are outstanding for each applied index, oldest first.
    tickets: VecDeque<(Index, usize)>,
    /// The keys of the bulk entries that a view may lack, oldest first.
    bulk: VecDeque<(Index, Footprint)>,
    /// The outstanding drafts, by the numbers of their tickets.
    drafts: Vec<(u64, Conflicts)>,
    drafts_begun: u64,
    chunks: Chunks,
    arena: Bump,
    /// The body of the last response, at the end of a buffer that is kept for its memory.
    response: Vec<u8>,
    /// The last list of a blind put, likewise.
    list: Vec<u8>,
    /// The work since the last [`Self::take_spent`].
    spent: Cell<Cost>,
}

impl Sequencer {
    /// Starts a term. The state has `applied`, and no later entry in the log has effects. Writes
    /// whose effects exceed `entry_bytes_max` are refused.
    pub fn new(applied: Index, entry_bytes_max: usize) -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        Self {
            id: NEXT_ID.fetch_add(1, Ordering::Relaxed),
            entry_bytes_max,
            context: Context::default(),
            applied,
            last_write: applied,
            last_range_tombstone: Index(0),
            overlay: Overlay::new(),
            policy: SequencedPolicy::default(),
            contenders: Contenders::after(applied),
            tickets: VecDeque::new(),
            bulk: VecDeque::new(),
            drafts: Vec::new(),
            drafts_begun: 0,
            chunks: Chunks::default(),
            arena: Bump::new(),
            response: Vec::new(),
            list: Vec::new(),
            spent: Cell::default(),
        }
    }

    /// Returns the work that it has done since the last call.
    pub fn take_spent(&mut self) -> Cost {
        self.spent.take()
    }

    fn spend(&self, cost: Cost) {
        self.spent.update(|spent| spent + cost);
    }

    /// Counts a pass over all that a request names.
    fn spend_on(&self, request: &RequestRef<'_>) {
        self.spend(Cost::of_rows(request.parts()));
    }

    /// Runs `work` on these rows within [`Cost::SEQUENCER_MAX`], and counts what it has used.
    fn metered<T>(&self, rows: &Rows, work: impl FnOnce(&Meter<'_>) -> T) -> T {
        let meter = Meter::new(Cost::SEQUENCER_MAX);
        let outcome = work(&meter);
        let (used, weight) =
            (meter.used(), 1 + rows.range_tombstones().iter().count() / RANGE_TOMBSTONES_PER_ROW);
        self.spend(Cost { rows: used.rows * weight, ..used });
        outcome
    }

    /// Sets the context in which requests are evaluated from now on.
    pub fn set_context(&mut self, context: Context) {
        self.context = context;
    }

    /// Admits a batch of writes. Their view must be taken after this call.
    pub fn begin(&mut self) -> ReadTicket {
        match self.tickets.back_mut() {
            Some((applied, count)) if *applied == self.applied => *count += 1,
            _ => self.tickets.push_back((self.applied, 1)),
        }
        ReadTicket { sequencer: self.id, applied: self.applied }
    }

    /// Another ticket like this one, for a part of its batch that is ordered by itself.
    pub fn share(&mut self, ticket: &ReadTicket) -> ReadTicket {
        if let Some(count) = self.count_of(ticket) {
            *count += 1;
        }
        ReadTicket { ..*ticket }
    }

    /// How many tickets like this one are outstanding, unless it is another sequencer's.
    fn count_of(&mut self, ticket: &ReadTicket) -> Option<&mut usize> {
        let at = self.tickets.partition_point(|&(applied, _)| applied < ticket.applied);
        (ticket.sequencer == self.id).then(|| &mut self.tickets[at].1)
    }

    /// Orders a batch that has only `request`, without a heading, and takes back its ticket.
    pub fn evaluate(
        &mut self,
        ticket: ReadTicket,
        request: &Request,
        mut batch: Prefetched,
        index: Index,
    ) -> Outcome {
        let turn = Turn { index, heading: Heading::default(), reply_bytes_max: usize::MAX };
        let outcome = self.order(&ticket, &mut batch, 0, |_| Source::Request(request), turn);
        let outcome = outcome.map(|it| it.to_encoded().decode(request).expect("it answers that"));
        self.abandon(ticket);
        outcome
    }

    /// Decides the write at `number` in its batch. It asks for its `source` again only if it needs that.
    ///
    /// Batches may come in any order. One with a ticket of another sequencer is refused as stale.
    pub fn order<'a>(
        &mut self,
        ticket: &ReadTicket,
        batch: &mut Prefetched,
        number: usize,
        source: impl Fn(RecordStart) -> Source<'a>,
        turn: Turn,
    ) -> Outcome<ResponseRef<'_>> {
        let (arena, start) = (std::mem::take(&mut self.arena), batch.starts[number]);
        let outcome = self.decide(ticket, batch, number, || source(start).read(&arena), turn);
        self.arena = recycled(arena);
        outcome.map(|(revision, body_len)| ResponseRef {
            revision,
            body: &self.response[self.response.len() - body_len..],
        })
    }

    /// The outcome has the response's revision and the length of its body.
    fn decide<'a>(
        &mut self,
        ticket: &ReadTicket,
        batch: &mut Prefetched,
        number: usize,
        request: impl Fn() -> Result<RequestRef<'a>, Refusal>,
        turn: Turn,
    ) -> Outcome<(i64, usize)> {
        assert!(turn.index > self.last_write, "an index is given to one write only");
        let (at, saw) = (batch.at, turn.index - 1);
        // A view outside these bounds means that the state was replaced, or that it has applied
        // the entries of a later leader.
        let is_view_usable = (ticket.applied..=saw).contains(&at);
        let meets_bulk_entry =
            !self.bulk.is_empty() && request().is_ok_and(|it| self.touches_bulk_entry(&it));
        if !self.issued(ticket) || !is_view_usable || meets_bulk_entry {
            return Outcome::Refused { refusal: Refusal::Stale, saw };
        }
        if number == 0 {
            batch.lists.survey(&batch.prepared, self.overlay.rows(), at);
        }
        if let Err(refusal) = self.confirm_rights(batch.judged(number), &request) {
            return Outcome::Refused { refusal, saw };
        }
        if let Some(write) = &mut batch.prepared[number]
            && let Some(outcome) = self.take_prepared(&batch.lists, write, at, turn)
        {
            return outcome;
        }
        let rows = batch.rows[number].as_ref().map_err(|refusal| *refusal);
        let outcome = rows.and_then(|rows| self.evaluate_here(rows, &request()?, turn));
        if let Ok(Outcome::Write { effects, .. }) = &outcome {
            let cost = self.policy.note(turn.index, effects, batch.judged(number));
            self.spend(cost);
        }
        outcome.unwrap_or_else(|refusal| Outcome::Refused { refusal, saw })
    }

    /// Judges a write again, if the entries since its view could change its verdict.
    fn confirm_rights<'a>(
        &self,
        judged: Judged<'_>,
        request: impl Fn() -> Result<RequestRef<'a>, Refusal>,
    ) -> Result<(), Refusal> {
        if !judged.verdict.rests_on_rows() && !self.policy.has_changed_since(judged.at) {
            return judged.verdict.check();
        }
        let request = request()?;
        self.spend_on(&request);
        let is_hidden =
            |keys: &Footprint| Needs::of(&request).attachments().any(|it| keys.overlaps(it));
        if self.bulk.iter().any(|(_, keys)| is_hidden(keys)) {
            return Err(Refusal::Stale);
        }
        self.policy
            .confirm(&request, judged, &self.overlay.over(judged.verdict), |it| self.spend(it))
    }

    /// A draft may take seconds, and must not outlive a revocation.
    fn confirm_drafts_rights(
        &self,
        request: &RequestRef<'_>,
        judged: Judged<'_>,
        conflicts: &Conflicts,
    ) -> Result<(), Refusal> {
        let spend = |cost| self.spend(cost);
        match (conflicts.changes_since(judged.at), judged.verdict) {
            (Some(above), below) => {
                self.policy.confirm(request, judged, &Layered { above, below }, spend)
            }
            (None, verdict) if verdict.rests_on_rows() => Err(Refusal::Contended),
            (None, no_rows) => self.policy.confirm(request, judged, no_rows, spend),
        }
    }

    /// A prepared write stands only if no entry after its view has changed a row that it names.
    ///
    /// Two claims are prepared side by side, and each finds the slot free. If both were taken as they
    /// are, it would be sold twice.
    fn still_stands(&self, lists: &Lists, write: &Prepared, at: Index) -> bool {
        mutant!(IgnoreOverlay => return true);
        !lists.is_stale(write, self.overlay.rows(), at)
    }

    /// Returns `None` if the request must be evaluated again.
    fn take_prepared(
        &mut self,
        lists: &Lists,
        write: &mut Prepared,
        at: Index,
        Turn { index, heading, reply_bytes_max }: Turn,
    ) -> Option<Outcome<(i64, usize)>> {
        let moved = if self.still_stands(lists, write, at) {
            None
        } else {
            let put = write.is_blind_put.then(|| (write.effects(), lists.changes(write)[0]))?;
            Some(blind_put::follow_overlay(put, self.overlay.rows(), (at, index), &mut self.list)?)
        };
        if write.is_out_of_bounds {
            return Some(Outcome::Refused { refusal: Refusal::OutOfBounds, saw: index - 1 });
        }
        let list = moved.map(|_| &self.list[..]);
        let bytes_at_most = write.effects_len() + list.map_or(0, <[u8]>::len);
        if bytes_at_most > self.entry_bytes_max || !have_one_length(at, index) {
            return None;
        }
        let (saw, is_written) = (index - 1, write.effects_len() > 0);
        lists.copy_body(write, saw.0 - at.0, &mut self.response);
        let revision = revision(if is_written { index } else { saw });
        let encoded = ResponseRef { revision, body: &self.response };
        let (bytes, response) = (encoded.encoded_len(), (revision, encoded.body.len()));
        if bytes > reply_bytes_max {
            return Some(Outcome::ReplyTooLarge { bytes });
        }
        if !is_written {
            return Some(Outcome::Read { response, saw });
        }
        let effects = lists.take_payload(write, (heading, encoded), list, &mut self.chunks);
        self.lay_over(index, &effects, moved.as_ref().map_or(lists.changes(write), from_ref));
        Some(Outcome::Write { effects, response })
    }

    /// Like [`Self::take_prepared`], for a write that has yet to be evaluated.
    fn evaluate_here(
        &mut self,
        rows: &Rows,
        request: &RequestRef<'_>,
        Turn { index, heading, reply_bytes_max }: Turn,
    ) -> Result<Outcome<(i64, usize)>, Refusal> {
        self.spend_on(request);
        self.check_join(request)?;
        let Evaluated { answer, revision, effects } = self.metered(rows, |meter| {
            let keys = self.with_unapplied_entries(rows);
            evaluate(&keys, rows.past(), index - 1, request, self.context, meter)
        })?;
        let bytes = answer.encoded_len();
        if bytes > reply_bytes_max {
            return Ok(Outcome::ReplyTooLarge { bytes });
        }
        self.response.clear();
        let start = answer.encode(&mut self.response, &mut |_| {});
        let encoded = ResponseRef { revision, body: &self.response[start..] };
        let (chunks, body_len) = (&mut self.chunks, encoded.body.len());
        let payload = encode(chunks, (heading, encoded), effects, index, self.entry_bytes_max)?;
        Ok(self.conclude((revision, body_len), payload, index, request.arena))
    }

    /// Refuses a [join](crate::unused_since) whose key may have been put since the revision that it names.
    fn check_join(&self, request: &RequestRef<'_>) -> Result<(), Refusal> {
        mutant!(JoinAfterRetryHasLeft => return Ok(()));
        let is_late = |(key, seen)| seen < revision(self.contenders.unused_since(key));
        if request.as_join().is_some_and(is_late) { Err(Refusal::PastRevision) } else { Ok(()) }
    }

    /// Rows that were read for another term's sequencer are never evaluated.
    ///
    /// A request reads "free" in term 1. Another leader sells the slot in term 2. The overlay of
    /// term 3 does not hold that sale, so the request would sell the slot again.
    fn issued(&self, ticket: &ReadTicket) -> bool {
        mutant!(AcceptForeignTicket => return true);
        ticket.sequencer == self.id
    }

    /// A request sees every entry that was sequenced before it, whether or not that is applied.
    ///
    /// Otherwise two claims that arrive together would both find their slot free.
    fn with_unapplied_entries<'a>(&'a self, rows: &'a Rows) -> impl Keys {
        mutant!(IgnoreOverlay => {
            static EMPTY: std::sync::LazyLock<Overlay> = std::sync::LazyLock::new(Overlay::new);
            return EMPTY.over(rows);
        });
        self.overlay.over(rows)
    }

    /// A request is not evaluated while a bulk entry that changes its keys is outstanding.
    ///
    /// Those changes are not in the overlay. The view may lack them, and an older put in the
    /// overlay may hide them. Either way a compare would find a key that the entry has deleted.
    fn touches_bulk_entry(&self, request: &RequestRef<'_>) -> bool {
        self.spend_on(request);
        self.bulk.iter().any(|(_, keys)| Needs::of(request).spans().any(|span| keys.overlaps(span)))
    }

    /// Admits a request that is too costly for [`Self::evaluate`].
    pub fn begin_draft(&mut self, request: &Request) -> DraftTicket {
        self.drafts_begun += 1;
        let arena = Bump::new();
        let request = &RequestRef::of(request, &arena);
        self.spend_on(request);
        self.drafts.push((self.drafts_begun, Conflicts::new(request, self.last_write)));
        DraftTicket {
            sequencer: self.id,
            number: self.drafts_begun,
            after: self.last_write,
            context: self.context,
        }
    }

    /// Makes `draft` the entry at `next_index`, if nothing that it rests on has changed.
    ///
    /// Otherwise the request is evaluated again here if that is cheap, as it is when the cost was
    /// in tombstones or in large values, and is refused as [`Refusal::Contended`] if not. What is
    /// left in `draft` afterwards is only good for dropping.
    #[expect(clippy::needless_pass_by_value, reason = "a ticket is handed back once")]
    pub fn adopt(
        &mut self,
        ticket: DraftTicket,
        request: &Request,
        draft: &mut Draft,
        next_index: Index,
        reply_bytes_max: usize,
    ) -> Outcome<DraftReply> {
        assert!(next_index > self.last_write, "an index is given to one write only");
        let saw = Index(next_index.0 - 1);
        let arena = Bump::new();
        let request = &RequestRef::of(request, &arena);
        self.spend_on(request);
        let usable = (ticket.after..=saw).contains(&draft.at)
            && ticket.context.version == self.context.version;
        let conflicts = self.end_draft(&ticket).filter(|_| usable).ok_or(Refusal::Stale);
        let confirm = |conflicts| {
            self.confirm_drafts_rights(request, draft.judged(), &conflicts)?;
            self.check_join(request).map(|()| conflicts)
        };
        let outcome = match conflicts.and_then(confirm) {
            Err(refusal) => Err(refusal),
            Ok(conflicts) if conflicts.none_since(draft.at) && draft.may_follow(saw) => {
                self.adopt_unchanged(draft, next_index, reply_bytes_max)
            }
            Ok(conflicts) if resort_to_hiding(request, draft, &conflicts) => {
                self.adopt_unchanged(draft, next_index, reply_bytes_max)
            }
            Ok(conflicts) => {
                self.evaluate_again(request, draft, &conflicts, next_index, reply_bytes_max)
            }
        };
        if let Ok(Outcome::Write { effects, .. }) = &outcome {
            let cost = self.policy.note(next_index, effects, draft.judged());
            self.spend(cost);
        }
        outcome.unwrap_or_else(|refusal| Outcome::Refused { refusal, saw })
    }

    /// Takes back the ticket of a draft that will not be adopted.
    #[expect(clippy::needless_pass_by_value, reason = "a ticket is handed back once")]
    pub fn abandon_draft(&mut self, ticket: DraftTicket) {
        self.end_draft(&ticket);
    }

    /// The last entry of this term that hides rows, or zero.
    pub fn last_range_tombstone(&self) -> Index {
        self.last_range_tombstone
    }

    /// How many bulk entries have yet to be applied.
    pub fn bulk_entries(&self) -> usize {
        self.bulk.len()
    }

    fn end_draft(&mut self, ticket: &DraftTicket) -> Option<Conflicts> {
        let own = ticket.sequencer == self.id;
        let at = self.drafts.iter().position(|(number, _)| own && *number == ticket.number)?;
        Some(self.drafts.swap_remove(at).1)
    }

    fn adopt_unchanged(
        &mut self,
        draft: &mut Draft,
        index: Index,
        reply_bytes_max: usize,
    ) -> Result<Outcome<DraftReply>, Refusal> {
        let saw = Index(index.0 - 1);
        let (_, reply) = draft.outcome.as_ref().map_err(|refusal| *refusal)?;
        if reply.encoded_len() > reply_bytes_max {
            return Ok(Outcome::ReplyTooLarge { bytes: reply.encoded_len() });
        }
        let (effects, mut response) = std::mem::replace(&mut draft.outcome, Err(Refusal::Stale))?;
        response.adopted_after = saw;
        Ok(self.conclude_draft(response, effects, index))
    }

    /// Makes `effects`, if there are any, the entry at `index`.
    fn conclude_draft(
        &mut self,
        response: DraftReply,
        DraftEffects { payload, keys }: DraftEffects,
        index: Index,
    ) -> Outcome<DraftReply> {
        if keys.listed.len() <= OVERLAID_KEYS_MAX && !keys.hides_rows() {
            return self.conclude(
                response,
                (keys.listed.len() > 0).then_some(payload),
                index,
                &Bump::new(),
            );
        }
        for (_, conflicts) in &mut self.drafts {
            conflicts.record_bulk(index, &keys);
        }
        self.spend(Cost { rows: keys.listed.len(), bytes: payload.len() });
        self.last_range_tombstone =
            if keys.hides_rows() { index } else { self.last_range_tombstone };
        self.bulk.push_back((index, keys));
        self.last_write = index;
        Outcome::Write { effects: payload, response }
    }

    fn evaluate_again(
        &mut self,
        request: &RequestRef<'_>,
        draft: &Draft,
        conflicts: &Conflicts,
        index: Index,
        reply_bytes_max: usize,
    ) -> Result<Outcome<DraftReply>, Refusal> {
        let saw = Index(index.0 - 1);
        if let Some(changes) = conflicts.changes_since(draft.at)
            && let Some((effects, reply)) = without_detached_keys(request, draft, changes, saw)
        {
            return Ok(self.conclude_draft(reply, effects, index));
        }
        let attempt = |rows: &Rows, changes, survey| {
            let keys = Layered { above: changes, below: rows };
            let outcome = self.metered(rows, |meter| {
                evaluate_surveyed((&keys, survey), rows.past(), saw, request, self.context, meter)
            });
            Some(outcome).filter(|it| !matches!(it, Err(Refusal::TooCostly)))
        };
        let listed = || attempt(draft.rows.as_ref()?, conflicts.changes_since(draft.at)?, None);
        let surveyed = || {
            let (survey, rows) = draft.surveyed.as_ref()?;
            let (survey, changes) = conflicts.survey_since(survey, draft.at)?;
            attempt(rows, changes, Some(survey))
        };
        // A request that names too much is not helped by another attempt.
        let Evaluated { answer, effects, .. } =
            listed().or_else(surveyed).ok_or(match draft.outcome {
                Err(Refusal::RangeTooLarge) => Refusal::RangeTooLarge,
                _ => Refusal::Contended,
            })??;
        let bytes = answer.encoded_len();
        if bytes > reply_bytes_max {
            return Ok(Outcome::ReplyTooLarge { bytes });
        }
        let effects = DraftEffects::new(effects, saw, self.entry_bytes_max)?;
        Ok(self.conclude_draft(DraftReply::new(answer.into_response(), saw), effects, index))
    }

    /// Makes `payload`, if there is one, the entry at `index`.
    fn conclude<R>(
        &mut self,
        response: R,
        payload: Option<Bytes>,
        index: Index,
        arena: &Bump,
    ) -> Outcome<R> {
        let Some(effects) = payload else { return Outcome::Read { response, saw: index - 1 } };
        self.lay_over(index, &effects, &ArenaVec::from_iter_in(changes_in(&effects), arena));
        Outcome::Write { effects, response }
    }

    /// Takes back the ticket of a batch, of which no more will be ordered.
    #[expect(clippy::needless_pass_by_value, reason = "a ticket is handed back once")]
    pub fn abandon(&mut self, ticket: ReadTicket) {
        let Some(count) = self.count_of(&ticket) else { return };
        *count -= 1;
        while self.tickets.pop_front_if(|(_, count)| *count == 0).is_some() {}
        self.prune();
    }

    /// Notes that every view taken from now on shows `index`.
    pub fn applied(&mut self, index: Index) {
        self.applied = self.applied.max(index);
        self.prune();
    }

    /// The memory that the overlay holds. It grows while applying lags or a read is slow.
    pub fn bytes(&self) -> usize {
        self.overlay.bytes()
    }

    fn lay_over(&mut self, index: Index, payload: &Bytes, changes: &[Change]) {
        if !self.drafts.is_empty() {
            for effect in Effects::new(index, payload.clone()) {
                let effect = effect.expect("the sequencer encoded these");
                for (_, conflicts) in &mut self.drafts {
                    conflicts.record(index, payload, &effect);
                }
            }
        }
        let rows = ROWS_PER_ENTRY + changes.len() * (1 + self.drafts.len());
        self.spend(Cost { rows, bytes: payload.len() });
        self.contenders.note(index, payload, changes);
        self.overlay.push(index, payload.clone(), changes);
        self.last_write = index;
    }

    /// An entry stays in the overlay until every outstanding read is sure to have seen it.
    ///
    /// B reads "free". Then A's claim is sequenced and applied. If it were pruned now, B would be
    /// evaluated against what it read, and would buy the slot as well.
    fn prunable_through(&self) -> Index {
        mutant!(PruneUnderRead => return self.applied);
        self.tickets.front().map_or(self.applied, |&(applied, _)| applied)
    }

    fn prune(&mut self) {
        let through = self.prunable_through();
        while self.bulk.pop_front_if(|(index, _)| *index <= through).is_some() {}
        self.overlay.prune(through);
    }
}

/// The payload of an entry with this heading and these effects, unless there are none.
fn encode(
    chunks: &mut Chunks,
    (heading, response): (Heading, ResponseRef<'_>),
    effects: &[Effect<&[u8]>],
    index: Index,
    entry_bytes_max: usize,
) -> Result<Option<Bytes>, Refusal> {
    if effects.is_empty() {
        return Ok(None);
    }
    // The receipt does not count, so that the limit is the same through every node.
    let effects = Encoder::new(effects, index, entry_bytes_max)?;
    Ok(Some(chunks.lay_out(heading.encoded_len(response) + effects.encoded_len(), |out| {
        heading.encode(response, out);
        effects.encode(out);
    })))
}
