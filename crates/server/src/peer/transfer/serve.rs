//! The donor's half of a transfer.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tidemark_log::Index;
use tidemark_store::{CheckedFile, Checkpoint, FileInfo, StoreError};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::{Instant, sleep};

use super::want::Want;
use super::wire::{Kind, Wire};
use super::{RECEIVERS_MAX, Transfer, TransferError};

/// More than the buffers of a connection hold. If a file is wanted again all the same, the receiver
/// gets a new checkpoint, and keeps the files that it has in common with the old one.
const IN_FLIGHT_BYTES_MAX: u64 = 32 << 20;

/// The files that have been sent, but that a reset of the connection could still lose.
#[derive(Default)]
struct InFlight {
    /// Their places in the listing and their sizes, oldest first.
    files: VecDeque<(usize, u64)>,
    bytes: u64,
}

impl InFlight {
    /// Notes that a file has been sent, and returns those that must have arrived by now.
    fn push(&mut self, number: usize, bytes: u64) -> Vec<usize> {
        self.files.push_back((number, bytes));
        self.bytes += bytes;
        let mut arrived = Vec::new();
        while let Some((number, bytes)) =
            self.files.pop_front_if(|(_, bytes)| self.bytes - *bytes >= IN_FLIGHT_BYTES_MAX)
        {
            self.bytes -= bytes;
            arrived.push(number);
        }
        arrived
    }
}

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
        wire.send_long(Kind::Listing, &listing.encode()).await?;
        let want = Want::decode(&wire.receive_long(Kind::Want).await?, &listing.files)
            .ok_or(TransferError::Protocol("a choice of files that does not fit the list"))?;
        let unwanted = (0..listing.files.len()).filter(|number| want.offset(*number).is_none());
        wire.busy(self.release_files(&checkpoint, unwanted.collect())).await?;

        let mut in_flight = InFlight::default();
        for (number, file) in listing.files.iter().enumerate() {
            let Some(offset) = want.offset(number) else { continue };
            match self.send_file(wire, &checkpoint, file, offset).await {
                Err(TransferError::Store(error)) => {
                    return Err(self.abandon(checkpoint.clone(), file.clone(), error).await);
                }
                sent => sent?,
            }
            let arrived = in_flight.push(number, file.size - offset);
            if !arrived.is_empty() {
                wire.busy(self.release_files(&checkpoint, arrived)).await?;
            }
        }
        wire.receive(Kind::Done).await?;
        self.on_disk(move |store| store.release_checkpoint(&checkpoint)).await
    }

    /// Lets go of files that the receiver has, so that the state can free them once it drops them.
    async fn release_files(
        &self,
        checkpoint: &Arc<Checkpoint>,
        numbers: Vec<usize>,
    ) -> Result<(), TransferError> {
        let checkpoint = checkpoint.clone();
        self.on_disk(move |store| store.release_checkpoint_files(&checkpoint, &numbers)).await
    }

    /// Drops a checkpoint whose `file` could not be read, and returns what to tell the receiver.
    async fn abandon(
        &self,
        checkpoint: Arc<Checkpoint>,
        file: FileInfo,
        error: StoreError,
    ) -> TransferError {
        let dropped = self.on_disk(move |store| {
            if checkpoint.is_released() {
                return Ok(TransferError::Declined(Checkpoint::GIVEN_UP.into()));
            }
            store.check_file(&file);
            store.release_checkpoint(&checkpoint).map(|()| error.into())
        });
        dropped.await.unwrap_or_else(|error| error)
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
        offset: u64,
    ) -> Result<(), TransferError> {
        let (checkpoint, info) = (checkpoint.clone(), info.clone());
        let opened = self.on_disk(move |_| {
            checkpoint.touch()?;
            Ok(checkpoint.open(&info)?.starting_at(offset))
        });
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_has_arrived_once_more_than_a_connection_holds_was_sent_after_it() {
        let (mut in_flight, most) = (InFlight::default(), IN_FLIGHT_BYTES_MAX);
        assert!(in_flight.push(0, 2 * most).is_empty());
        assert!(in_flight.push(1, most - 1).is_empty());
        assert_eq!(in_flight.push(2, 1), [0]);
        assert_eq!(in_flight.push(3, most), [1, 2]);
    }
}
