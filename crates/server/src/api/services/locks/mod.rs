//! etcd's `Lock` and `Election` services. They keep nothing but ordinary keys, laid out as etcd's clients lay out their
//! own locks and elections, so the two kinds can be mixed. [`tidemark_core::locks`] decides what each call reads and writes.

mod election;
mod session;

use http::request::Parts;
use tidemark_core::{Failure, locks};
use tidemark_etcd::lock::{LockRequest, LockResponse, UnlockRequest, UnlockResponse};
use tidemark_etcd::method;

use self::session::{Session, handler};
use crate::api::services::handler::Handler;

/// Whether a method needs its connection's pings, among the extensions of its request.
pub(in crate::api) fn may_ping(path: &str) -> bool {
    matches!(
        path,
        method::LOCK | method::UNLOCK | method::CAMPAIGN | method::PROCLAIM | method::RESIGN
    )
}

pub(in crate::api) fn method(head: &Parts, needs_leader: bool) -> Option<Handler> {
    Some(match head.uri.path() {
        method::LOCK => handler(head, |session, request| Box::pin(lock(session, request))),
        method::UNLOCK => handler(head, |session, request| Box::pin(unlock(session, request))),
        method::CAMPAIGN => {
            handler(head, |session, request| Box::pin(election::campaign(session, request)))
        }
        method::PROCLAIM => {
            handler(head, |session, request| Box::pin(election::proclaim(session, request)))
        }
        method::LEADER => {
            handler(head, |session, request| Box::pin(election::leader(session, request)))
        }
        method::OBSERVE if needs_leader => handler(head, |session, request| {
            Box::pin(election::observe_with_leader(session, request))
        }),
        method::OBSERVE => {
            handler(head, |session, request| Box::pin(election::observe(session, request)))
        }
        method::RESIGN => {
            handler(head, |session, request| Box::pin(election::resign(session, request)))
        }
        _ => return None,
    })
}

async fn lock(session: &mut Session, request: LockRequest) -> Result<LockResponse, Failure> {
    let lease = session.begin_contending(request.lease).await?;
    let (place, header) = locks::acquire(session, request.name, lease, None).await?;
    Ok(LockResponse { header, key: place.key })
}

async fn unlock(session: &mut Session, request: UnlockRequest) -> Result<UnlockResponse, Failure> {
    Ok(UnlockResponse { header: locks::unlock(session, request.key).await? })
}
