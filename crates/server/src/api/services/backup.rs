//! The server's side of `tidemark backup`, which fetches the state as a member would. Each call carries
//! one [`StateRequest`] and its reply.

use std::sync::Arc;
use std::time::Duration;

use tidemark_core::Failure;
use tidemark_etcd::grpc;
use tidemark_log::Index;
use tidemark_scheduler::Class;
use tidemark_store::StateRequest;
use tokio::time::timeout;

use crate::api::backend::Backend;
use crate::api::call::decode;
use crate::api::call::{BATCHES_UNSENT_MAX, Call, Replies};
use crate::api::own::{BackupReply, BackupRequest};
use crate::api::service::Service;
use crate::blocking;

/// How long this node may take to apply what was acknowledged before the backup was asked for.
const CATCH_UP_TIME_MAX: Duration = Duration::from_secs(30);
/// A reply takes memory and a permit, so a client may not sit on one.
pub(super) const SILENCE_MAX: Duration = Duration::from_mins(1);
/// A call waits for a permit for longer than another may sit on one.
const TURN_WAIT_MAX: Duration = Duration::from_secs(80);

/// Accepts a call once few enough are running, and hands it to the thread that reads files.
pub(in crate::api) async fn start(service: &Arc<Service>, mut call: Call) {
    let BackupRequest { local, request, node, cluster_id, is_finished } =
        match call.request().await.and_then(decode::flat) {
            Ok(request) => request,
            Err(why) => return call.fail(&why, &service.metrics),
        };
    let own = service.backend.status.latest();
    let is_for_another_cluster = cluster_id != 0 && ![0, cluster_id].contains(&own.cluster_id);
    if is_for_another_cluster || node.is_some_and(|name| name != own.name) {
        let Some((_, mut replies)) = call.into_stream() else { return };
        let outcome = replies.send(&BackupReply { is_misdirected: true, ..Default::default() });
        return replies.end(&outcome);
    }
    if is_finished {
        service.metrics.note_backup();
        return call.answer(&BackupReply::default(), &service.metrics);
    }
    let request = StateRequest::decode(&request);
    let is_beginning =
        matches!(request, Some(StateRequest::Checkpoint(..) | StateRequest::RawFiles(_)));
    crate::api::call::audit::note_backup(call.requester(), is_beginning);
    let admitted = async {
        let unknown =
            || Failure::Unavailable("use the `tidemark` of this node's release".to_owned());
        let mut request = request.ok_or_else(unknown)?;
        if matches!(request, StateRequest::Differences(_)) {
            // It would make the node refuse keys, and the right to back up is a right to read.
            return Err(Failure::Invalid("only a member may report differing rows".to_owned()));
        }
        // A backup ends at its first refusal, and each of its calls needs a permit of its own.
        let permit = timeout(TURN_WAIT_MAX, Arc::clone(&service.backups).acquire_owned()).await;
        let busy = || Failure::Unavailable("this node is sending other backups".to_owned());
        let permit = permit.ok().and_then(Result::ok).ok_or_else(busy)?;
        let mut acknowledged = 0;
        if let StateRequest::Summary { at_least: Some(at_least), .. }
        | StateRequest::Checkpoint(_, at_least) = &mut request
        {
            if local {
                // The state is up to a tick old. Without this wait, the backup would lack the last writes.
                let _ = timeout(CATCH_UP_TIME_MAX, service.backend.status.renewed()).await;
            } else {
                let agreement = service.backend.store.check_rows_agree();
                agreement.map_err(|why| Failure::Rejected(why.to_string()))?;
                acknowledged = service.backend.latest_revision().await?;
                *at_least = Index(acknowledged).max(*at_least);
            }
        }
        Ok((permit, request, acknowledged))
    };
    let (permit, request, acknowledged) = match admitted.await {
        Ok(admitted) => admitted,
        Err(why) => return call.fail(&why, &service.metrics),
    };
    let Some((_, mut replies)) = call.into_stream() else { return };
    let backend = Arc::clone(&service.backend);
    service.readers.spawn(async move {
        let outcome = answer(&backend, request, acknowledged, &mut replies).await;
        // A stream that is dropped unfinished is reset, which frees its reply.
        if timeout(SILENCE_MAX, until_sent(&mut replies)).await.is_ok() {
            drop(permit);
            replies.end(&outcome);
        }
    });
}

async fn answer(
    backend: &Backend,
    request: StateRequest,
    acknowledged: u64,
    replies: &mut Replies,
) -> Result<(), Failure> {
    await_applied(backend, acknowledged).await;
    let store = Arc::clone(&backend.store);
    let reply = blocking::run(move || store.answer(&request).encode()).await;
    let reply = reply.map_err(|error| Failure::Unavailable(error.to_string()))?;
    backend.scheduler.take_async(Class::Backup, reply.len(), tokio::time::sleep).await;
    let batch_permit = replies.batch_permit().await;
    let reply = BackupReply { reply: reply.into(), is_misdirected: false };
    let frames = grpc::encode(&reply);
    // The permits of backups bound their replies, and the call lasts until its own has been sent.
    replies.charge.correct_to(replies.charge.bytes() + frames.len());
    replies.send_covered(frames, batch_permit)
}

/// Gives the state some time to reach this revision. The store itself refuses a backup if it has not.
pub(super) async fn await_applied(backend: &Backend, revision: u64) {
    let mut applied = backend.applied.clone();
    let caught_up = timeout(CATCH_UP_TIME_MAX, applied.wait_for(|applied| *applied >= revision));
    let _ = caught_up.await.map(drop);
}

async fn until_sent(replies: &mut Replies) {
    let mut permits = Vec::new();
    for _ in 0..BATCHES_UNSENT_MAX {
        permits.push(replies.batch_permit().await);
    }
}
