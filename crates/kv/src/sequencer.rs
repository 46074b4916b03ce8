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
//! Most writes arrive [prepared](Prefetched::prepare), and are only checked against the overlay.
//!
//! The sequencer runs on the consensus thread, so it spends at most [`Cost::SEQUENCER_MAX`] on a
//! request. A write that needs more is evaluated elsewhere as a [`Draft`], which pins nothing, and
//! is then [adopted](Sequencer::adopt).
//!
//! The caller's duties:
//! - Make a new sequencer for each term, once the term's first entry is applied. Entries of
//!   earlier leaders are in no overlay.
//! - Append every [`Outcome::Write`] at the index given. If that fails, drop the sequencer.
//! - Give a write's response only when that index is committed in this term, and any other
//!   outcome only when `saw` is committed and leadership is confirmed.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use tidemark_log::Index;
use tidemark_mutant::mutant;

use crate::conflicts::Conflicts;
use crate::context::Context;
use crate::entry::Encoder;
use crate::evaluate::evaluate;
use crate::key_set::SortedKeys;
use crate::layer::{Latest, Layer, Layered};
use crate::prefetch::{Needs, Prepared, Rows};
use crate::{
    Cost, Draft, DraftReply, Effect, Effects, Heading, Meter, Prefetched, Refusal, Request,
    Response, Table,
};

/// What the overlay spends on an effect besides its bytes.
const EFFECT_OVERHEAD_BYTES: usize = 2 * size_of::<(Bytes, Latest)>();

/// An entry that changes more keys than this is a bulk entry: there is no time to put them in the
/// overlay. Tests use a few keys only.
const OVERLAID_KEYS_MAX: usize = if cfg!(test) { 3 } else { 512 };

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

/// The right to have one request evaluated. Until it is handed back, to [`Sequencer::evaluate`]
/// or [`Sequencer::abandon`], the overlay only grows.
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
        /// The payload of its [`kind::EFFECTS`](crate::kind::EFFECTS) entry.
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

/// An entry in the overlay.
#[derive(Debug)]
struct Pending {
    index: Index,
    /// How many rows it changes.
    rows: usize,
    bytes: usize,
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
    /// The latest change to each key that an entry in `pending` changes.
    overlay: Layer,
    pending: VecDeque<Pending>,
    /// The rows that those entries change, in order, so that pruning decodes nothing.
    pending_rows: VecDeque<(Table, Bytes)>,
    bytes: usize,
    /// How many tickets are outstanding for each applied index, oldest first.
    tickets: VecDeque<(Index, usize)>,
    /// The keys of the bulk entries that a view may lack, oldest first.
    bulk: VecDeque<(Index, SortedKeys)>,
    /// The outstanding drafts, by the numbers of their tickets.
    drafts: Vec<(u64, Conflicts)>,
    drafts_begun: u64,
    /// Where headings are encoded. They are kept for their memory.
    buffers: [Vec<u8>; 2],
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
            overlay: Layer::default(),
            pending: VecDeque::new(),
            pending_rows: VecDeque::new(),
            bytes: 0,
            tickets: VecDeque::new(),
            bulk: VecDeque::new(),
            drafts: Vec::new(),
            drafts_begun: 0,
            buffers: Default::default(),
        }
    }

    /// Sets the context in which requests are evaluated from now on.
    pub fn set_context(&mut self, context: Context) {
        self.context = context;
    }

    /// Admits a request. Its view must be taken after this call.
    pub fn begin(&mut self) -> ReadTicket {
        match self.tickets.back_mut() {
            Some((applied, count)) if *applied == self.applied => *count += 1,
            _ => self.tickets.push_back((self.applied, 1)),
        }
        ReadTicket { sequencer: self.id, applied: self.applied }
    }

    /// Evaluates `request` as the entry at `next_index`, from what was prefetched for it.
    ///
    /// Tickets may come back in any order. One from another sequencer is refused as stale.
    pub fn evaluate(
        &mut self,
        ticket: ReadTicket,
        request: &Request,
        prefetched: Prefetched,
        next_index: Index,
    ) -> Outcome {
        self.evaluate_within(
            ticket,
            || Ok(Cow::Borrowed(request)),
            prefetched,
            next_index,
            usize::MAX,
            Heading::default(),
        )
    }

    /// Like [`Self::evaluate`], for a caller that has room for `reply_bytes_max` of answer, and
    /// wants the entry to begin with `heading`. It asks for the `request` only if it needs that.
    pub fn evaluate_within<'a>(
        &mut self,
        ticket: ReadTicket,
        request: impl Fn() -> Result<Cow<'a, Request>, Refusal>,
        prefetched: Prefetched,
        next_index: Index,
        reply_bytes_max: usize,
        heading: Heading,
    ) -> Outcome {
        assert!(next_index > self.last_write, "an index is given to one write only");
        let saw = Index(next_index.0 - 1);
        // A view outside these bounds means that the state was replaced, or that it has applied
        // the entries of a later leader.
        let is_view_usable = (ticket.applied..=saw).contains(&prefetched.at);
        let meets_bulk_entry =
            !self.bulk.is_empty() && request().is_ok_and(|it| self.touches_bulk_entry(&it));
        let usable = self.issued(&ticket) && is_view_usable && !meets_bulk_entry;
        let rows = if usable { prefetched.rows } else { Err(Refusal::Stale) };

        let prepared = prefetched.prepared.filter(|it| self.may_take_as_it_is(it));
        let outcome = rows.and_then(|rows| {
            if let Some(prepared) = prepared {
                return Ok(self.order(prepared, next_index, reply_bytes_max, heading));
            }
            let meter = Meter::new(Cost::SEQUENCER_MAX);
            let (request, keys) = (request()?, self.with_unapplied_entries(&rows));
            let (response, effects) =
                evaluate(&keys, rows.past(), saw, &request, self.context, &meter)?;
            let bytes = response.encoded_len();
            if bytes > reply_bytes_max {
                return Ok(Outcome::ReplyTooLarge { bytes });
            }
            let payload = self.encode(next_index, heading, &response, &effects)?;
            Ok(self.conclude(response, payload, next_index))
        });
        self.abandon(ticket);
        outcome.unwrap_or_else(|refusal| Outcome::Refused { refusal, saw })
    }

    /// A prepared write stands only if the overlay has none of the rows that it names.
    ///
    /// Two claims are prepared side by side, and each finds the slot free. If both were taken as they
    /// are, it would be sold twice.
    fn may_take_as_it_is(&self, prepared: &Prepared) -> bool {
        mutant!(IgnoreOverlay => return prepared.effects_len() <= self.entry_bytes_max);
        prepared.effects_len() <= self.entry_bytes_max
            && prepared.named_rows().all(|(table, key)| self.overlay.get(table, key).is_none())
    }

    fn order(
        &mut self,
        prepared: Prepared,
        index: Index,
        reply_bytes_max: usize,
        heading: Heading,
    ) -> Outcome {
        let (response, payload) = prepared.finish(index - 1, heading, &mut self.buffers);
        match response.encoded_len() {
            bytes if bytes > reply_bytes_max => Outcome::ReplyTooLarge { bytes },
            _ => self.conclude(response, payload, index),
        }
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
    fn with_unapplied_entries<'a>(&'a self, rows: &'a Rows) -> Layered<'a, Rows> {
        mutant!(IgnoreOverlay => {
            static EMPTY: std::sync::LazyLock<Layer> = std::sync::LazyLock::new(Layer::default);
            return Layered { above: &EMPTY, below: rows };
        });
        Layered { above: &self.overlay, below: rows }
    }

    /// A request is not evaluated while a bulk entry that changes its keys is outstanding.
    ///
    /// Those changes are not in the overlay. The view may lack them, and an older put in the
    /// overlay may hide them. Either way a compare would find a key that the entry has deleted.
    fn touches_bulk_entry(&self, request: &Request) -> bool {
        self.bulk.iter().any(|(_, keys)| Needs::of(request).spans().any(|span| keys.overlaps(span)))
    }

    /// Admits a request that is too costly for [`Self::evaluate`].
    pub fn begin_draft(&mut self, request: &Request) -> DraftTicket {
        self.drafts_begun += 1;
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
        let usable = (ticket.after..=saw).contains(&draft.at)
            && ticket.context.version == self.context.version;
        let outcome = match self.end_draft(&ticket).filter(|_| usable) {
            None => Err(Refusal::Stale),
            Some(conflicts) if conflicts.none_since(draft.at) && draft.may_follow(saw) => {
                self.adopt_unchanged(draft, next_index, reply_bytes_max)
            }
            Some(conflicts) => {
                self.evaluate_again(request, draft, &conflicts, next_index, reply_bytes_max)
            }
        };
        outcome.unwrap_or_else(|refusal| Outcome::Refused { refusal, saw })
    }

    /// Takes back the ticket of a draft that will not be adopted.
    #[expect(clippy::needless_pass_by_value, reason = "a ticket is handed back once")]
    pub fn abandon_draft(&mut self, ticket: DraftTicket) {
        self.end_draft(&ticket);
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
        match effects.keys.len() {
            0 => return Ok(Outcome::Read { response, saw }),
            1..=OVERLAID_KEYS_MAX => self.lay_over(index, &effects.payload),
            _ => {
                for (_, conflicts) in &mut self.drafts {
                    conflicts.record_bulk(index, &effects.keys);
                }
                self.bulk.push_back((index, effects.keys));
                self.last_write = index;
            }
        }
        Ok(Outcome::Write { effects: effects.payload, response })
    }

    fn evaluate_again(
        &mut self,
        request: &Request,
        draft: &Draft,
        conflicts: &Conflicts,
        index: Index,
        reply_bytes_max: usize,
    ) -> Result<Outcome<DraftReply>, Refusal> {
        let saw = Index(index.0 - 1);
        let (Some(rows), Some(changes)) = (&draft.rows, conflicts.changes_since(draft.at)) else {
            // A request that names too much is not helped by another attempt.
            return Err(match draft.outcome {
                Err(Refusal::RangeTooLarge) => Refusal::RangeTooLarge,
                _ => Refusal::Contended,
            });
        };
        let keys = Layered { above: changes, below: rows };
        let (response, effects) = match evaluate(
            &keys,
            rows.past(),
            saw,
            request,
            self.context,
            &Meter::new(Cost::SEQUENCER_MAX),
        ) {
            Err(Refusal::TooCostly) => Err(Refusal::Contended),
            outcome => outcome,
        }?;
        let bytes = response.encoded_len();
        if bytes > reply_bytes_max {
            return Ok(Outcome::ReplyTooLarge { bytes });
        }
        let payload = self.encode(index, Heading::default(), &response, &effects)?;
        Ok(self.conclude(DraftReply::new(response, saw), payload, index))
    }

    /// Makes `payload`, if there is one, the entry at `index`.
    fn conclude<R>(&mut self, response: R, payload: Option<Bytes>, index: Index) -> Outcome<R> {
        let Some(effects) = payload else { return Outcome::Read { response, saw: index - 1 } };
        self.lay_over(index, &effects);
        Outcome::Write { effects, response }
    }

    /// Takes back the ticket of a request that will not be evaluated.
    #[expect(clippy::needless_pass_by_value, reason = "a ticket is handed back once")]
    pub fn abandon(&mut self, ticket: ReadTicket) {
        if ticket.sequencer != self.id {
            return;
        }
        let at = self.tickets.partition_point(|&(applied, _)| applied < ticket.applied);
        self.tickets[at].1 -= 1;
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
        self.bytes
    }

    /// The payload of an entry with these effects, unless there are none.
    fn encode(
        &mut self,
        index: Index,
        heading: Heading,
        response: &Response,
        effects: &[Effect],
    ) -> Result<Option<Bytes>, Refusal> {
        if effects.is_empty() {
            return Ok(None);
        }
        // The receipt does not count, so that the limit is the same through every node.
        let effects = Encoder::new(effects, index, self.entry_bytes_max)?;
        let mut payload = Vec::with_capacity(heading.encoded_len(response) + effects.encoded_len());
        heading.encode(response, &mut payload, &mut self.buffers[0]);
        effects.encode(&mut payload);
        Ok(Some(payload.into()))
    }

    /// The overlay points into the entry, so a value is copied once, and no receive buffer is kept alive.
    fn lay_over(&mut self, index: Index, payload: &Bytes) {
        let mut rows = 0;
        for effect in Effects::new(index, payload.clone()) {
            let effect = effect.expect("the sequencer encoded these");
            rows += 1;
            for (_, conflicts) in &mut self.drafts {
                conflicts.record(index, payload, &effect);
            }
            let Effect { table, key, content, .. } = effect;
            self.overlay.replace(table, &key, Latest { index, content });
            self.pending_rows.push_back((table, key));
        }
        let bytes = payload.len() + rows * EFFECT_OVERHEAD_BYTES;
        self.pending.push_back(Pending { index, rows, bytes });
        self.bytes += bytes;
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
        while let Some(entry) = self.pending.pop_front_if(|entry| entry.index <= through) {
            self.bytes -= entry.bytes;
            for (table, key) in self.pending_rows.drain(..entry.rows) {
                let is_done = |latest: &Latest| is_pruned_with(latest, entry.index);
                self.overlay.remove_if(table, key, is_done);
            }
        }
    }
}

/// Pruning an entry leaves a later entry's change to the same key in the overlay.
///
/// Entry 5 frees a slot and entry 6 sells it. If pruning entry 5 dropped the key, a claim whose view
/// is at entry 5 would find the slot free.
fn is_pruned_with(latest: &Latest, pruned: Index) -> bool {
    mutant!(PruneLaterWrites => return true);
    latest.index == pruned
}
