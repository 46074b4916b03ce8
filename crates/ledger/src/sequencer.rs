//! The leader's one order of writes. No I/O and no clock.
//!
//! A write is judged against rows that were read earlier, on another thread, plus an **overlay**
//! of the entries that this leader has produced since. That equals the state at the end of the
//! log as long as:
//!
//! > the overlay holds every entry above the view of any read that is still outstanding.
//!
//! A [`ReadTicket`] records the applied index before its view is taken, and the overlay is
//! pruned no further than the oldest ticket. Without that rule a slot is sold twice: B reads
//! "free"; A's claim is sequenced, applied and pruned; B is judged on what it read.
//!
//! The caller's duties:
//! - Make a new sequencer for each term, once the term's first entry is applied. Entries of
//!   earlier leaders are in no overlay.
//! - Append every [`Outcome::Write`] at the index given. If that fails, drop the sequencer.
//! - Give a write's response only when that index is committed in this term, and any other
//!   outcome only when `saw` is committed and leadership is confirmed.

use std::collections::VecDeque;
use std::collections::hash_map::Entry as Slot;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use tidemark_log::Index;

use crate::evaluate::evaluate;
use crate::layer::{Latest, Layer, Layered};
use crate::sabotage::Rule;
use crate::{Effect, Effects, Prefetched, Refusal, Request, Response};

/// What the overlay spends on an effect besides its bytes.
const EFFECT_OVERHEAD_BYTES: usize = 2 * size_of::<(Bytes, Latest)>();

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
pub enum Outcome {
    /// It changes something, and takes the next index.
    Write {
        /// The payload of its [`kind::EFFECTS`](crate::kind::EFFECTS) entry.
        effects: Bytes,
        /// The answer, once the entry is committed.
        response: Response,
    },
    /// It changes nothing, like a claim on a slot that is taken.
    Read {
        /// The answer, once `saw` is committed and leadership is confirmed.
        response: Response,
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
}

/// An entry in the overlay.
#[derive(Debug)]
struct Pending {
    index: Index,
    effects: Bytes,
    bytes: usize,
}

/// Turns requests into entries, one at a time, for one term of one leader.
#[derive(Debug)]
pub struct Sequencer {
    /// Tells this sequencer's tickets from those of an earlier term.
    id: u64,
    entry_bytes_max: usize,
    applied: Index,
    last_write: Index,
    /// The latest change to each key that an entry in `pending` changes.
    overlay: Layer,
    pending: VecDeque<Pending>,
    bytes: usize,
    /// How many tickets are outstanding for each applied index, oldest first.
    tickets: VecDeque<(Index, usize)>,
    without: Option<Rule>,
}

impl Sequencer {
    /// Starts a term. The state has `applied`, and no later entry in the log has effects. Writes
    /// whose effects exceed `entry_bytes_max` are refused.
    pub fn new(applied: Index, entry_bytes_max: usize) -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        Self {
            id: NEXT_ID.fetch_add(1, Ordering::Relaxed),
            entry_bytes_max,
            applied,
            last_write: applied,
            overlay: Layer::default(),
            pending: VecDeque::new(),
            bytes: 0,
            tickets: VecDeque::new(),
            without: None,
        }
    }

    /// Makes a new sequencer break `rule`, for a test that must notice. It is `None` in a server.
    #[must_use]
    pub fn without(self, rule: Option<Rule>) -> Self {
        Self { without: rule, ..self }
    }

    /// Admits a request. Its view must be taken after this call.
    pub fn begin(&mut self) -> ReadTicket {
        match self.tickets.back_mut() {
            Some((applied, count)) if *applied == self.applied => *count += 1,
            _ => self.tickets.push_back((self.applied, 1)),
        }
        ReadTicket { sequencer: self.id, applied: self.applied }
    }

    /// Judges `request` as the entry at `next_index`, from what was prefetched for it.
    ///
    /// Tickets may come back in any order. One from another sequencer is refused as stale.
    pub fn evaluate(
        &mut self,
        ticket: ReadTicket,
        request: &Request,
        prefetched: Prefetched,
        next_index: Index,
    ) -> Outcome {
        assert!(next_index > self.last_write, "an index is given to one write only");
        let saw = Index(next_index.0 - 1);
        let own = ticket.sequencer == self.id || self.lacks(Rule::TicketDiesWithTerm);
        // A view outside these bounds means that the state was replaced, or that it has applied
        // the entries of a later leader.
        let usable = own && (ticket.applied..=saw).contains(&prefetched.at);
        let rows = if usable { prefetched.rows } else { Err(Refusal::Stale) };

        let outcome = rows.and_then(|rows| {
            let empty = Layer::default();
            let above = if self.lacks(Rule::OverlayIsConsulted) { &empty } else { &self.overlay };
            let (response, effects) = evaluate(&Layered { above, below: &rows }, saw, request)?;
            if effects.is_empty() {
                return Ok(Outcome::Read { response, saw });
            }
            Ok(Outcome::Write { effects: self.push(next_index, &effects)?, response })
        });
        self.abandon(ticket);
        outcome.unwrap_or_else(|refusal| Outcome::Refused { refusal, saw })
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

    /// Encodes an entry and lays it over the state. The overlay points into the entry, so a value
    /// is copied once, and no client's receive buffer is kept alive.
    fn push(&mut self, index: Index, effects: &[Effect]) -> Result<Bytes, Refusal> {
        let len = effects.iter().map(Effect::encoded_len).sum();
        if len > self.entry_bytes_max {
            return Err(Refusal::WriteTooLarge);
        }
        let mut payload = Vec::with_capacity(len);
        for effect in effects {
            effect.encode(&mut payload);
        }
        let payload = Bytes::from(payload);

        for effect in own_effects(index, payload.clone()) {
            // A map keeps its old key, which would keep an old entry's whole payload alive.
            self.overlay.remove(&effect.key);
            self.overlay.insert(effect.key, Latest { index, content: effect.content });
        }
        let bytes = len + effects.len() * EFFECT_OVERHEAD_BYTES;
        self.pending.push_back(Pending { index, effects: payload.clone(), bytes });
        self.bytes += bytes;
        self.last_write = index;
        Ok(payload)
    }

    fn lacks(&self, rule: Rule) -> bool {
        self.without == Some(rule)
    }

    fn prune(&mut self) {
        let prunes_all = self.lacks(Rule::PruningSparesLaterWrites);
        let oldest = self.tickets.front().filter(|_| !self.lacks(Rule::OutstandingReadsPinOverlay));
        let through = oldest.map_or(self.applied, |&(applied, _)| applied);
        while let Some(entry) = self.pending.pop_front_if(|entry| entry.index <= through) {
            self.bytes -= entry.bytes;
            for effect in own_effects(entry.index, entry.effects) {
                if let Slot::Occupied(slot) = self.overlay.entry(effect.key)
                    && (slot.get().index == entry.index || prunes_all)
                {
                    slot.remove();
                }
            }
        }
    }
}

fn own_effects(index: Index, payload: Bytes) -> impl Iterator<Item = Effect> {
    Effects::new(index, payload).map(|effect| effect.expect("the sequencer encoded these"))
}
