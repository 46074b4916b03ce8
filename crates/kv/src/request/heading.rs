//! The *heading* of a write's entry: its link and its receipt, which are known only with its index.

use bytes::BufMut;

use crate::entry::link;
use crate::{RECEIPT_REPLY_BYTES_MAX, Receipt, ResponseRef};

/// What precedes the effects in a write's entry. Given this, the sequencer makes the whole payload at once.
#[derive(Clone, Copy, Debug, Default)]
pub struct Heading {
    /// The [hash](link::hash_of) of the entry before it.
    pub link: Option<u64>,
    /// The id under which the write was forwarded, if it was. Its entry then has a [`Receipt`].
    pub forwarded_as: Option<u64>,
}

impl Heading {
    /// No heading takes more bytes than this one.
    pub(crate) const LONGEST: Self = Self { link: Some(0), forwarded_as: Some(0) };

    /// The number of bytes that [`Self::encode`] writes.
    pub(crate) fn encoded_len(self, response: ResponseRef<'_>) -> usize {
        let receipt_len = self.receipt(response).map_or(0, |it| it.encoded_len());
        self.link.map_or(0, |_| link::BYTES) + receipt_len
    }

    /// Writes the heading of a write with this response.
    pub(crate) fn encode(self, response: ResponseRef<'_>, out: &mut impl BufMut) {
        link::encode(self.link, out);
        if let Some(receipt) = self.receipt(response) {
            receipt.encode(out);
        }
    }

    fn receipt(self, response: ResponseRef<'_>) -> Option<Receipt<&[u8]>> {
        let reply = (response.encoded_len() <= RECEIPT_REPLY_BYTES_MAX).then_some(response.body);
        self.forwarded_as.map(|id| Receipt { id, reply })
    }
}
