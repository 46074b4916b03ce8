//! The queue behind a lock or an election. Each contender has the key `NAME/LEASE`, and the oldest key wins.
//!
//! Calls with one lease share a key: a client times out at node A, asks again at B, and gets the lock. If A then
//! deleted the key, the next contender would get the lock too. Three rules prevent that:
//!
//! - A call wins only if it was the last to write the key. A client's own mutex writes it too: see [`contender_key`].
//! - A call that gives up deletes the key only if nobody else has ever written it. The mutex of Go's client 3.4 never looks at
//!   its key again, and would win without it. So a call that finds the key is a *guest*: it writes the key only to win, never
//!   deletes it, and joins anew if its creator does.
//! - A call overwrites only a row that it has seen while its client was still there: see [`write`].

use std::time::Duration;

use bytes::Bytes;
use tidemark_core::{Failure, LockError};
use tidemark_etcd::election::LeaderKey;
use tidemark_etcd::pb::compare::{CompareTarget, TargetUnion};
use tidemark_etcd::pb::range_request::{SortOrder, SortTarget};
use tidemark_etcd::pb::request_op::Request as Op;
use tidemark_etcd::pb::response_op::Response;
use tidemark_etcd::pb::watch_create_request::FilterType;
use tidemark_etcd::pb::{
    self, Compare, KeyValue, RangeRequest, RequestOp, ResponseHeader, TxnRequest, TxnResponse,
};
use tidemark_kv::{Command, Refusal, Request, contender_key};

use super::session::{Session, Undo};
use crate::api::services::kv::grant;

/// As in etcd, a contender that names no lease gets one with this TTL, which nobody renews.
const DEFAULT_TTL_SECONDS: i64 = 60;
/// A contender that has waited for long should not lose its place to a moment of overload.
const ATTEMPTS_MAX: usize = 30;
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Joins the queue of `name`, and waits until every earlier contender has left.
pub(super) async fn acquire(
    session: &mut Session,
    name: Bytes,
    mut lease: i64,
    value: Bytes,
) -> Result<(LeaderKey, Option<ResponseHeader>), Failure> {
    if lease == 0 {
        let request = grant(pb::LeaseGrantRequest { ttl: DEFAULT_TTL_SECONDS, id: 0 });
        lease = session.call::<pb::LeaseGrantResponse>(Request::Command(request)).await?.0.id;
    }
    let place = LeaderKey { key: contender_key(&name, lease).into(), name, rev: 0, lease };
    let mut contender = Contender { session, place, value, owned_at: None };
    match contender.win().await {
        Ok(header) => Ok((contender.place, header)),
        Err(Failure::Refused(Refusal::LeaseNotFound)) if contender.has_joined() => {
            Err(LockError::SessionExpired.into())
        }
        Err(why) => Err(why),
    }
}

/// One call's way through the queue.
struct Contender<'a> {
    session: &'a mut Session,
    place: LeaderKey,
    value: Bytes,
    /// The revision of its last write, if it had then made every write of the key.
    owned_at: Option<i64>,
}

impl Contender<'_> {
    fn has_joined(&self) -> bool {
        self.place.rev != 0
    }

    async fn win(&mut self) -> Result<Option<ResponseHeader>, Failure> {
        loop {
            let joined = self.join().await?;
            if row(&joined, 2).is_some_and(|oldest| oldest.key == self.place.key) {
                return Ok(joined.header);
            }
            match self.wait().await {
                Err(Failure::Lock(LockError::SessionExpired)) if !joined.succeeded => {}
                outcome => return outcome,
            }
        }
    }

    /// Creates the key and reads the head of the queue, or else becomes a guest.
    async fn join(&mut self) -> Result<TxnResponse, Failure> {
        let head = range(keys_only(oldest(&self.place.name)));
        let reply = match self.write(0, Some(head)).await {
            // A write that reads a long queue conflicts with every other that joins it.
            Err(Failure::Refused(Refusal::Contended)) => self.write(0, None).await?,
            outcome => outcome?,
        };
        if !reply.succeeded {
            self.place.rev = row(&reply, 0).ok_or(LockError::SessionExpired)?.create_revision;
            self.session.undo_on_failure(self.withdrawal());
        }
        Ok(reply)
    }

    /// Puts the key if its `mod_revision` is `seen_at`, and then reads it and makes any `other` read. Otherwise this only
    /// reads the key.
    ///
    /// A `Campaign` is held up at node A, and its client calls B with another value. If A's put were not conditional, it
    /// could land after B's, and the election would publish the value that was given up.
    async fn write(
        &mut self,
        seen_at: i64,
        other: Option<RequestOp>,
    ) -> Result<TxnResponse, Failure> {
        self.session.check_wanted()?;
        let has_joined = self.has_joined();
        let (session, place) = (&mut *self.session, &self.place);
        let txn = TxnRequest {
            compare: vec![is_written_at(place, seen_at)],
            success: [put(place, self.value.clone()), get(place)]
                .into_iter()
                .chain(other)
                .collect(),
            failure: vec![get(place)],
        };
        let reply = if has_joined { insist(session, txn).await? } else { session.txn(txn).await? };
        if reply.succeeded {
            self.place.rev = row(&reply, 1).ok_or(LockError::SessionExpired)?.create_revision;
            self.owned_at = (seen_at == self.owned_at.unwrap_or(0)).then(|| revision(&reply));
            self.session.undo_on_failure(self.withdrawal());
        }
        Ok(reply)
    }

    /// The transaction that takes the call out of the queue, unless another has written the key. A guest only finds out
    /// whether the key is gone.
    fn withdrawal(&self) -> Undo {
        let place = &self.place;
        match self.owned_at {
            Some(revision) => Undo {
                txn: if_then(is_written_at(place, revision), vec![delete(place.key.clone())]),
                has_worked: |_| true,
            },
            None => Undo {
                txn: if_then(is_queued(place), Vec::new()),
                has_worked: |reply| !reply.succeeded,
            },
        }
    }

    /// Each contender watches only the one before it, so a release wakes one call. A guest also watches its own key.
    ///
    /// A win is a [write](Self::write), which is refused if the lease has ended. It is left out if reads prove that it would
    /// change nothing, because observers would be shown the winner twice.
    async fn wait(&mut self) -> Result<Option<ResponseHeader>, Failure> {
        let previous = RangeRequest {
            sort_order: SortOrder::Descend.into(),
            max_create_revision: self.place.rev - 1,
            ..keys_only(oldest(&self.place.name))
        };
        let look = if_then(is_queued(&self.place), vec![get(&self.place), range(previous)]);
        loop {
            let seen = insist(self.session, look.clone()).await?;
            let own = row(&seen, 0).ok_or(LockError::SessionExpired)?;
            if let Some(previous) = row(&seen, 1) {
                let deletion = |row: &KeyValue| pb::WatchCreateRequest {
                    key: row.key.clone(),
                    start_revision: revision(&seen) + 1,
                    filters: vec![FilterType::Noput.into()],
                    ..Default::default()
                };
                let watched = [previous].into_iter().chain(self.owned_at.is_none().then_some(own));
                self.session.first_event(&watched.map(deletion).collect::<Vec<_>>()).await?;
            } else if self.owned_at == Some(own.mod_revision)
                && has_time_left(self.session, self.place.lease).await
            {
                return Ok(seen.header);
            } else {
                let written = self.write(own.mod_revision, None).await?;
                if written.succeeded {
                    return Ok(written.header);
                }
            }
        }
    }
}

/// Whether a lease has certainly not ended. Its key does not prove that: a large lease loses its keys after its end.
async fn has_time_left(session: &mut Session, id: i64) -> bool {
    let read = Command::TimeToLive(pb::LeaseTimeToLiveRequest { id, keys: false });
    let reply = session.call::<pb::LeaseTimeToLiveResponse>(Request::Command(read)).await;
    reply.is_ok_and(|(it, _)| it.ttl > 0)
}

/// Makes a transaction, and again for a while if it is refused as overload.
async fn insist(session: &mut Session, txn: TxnRequest) -> Result<TxnResponse, Failure> {
    for _ in 1..ATTEMPTS_MAX {
        match session.txn(txn.clone()).await {
            Err(Failure::Overloaded) => tokio::time::sleep(RETRY_PAUSE).await,
            outcome => return outcome,
        }
    }
    session.txn(txn).await
}

/// Reads the key that holds the lock, or leads.
pub(super) fn oldest(name: &[u8]) -> RangeRequest {
    RangeRequest {
        key: [name, b"/"].concat().into(),
        range_end: [name, b"0"].concat().into(),
        limit: 1,
        sort_target: SortTarget::Create.into(),
        sort_order: SortOrder::Ascend.into(),
        ..Default::default()
    }
}

fn keys_only(range: RangeRequest) -> RangeRequest {
    RangeRequest { keys_only: true, ..range }
}

/// Whether a contender's key has existed ever since it joined.
pub(super) fn is_queued(place: &LeaderKey) -> Compare {
    equals(&place.key, CompareTarget::Create, TargetUnion::CreateRevision(place.rev))
}

fn is_written_at(place: &LeaderKey, revision: i64) -> Compare {
    equals(&place.key, CompareTarget::Mod, TargetUnion::ModRevision(revision))
}

fn equals(key: &Bytes, target: CompareTarget, value: TargetUnion) -> Compare {
    Compare {
        key: key.clone(),
        target: target.into(),
        target_union: Some(value),
        ..Default::default()
    }
}

pub(super) fn if_then(condition: Compare, success: Vec<RequestOp>) -> TxnRequest {
    TxnRequest { compare: vec![condition], success, failure: Vec::new() }
}

pub(super) fn put(place: &LeaderKey, value: Bytes) -> RequestOp {
    let put =
        pb::PutRequest { key: place.key.clone(), lease: place.lease, value, ..Default::default() };
    RequestOp { request: Some(Op::RequestPut(put)) }
}

pub(super) fn delete(key: Bytes) -> RequestOp {
    RequestOp {
        request: Some(Op::RequestDeleteRange(pb::DeleteRangeRequest { key, ..Default::default() })),
    }
}

fn get(place: &LeaderKey) -> RequestOp {
    range(keys_only(RangeRequest { key: place.key.clone(), ..Default::default() }))
}

pub(super) fn range(range: RangeRequest) -> RequestOp {
    RequestOp { request: Some(Op::RequestRange(range)) }
}

/// The first row that a transaction's operation with this number has read.
pub(super) fn row(reply: &TxnResponse, operation: usize) -> Option<&KeyValue> {
    match reply.responses.get(operation)?.response.as_ref()? {
        Response::ResponseRange(range) => range.kvs.first(),
        _ => None,
    }
}

pub(super) fn revision(reply: &TxnResponse) -> i64 {
    reply.header.unwrap_or_default().revision
}
