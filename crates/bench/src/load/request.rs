//! One request: how it is put to the server, and what the answer says.

use std::fmt;

use bytes::Bytes;
use tidemark_etcd::batch::reply::Reply;
use tidemark_etcd::batch::request::Request as Message;
use tidemark_etcd::pb::request_op::Request::{
    RequestAdd, RequestDeleteRange, RequestPut, RequestRange,
};
use tidemark_etcd::pb::{self, compare, request_op, response_op};

use super::backend::{Answer, Operation};
use super::key::{Key, KeySpace};
use super::value::Write;

#[derive(Clone, Copy, Debug)]
pub(super) enum Request {
    /// Take the slot if it is free, or else learn who holds it.
    Claim(Key, Write),
    /// A claim that also takes so many units from the capacity.
    Sale(Key, Write, u8),
    Put(Key, Write),
    /// One transaction that puts so many new keys, from this one on.
    PutMany(Key, u8, Write),
    Delete(Key),
    Get(Key),
    /// Read up to so many keys from this one on.
    Scan(Key, u16),
}

impl Request {
    pub(super) fn key(self) -> Key {
        let (Self::Claim(key, _)
        | Self::Sale(key, ..)
        | Self::Put(key, _)
        | Self::PutMany(key, ..)
        | Self::Delete(key)
        | Self::Get(key)
        | Self::Scan(key, _)) = self;
        key
    }

    pub(super) fn write(self) -> Option<Write> {
        match self {
            Self::Claim(_, write)
            | Self::Sale(_, write, _)
            | Self::Put(_, write)
            | Self::PutMany(.., write) => Some(write),
            Self::Delete(_) | Self::Get(_) | Self::Scan(..) => None,
        }
    }

    /// The units that it takes from the capacity if it wins.
    pub(super) fn amount(self) -> Option<u8> {
        if let Self::Sale(.., amount) = self { Some(amount) } else { None }
    }

    pub(super) fn is_write(self) -> bool {
        !matches!(self, Self::Get(_) | Self::Scan(..))
    }

    /// The keys that it sets if it writes.
    pub(super) fn written_keys(self, keys: &KeySpace) -> impl Iterator<Item = Key> {
        let count = if let Self::PutMany(_, count, _) = self { count.into() } else { 1 };
        std::iter::successors(Some(self.key()), |key| Some(keys.new_after(*key))).take(count)
    }

    pub(super) fn operation(self, keys: &KeySpace) -> Operation {
        let key = keys.name(self.key());
        match self {
            Self::Claim(slot, write) | Self::Sale(slot, write, _) => {
                let released = keys.released_by(slot).map(|old| keys.name(old));
                let sale = self.amount().map(|amount| {
                    let (key, units) = keys.capacity();
                    pb::AddRequest {
                        key,
                        delta: -i64::from(amount),
                        initial: Some(units),
                        ..Default::default()
                    }
                });
                Operation::Claim { value: write.value(&key), key, released, sale }
            }
            Self::Put(_, write) => Operation::Put { value: write.value(&key), key },
            Self::PutMany(.., write) => {
                let names = self.written_keys(keys).map(|key| keys.name(key));
                Operation::PutMany(names.map(|key| (key.clone(), write.value(&key))).collect())
            }
            Self::Delete(_) => Operation::Delete(key),
            Self::Get(_) => Operation::Get(key),
            Self::Scan(first, limit) => {
                let end = keys.scan_end(first, limit.into());
                Operation::Scan { keys: key..end, limit: limit.into() }
            }
        }
    }

    pub(super) fn message(self, keys: &KeySpace) -> Message {
        match self.operation(keys) {
            Operation::Claim { key, value, released, sale } => {
                Message::Txn(claim(key, value, released, sale))
            }
            Operation::Put { key, value } => Message::Put(put(key, value)),
            Operation::PutMany(pairs) => {
                let puts = pairs.into_iter().map(|(key, value)| op(RequestPut(put(key, value))));
                Message::Txn(pb::TxnRequest { success: puts.collect(), ..Default::default() })
            }
            Operation::Delete(key) => Message::DeleteRange(delete(key)),
            Operation::Get(key) => Message::Range(get(key)),
            Operation::Scan { keys, limit } => {
                Message::Range(pb::RangeRequest { range_end: keys.end, limit, ..get(keys.start) })
            }
        }
    }
}

/// What a reply says. For a sale that has won, that includes the units which are left.
pub(super) fn answer_in(reply: Reply) -> (Answer, Option<i64>) {
    let (header, found, left) = match reply {
        Reply::Txn(mut txn) => {
            let (holder, left) = match txn.responses.pop().and_then(|op| op.response) {
                Some(response_op::Response::ResponseRange(range)) => (range.kvs, None),
                Some(response_op::Response::ResponseAdd(add)) => (Vec::new(), Some(add.value)),
                _ => (Vec::new(), None),
            };
            (txn.header, (!txn.succeeded).then_some(holder), left)
        }
        Reply::Put(put) => (put.header, None, None),
        Reply::DeleteRange(delete) => (delete.header, (delete.deleted == 0).then(Vec::new), None),
        Reply::Range(range) => (range.header, Some(range.kvs), None),
        Reply::Add(_) | Reply::Error(_) => unreachable!("a transport answers what it was asked"),
    };
    (Answer { header: header.unwrap_or_default(), found }, left)
}

impl fmt::Display for Answer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "revision {} in term {}", self.header.revision, self.header.raft_term)?;
        self.found.iter().flatten().try_for_each(|pair| {
            let of = |is_thin| Write::of(&pair.key, &pair.value, is_thin);
            let write = of(false).or_else(|| of(true));
            write!(f, ", {:?} at {} holding {write:?}", pair.key, pair.mod_revision)
        })
    }
}

pub(super) fn get(key: Bytes) -> pb::RangeRequest {
    pb::RangeRequest { key, ..Default::default() }
}

fn put(key: Bytes, value: Bytes) -> pb::PutRequest {
    pb::PutRequest { key, value, ..Default::default() }
}

fn delete(key: Bytes) -> pb::DeleteRangeRequest {
    pb::DeleteRangeRequest { key, ..Default::default() }
}

fn op(request: request_op::Request) -> pb::RequestOp {
    pb::RequestOp { request: Some(request) }
}

fn claim(
    slot: Bytes,
    value: Bytes,
    released: Option<Bytes>,
    sale: Option<pb::AddRequest>,
) -> pb::TxnRequest {
    let is_free = pb::Compare {
        target: compare::CompareTarget::Create.into(),
        key: slot.clone(),
        target_union: Some(compare::TargetUnion::CreateRevision(0)),
        ..Default::default()
    };
    let mut success = vec![op(RequestPut(put(slot.clone(), value)))];
    success.extend(released.map(|key| op(RequestDeleteRange(delete(key)))));
    success.extend(sale.map(RequestAdd).map(op));
    pb::TxnRequest { compare: vec![is_free], success, failure: vec![op(RequestRange(get(slot)))] }
}
