//! Translates gRPC replies to JSON.
//!
//! A reply may have 2 GiB, and takes many times its size once it is decoded. So only a small message is given to
//! the library whole. A large one is taken apart into the messages that it holds, as those arrive.

use std::time::Duration;

use bytes::{Buf, Bytes};
use h2::RecvStream;
use prost::encoding::encode_varint;
use prost_reflect::{DynamicMessage, FieldDescriptor, Kind, MessageDescriptor, SerializeOptions};
use tidemark_core::Failure;
use tidemark_etcd::{Code, Status};
use tokio::task::yield_now;
use tokio::time::timeout;

use super::response::{Error, Writer};

/// The largest message that is decoded whole.
const WHOLE_BYTES_MAX: usize = 16 << 10;
/// After this much text, other calls get their turns.
const TURN_BYTES: usize = 32 << 10;
/// A line of a stream is sent in parts from this size on, unless its connection's share of memory has room for it.
const WHOLE_LINE_BYTES_MAX: usize = 8 << 20;
const PIECE_WAIT_MAX: Duration = Duration::from_secs(2);
const OPTIONS: SerializeOptions = SerializeOptions::new().use_proto_field_name(true);

/// The error of a call whose reply cannot be read, although it may have taken effect.
pub(super) fn broken(why: impl std::fmt::Display) -> Error {
    Failure::OutcomeUnknown(format!("the gateway lost the reply: {why}")).into()
}

/// The replies to one call.
pub(super) struct Replies<'a> {
    source: Source,
    kind: MessageDescriptor,
    writer: &'a mut Writer,
    /// Clients of a stream take each chunk of HTTP/1.1 for one message, so only huge ones are sent in parts.
    is_stream: bool,
    /// The length of the writer's text when this call's turn began.
    turn_began: usize,
}

impl<'a> Replies<'a> {
    pub fn new(
        body: RecvStream,
        kind: MessageDescriptor,
        is_stream: bool,
        writer: &'a mut Writer,
    ) -> Self {
        let source = Source { body, chunk: Bytes::new(), position: 0 };
        Self { source, kind, writer, is_stream, turn_began: 0 }
    }

    /// Writes all of them. The text that is left in the writer afterwards is the response's last part.
    pub async fn translate(mut self) -> Result<(), Error> {
        while self.source.has_more().await? {
            let length = self.source.take(5).await?.slice(1..).get_u32() as usize;
            let kind = self.kind.clone();
            if self.is_stream {
                self.writer.text.extend(br#"{"result":"#);
                self.write_message(&kind, length).await?;
                self.writer.text.extend(b"}\n");
                self.writer.send(false).await;
                self.writer.is_within_message = false;
                self.turn_began = 0;
            } else {
                self.write_message(&kind, length).await?;
            }
        }
        Ok(())
    }

    async fn write_message(
        &mut self,
        kind: &MessageDescriptor,
        length: usize,
    ) -> Result<(), Error> {
        if length <= WHOLE_BYTES_MAX {
            write_whole(kind, self.source.take(length).await?, &mut self.writer.text)?;
        } else {
            Box::pin(self.write_by_fields(kind, length)).await?;
        }
        if self.writer.text.len() - self.turn_began >= TURN_BYTES {
            self.writer.charge_text();
            if !self.is_stream || self.is_line_too_long() {
                self.writer.is_within_message = true;
                self.writer.send(false).await;
            }
            self.turn_began = self.writer.text.len();
            yield_now().await;
        }
        Ok(())
    }

    /// A watcher's events of one large delete are one message, which may be larger than the node's memory.
    fn is_line_too_long(&self) -> bool {
        let charge = &self.writer.charge;
        let has_room = charge.account().affords(charge.pool(), TURN_BYTES);
        self.writer.is_within_message
            || (self.writer.text.len() > WHOLE_LINE_BYTES_MAX && !has_room)
    }

    /// The rest of a message in pieces may be waiting for the very memory that its text so far holds. So that is sent
    /// if the rest is long in coming.
    async fn await_next_field(&mut self) -> Result<(), Error> {
        if !self.source.chunk.is_empty() || self.writer.charge.bytes() == 0 {
            return Ok(());
        }
        if let Ok(outcome) = Box::pin(timeout(PIECE_WAIT_MAX, self.source.has_more())).await {
            return outcome.map(drop);
        }
        self.writer.is_within_message = true;
        self.writer.send(false).await;
        self.turn_began = 0;
        Ok(())
    }

    /// Writes the fields that are messages one at a time, and then all others. The items of a list must be adjacent,
    /// as every encoder leaves them.
    async fn write_by_fields(
        &mut self,
        kind: &MessageDescriptor,
        length: usize,
    ) -> Result<(), Error> {
        const VARINT: u64 = 0;
        const LENGTH_DELIMITED: u64 = 2;
        let end = self.source.position + length;
        let (mut others, mut open) = (Vec::new(), None::<FieldDescriptor>);
        self.writer.text.push(b'{');
        while self.source.position < end {
            self.await_next_field().await?;
            let (key, number) = (self.source.varint().await?, self.source.varint().await?);
            if let Some(field) = kind.get_field((key >> 3) as u32)
                && let Kind::Message(inner) = field.kind()
            {
                begin_item(open.as_ref(), &field, &mut self.writer.text);
                open = Some(field);
                self.write_message(&inner, number as usize).await?;
                continue;
            }
            encode_varint(key, &mut others);
            encode_varint(number, &mut others);
            match key & 7 {
                VARINT => {}
                LENGTH_DELIMITED => {
                    // It replaces a part of a reply that has been given memory.
                    let mut arriving = self.writer.charge.another();
                    arriving.correct_to(number as usize);
                    others.extend_from_slice(&self.source.take(number as usize).await?);
                }
                _ => return Err(broken("etcd's messages have no field of a fixed width")),
            }
        }
        let (text, mut object) = (&mut self.writer.text, Vec::new());
        write_whole(kind, others.into(), &mut object)?;
        if let Some(open) = open {
            text.extend(open.is_list().then_some(b']'));
            text.extend((object != b"{}").then_some(b','));
        }
        text.extend_from_slice(&object[1..]);
        Ok(())
    }
}

/// Writes what comes between a message of the field `previous` and one of `field`.
fn begin_item(previous: Option<&FieldDescriptor>, field: &FieldDescriptor, text: &mut Vec<u8>) {
    if let Some(previous) = previous {
        text.extend((previous != field && previous.is_list()).then_some(b']'));
        text.push(b',');
    }
    if previous != Some(field) {
        text.extend(format!(r#""{}":"#, field.name()).bytes());
        text.extend(field.is_list().then_some(b'['));
    }
}

fn write_whole(kind: &MessageDescriptor, encoded: Bytes, text: &mut Vec<u8>) -> Result<(), Error> {
    let message = DynamicMessage::decode(kind.clone(), encoded).map_err(broken)?;
    message.serialize_with_options(&mut serde_json::Serializer::new(text), &OPTIONS).map_err(broken)
}

/// The bytes of a call's replies.
struct Source {
    body: RecvStream,
    chunk: Bytes,
    /// How many have been taken.
    position: usize,
}

impl Source {
    /// Waits for another byte. If the call ends with an error instead, returns that.
    async fn has_more(&mut self) -> Result<bool, Error> {
        while self.chunk.is_empty() {
            // An empty slice could keep h2's read buffer alive.
            self.chunk = Bytes::new();
            let Some(chunk) = self.body.data().await else {
                let trailers = self.body.trailers().await.map_err(broken)?;
                return match trailers.as_ref().and_then(Status::read_from) {
                    Some(status) if status.code == Code::Ok => Ok(false),
                    Some(status) => Err(status.into()),
                    None => Err(broken("it has no status")),
                };
            };
            self.chunk = chunk.map_err(broken)?;
            let _ = self.body.flow_control().release_capacity(self.chunk.len());
        }
        Ok(true)
    }

    async fn take(&mut self, count: usize) -> Result<Bytes, Error> {
        self.position += count;
        if count <= self.chunk.len() {
            return Ok(self.chunk.split_to(count));
        }
        let mut joined = Vec::with_capacity(count);
        while joined.len() < count {
            if !self.has_more().await? {
                return Err(broken("it was cut short"));
            }
            joined.extend_from_slice(
                &self.chunk.split_to(self.chunk.len().min(count - joined.len())),
            );
        }
        Ok(joined.into())
    }

    async fn varint(&mut self) -> Result<u64, Error> {
        let mut value = 0;
        for shift in (0..u64::BITS).step_by(7) {
            let byte = self.take(1).await?[0];
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                break;
            }
        }
        Ok(value)
    }
}
