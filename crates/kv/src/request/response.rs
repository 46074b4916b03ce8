//! The answer to a [`Request`](crate::Request), and its encoding between nodes.

use bytes::{Buf, BufMut, Bytes};
use prost::Message;
use prost::encoding::{decode_varint, message};
use tidemark_etcd::pb::{
    AddResponse, DeleteRangeResponse, PutResponse, RangeResponse, ResponseHeader, TxnResponse,
};

use crate::Request;
use crate::request::{TAG_ADD, TAG_DELETE_RANGE, TAG_PUT, TAG_RANGE, TAG_TXN, encode_tagged};

const TAG_COMMAND: u8 = 16;

/// The answer to the [`Request`](crate::Request) variant of the same name.
#[derive(Clone, Debug, PartialEq)]
#[expect(missing_docs, reason = "the variants are etcd's methods")]
pub enum Response {
    Range(RangeResponse),
    Put(PutResponse),
    DeleteRange(DeleteRangeResponse),
    Txn(TxnResponse),
    Add(AddResponse),
    /// Only the sender of a command knows the type of its answer.
    Command(EncodedResponse),
}

impl Response {
    /// The revision of the write, or of the state that a read shows.
    pub fn revision(&self) -> i64 {
        let header = match self {
            Self::Range(range) => &range.header,
            Self::Put(put) => &put.header,
            Self::DeleteRange(delete) => &delete.header,
            Self::Txn(txn) => &txn.header,
            Self::Add(add) => &add.header,
            Self::Command(reply) => return reply.revision,
        };
        header.as_ref().map_or(0, |header| header.revision)
    }

    /// Says in the outer header who is answering.
    #[cfg(test)]
    pub(crate) fn stamp(&mut self, cluster_id: u64, member_id: u64, raft_term: u64) {
        let revision = self.revision();
        let header = match self {
            Self::Range(range) => &mut range.header,
            Self::Put(put) => &mut put.header,
            Self::DeleteRange(delete) => &mut delete.header,
            Self::Txn(txn) => &mut txn.header,
            Self::Add(add) => &mut add.header,
            Self::Command(_) => return,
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
            Self::Add(add) => add.encoded_len(),
            Self::Command(reply) => reply.encoded_len(),
        }
    }

    /// Appends a tag byte and etcd's protobuf to a growable buffer.
    pub fn encode(&self, out: &mut impl BufMut) {
        match self {
            Self::Range(range) => encode_tagged(TAG_RANGE, range, out),
            Self::Put(put) => encode_tagged(TAG_PUT, put, out),
            Self::DeleteRange(delete) => encode_tagged(TAG_DELETE_RANGE, delete, out),
            Self::Txn(txn) => encode_tagged(TAG_TXN, txn, out),
            Self::Add(add) => encode_tagged(TAG_ADD, add, out),
            Self::Command(reply) => reply.encode_tagged(TAG_COMMAND, out),
        }
    }

    /// Overwrites `buffer` with the encoding, and returns its end: the body of an [`EncodedResponse`].
    pub(crate) fn encode_body<'a>(&self, buffer: &'a mut Vec<u8>) -> &'a [u8] {
        buffer.clear();
        self.encode(buffer);
        // Our tag comes first. Then come the header's key, its length and the header itself.
        let mut rest = &buffer[1..];
        assert_eq!(u32::from(rest.get_u8() >> 3), HEADER_FIELD, "every response has a header");
        let header_len = decode_varint(&mut rest).expect("it was just encoded");
        &rest[header_len as usize..]
    }

    /// Reads all of `bytes` as one response. Undecodable bytes give `None` and not a
    /// [`Refusal`](crate::Refusal), because the request that they answer may have been written.
    pub fn decode(mut bytes: Bytes) -> Option<Self> {
        match bytes.try_get_u8().ok()? {
            TAG_RANGE => Message::decode(bytes).map(Self::Range).ok(),
            TAG_PUT => Message::decode(bytes).map(Self::Put).ok(),
            TAG_DELETE_RANGE => Message::decode(bytes).map(Self::DeleteRange).ok(),
            TAG_TXN => Message::decode(bytes).map(Self::Txn).ok(),
            TAG_ADD => Message::decode(bytes).map(Self::Add).ok(),
            TAG_COMMAND => {
                bytes.try_get_u8().ok().filter(|key| u32::from(key >> 3) == HEADER_FIELD)?;
                let revision = ResponseHeader::decode_length_delimited(&mut bytes).ok()?.revision;
                Some(Self::Command(EncodedResponse { revision, body: vec![bytes] }))
            }
            _ => None,
        }
    }
}

/// A response as bytes, which every node but the one that evaluated it passes on without reading.
///
/// So a node spends no time on a response that is not its own, and one that only the client can
/// decode harms nobody else.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EncodedResponse {
    /// The revision in the outer header.
    pub revision: i64,
    /// The fields of etcd's message that follow the header, in any number of pieces.
    pub body: Vec<Bytes>,
}

/// Like an [`EncodedResponse`], in memory that is only borrowed.
#[derive(Clone, Copy, Debug)]
pub struct ResponseRef<'a> {
    /// The revision in the outer header.
    pub revision: i64,
    /// The fields of etcd's message that follow the header.
    pub body: &'a [u8],
}

impl ResponseRef<'_> {
    /// Its [`Response::encoded_len`].
    pub fn encoded_len(self) -> usize {
        let header = ResponseHeader { revision: self.revision, ..ResponseHeader::default() };
        1 + message::encoded_len(HEADER_FIELD, &header) + self.body.len()
    }

    /// Copies it. The response to a plain put has no body, and so needs no allocation.
    pub fn to_encoded(self) -> EncodedResponse {
        let piece = (!self.body.is_empty()).then(|| Bytes::copy_from_slice(self.body));
        EncodedResponse { revision: self.revision, body: piece.into_iter().collect() }
    }
}

/// The number of the header's field, in every response.
pub(crate) const HEADER_FIELD: u32 = 1;

impl EncodedResponse {
    /// Encodes a response, which takes time in proportion to its size.
    pub fn new(response: &Response) -> Self {
        let mut bytes = Vec::with_capacity(response.encoded_len());
        let body_len = response.encode_body(&mut bytes).len();
        let mut body = Bytes::from(bytes);
        body.advance(body.len() - body_len);
        Self { revision: response.revision(), body: vec![body] }
    }

    /// The size of the body.
    pub fn body_len(&self) -> usize {
        self.body.iter().map(Bytes::len).sum()
    }

    /// Appends the field that goes before the body to make etcd's message.
    pub fn encode_header(header: &ResponseHeader, out: &mut impl BufMut) {
        message::encode(HEADER_FIELD, header, out);
    }

    /// Reads it as a client would that had sent `request`.
    pub fn decode(&self, request: &Request) -> Option<Response> {
        let tag = match request {
            Request::Range(_) | Request::Page(_) => TAG_RANGE,
            Request::Put(_) => TAG_PUT,
            Request::DeleteRange(_) => TAG_DELETE_RANGE,
            Request::Txn(_) => TAG_TXN,
            Request::Add(_) => TAG_ADD,
            Request::Command(_) => TAG_COMMAND,
            Request::By(_, request) => return self.decode(request),
        };
        let mut bytes = Vec::new();
        self.encode_tagged(tag, &mut bytes);
        Response::decode(bytes.into())
    }

    /// Reads the body as the answer to a command.
    pub fn decode_body<M: Message + Default>(&self) -> Option<M> {
        M::decode(&self.body.concat()[..]).ok()
    }

    fn header(&self) -> ResponseHeader {
        ResponseHeader { revision: self.revision, ..ResponseHeader::default() }
    }

    fn encode_tagged(&self, tag: u8, out: &mut impl BufMut) {
        out.put_u8(tag);
        self.encode(out);
    }

    pub(crate) fn encoded_len(&self) -> usize {
        message::encoded_len(HEADER_FIELD, &self.header()) + self.body_len()
    }

    /// Appends etcd's message, with only the revision in its header.
    pub(crate) fn encode(&self, out: &mut impl BufMut) {
        Self::encode_header(&self.header(), out);
        for piece in &self.body {
            out.put_slice(piece);
        }
    }
}
