//! The frames of a transfer: a kind byte, a 32-bit length, and a body. Numbers are little-endian.
//!
//! ```text
//! receiver                                   donor
//! Ask(at_least, checkpoint to resume or 0) >
//!                                          < Listing
//! Want(a bit for each file of the listing) >
//!                                          < Piece ...   the wanted files, in order
//! Done                                     >             the donor lets the checkpoint go
//! ```
//!
//! The donor may send `Decline(reason)` in place of any frame. An end that is busy with its disk
//! sends `Wait`, so that a long flush is not taken for death. Frames need no checksum: the
//! listing has its own, and holds one for each file.

use std::pin::pin;
use std::time::Duration;

use tidemark_ledger::PIECE_BYTES;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::timeout;

use super::TransferError;

/// Room for some 700,000 files, ten times what 2 TB has.
const LISTING_BYTES_MAX: usize = 16 << 20;
/// So many `Wait`s in a row, some minutes' worth, mean a hung disk behind a live process.
const WAITS_MAX: usize = 120;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    Ask = 1,
    Listing,
    Want,
    Piece,
    Done,
    Wait,
    Decline,
}

impl Kind {
    fn body_bytes_max(self) -> usize {
        match self {
            Self::Ask => 16,
            Self::Listing => LISTING_BYTES_MAX,
            Self::Want | Self::Piece => PIECE_BYTES,
            Self::Done | Self::Wait => 0,
            Self::Decline => 8 << 10,
        }
    }
}

pub(super) struct Wire<S> {
    stream: S,
    silence_max: Duration,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Wire<S> {
    pub fn new(stream: S, silence_max: Duration) -> Self {
        Self { stream, silence_max }
    }

    pub async fn send(&mut self, kind: Kind, body: &[u8]) -> Result<(), TransferError> {
        let [l0, l1, l2, l3] = (body.len() as u32).to_le_bytes();
        let sent = timeout(self.silence_max, async {
            self.stream.write_all(&[kind as u8, l0, l1, l2, l3]).await?;
            self.stream.write_all(body).await?;
            self.stream.flush().await
        });
        Ok(sent.await.map_err(|_| TransferError::Silent)??)
    }

    /// The body of the next frame, which must be of the kind `expected`.
    pub async fn receive(&mut self, expected: Kind) -> Result<Vec<u8>, TransferError> {
        for _ in 0..WAITS_MAX {
            let frame = timeout(self.silence_max, self.frame(expected)).await;
            match frame.map_err(|_| TransferError::Silent)?? {
                (Kind::Wait, _) => {}
                (Kind::Decline, reason) => {
                    let reason = String::from_utf8_lossy(&reason).replace(char::is_control, " ");
                    return Err(TransferError::Declined(reason));
                }
                (_, body) => return Ok(body),
            }
        }
        Err(TransferError::Silent)
    }

    /// Runs `work`, telling the peer now and then that this end is alive.
    pub async fn busy<T>(
        &mut self,
        work: impl Future<Output = Result<T, TransferError>>,
    ) -> Result<T, TransferError> {
        let mut work = pin!(work);
        loop {
            match timeout(self.silence_max / 4, &mut work).await {
                Ok(result) => return result,
                Err(_) => self.send(Kind::Wait, &[]).await?,
            }
        }
    }

    async fn frame(&mut self, expected: Kind) -> Result<(Kind, Vec<u8>), TransferError> {
        let mut header = [0; 5];
        self.stream.read_exact(&mut header).await?;
        let [byte, length @ ..] = header;
        let kind =
            [expected, Kind::Wait, Kind::Decline].into_iter().find(|&kind| kind as u8 == byte);
        let kind = kind.ok_or(TransferError::Protocol("an unexpected frame"))?;
        let length = u32::from_le_bytes(length) as usize;
        if length > kind.body_bytes_max() {
            return Err(TransferError::Protocol("an oversized frame"));
        }
        let mut body = vec![0; length];
        self.stream.read_exact(&mut body).await?;
        Ok((kind, body))
    }
}
