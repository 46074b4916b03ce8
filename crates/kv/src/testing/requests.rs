//! Random requests with every option, over so few keys that they collide all the time.

use bytes::Bytes;
use fastrand::Rng;
use tidemark_etcd::pb::compare::TargetUnion;
use tidemark_etcd::pb::request_op::Request as Op;
use tidemark_etcd::pb::{
    AddRequest, Compare, DeleteRangeRequest, LeaseGrantRequest, LeaseTimeToLiveRequest, PutRequest,
    RangeRequest, RequestOp, TxnRequest,
};

use crate::lease::Revoke;
use crate::{Command, Request};

/// No more than twelve, beyond which etcd's sort leaves the order of ties open.
const KEYS: [&[u8]; 10] =
    [b"\0", b"a", b"a\0", b"aa", b"ab", b"b", b"c", b"d", b"\xff", b"\xff\xff"];

/// An endless, seeded stream of random requests.
pub struct Requests {
    /// The source of randomness, which a test may draw from as well.
    pub rng: Rng,
    /// The current revision, near which revisions in requests are chosen.
    revision: i64,
    has_adds: bool,
}

impl Requests {
    /// Starts the stream that `seed` names.
    pub fn new(seed: u64) -> Self {
        Self { rng: Rng::with_seed(seed), revision: 0, has_adds: false }
    }

    /// Also draws `Add`, which etcd does not have, and values that are numbers.
    #[must_use]
    pub fn with_adds(self) -> Self {
        Self { has_adds: true, ..self }
    }

    /// Like [`Self::new`], and [with `Add`](Self::with_adds) from the seed `first_with_adds` on.
    pub fn with_adds_from(first_with_adds: u64, seed: u64) -> Self {
        Self { has_adds: seed >= first_with_adds, ..Self::new(seed) }
    }

    /// The next request, for a state that is at `revision`.
    pub fn next(&mut self, revision: i64) -> Request {
        self.revision = revision;
        match self.rng.u8(..10) {
            _ if self.has_adds && self.one_in(3) => Request::Add(self.add()),
            0..2 => Request::Range(self.range()),
            2..5 => Request::Put(self.put()),
            5 => Request::DeleteRange(self.delete()),
            _ => Request::Txn(self.txn(2)),
        }
    }

    /// Like [`Self::next`], but two leases are also granted, given keys and revoked.
    pub fn next_with_leases(&mut self, now: i64) -> Request {
        let id = self.rng.i64(1..3);
        Request::Command(match (self.next(now), self.rng.u8(..24)) {
            (_, 0 | 1) => Command::Grant(LeaseGrantRequest { id, ttl: 10 }),
            (_, 2) => Command::Revoke(Revoke { id, is_closed: false }),
            (_, 3) => Command::TimeToLive(LeaseTimeToLiveRequest { id, keys: true }),
            (mut request, chance) => {
                if let (Request::Put(put), ..14) = (&mut request, chance) {
                    put.lease = id;
                }
                return request;
            }
        })
    }

    fn one_in(&mut self, n: u32) -> bool {
        self.rng.u32(..n) == 0
    }

    fn key(&mut self) -> Bytes {
        if self.one_in(300) { Bytes::new() } else { KEYS[self.rng.usize(..KEYS.len())].into() }
    }

    fn end(&mut self) -> Bytes {
        match self.rng.u8(..4) {
            0 | 1 => Bytes::new(),
            2 => "\0".into(),
            _ => self.key(),
        }
    }

    /// Some lie on either side of the length up to which a row holds its value.
    fn value(&mut self) -> Bytes {
        if self.has_adds && !self.one_in(4) {
            return self.number().to_string().into();
        }
        vec![self.rng.u8(..3); [0, 1, 1, 1024, 1025, 5000][self.rng.usize(..6)]].into()
    }

    fn number(&mut self) -> i64 {
        if self.one_in(20) {
            [i64::MIN, i64::MAX][self.rng.usize(..2)]
        } else {
            self.rng.i64(-4..9)
        }
    }

    fn add(&mut self) -> AddRequest {
        let [max, initial] = [(); 2].map(|()| self.rng.bool().then(|| self.number()));
        let min = if self.one_in(4) { self.number() } else { 0 };
        AddRequest { key: self.key(), delta: self.number().saturating_sub(3), min, max, initial }
    }

    fn recent(&mut self) -> i64 {
        if self.one_in(4) { 0 } else { self.revision - self.rng.i64(-1..12) }
    }

    fn filter(&mut self) -> i64 {
        if self.one_in(8) { self.recent() } else { 0 }
    }

    fn range(&mut self) -> RangeRequest {
        RangeRequest {
            key: self.key(),
            range_end: self.end(),
            limit: self.rng.i64(-1..5),
            revision: if self.one_in(8) {
                [-1, self.revision, self.revision + 1, self.recent(), self.recent() / 2]
                    [self.rng.usize(..5)]
            } else {
                0
            },
            sort_order: self.rng.i32(0..3),
            sort_target: self.rng.i32(0..5),
            serializable: self.rng.bool(),
            keys_only: self.one_in(4),
            count_only: self.one_in(8),
            min_mod_revision: self.filter(),
            max_mod_revision: self.filter(),
            min_create_revision: self.filter(),
            max_create_revision: self.filter(),
        }
    }

    fn put(&mut self) -> PutRequest {
        let ignore_value = self.one_in(12);
        PutRequest {
            key: self.key(),
            value: if ignore_value && !self.one_in(10) { Bytes::new() } else { self.value() },
            lease: self.one_in(40).into(),
            prev_kv: self.rng.bool(),
            ignore_value,
            ignore_lease: self.one_in(20),
        }
    }

    fn delete(&mut self) -> DeleteRangeRequest {
        let range_end = if self.rng.bool() { Bytes::new() } else { self.end() };
        DeleteRangeRequest { key: self.key(), range_end, prev_kv: self.rng.bool() }
    }

    fn compare(&mut self) -> Compare {
        let target = self.rng.i32(0..5);
        let target_union = match if self.one_in(10) { self.rng.i32(0..6) } else { target } {
            0 => Some(TargetUnion::Version(self.rng.i64(0..3))),
            1 => Some(TargetUnion::CreateRevision(self.recent())),
            2 => Some(TargetUnion::ModRevision(self.recent())),
            3 => Some(TargetUnion::Value(self.value())),
            4 => Some(TargetUnion::Lease(self.rng.i64(-1..2))),
            _ => None,
        };
        let (key, range_end) = (self.key(), self.end());
        Compare { result: self.rng.i32(0..4), target, key, range_end, target_union }
    }

    fn txn(&mut self, depth: u8) -> TxnRequest {
        let compare = (0..self.rng.u8(..3)).map(|_| self.compare()).collect();
        TxnRequest { compare, success: self.branch(depth), failure: self.branch(depth) }
    }

    fn branch(&mut self, depth: u8) -> Vec<RequestOp> {
        let op = |requests: &mut Self| match requests.rng.u8(..9) {
            _ if requests.one_in(500) => None,
            _ if requests.has_adds && requests.one_in(4) => Some(Op::RequestAdd(requests.add())),
            0..3 => Some(Op::RequestPut(requests.put())),
            3 => Some(Op::RequestDeleteRange(requests.delete())),
            4 if depth > 0 => Some(Op::RequestTxn(requests.txn(depth - 1))),
            _ => Some(Op::RequestRange(requests.range())),
        };
        (0..self.rng.u8(..5)).map(|_| RequestOp { request: op(self) }).collect()
    }
}
