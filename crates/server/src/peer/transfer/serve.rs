//! The donor's half of a transfer.

use std::sync::Arc;
use std::time::Duration;

use tidemark_log::Index;
use tidemark_store::{CheckedFile, Checkpoint, FileInfo};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::{Instant, sleep};

use super::wire::{Kind, Wire};
use super::{RECEIVERS_MAX, Transfer, TransferError};

impl Transfer {
    /// Answers the [`fetch`](Self::fetch) at the other end of `stream`.
    pub async fn serve(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
    ) -> Result<(), TransferError> {
        let mut wire = Wire::new(stream, self.config.silence_max);
        let result = self.donate(&mut wire).await;
        let reason = match &result {
            Err(TransferError::Declined(reason)) => reason.clone(),
            Err(TransferError::Store(error)) => error.to_string(),
            _ => return result,
        };
        // The reason is a courtesy. Closing the connection says enough.
        let _ = wire.send(Kind::Decline, reason.as_bytes()).await;
        result
    }

    async fn donate(
        &self,
        wire: &mut Wire<impl AsyncRead + AsyncWrite + Unpin>,
    ) -> Result<(), TransferError> {
        let ask = wire.receive(Kind::Ask).await?;
        let &[at_least, resume] = ask.as_chunks().0 else {
            return Err(TransferError::Protocol("a short request"));
        };
        let (at_least, resume) = (Index(u64::from_le_bytes(at_least)), u64::from_le_bytes(resume));
        let Ok(_slot) = self.receivers.try_acquire() else {
            return Err(TransferError::Declined("it is serving others".into()));
        };

        let checkpoint = Arc::new(wire.busy(self.checkpoint(at_least, resume)).await?);
        let listing = checkpoint.listing();
        wire.send(Kind::Listing, &listing.encode()).await?;
        let wanted = wire.receive(Kind::Want).await?;
        if wanted.len() != listing.files.len().div_ceil(8) {
            return Err(TransferError::Protocol("a choice of files that does not fit the list"));
        }
        for (number, file) in listing.files.iter().enumerate() {
            if wanted[number / 8] & (1 << (number % 8)) == 0 {
                continue;
            }
            let sent = self.send_file(wire, &checkpoint, file).await;
            if let Err(TransferError::Store(_)) = &sent {
                let (checkpoint, file) = (checkpoint.clone(), file.clone());
                let dropped = self.on_disk(move |store| {
                    store.check_file(&file);
                    store.release_checkpoint(&checkpoint)
                });
                dropped.await?;
            }
            sent?;
        }
        wire.receive(Kind::Done).await?;
        self.on_disk(move |store| store.release_checkpoint(&checkpoint)).await
    }

    /// The checkpoint that the receiver has begun, if that will still do, or else a new one.
    async fn checkpoint(&self, at_least: Index, resume: u64) -> Result<Checkpoint, TransferError> {
        let suits =
            move |checkpoint: &Checkpoint| checkpoint.listing().progress.position.index >= at_least;
        let begun = self.on_disk(move |store| match store.find_checkpoint(resume) {
            Some(begun) if suits(&begun) => begun.touch().map(|()| Some(begun)),
            Some(too_old) => store.release_checkpoint(&too_old).map(|()| None),
            None => Ok(None),
        });
        if let Some(begun) = begun.await? {
            return Ok(begun);
        }

        let deadline = Instant::now() + self.config.catch_up_wait;
        loop {
            let applied = self.store.progress().position.index;
            if applied >= at_least {
                break;
            }
            if Instant::now() >= deadline {
                let reason = format!("it has applied {} and {} is needed", applied.0, at_least.0);
                return Err(TransferError::Declined(reason));
            }
            sleep(Duration::from_millis(10)).await;
        }
        let expiry = self.config.expiry;
        let made = self.on_disk(move |store| {
            store.expire_checkpoints(expiry, RECEIVERS_MAX - 1)?;
            store.checkpoint()
        });
        let replaced = || TransferError::Declined("its state has just been replaced".into());
        Some(made.await?).filter(suits).ok_or_else(replaced)
    }

    async fn send_file(
        &self,
        wire: &mut Wire<impl AsyncRead + AsyncWrite + Unpin>,
        checkpoint: &Arc<Checkpoint>,
        info: &FileInfo,
    ) -> Result<(), TransferError> {
        let (checkpoint, info) = (checkpoint.clone(), info.clone());
        let opened =
            self.on_disk(move |_| checkpoint.touch().and_then(|()| checkpoint.open(&info)));
        let read = |mut file: CheckedFile| {
            self.on_disk(move |_| Ok((file.next_piece()?.map(<[u8]>::to_vec), file)))
        };
        let file = wire.busy(opened).await?;
        let mut next = wire.busy(read(file)).await?;
        while let (Some(piece), file) = next {
            let following = read(file);
            self.throttle.take_async(piece.len()).await;
            if let Err(error) = wire.send(Kind::Piece, &piece).await {
                // An abandoned read would still hold the store.
                drop(following.await);
                return Err(error);
            }
            self.progress.lock().sent_bytes += piece.len() as u64;
            next = wire.busy(following).await?;
        }
        Ok(())
    }
}
