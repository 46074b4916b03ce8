//! Corrects the revisions in a response that was evaluated before its index was known.

use tidemark_etcd::pb::response_op::Response as OpResponse;
use tidemark_etcd::pb::{KeyValue, ResponseHeader, TxnResponse};
use tidemark_log::Index;

use crate::{RECEIPT_REPLY_BYTES_MAX, Receipt, Response, revision};

/// A draft's response, whose revisions have yet to be corrected.
#[derive(Clone, Debug)]
pub struct DraftReply {
    response: Response,
    encoded_len: usize,
    /// The entry that the response was evaluated after.
    drafted_after: Index,
    /// The entry that the request came after in the end.
    pub(crate) adopted_after: Index,
}

impl DraftReply {
    pub(crate) fn new(response: Response, at: Index) -> Self {
        Self { encoded_len: response.encoded_len(), response, drafted_after: at, adopted_after: at }
    }

    /// The size of the encoded response. Correcting its revisions may change that by a few bytes.
    pub fn encoded_len(&self) -> usize {
        self.encoded_len
    }

    /// The receipt for this response, if its request was forwarded under `id`.
    pub fn receipt(&self, id: u64) -> Receipt {
        if self.encoded_len > RECEIPT_REPLY_BYTES_MAX {
            return Receipt { id, reply: None };
        }
        Receipt::new(id, &self.clone().finish())
    }

    /// The response that the sequencer would have given. This visits every key in it.
    pub fn finish(mut self) -> Response {
        shift(&mut self.response, self.drafted_after, self.adopted_after);
        self.response
    }
}

/// Corrects a response that was evaluated after the entry `from`, and takes effect after the entry `to`.
pub(crate) fn shift(response: &mut Response, from: Index, to: Index) {
    let shift = Shift { from: revision(from), to: revision(to) };
    match response {
        Response::Range(it) => shift.apply(it.header.as_mut(), &mut it.kvs),
        Response::Put(it) => shift.apply(it.header.as_mut(), it.prev_kv.as_mut_slice()),
        Response::DeleteRange(it) => shift.apply(it.header.as_mut(), &mut it.prev_kvs),
        Response::Add(it) => shift.apply(it.header.as_mut(), &mut []),
        Response::Command(it) => it.revision += shift.to - shift.from,
        Response::Txn(it) => {
            shift.apply(it.header.as_mut(), &mut []);
            shift.apply_within(it);
        }
    }
}

#[derive(Clone, Copy)]
struct Shift {
    from: i64,
    to: i64,
}

impl Shift {
    fn apply(self, header: Option<&mut ResponseHeader>, kvs: &mut [KeyValue]) {
        if let Some(header) = header {
            header.revision += self.to - self.from;
        }
        for kv in kvs {
            for revision in [&mut kv.create_revision, &mut kv.mod_revision] {
                // Only the request's own puts are newer than its view.
                if *revision > self.from {
                    *revision = self.to + 1;
                }
            }
        }
    }

    /// A nested transaction's own header is empty, and stays so.
    fn apply_within(self, txn: &mut TxnResponse) {
        for response in txn.responses.iter_mut().filter_map(|op| op.response.as_mut()) {
            match response {
                OpResponse::ResponseRange(it) => self.apply(it.header.as_mut(), &mut it.kvs),
                OpResponse::ResponsePut(it) => {
                    self.apply(it.header.as_mut(), it.prev_kv.as_mut_slice());
                }
                OpResponse::ResponseDeleteRange(it) => {
                    self.apply(it.header.as_mut(), &mut it.prev_kvs);
                }
                OpResponse::ResponseAdd(it) => self.apply(it.header.as_mut(), &mut []),
                OpResponse::ResponseTxn(it) => self.apply_within(it),
            }
        }
    }
}
