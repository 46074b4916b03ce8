//! Evaluates a [plain write](crate::Request::is_plain_write) on the thread that has prefetched its rows.
//!
//! Few writes name a key that an unapplied entry changes. For the others the prefetched rows are the
//! truth, so the entry and the response can be encoded before the sequencer sees them. The sequencer then
//! only looks up the keys' hashes in its overlay, and fills in what depends on the index. If it finds any
//! of them, it ignores what was prepared and evaluates the request itself.

use std::hint::black_box;
use std::ops::{BitXor, Range};

use bytes::{Buf, Bytes};
use prost::encoding::{decode_varint, encode_varint, encoded_len_varint};
use tidemark_log::Index;

use super::{Needs, Rows};
use crate::entry::Encoder;
use crate::evaluate::{Evaluated, evaluate};
use crate::prefetch::chunks::{Chunks, SHARED_BYTES_MAX};
use crate::request::answer::Answer;
use crate::request::request_ref::RequestRef;
use crate::state::changed_rows::{Change, ChangedRows, RowHash, changes_in};
use crate::{Context, Cost, Heading, Meter, ResponseRef, revision};

/// A longer response is left to the sequencer, which knows whether there is room for it.
const BODY_BYTES_MAX: usize = 16 << 10;
const CACHE_LINE_BYTES: usize = 64;

/// What has been prepared for all the writes of a batch. The sequencer reads each list once, in order.
#[derive(Debug, Default)]
pub(crate) struct Lists {
    /// The rows that each request may read or write, in either branch.
    names: Vec<RowHash>,
    changes: Vec<Change>,
    /// Each response's body, and then its write's effects unless those are long.
    bytes: Vec<u8>,
    /// Where `bytes` has a revision that moves with its write's index.
    revisions: Vec<usize>,
}

/// A write's outcome, provided that no row which it names has changed since its view. Each range is a
/// part of the [`Lists`].
#[derive(Debug)]
pub(crate) struct Prepared {
    names: Range<usize>,
    changes: Range<usize>,
    body: Range<usize>,
    revisions: Range<usize>,
    /// The size of the encoded effects, which is 0 if the write changes nothing.
    pub effects_len: usize,
    /// Room for the heading and then the effects, if those are long. Otherwise they follow the body.
    long_payload: Vec<u8>,
}

impl Prepared {
    /// The memory that it holds outside the [`Lists`].
    pub fn own_bytes(&self) -> usize {
        self.long_payload.capacity()
    }
}

impl Lists {
    /// About the memory that they hold.
    pub fn bytes(&self) -> usize {
        self.bytes.capacity()
    }

    pub fn clear(&mut self) {
        self.names.clear();
        self.changes.clear();
        self.bytes.clear();
        self.revisions.clear();
    }

    /// Evaluates `request` against `rows`, the state at `at`. Returns `None` if it is not plain, is refused,
    /// has a large reply, or could have another outcome at another index.
    pub fn prepare(
        &mut self,
        rows: &Rows,
        at: Index,
        request: &RequestRef<'_>,
        needs: &Needs<'_>,
    ) -> Option<Prepared> {
        if !request.is_plain_write || request.lowest_named_revision(revision(at)).is_some() {
            return None;
        }
        // Only a command looks at the context.
        let (context, meter) = (Context::default(), Meter::new(Cost::SEQUENCER_MAX));
        let Evaluated { answer, revision, effects } =
            evaluate(rows, rows.past(), at, request, context, &meter).ok()?;
        let encoder = Encoder::new(effects, at + 1, usize::MAX).ok()?;
        let first_revision = self.revisions.len();
        let body = self.add_body(&answer, at)?;

        let (first_name, first_change) = (self.names.len(), self.changes.len());
        let kept = needs.of_kept_leases(rows);
        let spans = needs.spans().chain(kept.spans());
        self.names.extend(spans.map(|(table, span)| RowHash::of(table, span.start())));
        let effects_len = if effects.is_empty() { 0 } else { encoder.encoded_len() };
        let mut long_payload = Vec::new();
        if effects_len > 0 {
            let out = if effects_len > SHARED_BYTES_MAX {
                let response = ResponseRef { revision, body: &self.bytes[body.clone()] };
                let room = Heading::LONGEST.encoded_len(response);
                long_payload.reserve_exact(room + effects_len);
                long_payload.resize(room, 0);
                &mut long_payload
            } else {
                &mut self.bytes
            };
            encoder.encode(out);
            self.changes.extend(changes_in(&out[out.len() - effects_len..]));
        }
        Some(Prepared {
            names: first_name..self.names.len(),
            changes: first_change..self.changes.len(),
            body,
            revisions: first_revision..self.revisions.len(),
            effects_len,
            long_payload,
        })
    }

    /// Adds the body of an answer that was evaluated after `at`, unless it has revisions that move outside its headers.
    fn add_body(&mut self, answer: &Answer<'_>, at: Index) -> Option<Range<usize>> {
        if !have_one_length(at, at + 2)
            || answer.encoded_len() > BODY_BYTES_MAX
            || answer.shows_row_after(revision(at))
        {
            return None;
        }
        let start = answer.encode(&mut self.bytes, &mut |offset| self.revisions.push(offset));
        Some(start..self.bytes.len())
    }

    /// Reads one number from each cache line that ordering these writes will need.
    ///
    /// Another core has written them. In this one loop the misses overlap, and otherwise each would be
    /// waited for in turn.
    pub fn warm(&self, writes: &[Option<Prepared>], overlay: &ChangedRows) {
        let writes = writes
            .iter()
            .flatten()
            .map(|it| (it.effects_len ^ it.names.start ^ it.body.end) as u64);
        let bytes = self.bytes.iter().step_by(CACHE_LINE_BYTES).map(|&byte| byte.into());
        let changes = self.changes.iter().map(|change| change.table as u64);
        let revisions = self.revisions.iter().map(|&offset| offset as u64);
        let names = self.names.iter().map(|&row| overlay.touch(row));
        black_box(
            writes
                .chain(bytes)
                .chain(changes)
                .chain(revisions)
                .chain(names)
                .fold(0, BitXor::bitxor),
        );
    }

    pub fn names(&self, write: &Prepared) -> &[RowHash] {
        &self.names[write.names.clone()]
    }

    pub fn changes(&self, write: &Prepared) -> &[Change] {
        &self.changes[write.changes.clone()]
    }

    /// Overwrites `out` with the body of the response, for a write that comes `distance` entries later
    /// than it was prepared for. The revisions must [keep their length](have_one_length).
    pub fn copy_body(&self, write: &Prepared, distance: u64, out: &mut Vec<u8>) {
        out.clear();
        out.extend_from_slice(&self.bytes[write.body.clone()]);
        for offset in self.revisions[write.revisions.clone()].iter().map(|it| it - write.body.start)
        {
            let prepared = decode_varint(&mut &out[offset..]).expect("it was encoded here");
            encode_varint(prepared + distance, &mut &mut out[offset..]);
        }
    }

    /// The payload of the write's entry, unless it changes nothing.
    pub fn take_payload(
        &self,
        write: &mut Prepared,
        heading: Heading,
        response: ResponseRef<'_>,
        chunks: &mut Chunks,
    ) -> Option<Bytes> {
        let (heading_len, effects_len) = (heading.encoded_len(response), write.effects_len);
        if effects_len <= SHARED_BYTES_MAX {
            let effects = &self.bytes[write.body.end..][..effects_len];
            return (effects_len > 0).then(|| {
                chunks.lay_out(heading_len + effects_len, |out| {
                    heading.encode(response, out);
                    out.extend_from_slice(effects);
                })
            });
        }
        let mut payload = std::mem::take(&mut write.long_payload);
        assert!(!payload.is_empty(), "a write is ordered once");
        let unused = payload.len() - effects_len - heading_len;
        heading.encode(response, &mut &mut payload[unused..]);
        let mut payload = Bytes::from(payload);
        payload.advance(unused);
        Some(payload)
    }
}

/// Whether the revisions from `low` to `high` all take the same number of bytes in a response.
pub(crate) fn have_one_length(low: Index, high: Index) -> bool {
    low.0 > 0 && encoded_len_varint(low.0) == encoded_len_varint(high.0)
}
