//! Evaluates a [plain write](crate::Request::is_plain_write) on the thread that has prefetched its rows.
//!
//! Few writes name a key that an unapplied entry changes. For the others the prefetched rows are the truth, so the entry
//! is encoded and hashed before the sequencer sees it, in the memory that it keeps for good:
//!
//! ```text
//! payload = room list body      the sequencer writes the link and the receipt at the end of `room`
//! ```
//!
//! The sequencer looks up the keys' hashes in its overlay, and fills in what depends on the index. It never reads a body. If it
//! finds one of the hashes, it gives a *blind put* another list, and evaluates any other request again.

use std::hint::black_box;
use std::ops::Range;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use prost::encoding::{decode_varint, encode_varint, encoded_len_varint};
use tidemark_log::Index;

use super::{Needs, Rows};
use crate::entry::Encoder;
use crate::entry::frame::Frame;
use crate::evaluate::{Evaluated, evaluate};
use crate::ops::op::Op;
use crate::prefetch::chunks::{Chunks, SHARED_BYTES_MAX};
use crate::request::answer::Answer;
use crate::request::request_ref::{Body, RequestRef};
use crate::state::changed_rows::{Change, ChangedRows, RowHash, changes_in};
use crate::{Context, Cost, Heading, Meter, Refusal, ResponseRef, is_long, revision};

/// A longer response is left to the sequencer, which knows whether there is room for it.
const BODY_BYTES_MAX: usize = 16 << 10;
/// The list of a blind put can grow by this much where it lies. That is enough for a previous row with a long value.
const LIST_GROWTH_BYTES: usize = 24;
const CACHE_LINE_BYTES: usize = 64;
/// The room and the list of an ordinary write end within so many lines.
const HEAD_LINES: usize = 3;

/// What has been prepared for all the writes of a batch. The sequencer reads each list once, in order.
#[derive(Debug, Default)]
pub(crate) struct Lists {
    /// The rows that each request may read or write, in either branch.
    names: Vec<RowHash>,
    changes: Vec<Change>,
    /// Each response's body.
    bodies: Vec<u8>,
    /// Where `bodies` has a revision that moves with its write's index.
    revisions: Vec<usize>,
    /// The short payloads, until they are [shared out](Self::share_out).
    payloads: Vec<u8>,
    /// Whether so many of those will be dropped that the others are copied out of their common memory.
    is_sparse: bool,
}

/// A write's outcome, provided that no row which it names has changed since its view. Each range is a
/// part of the [`Lists`].
#[derive(Debug, Default)]
pub(crate) struct Prepared {
    names: Range<u32>,
    changes: Range<u32>,
    body: Range<u32>,
    revisions: Range<u32>,
    /// The size of the encoded effects, which is 0 if the write changes nothing.
    effects_len: u32,
    /// The bytes of `payload` before the effects.
    room: u32,
    payload: BytesMut,
    /// Whether it only puts one short key, without a lease, and its answer is the same whatever that key held.
    pub is_blind_put: bool,
    /// Whether it names a row that an earlier write of its batch would change.
    follows_batch: bool,
    /// Whether it is refused, because one of its `Add`s would pass a bound. It then has only `names`.
    pub is_out_of_bounds: bool,
}

fn part<'a, T>(list: &'a [T], range: &Range<u32>) -> &'a [T] {
    &list[range.start as usize..range.end as usize]
}

fn since<T>(start: usize, list: &[T]) -> Range<u32> {
    start as u32..list.len() as u32
}

impl Prepared {
    pub fn effects_len(&self) -> usize {
        self.effects_len as usize
    }

    /// The list and the body, as they were prepared.
    pub fn effects(&self) -> &[u8] {
        &self.payload[self.room as usize..]
    }

    /// The size of its payload, if that shares its memory with the others of the batch.
    fn shared_bytes(&self) -> usize {
        let bytes = (self.room + self.effects_len) as usize;
        if bytes <= SHARED_BYTES_MAX { bytes } else { 0 }
    }

    /// The size of its payload, if that has memory of its own.
    pub fn own_bytes(&self) -> usize {
        (self.room + self.effects_len) as usize - self.shared_bytes()
    }
}

impl Lists {
    /// About the memory that they hold.
    pub fn bytes(&self) -> usize {
        self.bodies.capacity() + self.payloads.capacity()
    }

    pub fn clear(&mut self) {
        self.names.clear();
        self.changes.clear();
        self.bodies.clear();
        self.revisions.clear();
        self.payloads.clear();
        self.is_sparse = false;
    }

    /// Evaluates `request` against `rows`, the state at `at`. Returns `None` if it is not plain, is refused
    /// for another reason than a bound, has a large reply, or could have another outcome at another index.
    pub fn prepare(
        &mut self,
        rows: &Rows,
        at: Index,
        request: &RequestRef<'_>,
        needs: &Needs<'_>,
    ) -> Option<Prepared> {
        if !request.is_plain_write
            || request.lowest_named_revision(revision(at)).is_some()
            || request.as_join().is_some()
        {
            return None;
        }
        // Only a command looks at the context.
        let (context, meter) = (Context::default(), Meter::new(Cost::SEQUENCER_MAX));
        let Evaluated { answer, revision, effects } =
            match evaluate(rows, rows.past(), at, request, context, &meter) {
                // Once a capacity is sold out, every order ends so.
                Err(Refusal::OutOfBounds) => {
                    return Some(Prepared {
                        is_out_of_bounds: true,
                        ..self.add_names(rows, needs)
                    });
                }
                outcome => outcome.ok()?,
            };
        let encoder = Encoder::new(effects, at + 1, usize::MAX).ok()?;
        let first_revision = self.revisions.len();
        let body = self.add_body(&answer, at)?;
        let mut write = Prepared {
            body,
            revisions: since(first_revision, &self.revisions),
            is_blind_put: is_blind_put(request) && effects.len() == 1,
            ..self.add_names(rows, needs)
        };
        if !effects.is_empty() {
            self.lay_out(&mut write, &encoder, revision);
        }
        Some(write)
    }

    /// Begins a write with the rows that it names.
    fn add_names(&mut self, rows: &Rows, needs: &Needs<'_>) -> Prepared {
        let (first, kept) = (self.names.len(), needs.of_kept_leases(rows));
        let spans = needs.spans().chain(kept.spans());
        self.names.extend(spans.map(|(table, span)| RowHash::of(table, span.start())));
        let is_changed = |name: &RowHash| self.changes.iter().any(|it| it.is_to(*name));
        let follows_batch = self.names[first..].iter().any(is_changed);
        Prepared { names: since(first, &self.names), follows_batch, ..Prepared::default() }
    }

    /// Adds the body of an answer that was evaluated after `at`, unless it has revisions that move outside its headers.
    fn add_body(&mut self, answer: &Answer<'_>, at: Index) -> Option<Range<u32>> {
        if !have_one_length(at, at + 2)
            || answer.encoded_len() > BODY_BYTES_MAX
            || answer.shows_row_after(revision(at))
        {
            return None;
        }
        let start = answer.encode(&mut self.bodies, &mut |offset| self.revisions.push(offset));
        Some(since(start, &self.bodies))
    }

    fn lay_out(&mut self, write: &mut Prepared, effects: &Encoder<'_, &[u8]>, revision: i64) {
        let response = ResponseRef { revision, body: part(&self.bodies, &write.body) };
        let growth = if write.is_blind_put { LIST_GROWTH_BYTES } else { 0 };
        let (room, len) = (Heading::LONGEST.encoded_len(response) + growth, effects.encoded_len());
        (write.room, write.effects_len) = (room as u32, len as u32);
        let encoded = if write.shared_bytes() > 0 {
            self.payloads.put_bytes(0, room);
            effects.encode(&mut self.payloads);
            &self.payloads[self.payloads.len() - len..]
        } else {
            let mut own = BytesMut::with_capacity(room + len);
            own.put_bytes(0, room);
            effects.encode(&mut own);
            // This allocates the count of its references here, and not on the sequencer's thread.
            write.payload = own.split();
            write.effects()
        };
        let first_change = self.changes.len();
        self.changes.extend(changes_in(encoded));
        write.changes = since(first_change, &self.changes);
    }

    /// Moves the short payloads to one allocation of just their size, and gives each write its part. Every thread that
    /// reads the log then reads memory in order, and they are freed together.
    pub fn share_out(&mut self, writes: &mut [Option<Prepared>]) {
        let mut common = BytesMut::from(&self.payloads[..]);
        for write in writes.iter_mut().flatten().filter(|it| it.shared_bytes() > 0) {
            write.payload = common.split_to(write.shared_bytes());
        }
        assert!(common.is_empty(), "each payload belongs to one write");
    }

    /// Looks at the whole batch before its first write is ordered. Another core has written it, and in this one loop the
    /// cache misses overlap.
    ///
    /// It also finds out whether most of the short payloads will be dropped. Thirty claims on one slot are each prepared as the
    /// winner. If the one entry stayed where it is, it would keep thirty times its size in memory, and no bound counts that.
    pub fn survey(&mut self, writes: &[Option<Prepared>], overlay: &ChangedRows, at: Index) {
        let (mut dropped_bytes, mut seen) = (0, 0);
        for write in writes.iter().flatten() {
            let head = write.payload.iter().step_by(CACHE_LINE_BYTES).take(HEAD_LINES);
            let reply = part(&self.bodies, &write.body).first();
            let table = self.changes(write).first().map_or(0, |it| it.table as u8);
            seen ^= head.chain(reply).fold(table, |seen, byte| seen ^ byte);
            let is_stale = write.follows_batch | self.is_stale(write, overlay, at);
            dropped_bytes += write.shared_bytes() * usize::from(is_stale && !write.is_blind_put);
        }
        black_box(seen);
        self.is_sparse = 2 * dropped_bytes > self.payloads.len();
    }

    /// Whether an entry after `at` may have changed a row that the write names.
    pub fn is_stale(&self, write: &Prepared, overlay: &ChangedRows, at: Index) -> bool {
        part(&self.names, &write.names).iter().any(|&row| overlay.may_change_after(row, at))
    }

    pub fn changes(&self, write: &Prepared) -> &[Change] {
        part(&self.changes, &write.changes)
    }

    /// Overwrites `out` with the body of the response, for a write that comes `distance` entries later
    /// than it was prepared for. The revisions must [keep their length](have_one_length).
    pub fn copy_body(&self, write: &Prepared, distance: u64, out: &mut Vec<u8>) {
        out.clear();
        out.extend_from_slice(part(&self.bodies, &write.body));
        for offset in part(&self.revisions, &write.revisions) {
            let offset = offset - write.body.start as usize;
            let prepared = decode_varint(&mut &out[offset..]).expect("it was encoded here");
            encode_varint(prepared + distance, &mut &mut out[offset..]);
        }
    }

    /// The payload of the write's entry. If there is a `list`, it replaces the prepared one, and names the same body.
    pub fn take_payload(
        &self,
        write: &mut Prepared,
        (heading, response): (Heading, ResponseRef<'_>),
        list: Option<&[u8]>,
        chunks: &mut Chunks,
    ) -> Bytes {
        assert!(!write.payload.is_empty(), "a write is ordered once");
        let replaced = list.map_or(0, |_| Frame::of(write.effects()).list.end);
        let (list, kept_from) = (list.unwrap_or_default(), write.room as usize + replaced);
        let (mut payload, front_len) =
            (std::mem::take(&mut write.payload), heading.encoded_len(response) + list.len());
        let may_stay = !self.is_sparse || write.shared_bytes() == 0;
        let Some(start) = kept_from.checked_sub(front_len).filter(|_| may_stay) else {
            return chunks.lay_out(front_len + payload.len() - kept_from, |out| {
                heading.encode(response, out);
                out.put_slice(list);
                out.put_slice(&payload[kept_from..]);
            });
        };
        payload.advance(start);
        let mut front = &mut payload[..front_len];
        heading.encode(response, &mut front);
        front.copy_from_slice(list);
        payload.freeze()
    }
}

fn is_blind_put(request: &RequestRef<'_>) -> bool {
    matches!(request.body, Body::Op(Op::Put(put)) if put.lease == 0
        && !(put.prev_kv || put.ignore_value || put.ignore_lease || is_long(put.key.len())))
}

/// Whether the revisions from `low` to `high` all take the same number of bytes in a response.
pub(crate) fn have_one_length(low: Index, high: Index) -> bool {
    low.0 > 0 && encoded_len_varint(low.0) == encoded_len_varint(high.0)
}
