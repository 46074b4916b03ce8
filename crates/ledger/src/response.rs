//! The answer to a [`Request`](crate::Request), and its form between nodes.

use bytes::{Buf, BufMut, Bytes};
use prost::Message;
use tidemark_etcd::pb::{
    DeleteRangeResponse, PutResponse, RangeResponse, ResponseHeader, TxnResponse,
};

use crate::request::{TAG_DELETE_RANGE, TAG_PUT, TAG_RANGE, TAG_TXN, encode_tagged};

/// The answer to the [`Request`](crate::Request) variant of the same name.
#[derive(Clone, Debug, PartialEq)]
#[expect(missing_docs, reason = "the variants are etcd's methods")]
pub enum Response {
    Range(RangeResponse),
    Put(PutResponse),
    DeleteRange(DeleteRangeResponse),
    Txn(TxnResponse),
}

impl Response {
    /// The revision of the write, or of the state that a read shows.
    pub fn revision(&self) -> i64 {
        let header = match self {
            Self::Range(range) => &range.header,
            Self::Put(put) => &put.header,
            Self::DeleteRange(delete) => &delete.header,
            Self::Txn(txn) => &txn.header,
        };
        header.as_ref().map_or(0, |header| header.revision)
    }

    /// Says in the outer header who is answering.
    pub fn stamp(&mut self, cluster_id: u64, member_id: u64, raft_term: u64) {
        let revision = self.revision();
        let header = match self {
            Self::Range(range) => &mut range.header,
            Self::Put(put) => &mut put.header,
            Self::DeleteRange(delete) => &mut delete.header,
            Self::Txn(txn) => &mut txn.header,
        };
        *header = Some(ResponseHeader { cluster_id, member_id, revision, raft_term });
    }

    /// The number of bytes that [`Self::encode`] writes.
    pub fn encoded_len(&self) -> usize {
        1 + match self {
            Self::Range(range) => range.encoded_len(),
            Self::Put(put) => put.encoded_len(),
            Self::DeleteRange(delete) => delete.encoded_len(),
            Self::Txn(txn) => txn.encoded_len(),
        }
    }

    /// Appends a tag byte and etcd's protobuf to a growable buffer.
    pub fn encode(&self, out: &mut impl BufMut) {
        match self {
            Self::Range(range) => encode_tagged(TAG_RANGE, range, out),
            Self::Put(put) => encode_tagged(TAG_PUT, put, out),
            Self::DeleteRange(delete) => encode_tagged(TAG_DELETE_RANGE, delete, out),
            Self::Txn(txn) => encode_tagged(TAG_TXN, txn, out),
        }
    }

    /// Reads all of `bytes` as one response. Bad bytes are no [`Refusal`](crate::Refusal): the
    /// request that they answer may have been written.
    pub fn decode(mut bytes: Bytes) -> Option<Self> {
        match bytes.try_get_u8().ok()? {
            TAG_RANGE => Message::decode(bytes).map(Self::Range).ok(),
            TAG_PUT => Message::decode(bytes).map(Self::Put).ok(),
            TAG_DELETE_RANGE => Message::decode(bytes).map(Self::DeleteRange).ok(),
            TAG_TXN => Message::decode(bytes).map(Self::Txn).ok(),
            _ => None,
        }
    }
}
