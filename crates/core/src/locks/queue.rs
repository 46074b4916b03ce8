//! The queue behind a lock or an election. Each contender has the key `NAME/LEASE`, and the oldest key wins.
//!
//! Calls with one lease share a key: a client times out at node A, asks again at B, and gets the lock. If A then
//! deleted the key, the next contender would get the lock too. Three rules prevent that:
//!
//! - A call wins only if it was the last to write the key. A client's own mutex writes it too: see [`contender_key`].
//! - Only the call that has created the key [withdraws](Withdrawal) it. A call that finds the key is a *guest*: it never deletes
//!   the key, and joins anew if its creator withdraws.
//! - A call writes its value once, as it joins.
//!
//! A call that has won asks whether its client is still there, and gives up if not. Nobody would release the key.

use bytes::Bytes;
use tidemark_etcd::election::LeaderKey;
use tidemark_etcd::pb::{
    KeyValue, RequestOp, ResponseHeader, TxnRequest, TxnResponse, WatchCreateRequest,
};
use tidemark_kv::{Refusal, contender_key, unused_since};
use tidemark_mutant::mutant;

use super::requests::{
    deletion_after, get, get_whole, is_written_at, keys_only, lacks, oldest, previous, put, range,
    reads, revision, row, touch,
};
use super::{Session, Withdrawal, overtaken};
use crate::{Failure, LockError};

/// A contender that has waited for long should not lose its place to a moment of overload.
const ATTEMPTS_MAX: usize = 30;

/// Joins the queue of `name`, and waits until every earlier contender has left. A `Campaign` has a `value`.
pub async fn acquire(
    session: &mut impl Session,
    name: Bytes,
    lease: i64,
    value: Option<Bytes>,
) -> Result<(LeaderKey, Option<ResponseHeader>), Failure> {
    let place = LeaderKey { key: contender_key(&name, lease).into(), name, rev: 0, lease };
    let mut contender = Contender {
        session,
        place,
        value,
        owned_at: None,
        joined_at: 0,
        has_found_value: false,
        unwritten_through: None,
        unwon_through: 0,
    };
    match contender.win().await {
        Ok(header) => {
            contender.session.wanted_through(0).await?;
            Ok((contender.place, header))
        }
        Err(Failure::Refused(Refusal::LeaseNotFound)) if contender.has_joined() => {
            Err(LockError::SessionExpired.into())
        }
        Err(why) => Err(why),
    }
}

/// One call's way through the queue.
struct Contender<'a, S> {
    session: &'a mut S,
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
    /// The revision of its last look at the queue, if its key was then gone and an earlier contender was not. So no call had won with that key.
    unwon_through: i64,
}

/// What a call has seen of its key, and so the condition of its write.
#[derive(Clone, Copy)]
enum Basis {
    /// The key was absent at this revision.
    UnusedSince(i64),
    /// It had this `mod_revision`.
    WrittenAt(i64),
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

impl<S: Session> Contender<'_, S> {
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
        let change = WatchCreateRequest { filters: Vec::new(), ..deletion.clone() };
        let changed_at = self.session.first_event(vec![change]).await?;
        Ok(changed_at.is_none() || changed_at != self.session.first_event(vec![deletion]).await?)
    }

    /// Creates the key, or else becomes a guest. A guest leaves the key alone unless it brings another value, because after
    /// a write nobody could withdraw it.
    async fn join(&mut self) -> Result<Entrance, Failure> {
        let put = put(&self.place, self.value.clone().unwrap_or_default());
        let mut head = Some(range(keys_only(oldest(&self.place.name))));
        self.has_found_value = false;
        loop {
            let seen = self.send(reads(vec![get_whole(&self.place)]), false).await?;
            let (seen_at, own) = (revision(&seen), row(&seen, 0));
            // A call that joins anew is older than whichever has made that key.
            let suits = |own: &&KeyValue| {
                self.has_joined() || self.value.as_ref().is_none_or(|value| *value == own.value)
            };
            if let Some(own) = own.filter(suits) {
                self.has_found_value = self.value.as_ref() == Some(&own.value);
                self.place.rev = own.create_revision;
                self.note_joined(own.mod_revision);
                return Ok(Entrance::Found);
            }
            let written_at = own.map(|own| own.mod_revision);
            // Its value may be large, and nothing is charged for that during the wait.
            drop(seen);
            if written_at.is_some() && !self.session.can_ask_client() {
                let why = "this lease campaigns with another value already, and over JSON this call may be the older: \
                           give the same value, resign first, or use a new lease";
                return Err(Failure::Rejected(why.to_owned()));
            }
            let wanted_at = self.session.wanted_through(seen_at).await?.max(self.unwon_through);
            let basis = written_at.map_or(Basis::UnusedSince(wanted_at), Basis::WrittenAt);
            match self.write(basis, put.clone(), head.clone()).await {
                Ok(reply) if row(&reply, 2).is_some_and(|oldest| oldest.key == self.place.key) => {
                    return Ok(Entrance::Won(reply.header));
                }
                Ok(reply) if reply.succeeded => return Ok(Entrance::Wrote),
                Err(Failure::Refused(Refusal::PastRevision)) if wanted_at < seen_at => {
                    return Err(overtaken());
                }
                Ok(_) | Err(Failure::Refused(Refusal::PastRevision)) => {}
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

    /// Puts the key if it is still as `basis` says, and then reads it and makes any `other` read.
    ///
    /// A `Campaign` is held up at node A, and its client calls B with another value. If A's put were not conditional, it
    /// could land after B's, and the election would publish the value that was given up.
    async fn write(
        &mut self,
        basis: Basis,
        put: RequestOp,
        other: Option<RequestOp>,
    ) -> Result<TxnResponse, Failure> {
        let (compare, stays_owner) = match basis {
            Basis::UnusedSince(revision) => (unused_since(&self.place.key, revision), true),
            Basis::WrittenAt(revision) => {
                (vec![is_written_at(&self.place.key, revision)], self.owned_at == Some(revision))
            }
        };
        let reads_queue = other.is_some();
        let success = [put, get(&self.place.key)].into_iter().chain(other).collect();
        let reply =
            self.send(TxnRequest { compare, success, failure: Vec::new() }, reads_queue).await?;
        if reply.succeeded {
            self.place.rev = row(&reply, 1).ok_or(LockError::SessionExpired)?.create_revision;
            self.owned_at = stays_owner.then(|| revision(&reply));
            self.note_joined(revision(&reply));
        }
        Ok(reply)
    }

    /// Makes a transaction. Once the call has joined, it does so again for a while if that is refused as overload.
    async fn send(&mut self, txn: TxnRequest, reads_queue: bool) -> Result<TxnResponse, Failure> {
        if !self.has_joined() && reads_queue {
            return self.session.cheap_txn(txn).await;
        }
        let attempts = if self.has_joined() { ATTEMPTS_MAX } else { 1 };
        for _ in 1..attempts {
            match self.session.txn(txn.clone()).await {
                Err(Failure::Overloaded) => self.session.pause().await,
                outcome => return outcome,
            }
        }
        self.session.txn(txn).await
    }

    fn note_joined(&mut self, mod_revision: i64) {
        self.joined_at = mod_revision;
        self.unwritten_through = Some(mod_revision);
        let value = self.value.clone().unwrap_or_default();
        self.session.undo_on_failure(Withdrawal::new(self.place.clone(), value, self.owned_at));
    }

    /// Each contender watches only the one before it, so a release wakes one call. A guest also watches its own key.
    ///
    /// A win is a [write](Self::write) that keeps the value, and is refused if the lease has ended. It is left out if reads prove that it would
    /// change nothing, because observers would be shown the winner twice.
    async fn wait(&mut self) -> Result<End, Failure> {
        let look = reads(vec![get(&self.place.key), range(previous(&self.place))]);
        let mut has_waited = false;
        loop {
            let seen = self.send(look.clone(), false).await?;
            let own = match (row(&seen, 0), row(&seen, 1)) {
                (Some(own), _) if own.create_revision == self.place.rev => own,
                (None, Some(_previous)) => {
                    self.unwon_through = revision(&seen);
                    return Ok(End::Withdrawn);
                }
                (_, None) if has_waited => return Ok(End::MayBeReleased),
                _ => return Ok(End::Withdrawn),
            };
            self.unwritten_through = (own.mod_revision == self.joined_at).then(|| revision(&seen));
            if let Some(previous) = row(&seen, 1) {
                has_waited = true;
                let deletion = |row: &KeyValue| deletion_after(revision(&seen), &row.key);
                let watched = [previous].into_iter().chain(self.owned_at.is_none().then_some(own));
                self.session.first_event(watched.map(deletion).collect()).await?;
            } else if self.owned_at == Some(own.mod_revision)
                && self.session.is_open(self.place.lease).await
            {
                return Ok(End::Won(seen.header));
            } else {
                if self.is_overwritten(own).await? {
                    return Ok(End::Overwritten);
                }
                mutant!(GuestWinsWithoutWrite => return Ok(End::Won(seen.header)));
                self.session.wanted_through(revision(&seen)).await?;
                let basis = Basis::WrittenAt(own.mod_revision);
                let written = self.write(basis, touch(&self.place), None).await?;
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
        let compare =
            vec![is_written_at(&self.place.key, own.mod_revision), lacks(&self.place, value)];
        Ok(self.send(TxnRequest { compare, ..Default::default() }, false).await?.succeeded)
    }
}
