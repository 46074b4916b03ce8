//! The *heading* of a write's entry: its link and its receipt, which are known only with its index.

use prost::encoding::encoded_len_varint;

use crate::{RECEIPT_REPLY_BYTES_MAX, Receipt, Response, link};

/// What precedes the effects in a write's entry. Given this, the sequencer makes the whole payload at once.
#[derive(Clone, Copy, Debug, Default)]
pub struct Heading {
    /// The [hash](link::hash_of) of the entry before it.
    pub link: Option<u64>,
    /// The id under which the write was forwarded, if it was. Its entry then has a [`Receipt`].
    pub forwarded_as: Option<u64>,
}

impl Heading {
    /// The number of bytes that [`Self::encode`] appends.
    pub(crate) fn encoded_len(self, response: &Response) -> usize {
        let receipt_len = |id| {
            let len = response.encoded_len();
            let body_len = len - response.len_before_body();
            let sized = encoded_len_varint(body_len as u64) + body_len;
            let bare: Receipt = Receipt { id, reply: None };
            bare.encoded_len() + if len <= RECEIPT_REPLY_BYTES_MAX { sized } else { 0 }
        };
        self.link.map_or(0, |_| link::BYTES) + self.forwarded_as.map_or(0, receipt_len)
    }

    /// Appends the heading of a write with this response. It overwrites `buffer`.
    pub(crate) fn encode(self, response: &Response, out: &mut Vec<u8>, buffer: &mut Vec<u8>) {
        link::encode(self.link, out);
        if let Some(id) = self.forwarded_as {
            let fits = response.encoded_len() <= RECEIPT_REPLY_BYTES_MAX;
            Receipt { id, reply: fits.then(|| response.encode_body(buffer)) }.encode(out);
        }
    }
}
