//! Decodes requests from untrusted bytes.
//!
//! Two bytes on the wire can decode to a hundred in memory, so a limit on the size of a request
//! does not bound the memory that it takes. These functions bound it.

use bytes::Bytes;
use prost::Message;
use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};
use tidemark_core::Failure;
use tidemark_etcd::pb::watch_create_request::FilterType;
use tidemark_etcd::pb::watch_request::RequestUnion;
use tidemark_etcd::pb::{TxnRequest, WatchRequest};
use tidemark_kv::Refusal;

/// Compares and operations in one transaction, at all depths. etcd allows 128 in a list.
const TXN_PARTS_MAX: usize = 4096;
/// Each level of nesting is two of protobuf's, of which prost allows 100.
const TXN_DEPTH_MAX: usize = 48;
pub(in crate::api) const SMALL_BYTES_MAX: usize = 64 << 10;
/// What etcd takes: its largest request, and 512 KiB for gRPC. Its Go client sends no more.
///
/// A larger message ends its stream. etcd's gRPC proxy shares that among its clients, and tells none of them.
pub(in crate::api) const WATCH_BYTES_MAX: usize = crate::api::REQUEST_BYTES_MAX + (512 << 10);

/// Decodes a message without repeated fields, which is no larger once decoded.
pub(in crate::api) fn flat<M: Message + Default>(bytes: Bytes) -> Result<M, Failure> {
    M::decode(bytes).map_err(|why| Failure::Invalid(why.to_string()))
}

/// Decodes a message that has repeated fields, but no reason to be large.
pub(in crate::api) fn small<M: Message + Default>(bytes: Bytes) -> Result<M, Failure> {
    if bytes.len() > SMALL_BYTES_MAX { Err(Failure::TooLarge) } else { flat(bytes) }
}

/// Decodes a request on a stream of watches. Its filters take four times their size, so only one of each is kept.
pub(in crate::api) fn watch(bytes: Bytes) -> Result<Option<RequestUnion>, Failure> {
    let WatchRequest { mut request_union } = flat(bytes)?;
    if let Some(RequestUnion::CreateRequest(create)) = &mut request_union {
        let known = [FilterType::Noput, FilterType::Nodelete].map(i32::from);
        create.filters = known.into_iter().filter(|it| create.filters.contains(it)).collect();
    }
    Ok(request_union)
}

/// Decodes a transaction, after checking that it does not have too many parts.
pub(in crate::api) fn txn(bytes: Bytes) -> Result<TxnRequest, Failure> {
    // A part takes two bytes at least, so the usual transaction need not be counted.
    if bytes.len() > 2 * TXN_PARTS_MAX && parts(&bytes, 0) > TXN_PARTS_MAX {
        return Err(Refusal::TooManyOps.into());
    }
    flat(bytes)
}

/// Whether an encoded transaction has a write outside its nested transactions.
pub(in crate::api) fn txn_writes(txn: &[u8]) -> bool {
    const BRANCHES: [u32; 2] = [2, 3];
    const WRITES: [u32; 3] = [2, 3, 14];
    let ops = messages(txn).filter(|(field, _)| BRANCHES.contains(field));
    ops.flat_map(|(_, op)| messages(op)).any(|(field, _)| WRITES.contains(&field))
}

/// Counts the compares and operations of an encoded transaction, at all depths.
fn parts(txn: &[u8], depth: usize) -> usize {
    const COMPARE: u32 = 1;
    const REQUEST_TXN: u32 = 4;
    if depth > TXN_DEPTH_MAX {
        return TXN_PARTS_MAX;
    }
    let nested = |op| messages(op).filter(|(field, _)| *field == REQUEST_TXN);
    messages(txn)
        .map(|(field, part)| match field {
            COMPARE => 1,
            _ => 1 + nested(part).map(|(_, inner)| parts(inner, depth + 1)).sum::<usize>(),
        })
        .sum()
}

/// The length-delimited fields of a message, up to where it is malformed and decoding would stop.
fn messages(mut rest: &[u8]) -> impl Iterator<Item = (u32, &[u8])> {
    std::iter::from_fn(move || {
        while !rest.is_empty() {
            let (field, kind) = decode_key(&mut rest).ok()?;
            if kind == WireType::LengthDelimited {
                let length = decode_varint(&mut rest).ok()? as usize;
                return Some((field, rest.split_off(..length)?));
            }
            skip_field(kind, field, &mut rest, DecodeContext::default()).ok()?;
        }
        None
    })
}

#[cfg(test)]
mod tests {
    use tidemark_etcd::pb::request_op::Request as Op;
    use tidemark_etcd::pb::{PutRequest, RequestOp};

    use super::*;

    fn of(ops: usize, op: Option<Op>) -> TxnRequest {
        TxnRequest { success: vec![RequestOp { request: op }; ops], ..TxnRequest::default() }
    }

    #[test]
    fn a_transaction_that_only_reads_is_told_from_one_that_writes_without_decoding_it() {
        let writes = |op| txn_writes(&of(2, Some(op)).encode_to_vec());
        assert!(writes(Op::RequestPut(PutRequest::default())));
        assert!(!writes(Op::RequestRange(tidemark_etcd::pb::RangeRequest::default())));
    }

    #[test]
    fn a_transaction_that_would_swell_is_refused_before_it_is_decoded() {
        let nested = of(100, Some(Op::RequestTxn(of(100, None))));
        for swelling in [of(700_000, None), nested] {
            assert_eq!(txn(swelling.encode_to_vec().into()), Err(Refusal::TooManyOps.into()));
        }
        let put = PutRequest { value: vec![0x12; 10_000].into(), ..PutRequest::default() };
        let large = of(128, Some(Op::RequestPut(put)));
        assert_eq!(txn(large.encode_to_vec().into()), Ok(large));
    }

    #[test]
    fn transactions_nest_as_deeply_as_documented() {
        for value_bytes in [1, 10_000] {
            let put = PutRequest { value: vec![0; value_bytes].into(), ..PutRequest::default() };
            let innermost = of(1, Some(Op::RequestPut(put)));
            let decodes = |levels| {
                let wrap = |inner, _| of(1, Some(Op::RequestTxn(inner)));
                txn((1..levels).fold(innermost.clone(), wrap).encode_to_vec().into()).is_ok()
            };
            assert!(decodes(49) && !decodes(51));
        }
    }
}
