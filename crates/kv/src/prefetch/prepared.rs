//! Evaluates a [plain write](Request::is_plain_write) on the thread that has prefetched its rows.
//!
//! Few writes name a key that an unapplied entry changes. For the others the prefetched rows are the
//! truth, so the entry can be hashed and laid out before the sequencer sees it. The sequencer then only
//! looks the keys up in its overlay, and fills in what depends on the index. If it finds any of them, it
//! drops what was prepared and evaluates the request itself.

use bytes::Bytes;
use tidemark_log::Index;

use super::{Needs, Rows};
use crate::entry::Encoder;
use crate::evaluate::evaluate;
use crate::txn::lowest_named_revision;
use crate::{
    Context, Cost, DraftReply, Heading, Meter, RECEIPT_REPLY_BYTES_MAX, Request, Response, Span,
    Table, revision,
};

/// A write's outcome, provided that no row which it names has changed since its view.
#[derive(Debug)]
pub(crate) struct Prepared {
    /// Room for the heading, the effects, and last the table, length and key of each row that is named.
    bytes: Vec<u8>,
    heading_len: usize,
    effects_len: usize,
    reply: DraftReply,
}

impl Prepared {
    /// Evaluates `request` against `rows`, the state at `at`. Returns `None` if it is not plain, is refused,
    /// has a large reply, or could have another outcome at another index.
    pub fn new(rows: &Rows, at: Index, request: &Request, is_forwarded: bool) -> Option<Self> {
        let names_later_revision = matches!(request, Request::Txn(txn) if lowest_named_revision(txn, revision(at)).is_some());
        if !request.is_plain_write() || names_later_revision {
            return None;
        }
        // Only a command looks at the context.
        let (context, meter) = (Context::default(), Meter::new(Cost::SEQUENCER_MAX));
        let (response, effects) = evaluate(rows, rows.past(), at, request, context, &meter).ok()?;
        if response.encoded_len() > RECEIPT_REPLY_BYTES_MAX {
            return None;
        }
        let encoder = Encoder::new(&effects, at + 1, usize::MAX).ok()?;
        let heading = Heading { link: Some(0), forwarded_as: is_forwarded.then_some(0) };
        let (heading_len, effects_len) = if effects.is_empty() {
            (0, 0)
        } else {
            (heading.encoded_len(&response), encoder.encoded_len())
        };
        let needs = Needs::of(request);
        let names_len: usize =
            needs.spans().map(|(_, span)| 1 + size_of::<u32>() + span.start().len()).sum();
        let mut bytes = Vec::with_capacity(heading_len + effects_len + names_len);
        if !effects.is_empty() {
            bytes.resize(heading_len, 0);
            encoder.encode(&mut bytes);
        }
        for (table, span) in needs.spans() {
            let Span::Key(key) = span else { return None };
            bytes.push(table as u8);
            bytes.extend((key.len() as u32).to_le_bytes());
            bytes.extend_from_slice(key);
        }
        Some(Self { bytes, heading_len, effects_len, reply: DraftReply::new(response, at) })
    }

    /// Every row that the request may read or write, in either branch.
    pub fn named_rows(&self) -> impl Iterator<Item = (Table, &[u8])> {
        let mut rest = &self.bytes[self.heading_len + self.effects_len..];
        std::iter::from_fn(move || {
            let (&[table, a, b, c, d], after) = rest.split_first_chunk()?;
            let key;
            (key, rest) = after.split_at(u32::from_le_bytes([a, b, c, d]) as usize);
            Some((Table::from_byte(table).expect("it was written from a table"), key))
        })
    }

    /// The size of the encoded effects, which is 0 if the write changes nothing.
    pub fn effects_len(&self) -> usize {
        self.effects_len
    }

    /// The response and the entry's payload, if there is one, when the write comes right after `saw`.
    pub fn finish(
        self,
        saw: Index,
        heading: Heading,
        buffers: &mut [Vec<u8>; 2],
    ) -> (Response, Option<Bytes>) {
        let Self { mut bytes, heading_len, effects_len, mut reply } = self;
        reply.adopted_after = saw;
        let response = reply.finish();
        if effects_len == 0 {
            return (response, None);
        }
        let [encoded, buffer] = buffers;
        encoded.clear();
        heading.encode(&response, encoded, buffer);
        bytes.truncate(heading_len + effects_len);
        if encoded.len() == heading_len {
            bytes[..heading_len].copy_from_slice(encoded);
        } else {
            // A revision in the receipt has grown by a byte, or there is no link.
            bytes = [encoded, &bytes[heading_len..]].concat();
        }
        // Memory is counted by the payload's length, so long names must not stay behind it.
        if bytes.capacity() > 2 * bytes.len() {
            bytes.shrink_to_fit();
        }
        (response, Some(bytes.into()))
    }
}
