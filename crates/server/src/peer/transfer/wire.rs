//! The frames of a transfer: a kind byte, a 32-bit length, and a body. Numbers are little-endian.
//!
//! ```text
//! receiver                                   donor
//! Ask(at_least, checkpoint to resume or 0) >
//!                                          < Listing
//! Want(which files, and where to resume)   >
//!                                          < Piece ...   the wanted files, in order
//! Done                                     >             the donor lets the checkpoint go
//! ```
//!
//! A `Listing` or a `Want` can be of any length. It is sent as frames of one piece each, of which
//! only the last is shorter.
//!
//! The donor may send `Decline(reason)` in place of any frame. An end that is busy with its disk
//! sends `Wait`, so that a long sync is not taken for a crash. The other end hears that while it
//! sends too, since a busy peer does not read. Frames need no checksum: the listing has its own,
//! and holds one for each file.

use std::future::pending;
use std::io;
use std::pin::pin;
use std::time::Duration;

use tidemark_store::PIECE_BYTES;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadHalf, WriteHalf, split};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::TransferError;

/// Room for a listing of some 10 million files, over a hundred times what 2 TB has.
const LONG_BODY_BYTES_MAX: usize = 256 << 20;
/// So many `Wait`s in a row, some minutes' worth, mean a hung disk behind a live process.
pub(super) const WAITS_MAX: usize = 120;
pub(super) const WAIT: Header = [Kind::Wait as u8, 0, 0, 0, 0];

type Header = [u8; 5];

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
            Self::Listing | Self::Want | Self::Piece => PIECE_BYTES,
            Self::Done | Self::Wait => 0,
            Self::Decline => 8 << 10,
        }
    }
}

/// One end of a transfer's connection. Every operation fails if the peer stays silent for too long.
pub(super) struct Wire<S> {
    reader: Reader<S>,
    writer: WriteHalf<S>,
    silence_max: Duration,
    last_sent: Instant,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Wire<S> {
    pub fn new(stream: S, silence_max: Duration) -> Self {
        let (stream, writer) = split(stream);
        let reader = Reader { stream, header: Header::default(), header_bytes: 0 };
        Self { reader, writer, silence_max, last_sent: Instant::now() }
    }

    pub async fn send(&mut self, kind: Kind, body: &[u8]) -> Result<(), TransferError> {
        let [l0, l1, l2, l3] = (body.len() as u32).to_le_bytes();
        let mut sent = pin!(async {
            self.writer.write_all(&[kind as u8, l0, l1, l2, l3]).await?;
            self.writer.write_all(body).await?;
            self.writer.flush().await
        });
        for _ in 0..WAITS_MAX {
            tokio::select! {
                biased;
                // This comes first, or the `Wait`s of a long transfer would pile up and look like
                // one long stall.
                () = self.reader.skip_wait() => {}
                sent = &mut sent => {
                    self.last_sent = Instant::now();
                    return Ok(sent?);
                }
                () = sleep(self.silence_max) => break,
            }
        }
        Err(TransferError::Silent)
    }

    /// The body of the next frame, which must be of the kind `expected`.
    pub async fn receive(&mut self, expected: Kind) -> Result<Vec<u8>, TransferError> {
        for _ in 0..WAITS_MAX {
            let frame = timeout(self.silence_max, self.reader.frame(expected)).await;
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

    /// Sends a body of any length, for [`Self::receive_long`].
    pub async fn send_long(&mut self, kind: Kind, body: &[u8]) -> Result<(), TransferError> {
        let (whole, rest) = body.as_chunks::<PIECE_BYTES>();
        for piece in whole {
            self.send(kind, piece).await?;
        }
        self.send(kind, rest).await
    }

    pub async fn receive_long(&mut self, expected: Kind) -> Result<Vec<u8>, TransferError> {
        let mut body = Vec::new();
        while body.len() <= LONG_BODY_BYTES_MAX {
            let piece = self.receive(expected).await?;
            body.extend_from_slice(&piece);
            if piece.len() < PIECE_BYTES {
                return Ok(body);
            }
        }
        Err(TransferError::Protocol("an oversized list"))
    }

    /// Runs `work` to its end, telling the peer now and then that this end is alive. The time
    /// counts from the last frame, since many short syncs are as silent as a long one.
    pub async fn busy<T>(&mut self, work: impl Future<Output = T>) -> T {
        let (mut work, gap) = (pin!(work), self.silence_max / 4);
        // A broken connection is for its next use to report. The work may need it no more.
        while self.last_sent.elapsed() < gap || self.send(Kind::Wait, &[]).await.is_ok() {
            if let Ok(result) = timeout_at(self.last_sent + gap, &mut work).await {
                return result;
            }
        }
        work.await
    }
}

struct Reader<S> {
    stream: ReadHalf<S>,
    /// What has arrived of the next frame's header.
    header: Header,
    header_bytes: usize,
}

impl<S: AsyncRead> Reader<S> {
    /// Waits for the next frame's header, without consuming it. Cancelling this loses nothing.
    async fn peek(&mut self) -> io::Result<Header> {
        while self.header_bytes < self.header.len() {
            match self.stream.read(&mut self.header[self.header_bytes..]).await? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                read => self.header_bytes += read,
            }
        }
        Ok(self.header)
    }

    /// Ends only if the next frame is a `Wait`. Anything else is left for [`Self::frame`].
    async fn skip_wait(&mut self) {
        match self.peek().await {
            Ok(WAIT) => self.header_bytes = 0,
            _ => pending().await,
        }
    }

    async fn frame(&mut self, expected: Kind) -> Result<(Kind, Vec<u8>), TransferError> {
        let [byte, length @ ..] = self.peek().await?;
        self.header_bytes = 0;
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
