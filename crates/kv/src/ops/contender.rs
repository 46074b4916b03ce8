//! The keys of locks and elections, which the `Lock` service shares with the mutex of etcd's Go client.

use bytes::Bytes;
use tidemark_etcd::pb::Compare;
use tidemark_etcd::pb::compare::{CompareResult, CompareTarget, TargetUnion};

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

/// Whether `key` is that of the holder of `lease`, under any name.
pub(crate) fn is_contender_key(key: &[u8], lease: i64) -> bool {
    let digits = key.rsplit(|byte| *byte == b'/').next().and_then(|it| str::from_utf8(it).ok());
    lease != 0 && digits.is_some_and(|it| i64::from_str_radix(it, 16) == Ok(lease))
}

/// The conditions of a *join*, which creates a contender's key: that is absent, and nobody has put it after `revision`.
///
/// A `Lock` is held up at a node, and its client asks at another, wins and leaves. The key is then absent again. If that
/// were the only condition, the first call's write would take the lock for nobody.
///
/// To etcd, and to a leader of an earlier release, the second compare adds nothing. The [sequencer](crate::Sequencer) knows the pair,
/// and refuses the join as [`PastRevision`](crate::Refusal::PastRevision) unless it knows that the key has not been put since.
pub fn unused_since(key: &Bytes, revision: i64) -> Vec<Compare> {
    let compare = |result: CompareResult, revision| Compare {
        key: key.clone(),
        target: CompareTarget::Mod.into(),
        result: result.into(),
        target_union: Some(TargetUnion::ModRevision(revision)),
        ..Compare::default()
    };
    vec![compare(CompareResult::Equal, 0), compare(CompareResult::Less, revision + 1)]
}

/// The key and the revision of a [join](unused_since), if `txn` is one.
pub(crate) fn join<'a>(txn: &Txn<'a>) -> Option<(&'a [u8], i64)> {
    let ([absent, older], [Op::Put(put), ..]) = (txn.compare, txn.success) else { return None };
    let is_recipe = (absent.result, absent.number, older.result)
        == (CompareResult::Equal, 0, CompareResult::Less)
        && [absent, older]
            .iter()
            .all(|it| it.target == CompareTarget::Mod && it.span() == Span::Key(put.key))
        && is_contender_key(put.key, put.lease);
    is_recipe.then_some((put.key, older.number.saturating_sub(1)))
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
