//! The server's side of `tidemark backup`. It sends the list of a checkpoint's files, and then the
//! files in that order, except for those that the client has.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidemark_core::Failure;
use tidemark_etcd::grpc;
use tidemark_store::{Checkpoint, Store, StoreError};
use tokio::time::timeout;

use super::call::{Call, Replies};
use super::decode;
use super::own::{BackupPiece, BackupRequest};
use super::service::Service;
use crate::api::backend::Backend;

/// How long this node may take to apply what was acknowledged before the backup was asked for.
const CATCH_UP_TIME_MAX: Duration = Duration::from_secs(30);
/// A checkpoint pins files that compaction would free, so a client may not sit on one.
const SILENCE_MAX: Duration = Duration::from_mins(1);

/// Accepts a backup call, unless one is running, and hands it to the thread that reads files.
pub(super) async fn start(service: &Arc<Service>, mut call: Call) {
    let admitted = async {
        // Its one repeated field has a fixed width, so it is no larger once decoded.
        let request: BackupRequest = decode::flat(call.request().await?)?;
        let busy = |_| Failure::Unavailable("this node is sending another backup".to_owned());
        let backup_permit = Arc::clone(&service.backups).try_acquire_owned().map_err(busy)?;
        let at_least = if request.local { 0 } else { service.latest_revision().await? };
        Ok((backup_permit, at_least, request.held))
    };
    let (backup_permit, at_least, held) = match admitted.await {
        Ok(admitted) => admitted,
        Err(why) => return call.fail(&why, &service.metrics),
    };
    let Some((_, mut replies)) = call.into_stream() else { return };
    let backend = Arc::clone(&service.backend);
    service.readers.spawn(async move {
        let outcome = send(&backend, at_least, held, &mut replies).await;
        drop(backup_permit);
        replies.end(&outcome);
    });
}

async fn send(
    backend: &Backend,
    at_least: u64,
    held: Vec<u64>,
    replies: &mut Replies,
) -> Result<(), Failure> {
    let mut applied = backend.applied.clone();
    let caught_up = timeout(CATCH_UP_TIME_MAX, applied.wait_for(|applied| *applied >= at_least));
    let _ = caught_up.await.map(drop);
    let checkpoint = Arc::new(on_disk(backend, Store::checkpoint).await?);
    let sent = if checkpoint.listing().progress.position.index.0 >= at_least {
        send_files(backend, &checkpoint, &held.into_iter().collect(), replies).await
    } else {
        Err(Failure::Unavailable("this node is too far behind".to_owned()))
    };
    on_disk(backend, move |store| store.release_checkpoint(&checkpoint)).await?;
    sent
}

async fn send_files(
    backend: &Backend,
    checkpoint: &Arc<Checkpoint>,
    held: &HashSet<u64>,
    replies: &mut Replies,
) -> Result<(), Failure> {
    let listing = checkpoint.listing();
    send_piece(listing.encode().into(), replies).await?;
    let is_held: Vec<_> = listing.fingerprints().map(|(_, it)| held.contains(&it)).collect();
    let (omitted, wanted): (Vec<_>, Vec<_>) = (0..is_held.len()).partition(|it| is_held[*it]);
    let linked = Arc::clone(checkpoint);
    on_disk(backend, move |store| store.release_checkpoint_files(&linked, &omitted)).await?;
    for number in wanted {
        let opened = Arc::clone(checkpoint);
        let open =
            move || opened.touch().and_then(|()| opened.open(&opened.listing().files[number]));
        let mut file = read_file(backend, checkpoint, number, open).await?;
        loop {
            let piece;
            let read = move || Ok((file.next_piece()?.map(Bytes::copy_from_slice), file));
            (piece, file) = read_file(backend, checkpoint, number, read).await?;
            let Some(piece) = piece else { break };
            backend.throttle.take_async(piece.len()).await;
            send_piece(piece, replies).await?;
        }
        let sent = Arc::clone(checkpoint);
        on_disk(backend, move |store| store.release_checkpoint_files(&sent, &[number])).await?;
    }
    Ok(())
}

/// Runs `read` on the file at this place in the listing. If that fails, the state checks its own link
/// to the file, so that the damage is repaired before the client tries again.
async fn read_file<T: Send + 'static>(
    backend: &Backend,
    checkpoint: &Arc<Checkpoint>,
    number: usize,
    read: impl FnOnce() -> Result<T, StoreError> + Send + 'static,
) -> Result<T, Failure> {
    let checkpoint = Arc::clone(checkpoint);
    let read = move |store: &Store| match read() {
        Ok(read) => Ok(Ok(read)),
        Err(_) if checkpoint.is_released() => Ok(Err(Checkpoint::GIVEN_UP.to_owned())),
        Err(error) if error.is_shortage() => Err(error),
        Err(error) => {
            store.check_file(&checkpoint.listing().files[number]);
            Ok(Err(format!("{} ({error})", Checkpoint::MET_DAMAGE)))
        }
    };
    on_disk(backend, read).await?.map_err(Failure::Unavailable)
}

async fn send_piece(bytes: Bytes, replies: &mut Replies) -> Result<(), Failure> {
    let silent = |_| Failure::Unavailable("the client does not read".to_owned());
    let batch_permit = timeout(SILENCE_MAX, replies.batch_permit()).await.map_err(silent)?;
    replies.send_batch(grpc::encode(&BackupPiece { bytes, omits_held: true }), batch_permit)
}

async fn on_disk<T: Send + 'static>(
    backend: &Backend,
    work: impl FnOnce(&Store) -> Result<T, StoreError> + Send + 'static,
) -> Result<T, Failure> {
    let store = Arc::clone(&backend.store);
    let done = tokio::task::spawn_blocking(move || work(&store).map_err(|why| why.to_string()));
    done.await.unwrap_or_else(|panic| Err(panic.to_string())).map_err(Failure::Unavailable)
}
