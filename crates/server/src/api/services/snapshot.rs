//! `Snapshot`: streams a backup of this node's state as [one file](tidemark_archive::snapshot), which `tidemark restore` reads.
//!
//! The node takes it from itself, as it takes a base for an archive. The values go straight to the client.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_archive::{Ledger, snapshot};
use tidemark_core::Failure;
use tidemark_etcd::{grpc, pb};
use tidemark_log::Index;
use tidemark_store::{Donors, FetchPlan, Losses, StateReply, StateRequest};
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::backup;
use crate::api::backend::snapshots::Snapshots;
use crate::api::budget::Pool;
use crate::api::call::{BATCHES_UNSENT_MAX, Call, Replies, audit, decode, shutting_down};
use crate::api::service::Service;
use crate::archiving::Member;
use crate::blocking;

/// The size of one reply.
const PIECE_BYTES: usize = 256 << 10;
/// How long a call waits for the snapshot before it, which may be cleaning up after a client that has left.
const TURN_WAIT_MAX: Duration = Duration::from_secs(10);

pub(in crate::api) async fn serve(service: Arc<Service>, mut call: Call) {
    if let Err(why) = call.request().await.and_then(decode::flat::<pb::SnapshotRequest>) {
        return call.fail(&why, &service.metrics);
    }
    audit::note_backup(call.requester(), true);
    let Some((_, mut replies)) = call.into_stream() else { return };
    // The hash and the copies of large replies would hold up the leases on this thread.
    service.readers.clone().spawn(async move {
        let mut stopping = service.stopping.subscribe();
        let outcome = tokio::select! {
            outcome = send(&service, &mut replies) => outcome,
            _ = stopping.wait_for(|stopping| *stopping) => Err(shutting_down()),
        };
        replies.end(&outcome);
    });
}

async fn send(service: &Service, replies: &mut Replies) -> Result<(), Failure> {
    let Snapshots { member, work, config, turn } = &service.backend.snapshots;
    let turn =
        timeout(TURN_WAIT_MAX, Arc::clone(turn).acquire_owned()).await.ok().and_then(Result::ok);
    let turn = turn
        .ok_or_else(|| Failure::Unavailable("this node is sending another snapshot".to_owned()))?;
    let acknowledged = service.backend.latest_revision().await?;
    backup::await_applied(&service.backend, acknowledged).await;

    let (pieces, mut waiting) = mpsc::channel(1);
    let source = Source {
        member: Arc::clone(member),
        work: work.clone(),
        pieces: pieces.clone(),
        losses: Mutex::default(),
    };
    let config = config.clone();
    let output = move |mut bytes: Bytes| {
        while !bytes.is_empty() {
            let piece = bytes.split_to(PIECE_BYTES.min(bytes.len()));
            pieces.blocking_send(piece).map_err(|_| GONE.to_owned())?;
        }
        Ok(())
    };
    let write = blocking::run(move || {
        let plan = FetchPlan { at_least: Index(acknowledged), ..FetchPlan::default() };
        let _ = fs::remove_dir_all(&source.work);
        let written = snapshot::write(&source, plan, (&source.work, config), Box::new(output));
        let _ = fs::remove_dir_all(&source.work);
        drop(turn);
        written.map(|()| source.losses.into_inner())
    });
    let write = async {
        let written = write.await.map_err(|why| Failure::Unavailable(why.to_string()))?;
        written.map_err(|why| Failure::Rejected(format!("the snapshot has failed: {why}")))
    };
    // Its replies cannot be refused, and these are the most that are unsent at a time.
    let _memory = replies.account.charge(Pool::Calls, (BATCHES_UNSENT_MAX + 1) * PIECE_BYTES)?;
    let pass_on = async {
        while let Some(blob) = replies.unless_abandoned(waiting.recv()).await? {
            let permit = timeout(backup::SILENCE_MAX, replies.batch_permit());
            let permit = replies.unless_abandoned(permit).await?;
            let permit =
                permit.map_err(|_| Failure::Unavailable("the client does not read".to_owned()))?;
            let reply = pb::SnapshotResponse { blob, ..Default::default() };
            replies.send_covered(grpc::encode(&reply), permit)?;
        }
        Ok(())
    };
    let (losses, ()) = tokio::try_join!(write, pass_on)?;
    // As for `tidemark backup`, one that lacks anything is kept, and does not count as good.
    if losses.is_empty() {
        service.metrics.note_backup();
    }
    Ok(())
}

const GONE: &str = "the client has gone";

/// This node as a donor, for as long as the client is there and the disk has room.
struct Source {
    member: Arc<Member>,
    work: PathBuf,
    pieces: mpsc::Sender<Bytes>,
    losses: Mutex<Losses>,
}

impl Donors for Source {
    fn ask(&self, donor: usize, request: &StateRequest) -> Result<StateReply, String> {
        // A checkpoint that is not released keeps the node's garbage for a minute.
        if !matches!(request, StateRequest::Release(..)) {
            if self.pieces.is_closed() {
                return Err(GONE.to_owned());
            }
            self.member.check_room(&self.work)?;
        }
        self.member.ask(donor, request)
    }

    fn note_losses(&self, losses: Losses) {
        *self.losses.lock() = losses;
    }

    fn local_checkpoint(&self, id: u64) -> Option<PathBuf> {
        self.member.local_checkpoint(id)
    }
}
