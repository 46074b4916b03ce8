//! A response as the evaluator leaves it. An ordinary write's is encoded from this, and never becomes a [`Response`].

use bumpalo::collections::Vec as ArenaVec;
use prost::Message;
use prost::encoding::{
    WireType, bool as bool_field, encode_key, encode_varint, encoded_len_varint, message,
};
use tidemark_etcd::pb::response_op::Response as OpResponse;
use tidemark_etcd::pb::{
    AddResponse, DeleteRangeResponse, PutResponse, RangeResponse, ResponseHeader, ResponseOp,
    TxnResponse,
};

use crate::request::response::HEADER_FIELD;
use crate::request::{TAG_ADD, TAG_DELETE_RANGE, TAG_PUT, TAG_RANGE, TAG_TXN};
use crate::{EncodedResponse, Response};

/// The other fields of a `TxnResponse`.
const SUCCEEDED_FIELD: u32 = 2;
const RESPONSES_FIELD: u32 = 3;
/// The header's key and length, and the revision's key, come before the revision.
const REVISION_OFFSET: usize = 3;

pub(crate) enum Answer<'a> {
    Range(RangeResponse),
    Put(PutResponse),
    Delete(DeleteRangeResponse),
    Add(AddResponse),
    Txn { header: ResponseHeader, succeeded: bool, answers: ArenaVec<'a, Answer<'a>> },
    Command(EncodedResponse),
}

impl Answer<'_> {
    pub fn into_response(self) -> Response {
        match self {
            Self::Range(range) => Response::Range(range),
            Self::Put(put) => Response::Put(put),
            Self::Delete(delete) => Response::DeleteRange(delete),
            Self::Add(add) => Response::Add(add),
            Self::Command(reply) => Response::Command(reply),
            Self::Txn { header, succeeded, answers } => {
                let responses = answers.into_iter().map(|it| match it.into_response() {
                    Response::Range(range) => OpResponse::ResponseRange(range),
                    Response::Put(put) => OpResponse::ResponsePut(put),
                    Response::DeleteRange(delete) => OpResponse::ResponseDeleteRange(delete),
                    Response::Add(add) => OpResponse::ResponseAdd(add),
                    Response::Txn(txn) => OpResponse::ResponseTxn(txn),
                    Response::Command(_) => unreachable!("a transaction holds no command"),
                });
                let responses = responses.map(|it| ResponseOp { response: Some(it) }).collect();
                Response::Txn(TxnResponse { header: Some(header), succeeded, responses })
            }
        }
    }

    /// Whether it shows a row that was put after `revision`.
    pub fn shows_row_after(&self, revision: i64) -> bool {
        let rows = match self {
            Self::Range(range) => &range.kvs[..],
            Self::Put(put) => put.prev_kv.as_slice(),
            Self::Delete(delete) => &delete.prev_kvs,
            Self::Txn { answers, .. } => {
                return answers.iter().any(|it| it.shows_row_after(revision));
            }
            Self::Add(_) | Self::Command(_) => &[],
        };
        rows.iter().any(|row| row.mod_revision > revision)
    }

    /// Its [`Response::encoded_len`].
    pub fn encoded_len(&self) -> usize {
        1 + self.message_len()
    }

    /// Appends etcd's message, and returns where its body begins. `note` is told where the header of each operation in a
    /// transaction has its revision.
    pub fn encode(&self, out: &mut Vec<u8>, note: &mut impl FnMut(usize)) -> usize {
        let start = out.len();
        match self {
            Self::Range(range) => range.encode_raw(out),
            Self::Put(put) => put.encode_raw(out),
            Self::Delete(delete) => delete.encode_raw(out),
            Self::Add(add) => add.encode_raw(out),
            Self::Command(reply) => reply.encode(out),
            Self::Txn { header, succeeded, answers } => {
                message::encode(HEADER_FIELD, header, out);
                if *succeeded {
                    bool_field::encode(SUCCEEDED_FIELD, succeeded, out);
                }
                for answer in answers {
                    let len = answer.message_len();
                    for (field, len) in [(RESPONSES_FIELD, field_len(len)), (answer.field(), len)] {
                        encode_key(field, WireType::LengthDelimited, out);
                        encode_varint(len as u64, out);
                    }
                    if !matches!(answer, Self::Txn { .. }) {
                        note(out.len() + REVISION_OFFSET);
                    }
                    answer.encode(out, note);
                }
            }
        }
        start + field_len(out[start + 1].into())
    }

    fn message_len(&self) -> usize {
        match self {
            Self::Range(range) => range.encoded_len(),
            Self::Put(put) => put.encoded_len(),
            Self::Delete(delete) => delete.encoded_len(),
            Self::Add(add) => add.encoded_len(),
            Self::Command(reply) => reply.encoded_len(),
            Self::Txn { header, succeeded, answers } => {
                message::encoded_len(HEADER_FIELD, header)
                    + usize::from(*succeeded) * bool_field::encoded_len(SUCCEEDED_FIELD, &true)
                    + answers.iter().map(|it| field_len(field_len(it.message_len()))).sum::<usize>()
            }
        }
    }

    /// Its field in a `ResponseOp`.
    fn field(&self) -> u32 {
        u32::from(match self {
            Self::Range(_) => TAG_RANGE,
            Self::Put(_) => TAG_PUT,
            Self::Delete(_) => TAG_DELETE_RANGE,
            Self::Add(_) => TAG_ADD,
            Self::Txn { .. } => TAG_TXN,
            Self::Command(_) => unreachable!("a transaction holds no command"),
        })
    }
}

/// The size of a field that holds a message of this length.
fn field_len(len: usize) -> usize {
    1 + encoded_len_varint(len as u64) + len
}
