//! The framing of messages between members. A frame has the length of its body, the complement of
//! that length, a CRC-32C of the body, and then the body.
//!
//! TCP's own checksum has only 16 bits. An entry that was corrupted on the network would be given a
//! fresh checksum by the receiver's log, and the corruption would never be found.

use std::io;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt};

pub(super) const HEADER_BYTES: usize = 12;
/// The largest frame body, which is more than the largest entry and the largest response.
pub(super) const MESSAGE_BYTES_MAX: usize = tidemark_kv::RESPONSE_BYTES_MAX + (4 << 20);
const READ_BYTES_MIN: usize = 4 << 10;
const READ_BYTES_MAX: usize = 256 << 10;

/// Appends a frame whose body `encode` writes.
pub(super) fn put(out: &mut BytesMut, encode: impl FnOnce(&mut BytesMut)) {
    let start = out.len();
    out.put_bytes(0, HEADER_BYTES);
    encode(out);
    let (mut header, body) = out[start..].split_at_mut(HEADER_BYTES);
    header.put_u32_le(body.len() as u32);
    header.put_u32_le(!(body.len() as u32));
    header.put_u32_le(crc_fast::crc32_iscsi(body));
}

/// Reads frames from a stream, as many at a time as have arrived.
pub(super) struct Frames {
    buffer: BytesMut,
    body_bytes_max: usize,
    /// The size of the next read. It grows with the traffic, so that a quiet connection holds
    /// little memory.
    read_bytes: usize,
    /// How much of a frame that is being skipped has yet to be dropped.
    skip_bytes: usize,
}

impl Frames {
    pub fn new(body_bytes_max: usize) -> Self {
        Self { buffer: BytesMut::new(), body_bytes_max, read_bytes: READ_BYTES_MIN, skip_bytes: 0 }
    }

    /// Waits for more bytes. The end of the stream is an error.
    pub async fn fill(&mut self, stream: &mut (impl AsyncRead + Unpin)) -> io::Result<()> {
        if self.buffer.capacity() - self.buffer.len() < self.read_bytes / 4 {
            self.buffer.reserve(self.read_bytes);
        }
        match stream.read_buf(&mut self.buffer).await? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            read => self.read_bytes = self.read_bytes.max(4 * read).min(READ_BYTES_MAX),
        }
        Ok(())
    }

    /// How many bytes have been read and not yet taken.
    pub fn buffered_bytes(&self) -> usize {
        self.buffer.len()
    }

    /// Like [`Self::take`], but any body that is longer than `bytes_max` is dropped as it arrives.
    pub fn take_at_most(&mut self, bytes_max: usize) -> io::Result<Option<Bytes>> {
        while let Some((length, _)) = self.next_header()? {
            if length <= bytes_max {
                return self.take();
            }
            self.skip_bytes = HEADER_BYTES + length;
        }
        Ok(None)
    }

    /// Returns the length and the checksum of the next frame's body, once they have arrived.
    fn next_header(&mut self) -> io::Result<Option<(usize, u32)>> {
        let skipped = self.skip_bytes.min(self.buffer.len());
        self.buffer.advance(skipped);
        self.skip_bytes -= skipped;
        let Some(mut header) = self.buffer.get(..HEADER_BYTES) else { return Ok(None) };
        let (length, complement, checksum) =
            (header.get_u32_le(), header.get_u32_le(), header.get_u32_le());
        if length != !complement || length as usize > self.body_bytes_max {
            return Err(invalid("not a frame of Tidemark's peer protocol"));
        }
        Ok(Some((length as usize, checksum)))
    }

    /// Returns the body of the next frame, if all of it has arrived.
    pub fn take(&mut self) -> io::Result<Option<Bytes>> {
        let Some((length, checksum)) = self.next_header()? else { return Ok(None) };
        let total = HEADER_BYTES + length;
        if self.buffer.len() < total {
            self.buffer.reserve(total - self.buffer.len());
            return Ok(None);
        }
        self.buffer.advance(HEADER_BYTES);
        let body = self.buffer.split_to(length).freeze();
        if crc_fast::crc32_iscsi(&body) != checksum {
            return Err(invalid("a frame failed its checksum"));
        }
        Ok(Some(body))
    }
}

/// Returns the error for a peer that breaks the protocol or is refused.
pub(super) fn invalid(why: impl std::fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_frame_that_is_too_long_for_its_sender_is_skipped_without_being_held() {
        let mut sent = BytesMut::new();
        for bytes in [1, 8 << 20, 2] {
            put(&mut sent, |out| out.put_bytes(7, bytes));
        }
        let (mut stream, mut frames) = (&sent[..], Frames::new(MESSAGE_BYTES_MAX));
        let mut lengths = Vec::new();
        while frames.fill(&mut stream).await.is_ok() {
            while let Some(body) = frames.take_at_most(1000).unwrap() {
                lengths.push(body.len());
            }
            assert!(frames.buffer.capacity() <= 4 * READ_BYTES_MAX);
        }
        assert_eq!(lengths, [1, 2]);
    }
}
