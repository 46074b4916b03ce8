//! The receiver's half of a transfer.

use std::path::Path;
use std::time::{Duration, Instant};

use tidemark_log::Index;
use tidemark_store::{IncomingFile, Listing, StagedCheckpoint, StoreError};
use tokio::io::{AsyncRead, AsyncWrite};

use super::want::Want;
use super::wire::{Kind, Wire};
use super::{Fetching, Transfer, TransferError};

/// Each try costs the donor a snapshot, so a node that has no room does not try again at once.
const NO_ROOM_PAUSE: Duration = Duration::from_secs(3);
const NO_ROOM_PAUSE_PER_FILE: Duration = Duration::from_millis(1);

impl Transfer {
    /// Pulls a checkpoint that has applied `at_least` from the disk `donor`, at the other end
    /// of `stream`.
    pub async fn fetch(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        donor: u64,
        at_least: Index,
    ) -> Result<StagedCheckpoint, TransferError> {
        let _running = Running(self);
        let mut wire = Wire::new(stream, self.config.silence_max);
        let listing = self.ask(&mut wire, at_least).await?;
        let (file_count, total_bytes) = (listing.files.len(), listing.bytes());
        let mut incoming = match wire.busy(self.on_disk(|store| store.receive(listing))).await {
            Err(TransferError::Store(StoreError::Full { .. })) => {
                self.progress.lock().unfit_bytes = Some(total_bytes);
                return Err(turn_down(wire, file_count, total_bytes).await);
            }
            incoming => incoming?,
        };

        let (index, want) = (incoming.listing().progress.position.index, Want::of(&incoming));
        let done_bytes = total_bytes.saturating_sub(incoming.missing_bytes());
        let mut left_bytes = total_bytes - done_bytes;
        if !self.has_room_for(left_bytes) {
            return Err(turn_down(wire, file_count, left_bytes).await);
        }
        tracing::info!(donor, index = index.0, done_bytes, total_bytes, "receiving a peer's state");
        let began = (Instant::now(), done_bytes);
        self.progress.lock().fetching =
            Some(Fetching { donor, index, done_bytes, total_bytes, began });
        wire.send_long(Kind::Want, &want.encode()).await?;

        for number in incoming.missing().to_vec() {
            // The log grows meanwhile, and may have taken the room that there was at the start.
            if !self.has_room_for(left_bytes) {
                return Err(TransferError::NoRoom { bytes: left_bytes });
            }
            let offset = want.offset(number).expect("a missing file is wanted");
            let bytes = incoming.listing().files[number].size - offset;
            let opened = self.on_disk(move |_| Ok((incoming.resume(number, offset)?, incoming)));
            let file;
            (file, incoming) = wire.busy(opened).await?;
            self.receive_file(&mut wire, file, bytes).await?;
            left_bytes = left_bytes.saturating_sub(bytes);
        }
        let staged = wire.busy(self.on_disk(move |store| store.stage(incoming))).await?;
        // If the donor does not hear this, its checkpoint expires.
        let _ = wire.send(Kind::Done, &[]).await;
        Ok(staged)
    }

    async fn ask(
        &self,
        wire: &mut Wire<impl AsyncRead + AsyncWrite + Unpin>,
        at_least: Index,
    ) -> Result<Listing, TransferError> {
        let unfinished = wire.busy(self.on_disk(|store| Ok(store.unfinished_transfer()))).await?;
        let resume = unfinished.map_or(0, |listing| listing.id);
        wire.send(Kind::Ask, [at_least.0, resume].map(u64::to_le_bytes).as_flattened()).await?;

        let listing = wire.receive_long(Kind::Listing).await?;
        let listing = match Listing::decode(&listing, Path::new("the donor's checkpoint")) {
            Err(error) if error.is_damage() => Err(TransferError::Protocol("a bad list of files")),
            decoded => decoded.map_err(TransferError::from),
        }?;
        if listing.progress.position.index < at_least {
            return Err(TransferError::Protocol("an older checkpoint than was asked for"));
        }
        Ok(listing)
    }

    async fn receive_file(
        &self,
        wire: &mut Wire<impl AsyncRead + AsyncWrite + Unpin>,
        mut file: IncomingFile,
        mut left_bytes: u64,
    ) -> Result<(), TransferError> {
        let mut piece = self.receive_piece(wire, &mut left_bytes).await?;
        while let Some(bytes) = piece {
            let len = bytes.len() as u64;
            let written = self.on_disk(move |_| file.write(&bytes).map(|()| file));
            let next = self.receive_piece(wire, &mut left_bytes).await;
            // The write is awaited even after an error: an abandoned one would still hold the file.
            file = wire.busy(written).await?;

            let mut progress = self.progress.lock();
            progress.received_bytes += len;
            if let Some(fetching) = &mut progress.fetching {
                fetching.done_bytes += len;
            }
            piece = next?;
        }
        wire.busy(self.on_disk(move |_| file.finish())).await
    }

    /// Returns the next piece of a file, or `None` once the file is complete.
    async fn receive_piece(
        &self,
        wire: &mut Wire<impl AsyncRead + AsyncWrite + Unpin>,
        left_bytes: &mut u64,
    ) -> Result<Option<Vec<u8>>, TransferError> {
        if *left_bytes == 0 {
            return Ok(None);
        }
        let piece = wire.receive(Kind::Piece).await?;
        if !(1..=*left_bytes).contains(&(piece.len() as u64)) {
            return Err(TransferError::Protocol("a piece that does not fit its file"));
        }
        *left_bytes -= piece.len() as u64;
        self.throttle.take_async(piece.len()).await;
        Ok(Some(piece))
    }
}

/// Tells the donor to let go of a checkpoint of which `bytes` do not fit, and then pauses. The next
/// try gets a new checkpoint, which may be smaller.
async fn turn_down(
    mut wire: Wire<impl AsyncRead + AsyncWrite + Unpin>,
    file_count: usize,
    bytes: u64,
) -> TransferError {
    // If the donor does not hear this, it hears it at the next try.
    if wire.send_long(Kind::Want, &Want::nothing(file_count).encode()).await.is_ok() {
        let _ = wire.send(Kind::Done, &[]).await;
    }
    tokio::time::sleep(NO_ROOM_PAUSE + NO_ROOM_PAUSE_PER_FILE * file_count as u32).await;
    TransferError::NoRoom { bytes }
}

/// Notes the end of a fetch, however it ends.
struct Running<'a>(&'a Transfer);

impl Drop for Running<'_> {
    fn drop(&mut self) {
        *self.0.last_fetch.lock() = Instant::now();
        let mut progress = self.0.progress.lock();
        let Some(fetching) = progress.fetching.take() else { return };
        let (mut least_left, left_bytes) = (self.0.least_left.lock(), fetching.left_bytes());
        if least_left.is_none_or(|(donor, least)| donor != fetching.donor || left_bytes < least) {
            // After a complete checkpoint, the next fetch has no record to beat.
            *least_left = (left_bytes > 0).then_some((fetching.donor, left_bytes));
            progress.advances += u64::from(fetching.done_bytes > fetching.began.1);
        }
    }
}
