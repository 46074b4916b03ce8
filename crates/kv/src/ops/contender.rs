//! The keys of locks and elections, which the `Lock` service shares with the mutex of etcd's Go client.

use tidemark_etcd::pb::compare::{CompareResult, CompareTarget};

use crate::ops::op::{Op, Put, Txn};
use crate::rows::span::Span;

/// The key with which the holder of `lease` contends for the lock or the election `name`.
///
/// If the Go client's mutex finds that key, it *adopts* it, and asks for no write. The key may be left from a `Lock` call
/// that was given up at a paused node. That node would delete it on waking, and a second client would get the lock. So
/// an adoption is evaluated as a put of the same value, by which that node sees that the key is no longer its own.
pub fn contender_key(name: &[u8], lease: i64) -> Vec<u8> {
    let sign = if lease < 0 { "-" } else { "" };
    [name, format!("/{sign}{:x}", lease.unsigned_abs()).as_bytes()].concat()
}

/// The put that marks an adoption, if `txn` is "create my contender's key, or else read it".
pub(crate) fn adoption<'a>(txn: &Txn<'a>) -> Option<Put<'a>> {
    let ([compare], [Op::Put(put), ..], [Op::Range(get), ..]) =
        (txn.compare, txn.success, txn.failure)
    else {
        return None;
    };
    let Put { key, lease, .. } = *put;
    let is_recipe = lease != 0
        && (compare.target, compare.result, compare.number)
            == (CompareTarget::Create, CompareResult::Equal, 0)
        && [compare.span(), get.span()] == [Span::Key(key); 2]
        && txn.failure.iter().all(|op| matches!(op, Op::Range(_)))
        && key.ends_with(&contender_key(b"", lease));
    is_recipe.then_some(Put { key, lease, ignore_value: true, ..Put::default() })
}
