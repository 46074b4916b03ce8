//! gRPC's framing: each message follows a compression flag and a big-endian 32-bit length.

use bytes::{Buf, BufMut, Bytes, BytesMut};
use prost::Message;

use crate::{Code, Status};

/// The metadata in which a client shows the token of its login.
pub const TOKEN_KEY: &str = "token";

/// The `content-type` of every request and response.
pub const CONTENT_TYPE: &str = "application/grpc";

const PREFIX_BYTES: usize = 5;
/// The largest frame whose buffer a [`Deframer`] uses again.
const KEPT_BYTES_MAX: usize = 64 << 10;

/// Whether a request's `content-type` says that it is gRPC with protobuf messages.
pub fn is_content_type(value: &[u8]) -> bool {
    let media_type = value.split(|&byte| byte == b';').next().unwrap_or_default().trim_ascii();
    [CONTENT_TYPE, "application/grpc+proto"]
        .iter()
        .any(|it| media_type.eq_ignore_ascii_case(it.as_bytes()))
}

/// Frames a message, in one allocation.
pub fn encode(message: &impl Message) -> Bytes {
    let mut frame = Vec::new();
    encode_into(&mut frame, message, &[]);
    frame.into()
}

/// Appends one frame to `frames`. Its message also has `more_fields`, which are already encoded.
pub fn encode_into(frames: &mut Vec<u8>, message: &impl Message, more_fields: &[u8]) {
    let message_bytes = message.encoded_len() + more_fields.len();
    frames.reserve(PREFIX_BYTES + message_bytes);
    frames.put_u8(0);
    frames.put_u32(u32::try_from(message_bytes).expect("messages are limited far below 4 GiB"));
    message.encode(frames).expect("a vector grows as needed");
    frames.extend_from_slice(more_fields);
}

/// Cuts the chunks of a stream's body into messages.
///
/// A message that arrives in one chunk is not copied. Memory follows the bytes that have arrived,
/// never the length that the sender claims.
#[derive(Debug)]
pub struct Deframer {
    message_bytes_max: usize,
    /// What is waiting, if it came in one chunk. At most one of the two buffers holds bytes.
    chunk: Bytes,
    joined: BytesMut,
}

impl Deframer {
    /// A deframer that refuses messages above the given size.
    pub fn new(message_bytes_max: usize) -> Self {
        Self { message_bytes_max, chunk: Bytes::new(), joined: BytesMut::new() }
    }

    /// Adds the next chunk of the body.
    pub fn push(&mut self, chunk: Bytes) {
        if self.is_empty() {
            self.chunk = chunk;
        } else {
            self.joined.extend_from_slice(&std::mem::take(&mut self.chunk));
            self.joined.extend_from_slice(&chunk);
        }
    }

    /// Fails if the next message will be refused, which its prefix shows.
    pub fn check(&self) -> Result<(), Status> {
        self.whole_frame_bytes().map(drop)
    }

    /// The size of the next frame, if all of it has arrived.
    fn whole_frame_bytes(&self) -> Result<Option<usize>, Status> {
        let waiting: &[u8] = if self.joined.is_empty() { &self.chunk } else { &self.joined };
        let Some(&[compressed, length @ ..]) = waiting.first_chunk::<PREFIX_BYTES>() else {
            return Ok(None);
        };
        if compressed != 0 {
            return Err(Status::new(Code::Unimplemented, "compressed messages are not supported"));
        }
        let (message_bytes, limit) = (u32::from_be_bytes(length) as usize, self.message_bytes_max);
        if message_bytes > limit {
            let reason = format!("a message of {message_bytes} bytes is over the limit of {limit}");
            return Err(Status::new(Code::ResourceExhausted, reason));
        }
        let frame_bytes = PREFIX_BYTES + message_bytes;
        Ok((waiting.len() >= frame_bytes).then_some(frame_bytes))
    }

    /// Takes the next whole message, without its prefix.
    pub fn pop(&mut self) -> Result<Option<Bytes>, Status> {
        let Some(frame_bytes) = self.whole_frame_bytes()? else { return Ok(None) };
        let mut frame = if self.joined.is_empty() {
            self.chunk.split_to(frame_bytes)
        } else {
            self.joined.split_to(frame_bytes).freeze()
        };
        // An idle stream would keep the buffer of its largest message.
        if frame_bytes > KEPT_BYTES_MAX.max(self.joined.len()) {
            self.joined = BytesMut::from(&self.joined[..]);
        }
        frame.advance(PREFIX_BYTES);
        Ok(Some(frame))
    }

    /// The outcome of a unary call whose whole body has been pushed, or `None` if that is not gRPC.
    pub fn conclude(mut self, status: Option<Status>) -> Option<Result<Bytes, Status>> {
        match (status?, self.pop()) {
            (status, _) if status.code != Code::Ok => Some(Err(status)),
            (_, Ok(Some(message))) if self.is_empty() => Some(Ok(message)),
            _ => None,
        }
    }

    /// Whether no bytes are waiting. If some are when the stream ends, a message was cut short.
    pub fn is_empty(&self) -> bool {
        self.chunk.is_empty() && self.joined.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deframer_lets_go_of_the_buffer_of_a_large_message() {
        let stream = [encode(&vec![7_u8; 1 << 20]), encode(&7_u32)].concat();
        let mut deframer = Deframer::new(usize::MAX);
        stream.chunks(1000).for_each(|chunk| deframer.push(Bytes::copy_from_slice(chunk)));
        assert!(deframer.pop().unwrap().unwrap().is_unique());
        assert_eq!(deframer.pop().unwrap().unwrap(), [8, 7][..]);
    }
    use crate::pb::PutRequest;

    #[test]
    fn messages_survive_any_chunking() {
        let puts = ["", "a", "a longer key"]
            .map(|key| PutRequest { key: key.into(), ..PutRequest::default() });
        let body: Vec<u8> = puts.iter().flat_map(encode).collect();
        for chunk_bytes in 1..=body.len() {
            let mut deframer = Deframer::new(64);
            let mut decoded = Vec::new();
            for chunk in body.chunks(chunk_bytes) {
                deframer.push(Bytes::copy_from_slice(chunk));
                while let Some(message) = deframer.pop().unwrap() {
                    decoded.push(PutRequest::decode(message).unwrap());
                }
            }
            assert_eq!(decoded, puts);
            assert!(deframer.is_empty());
        }
    }

    #[test]
    fn oversized_or_compressed_message_is_refused_from_its_prefix() {
        for (prefix, code) in
            [([0, 0, 0, 0, 65], Code::ResourceExhausted), ([1, 0, 0, 0, 1], Code::Unimplemented)]
        {
            let mut deframer = Deframer::new(64);
            deframer.push(Bytes::copy_from_slice(&prefix));
            assert_eq!(deframer.pop().unwrap_err().code, code);
        }
    }
}
