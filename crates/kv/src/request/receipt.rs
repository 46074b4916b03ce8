//! A *receipt* precedes the effects of a write that a follower forwarded. It lets that follower answer
//! its client from its own log, if the leader dies before it has answered.
//!
//! ```text
//! receipt = 0x05 id length reply      `id` has 8 bytes, and `length` is LEB128
//!         | 0x06 id                   the reply was too large to keep
//! ```
//!
//! A receipt is a part of the payload, so it is the same on every node. The state ignores it.

use std::ops::Deref;

use bytes::{Buf, BufMut, Bytes};
use prost::encoding::{encode_varint, encoded_len_varint};
use tidemark_log::Entry;

pub use crate::entry::frame::RECEIPT_REPLY_BYTES_MAX;
use crate::entry::frame::{BARE_RECEIPT, RECEIPT, split_receipt, without_link_and_receipt};
use crate::entry::{kind, link};
use crate::{EncodedResponse, Response};

/// Says which forwarded write an entry came from, and how that write is to be answered.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Receipt<B = Bytes> {
    /// The number under which the follower forwarded the write.
    pub id: u64,
    /// The body of the [`EncodedResponse`], unless it is too large. Its revision is the entry's index.
    pub reply: Option<B>,
}

impl Receipt {
    /// The receipt for a write with this response.
    pub fn new(id: u64, response: &Response) -> Self {
        let fits = response.encoded_len() <= RECEIPT_REPLY_BYTES_MAX;
        Self { id, reply: fits.then(|| EncodedResponse::new(response).body.swap_remove(0)) }
    }

    /// The id in an entry's receipt, if it has one. This is cheaper than [`Self::of`].
    pub fn id_in(entry: &Entry) -> Option<u64> {
        let (kind::EFFECTS, [RECEIPT | BARE_RECEIPT, rest @ ..]) =
            (entry.kind, link::split(&entry.payload).1)
        else {
            return None;
        };
        rest.first_chunk().copied().map(u64::from_le_bytes)
    }

    /// An entry's receipt, if it has one.
    pub fn of(entry: &Entry) -> Option<Self> {
        let id = Self::id_in(entry)?;
        let (reply, _) = split_receipt(link::split(&entry.payload).1)?;
        // Without the copy, a short reply would keep a whole receive buffer alive.
        Some(Self { id, reply: reply.map(Bytes::copy_from_slice) })
    }

    /// The payload of an entry with this receipt and these encoded effects.
    pub fn followed_by(&self, effects: &[u8]) -> Bytes {
        let mut payload = Vec::with_capacity(self.encoded_len() + effects.len());
        self.encode(&mut payload);
        payload.extend_from_slice(effects);
        payload.into()
    }

    /// The effects in a payload, without its link and its receipt.
    pub fn strip(mut payload: Bytes) -> Bytes {
        payload.advance(payload.len() - without_link_and_receipt(&payload).len());
        payload
    }
}

impl<B: Deref<Target = [u8]>> Receipt<B> {
    pub(crate) fn encoded_len(&self) -> usize {
        let sized = |reply: &B| encoded_len_varint(reply.len() as u64) + reply.len();
        1 + size_of::<u64>() + self.reply.as_ref().map_or(0, sized)
    }

    pub(crate) fn encode(&self, out: &mut impl BufMut) {
        out.put_u8(if self.reply.is_some() { RECEIPT } else { BARE_RECEIPT });
        out.put_u64_le(self.id);
        if let Some(reply) = &self.reply {
            encode_varint(reply.len() as u64, out);
            out.put_slice(reply);
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_etcd::pb::{KeyValue, PutResponse, ResponseHeader};
    use tidemark_log::{Index, Term};

    use super::*;
    use crate::Effects;

    /// The deletion of the key `k`, which held nothing.
    const EFFECTS: &[u8] = &[4, 1, b'k', 0];

    fn entry(payload: Bytes) -> Entry {
        Entry { index: Index(9), term: Term(1), kind: kind::EFFECTS, payload }
    }

    fn receipt_with_previous_value(bytes: usize) -> Receipt {
        let prev_kv = Some(KeyValue { value: vec![1; bytes].into(), ..KeyValue::default() });
        let header = Some(ResponseHeader::default());
        Receipt::new(7, &Response::Put(PutResponse { header, prev_kv }))
    }

    #[test]
    fn a_receipt_is_read_back_and_does_not_change_the_effects() {
        let plain = entry(EFFECTS.into());
        assert_eq!(Receipt::of(&plain), None);
        for (bytes, has_reply) in [(200, true), (RECEIPT_REPLY_BYTES_MAX, false)] {
            let receipt = receipt_with_previous_value(bytes);
            assert_eq!(receipt.reply.is_some(), has_reply);
            let entry = entry(receipt.followed_by(EFFECTS));
            assert_eq!(entry.payload.len(), receipt.encoded_len() + EFFECTS.len());
            assert_eq!(Receipt::of(&entry), Some(receipt));
            assert!(Effects::of(&entry).eq(Effects::of(&plain)));
        }
    }

    #[test]
    fn a_receipt_keeps_its_bytes() {
        let receipt = Receipt { id: 7, reply: Some("ab".into()) };
        assert_eq!(receipt.followed_by(&[])[..], [5, 7, 0, 0, 0, 0, 0, 0, 0, 2, b'a', b'b']);
        assert_eq!(
            Receipt { id: 7, reply: None }.followed_by(&[])[..],
            [6, 7, 0, 0, 0, 0, 0, 0, 0]
        );
    }

    #[test]
    fn an_entry_that_ends_within_its_receipt_is_unreadable() {
        let payload = receipt_with_previous_value(200).followed_by(&[]);
        for length in 1..payload.len() {
            assert!(Effects::of(&entry(payload.slice(..length))).any(|effect| effect.is_err()));
        }
    }
}
