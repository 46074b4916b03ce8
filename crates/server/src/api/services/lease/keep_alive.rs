//! One `LeaseKeepAlive` stream. Its renewals are answered in their order, each once it has committed.
//!
//! A failed renewal ends the stream, which is the only way to report it. But a denial, or a lease in doubt, does not end a
//! stream that also renews other leases. etcd's Go client renews all its leases on one, and would meet the same refusal on the next.

use std::sync::Arc;

use bytes::{BufMut, BytesMut};
use futures_util::stream::FuturesOrdered;
use futures_util::{FutureExt, StreamExt};
use tidemark_core::Failure;
use tidemark_etcd::grpc;
use tidemark_etcd::pb::{LeaseKeepAliveRequest, LeaseKeepAliveResponse};
use tidemark_kv::Refusal;

use crate::api::budget::{Account, Charge, Pool};
use crate::api::call::requester::Requester;
use crate::api::call::{Call, Replies, Requests, shutting_down};
use crate::api::call::{audit, decode};
use crate::api::service::Service;
use crate::api::services::leaderless;

/// The memory that an open renewal takes. Its reply takes less.
const RENEWAL_BYTES: usize = 256;
/// Open renewals leave this much to the requests that arrive meanwhile, since refusing one of those ends its stream.
const ARRIVING_BYTES: usize = 256 << 10;

pub(super) async fn serve(service: Arc<Service>, call: Call, needs_leader: bool) {
    let requester = call.requester().clone();
    let Some((requests, mut replies)) = call.into_stream() else { return };
    let mut stopping = service.stopping.subscribe();
    let outcome = tokio::select! {
        outcome = renew_all(&service, &requester, requests, &mut replies) => outcome,
        _ = stopping.wait_for(|stopping| *stopping) => Err(shutting_down()),
        why = leaderless::until_too_long(|| service.backend.status.has_leader()), if needs_leader => Err(why),
    };
    let lacks_leader = needs_leader && !service.backend.status.has_leader();
    replies.end(&outcome.map_err(|why| if lacks_leader { Failure::NoLeader } else { why }));
}

fn charge_renewal(account: &Arc<Account>) -> Option<Charge> {
    let has_room = |pool: &Pool| account.affords(*pool, ARRIVING_BYTES);
    account.charge([Pool::Urgent, Pool::Calls].into_iter().find(has_room)?, RENEWAL_BYTES).ok()
}

async fn renew_all(
    service: &Service,
    requester: &Requester,
    mut requests: Requests,
    replies: &mut Replies,
) -> Result<(), Failure> {
    replies.charge.settle(0)?;
    let mut open = FuturesOrdered::new();
    let (mut arriving, mut is_receiving) = (replies.account.empty(Pool::Urgent), true);
    let (mut first_id, mut is_shared, mut denial) = (None, false, Ok(()));
    while is_receiving || !open.is_empty() {
        // The call's own charge covers one renewal, so the stream goes on however short memory is.
        let may_add = !open.is_empty() && open.len() < service.renewals.stream_share();
        let charge = may_add.then(|| charge_renewal(&replies.account)).flatten();
        let has_room = open.is_empty() || charge.is_some();
        tokio::select! {
            request = requests.next(&mut arriving), if is_receiving && has_room => {
                let Some(request) = request? else {
                    is_receiving = false;
                    continue;
                };
                let LeaseKeepAliveRequest { id } = decode::flat(request)?;
                is_shared |= *first_id.get_or_insert(id) != id;
                arriving = replies.account.empty(Pool::Urgent);
                open.push_back(service.renewals.renew(id, requester.principal()).map(move |it| (id, it, charge)));
            }
            Some(first) = open.next() => {
                let (batch_permit, mut frames) = (replies.batch_permit().await, BytesMut::new());
                let others = std::iter::from_fn(|| open.next().now_or_never().flatten());
                let mut failure = Ok(());
                for (id, renewed, _charge) in std::iter::once(first).chain(others) {
                    let (ttl, revision) = match renewed {
                        Ok(renewed) => renewed,
                        Err(why @ Failure::Refused(Refusal::PermissionDenied | Refusal::LeaseInDoubt)) if is_shared => {
                            audit::note_failure(requester, format_args!("LeaseKeepAlive {id:x}"), &why);
                            denial = Err(why);
                            continue;
                        }
                        Err(why) => {
                            failure = Err(why);
                            break;
                        }
                    };
                    service.metrics.lease_renewals.inc_by((ttl > 0).into());
                    let header = Some(service.backend.status.header(revision));
                    frames.put(grpc::encode(&LeaseKeepAliveResponse { header, id, ttl }));
                }
                if !frames.is_empty() {
                    // They take the place of their renewals.
                    let charge = replies.account.empty(Pool::Urgent);
                    replies.send_batch(frames.freeze(), charge, batch_permit)?;
                }
                failure?;
            }
        }
    }
    denial
}
