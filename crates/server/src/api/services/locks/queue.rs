//! The queue behind a lock or an election. Each contender has the key `NAME/LEASE`, and the oldest key wins.
//!
//! Calls with one lease share a key: a client times out at node A, asks again at B, and gets the lock. If A then
//! deleted the key, the next contender would get the lock too. Three rules prevent that:
//!
//! - A call wins only if it was the last to write the key. A client's own mutex writes it too: see [`contender_key`].
//! - A call that gives up deletes the key only if nobody else has ever written it. The mutex of Go's client 3.4 never looks at
//!   its key again, and would win without it. So a call that finds the key is a *guest*: it never deletes the key, and
//!   joins anew if its creator withdraws. The value of one guest [does not count](Contender::withdrawal) as such a write.
//! - A call writes its value once, as it joins, and only over a row that it saw before its client [proved](Session::prove_wanted)
//!   to be still there.
//!
//! A call that has won asks for that proof too, and gives up without it. Its request may have arrived only after its retry
//! had won and left. Nobody would then release the key.

use std::time::Duration;

use bytes::Bytes;
use tidemark_core::{Failure, LockError};
use tidemark_etcd::election::LeaderKey;
use tidemark_etcd::pb::compare::{CompareResult, CompareTarget, TargetUnion};
use tidemark_etcd::pb::range_request::{SortOrder, SortTarget};
use tidemark_etcd::pb::request_op::Request as Op;
use tidemark_etcd::pb::response_op::Response;
use tidemark_etcd::pb::watch_create_request::FilterType;
use tidemark_etcd::pb::{
    self, Compare, KeyValue, RangeRequest, RequestOp, ResponseHeader, TxnRequest, TxnResponse,
};
use tidemark_kv::{Refusal, Request, contender_key};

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
    value: Option<Bytes>,
) -> Result<(LeaderKey, Option<ResponseHeader>), Failure> {
    session.hold_up_stop()?;
    if lease == 0 {
        let request = grant(pb::LeaseGrantRequest { ttl: DEFAULT_TTL_SECONDS, id: 0 });
        lease = session.call::<pb::LeaseGrantResponse>(Request::Command(request)).await?.0.id;
    }
    let place = LeaderKey { key: contender_key(&name, lease).into(), name, rev: 0, lease };
    let mut contender = Contender {
        session,
        place,
        value,
        owned_at: None,
        joined_at: 0,
        has_found_value: false,
        unwritten_through: None,
    };
    match contender.win().await {
        Ok(header) => {
            contender.session.prove_wanted_if_possible().await?;
            Ok((contender.place, header))
        }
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
    /// What a `Campaign` publishes.
    value: Option<Bytes>,
    /// The revision of its last write, if it had then made every write of the key.
    owned_at: Option<i64>,
    /// The `mod_revision` of the key as it joined.
    joined_at: i64,
    /// Whether it has joined without a write, because the key had its value.
    has_found_value: bool,
    /// The revision of its last look at the key, unless that had been written since it joined.
    unwritten_through: Option<i64>,
}

/// How a call has entered the queue.
enum Entrance {
    /// It has written the key, which is at the head.
    Won(Option<ResponseHeader>),
    Wrote,
    /// It has found the key as it wants it, and so has had no effect yet.
    Found,
}

/// How a wait has ended.
enum End {
    Won(Option<ResponseHeader>),
    /// The key went before its turn, or before the call had waited at all.
    Withdrawn,
    /// The key is gone, and another call may have won with it. The client may then have given up this one long ago, and
    /// would never release what it won.
    MayBeReleased,
    /// The call found its value in the key, which has another by its turn.
    ///
    /// The key has x. A call with y is held up between its proof and its write, and is cancelled. Its retry with x finds
    /// nothing to write, so the late write still applies. If the retry won, the election would publish y.
    Overwritten,
}

impl Contender<'_> {
    fn has_joined(&self) -> bool {
        self.place.rev != 0
    }

    async fn win(&mut self) -> Result<Option<ResponseHeader>, Failure> {
        loop {
            let may_join_anew = match self.join().await? {
                Entrance::Won(header) => return Ok(header),
                Entrance::Wrote => self.owned_at.is_none(),
                Entrance::Found => true,
            };
            match self.wait().await? {
                End::Won(header) => return Ok(header),
                End::Overwritten => {
                    let why = "another call with this lease has replaced the value";
                    return Err(Failure::Unavailable(why.to_owned()));
                }
                End::Withdrawn if may_join_anew && !self.may_be_superseded().await? => {}
                End::Withdrawn | End::MayBeReleased
                    if may_join_anew && self.session.is_open(self.place.lease).await =>
                {
                    let why = "another call with this lease has left the queue";
                    return Err(Failure::Unavailable(why.to_owned()));
                }
                End::Withdrawn | End::MayBeReleased => return Err(LockError::SessionExpired.into()),
            }
        }
    }

    /// Whether a later `Campaign` may have written the key before it went.
    ///
    /// Two calls wait with x, and a third writes y. The creator withdraws. If the other call with x made the key again,
    /// the election would publish the value that was given up.
    async fn may_be_superseded(&mut self) -> Result<bool, Failure> {
        if self.value.is_none() {
            return Ok(false);
        }
        let Some(revision) = self.unwritten_through else { return Ok(true) };
        let deletion = deletion_after(revision, &self.place.key);
        let change = pb::WatchCreateRequest { filters: Vec::new(), ..deletion.clone() };
        let changed_at = self.session.first_event(&[change]).await?;
        Ok(changed_at.is_none() || changed_at != self.session.first_event(&[deletion]).await?)
    }

    /// Creates the key, or else becomes a guest. A guest leaves the key alone unless it brings another value, because after
    /// a write nobody could withdraw it.
    async fn join(&mut self) -> Result<Entrance, Failure> {
        let put = put(&self.place, self.value.clone().unwrap_or_default());
        let (mut seen_at, mut head) = (0, Some(range(keys_only(oldest(&self.place.name)))));
        self.has_found_value = false;
        // A lock can be taken back unseen, but observers would be shown this value at once.
        if self.value.is_some() {
            self.session.prove_wanted_if_possible().await?;
        }
        loop {
            match self.write(seen_at, put.clone(), head.clone()).await {
                Ok(reply) if row(&reply, 2).is_some_and(|oldest| oldest.key == self.place.key) => {
                    return Ok(Entrance::Won(reply.header));
                }
                Ok(reply) if reply.succeeded => return Ok(Entrance::Wrote),
                Ok(reply) => match row(&reply, 0) {
                    // A call that joins anew is older than whichever has made that key.
                    Some(own)
                        if self.has_joined()
                            || self.value.as_ref().is_none_or(|value| *value == own.value) =>
                    {
                        self.has_found_value = self.value.as_ref() == Some(&own.value);
                        self.place.rev = own.create_revision;
                        self.note_joined(own.mod_revision);
                        return Ok(Entrance::Found);
                    }
                    Some(own) => {
                        seen_at = own.mod_revision;
                        // Its value may be large, and nothing is charged for that during the wait.
                        drop(reply);
                        self.session.prove_wanted().await?;
                    }
                    None => seen_at = 0,
                },
                // A write that reads a long queue is costly, and conflicts with every other that joins it.
                Err(Failure::Overloaded | Failure::Refused(Refusal::Contended))
                    if head.is_some() =>
                {
                    head = None;
                }
                Err(why) => return Err(why),
            }
        }
    }

    /// Puts the key if its `mod_revision` is `seen_at`, and then reads it and makes any `other` read. Otherwise this only
    /// reads the key.
    ///
    /// A `Campaign` is held up at node A, and its client calls B with another value. If A's put were not conditional, it
    /// could land after B's, and the election would publish the value that was given up.
    async fn write(
        &mut self,
        seen_at: i64,
        put: RequestOp,
        other: Option<RequestOp>,
    ) -> Result<TxnResponse, Failure> {
        self.session.check_wanted()?;
        let (has_joined, reads_queue) = (self.has_joined(), other.is_some());
        let (session, place) = (&mut *self.session, &self.place);
        let txn = TxnRequest {
            compare: vec![is_written_at(place, seen_at)],
            success: [put, get(place)].into_iter().chain(other).collect(),
            failure: vec![range(RangeRequest { key: place.key.clone(), ..Default::default() })],
        };
        let reply = if has_joined {
            insist(session, txn).await?
        } else if reads_queue {
            session.cheap_txn(txn).await?
        } else {
            session.txn(txn).await?
        };
        if reply.succeeded {
            self.place.rev = row(&reply, 1).ok_or(LockError::SessionExpired)?.create_revision;
            self.owned_at = (seen_at == self.owned_at.unwrap_or(0)).then(|| revision(&reply));
            self.note_joined(revision(&reply));
        }
        Ok(reply)
    }

    fn note_joined(&mut self, mod_revision: i64) {
        self.joined_at = mod_revision;
        self.unwritten_through = Some(mod_revision);
        self.session.undo_on_failure(self.withdrawal(None));
    }

    /// The transaction that takes the call out of the queue, unless another has written the key. A guest only finds out
    /// whether the key is gone.
    ///
    /// A candidate cancels, and its retry writes another value before the key is withdrawn. If the key stayed, no call
    /// could ever delete it. So it also goes if its only other write has changed the value, which an adoption does not,
    /// and the `previous` contender is still queued, so that nobody has won with it.
    fn withdrawal(&self, previous: Option<&KeyValue>) -> Undo {
        let place = &self.place;
        let despite_retry = self.value.clone().zip(previous).map(|(value, previous)| {
            let compare = vec![
                is_queued(place),
                equals(&place.key, CompareTarget::Version, TargetUnion::Version(2)),
                lacks(place, value),
                is_created_at(&Bytes::copy_from_slice(&previous.key), previous.create_revision),
            ];
            let txn = TxnRequest {
                compare,
                success: vec![delete(place.key.clone())],
                failure: Vec::new(),
            };
            RequestOp { request: Some(Op::RequestTxn(txn)) }
        });
        match self.owned_at {
            Some(revision) => Undo {
                txn: TxnRequest {
                    failure: Vec::from_iter(despite_retry),
                    ..if_then(is_written_at(place, revision), vec![delete(place.key.clone())])
                },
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
    /// A win is a [write](Self::write) that keeps the value, and is refused if the lease has ended. It is left out if reads prove that it would
    /// change nothing, because observers would be shown the winner twice.
    async fn wait(&mut self) -> Result<End, Failure> {
        let previous = RangeRequest {
            sort_order: SortOrder::Descend.into(),
            max_create_revision: self.place.rev - 1,
            ..keys_only(oldest(&self.place.name))
        };
        let look = TxnRequest {
            compare: vec![is_queued(&self.place)],
            success: vec![get(&self.place), range(previous.clone())],
            failure: vec![range(previous)],
        };
        let mut has_waited = false;
        loop {
            let seen = insist(self.session, look.clone()).await?;
            let own = match row(&seen, 0) {
                Some(own) if seen.succeeded => own,
                None if has_waited => return Ok(End::MayBeReleased),
                _ => return Ok(End::Withdrawn),
            };
            self.unwritten_through = (own.mod_revision == self.joined_at).then(|| revision(&seen));
            if let Some(previous) = row(&seen, 1) {
                has_waited = true;
                self.session.undo_on_failure(self.withdrawal(Some(previous)));
                let deletion = |row: &KeyValue| deletion_after(revision(&seen), &row.key);
                let watched = [previous].into_iter().chain(self.owned_at.is_none().then_some(own));
                self.session.first_event(&watched.map(deletion).collect::<Vec<_>>()).await?;
            } else if self.owned_at == Some(own.mod_revision)
                && self.session.is_open(self.place.lease).await
            {
                return Ok(End::Won(seen.header));
            } else {
                if self.is_overwritten(own).await? {
                    return Ok(End::Overwritten);
                }
                let written = self.write(own.mod_revision, touch(&self.place), None).await?;
                if written.succeeded {
                    return Ok(End::Won(written.header));
                }
            }
        }
    }

    /// Whether the key is still queued as `own`, and lacks the value that the call found there.
    async fn is_overwritten(&mut self, own: &KeyValue) -> Result<bool, Failure> {
        let may_differ = self.has_found_value && own.mod_revision != self.joined_at;
        let Some(value) = self.value.clone().filter(|_| may_differ) else { return Ok(false) };
        let compare = vec![is_written_at(&self.place, own.mod_revision), lacks(&self.place, value)];
        Ok(insist(self.session, TxnRequest { compare, ..Default::default() }).await?.succeeded)
    }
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

fn deletion_after(revision: i64, key: &Bytes) -> pb::WatchCreateRequest {
    pb::WatchCreateRequest {
        key: key.clone(),
        start_revision: revision + 1,
        filters: vec![FilterType::Noput.into()],
        ..Default::default()
    }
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
    is_created_at(&place.key, place.rev)
}

fn is_created_at(key: &Bytes, revision: i64) -> Compare {
    equals(key, CompareTarget::Create, TargetUnion::CreateRevision(revision))
}

fn lacks(place: &LeaderKey, value: Bytes) -> Compare {
    let has_it = equals(&place.key, CompareTarget::Value, TargetUnion::Value(value));
    Compare { result: CompareResult::NotEqual.into(), ..has_it }
}

pub(super) fn is_written_at(place: &LeaderKey, revision: i64) -> Compare {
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

fn touch(place: &LeaderKey) -> RequestOp {
    let (key, lease) = (place.key.clone(), place.lease);
    let put = pb::PutRequest { key, lease, ignore_value: true, ..Default::default() };
    RequestOp { request: Some(Op::RequestPut(put)) }
}

pub(super) fn delete(key: Bytes) -> RequestOp {
    RequestOp {
        request: Some(Op::RequestDeleteRange(pb::DeleteRangeRequest { key, ..Default::default() })),
    }
}

pub(super) fn get(place: &LeaderKey) -> RequestOp {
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
