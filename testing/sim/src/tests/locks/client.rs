//! A client that keeps one lease, makes one call at a time, and gives up any that takes too long.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_core::Failure;
use tidemark_etcd::election::LeaderKey;
use tidemark_etcd::pb::compare::{CompareTarget, TargetUnion};
use tidemark_etcd::pb::request_op::Request as Op;
use tidemark_etcd::pb::{Compare, PutRequest, RangeRequest, RequestOp, TxnRequest};
use tidemark_kv::contender_key;

use super::call::{Method, call};
use super::world::{NAME, World};

/// What a client may conclude from its answers.
#[derive(Clone, Debug)]
pub(super) enum Belief {
    /// It has left the queue, and has made no call since.
    Absent,
    Unsure,
    /// Its key is at the head, with this value if it knows that.
    Holds(Option<Bytes>),
}

pub(super) struct Client {
    pub world: World,
    pub lease: i64,
    pub over_json: bool,
    pub belief: Arc<Mutex<Belief>>,
}

impl Client {
    pub async fn run(self, turns: usize) {
        for turn in 0..turns {
            *self.belief.lock() = Belief::Unsure;
            let place = self.acquire().await;
            self.world.sleep_within(60).await;
            if !self.over_json && self.world.one_in(3) {
                self.proclaim(&place).await;
            }
            *self.belief.lock() = Belief::Unsure;
            let release = if self.world.one_in(2) { Method::Unlock } else { Method::Resign };
            // Many programs ignore the failure of a release.
            let insists = turn + 1 == turns || self.world.one_in(2);
            loop {
                if self.attempt(release(place.clone())).await.is_ok() {
                    *self.belief.lock() = Belief::Absent;
                    self.world.sleep_within(100).await;
                } else if insists {
                    continue;
                }
                break;
            }
        }
    }

    async fn acquire(&self) -> LeaderKey {
        loop {
            if self.world.one_in(8) {
                return self.acquire_as_mutex().await;
            }
            let value = (!self.over_json && !self.world.one_in(3)).then(|| self.any_value());
            let method = Method::Acquire { lease: self.lease, value: value.clone() };
            if let Ok(place) = self.attempt(method).await {
                *self.belief.lock() = Belief::Holds(value);
                return place;
            }
        }
    }

    /// As the mutex of Go's client 3.4 does, which never looks at its key again.
    async fn acquire_as_mutex(&self) -> LeaderKey {
        let (key, lease) = (Bytes::from(contender_key(NAME, self.lease)), self.lease);
        let op = |op| vec![RequestOp { request: Some(op) }];
        let is_absent = Compare {
            key: key.clone(),
            target: CompareTarget::Create.into(),
            target_union: Some(TargetUnion::CreateRevision(0)),
            ..Default::default()
        };
        let join = TxnRequest {
            compare: vec![is_absent],
            success: op(Op::RequestPut(PutRequest {
                key: key.clone(),
                lease,
                ..Default::default()
            })),
            failure: op(Op::RequestRange(RangeRequest { key: key.clone(), ..Default::default() })),
        };
        self.world.state().txn(join).unwrap();
        let own = self.world.state().queue().into_iter().find(|row| row.key == key);
        let rev = own.unwrap().create_revision;
        self.world
            .until(|it| it.queue().iter().all(|row| row.create_revision >= rev).then_some(()))
            .await;
        *self.belief.lock() = Belief::Holds(None);
        LeaderKey { name: NAME.into(), key, rev, lease }
    }

    async fn proclaim(&self, place: &LeaderKey) {
        *self.belief.lock() = Belief::Holds(None);
        loop {
            let value = self.any_value();
            if self.attempt(Method::Proclaim(place.clone(), value.clone())).await.is_ok() {
                *self.belief.lock() = Belief::Holds(Some(value));
                return self.world.sleep_within(100).await;
            }
        }
    }

    fn any_value(&self) -> Bytes {
        vec![self.world.state().rng.u8(b'a'..=b'd')].into()
    }

    async fn attempt(&self, method: Method) -> Result<LeaderKey, Failure> {
        let line = call(&self.world, method, self.over_json);
        let deadline = self.world.within(if self.world.one_in(2) { 30 } else { 200 });
        let has_ended = |now| line.outcome.get().is_some() || now >= deadline;
        self.world.until(|state| has_ended(state.now).then_some(())).await;
        line.outcome.get().cloned().unwrap_or_else(|| {
            let lost_for = if self.world.strikes(3) { 400 } else { 2 };
            line.cancelled_at.set(self.world.within(lost_for)).unwrap();
            Err(Failure::Abandoned)
        })
    }
}
