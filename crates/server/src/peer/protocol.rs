//! The version of the peer protocol on one connection, which chooses how messages are encoded on it.

use std::io;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use tidemark_core::PeerMessage;
use tidemark_formats::{ClusterVersion, PEER, made_up};

use super::frame::invalid;

/// Begins each message of the [made-up](made_up) version. No message of a real one does.
const MADE_UP_TAG: u8 = 0x7f;

/// The latest version that both ends have announced. The default is the one that every peer has.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Protocol(pub u32);

impl Default for Protocol {
    fn default() -> Self {
        Self(PEER.written_at(ClusterVersion::OLDEST))
    }
}

impl Protocol {
    pub fn encode(self, message: &PeerMessage, out: &mut BytesMut) {
        if made_up::is_in(PEER, self.0) {
            out.put_u8(MADE_UP_TAG);
        }
        message.encode_in(self.0, out);
    }

    /// The part of a frame's body that the codec decodes.
    pub fn message_in(self, mut body: Bytes) -> io::Result<Bytes> {
        if made_up::is_in(PEER, self.0) && body.try_get_u8() != Ok(MADE_UP_TAG) {
            return Err(invalid("a message is not in the protocol that was agreed on"));
        }
        Ok(body)
    }
}
