//! The calls by which a holder changes its key: `Unlock`, `Resign` and `Proclaim`.

use bytes::Bytes;
use tidemark_etcd::election::LeaderKey;
use tidemark_etcd::pb::{RequestOp, ResponseHeader, TxnRequest, TxnResponse};
use tidemark_kv::Refusal;
use tidemark_mutant::mutant;

use super::requests::{delete, get, if_then, is_written_at, put, reads, revision, row};
use super::{Session, overtaken};
use crate::{Failure, LockError};

/// A release gives up after so many other writes of its key have come between its read and its delete. Each of those could be
/// its own client's next call, so it may pass none.
const RELEASE_ATTEMPTS_MAX: usize = 16;

/// Deletes a contender's key, if it exists.
pub async fn unlock(
    session: &mut impl Session,
    key: Bytes,
) -> Result<Option<ResponseHeader>, Failure> {
    let reply = match change(session, &key, None, delete(key.clone()), RELEASE_ATTEMPTS_MAX).await {
        // As in etcd, the right to write is enough. Who may not read the key cannot lock it, and so has no next hold.
        Err(Failure::Refused(Refusal::PermissionDenied)) => {
            session.txn(TxnRequest { success: vec![delete(key)], ..Default::default() }).await?
        }
        outcome => outcome?,
    };
    Ok(reply.header)
}

/// Deletes a candidate's key, if that has existed ever since it joined.
pub async fn resign(
    session: &mut impl Session,
    place: &LeaderKey,
) -> Result<Option<ResponseHeader>, Failure> {
    let write = delete(place.key.clone());
    Ok(change(session, &place.key, Some(place.rev), write, RELEASE_ATTEMPTS_MAX).await?.header)
}

/// Replaces a candidate's value, and fails unless its key has existed ever since it joined.
pub async fn proclaim(
    session: &mut impl Session,
    place: &LeaderKey,
    value: Bytes,
) -> Result<Option<ResponseHeader>, Failure> {
    let reply = change(session, &place.key, Some(place.rev), put(place, value), usize::MAX).await?;
    if reply.succeeded { Ok(reply.header) } else { Err(LockError::NotLeader.into()) }
}

/// Makes a `write` to the key that was `created_at` some revision, or else to the one that it first finds. The reply has not
/// succeeded if that key is gone.
///
/// Ada's `Unlock` is held up and times out. She locks again, and wins with the same key, whose `create_revision` stays. If that
/// were the condition, the late `Unlock` would let Ben win beside her. Her win has changed the `mod_revision`.
async fn change(
    session: &mut impl Session,
    key: &Bytes,
    mut created_at: Option<i64>,
    write: RequestOp,
    attempts_max: usize,
) -> Result<TxnResponse, Failure> {
    for _ in 0..attempts_max {
        let seen = session.txn(reads(vec![get(key)])).await?;
        let own = row(&seen, 0)
            .filter(|own| own.create_revision == *created_at.get_or_insert(own.create_revision));
        let Some(own) = own else { return Ok(TxnResponse { succeeded: false, ..seen }) };
        let txn = if_then(is_written_at(key, own.mod_revision), vec![write.clone()]);
        mutant!(ChangeUnasked => return session.txn(txn).await);
        if session.wanted_through(revision(&seen)).await? < own.mod_revision {
            return Err(overtaken());
        }
        mutant!(ChangeByCreateRevision => {
            let place = LeaderKey { key: key.clone(), rev: own.create_revision, ..Default::default() };
            return session.txn(if_then(super::requests::is_queued(&place), vec![write])).await;
        });
        let reply = session.txn(txn).await?;
        if reply.succeeded {
            return Ok(reply);
        }
    }
    let why =
        "other calls keep writing this key: stop them first, delete the key, or revoke its lease";
    Err(Failure::Unavailable(why.to_owned()))
}
