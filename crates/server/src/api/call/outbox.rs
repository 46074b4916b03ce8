//! The replies of one batched stream, on their way out.
//!
//! Each request has a [`Slot`] in place of an HTTP/2 stream. Whichever thread answers it encodes the reply straight into
//! the stream's next message. The connection sends that in its next turn, so a busier stream has larger messages.

use std::collections::HashMap;
use std::sync::Arc;
use std::task::{Context, Waker};

use bytes::{BufMut, Bytes};
use h2::SendStream;
use parking_lot::Mutex;
use prost::Message;
use prost::encoding::{WireType, encode_key, encode_varint, encoded_len_varint, message, uint64};
use tidemark_core::{Failure, PART_BYTES_MAX};
use tidemark_etcd::pb::ResponseHeader;
use tidemark_etcd::{Status, batch};
use tidemark_kv::EncodedResponse;

use super::{Outgoing, SMALL_REPLY_BYTES, status, trailers};
use crate::api::budget::Charge;
use crate::observe::shared_status::SharedStatus;

/// The numbers of fields in a `BatchResponse` and a `Reply`.
const REPLIES_FIELD: u32 = 1;
const NUMBER_FIELD: u32 = 12;
const ERROR_FIELD: u32 = 13;
/// gRPC's flag and length.
const PREFIX_BYTES: usize = 5;
/// A message takes no further reply once it has this size. gRPC's libraries refuse one of over 4 MiB by default.
const MESSAGE_BYTES_ENOUGH: usize = 256 << 10;

/// The stream's own handle. Dropping it tells the open requests that their client has left.
pub(in crate::api) struct Outbox(Arc<Mutex<Shared>>);

/// The right to answer one request.
pub(in crate::api) struct Slot {
    shared: Arc<Mutex<Shared>>,
    number: u64,
    /// The field of a `Reply` that has its response.
    field: u32,
}

struct Shared {
    /// It is `None` once the stream has ended.
    stream: Option<SendStream<Outgoing>>,
    status: Arc<SharedStatus>,
    /// The next message, which is empty or begins with room for its prefix.
    message: Vec<u8>,
    /// It is empty. Each message gets another of its kind.
    charge: Charge,
    answered: u64,
    refused_from: Option<u64>,
    /// The stream's task, unless it has been woken.
    task: Option<Waker>,
    /// Whom to tell if the client leaves, for each request that has waited for long.
    waiting: HashMap<u64, Waker>,
}

impl Outbox {
    /// Sends the first message.
    pub(super) fn new(
        stream: SendStream<Outgoing>,
        charge: Charge,
        status: Arc<SharedStatus>,
    ) -> Self {
        let mut shared = Shared {
            stream: Some(stream),
            status,
            message: Vec::new(),
            charge,
            answered: 0,
            refused_from: None,
            task: None,
            waiting: HashMap::new(),
        };
        shared.send_message();
        Self(Arc::new(shared.into()))
    }

    pub fn slot(&self, number: u64, field: u32) -> Slot {
        Slot { shared: Arc::clone(&self.0), number, field }
    }

    /// Sends the replies that have gathered, and has the task woken by the next. Returns how many requests have been
    /// answered in all, or `None` if the client has left.
    pub fn flush(&self, cx: &mut Context<'_>) -> Option<u64> {
        let mut shared = self.0.lock();
        if shared.stream.as_mut()?.poll_reset(cx).is_ready() {
            return None;
        }
        if !shared.message.is_empty() {
            shared.send_message();
        }
        shared.task = Some(cx.waker().clone());
        Some(shared.answered)
    }

    /// Tells the client that no request from this number on will be taken.
    pub fn refuse_from(&self, number: u64) {
        let mut shared = self.0.lock();
        shared.refused_from = Some(number);
        shared.send_message();
    }

    /// Ends the stream, after so many requests.
    pub fn end(&self, taken: u64, outcome: &Result<(), Failure>) {
        let mut shared = self.0.lock();
        assert!(shared.answered == taken && shared.message.is_empty(), "every reply has been sent");
        if let Some(mut stream) = shared.stream.take() {
            let _ = stream.send_trailers(trailers(
                &outcome.as_ref().map_or_else(last_words, |()| Status::OK),
            ));
        }
    }
}

impl Drop for Outbox {
    fn drop(&mut self) {
        let mut shared = self.0.lock();
        if !shared.message.is_empty() {
            shared.send_message();
        }
        shared.stream = None;
        shared.waiting.drain().for_each(|(_, waker)| waker.wake());
    }
}

impl Slot {
    /// Whether the client has left. If not, its leaving wakes `waker`.
    pub(super) fn is_abandoned(&self, waker: &Waker) -> bool {
        let mut shared = self.shared.lock();
        if shared.stream.is_some() {
            shared.waiting.insert(self.number, waker.clone());
        }
        shared.stream.is_none()
    }

    /// `charge` covers the reply. A large one is not copied, and is a message of its own.
    pub(super) fn answer(&self, header: &ResponseHeader, reply: EncodedResponse, charge: Charge) {
        let body_len = reply.body_len();
        let response_len = message::encoded_len(1, header) + body_len;
        let begin = |out: &mut Vec<u8>| {
            self.begin_reply(self.field, response_len, out);
            EncodedResponse::encode_header(header, out);
        };
        self.settle(|shared| {
            if body_len <= PART_BYTES_MAX {
                let out = shared.room();
                begin(out);
                return reply.body.iter().for_each(|piece| out.extend_from_slice(piece));
            }
            let mut head = shared.begin_message();
            begin(&mut head);
            let mut piece = framed(head, body_len);
            // The charge goes with the last piece, since one buffer may be behind them all.
            for next in reply.body {
                shared.send(std::mem::replace(&mut piece, next), charge.another());
            }
            shared.send(piece, charge);
        });
    }

    pub(super) fn fail(&self, why: &Failure) {
        let Status { code, message } = status(why);
        let error = batch::Error { code: code as u32, message };
        self.settle(|shared| {
            let out = shared.room();
            self.begin_reply(ERROR_FIELD, error.encoded_len(), out);
            error.encode_raw(out);
        });
    }

    /// Writes all of a reply but the `len` bytes of the message in its `field`.
    fn begin_reply(&self, field: u32, len: usize, out: &mut Vec<u8>) {
        let field_len = 1 + encoded_len_varint(len as u64) + len;
        encode_key(REPLIES_FIELD, WireType::LengthDelimited, out);
        encode_varint((uint64::encoded_len(NUMBER_FIELD, &self.number) + field_len) as u64, out);
        uint64::encode(NUMBER_FIELD, &self.number, out);
        encode_key(field, WireType::LengthDelimited, out);
        encode_varint(len as u64, out);
    }

    /// Counts the request as answered, by what `write` adds to the stream.
    fn settle(&self, write: impl FnOnce(&mut Shared)) {
        let mut shared = self.shared.lock();
        shared.answered += 1;
        if !shared.waiting.is_empty() {
            shared.waiting.remove(&self.number);
        }
        if shared.stream.is_some() {
            write(&mut shared);
        }
        let task = shared.task.take();
        drop(shared);
        task.into_iter().for_each(Waker::wake);
    }
}

impl Shared {
    /// A message without replies, and with room for its prefix.
    fn begin_message(&self) -> Vec<u8> {
        let (is_leader, raft_term) = self.status.leadership();
        let mut message = Vec::with_capacity(SMALL_REPLY_BYTES);
        message.put_bytes(0, PREFIX_BYTES);
        batch::BatchResponse { is_leader, raft_term, ..Default::default() }
            .encode_raw(&mut message);
        message
    }

    /// The message to which the next reply is appended.
    fn room(&mut self) -> &mut Vec<u8> {
        if self.message.len() >= MESSAGE_BYTES_ENOUGH {
            self.send_message();
        }
        if self.message.is_empty() {
            self.message = self.begin_message();
        }
        &mut self.message
    }

    /// Its replies take the place of their requests, which were charged for them. A stream that has only refusals to
    /// send stops taking requests if its client does not read those.
    fn send_message(&mut self) {
        let mut message = std::mem::take(&mut self.message);
        if message.is_empty() {
            message = self.begin_message();
        }
        batch::BatchResponse { refused_from: self.refused_from, ..Default::default() }
            .encode_raw(&mut message);
        let mut charge = self.charge.another();
        charge.correct_to(message.capacity() + SMALL_REPLY_BYTES);
        self.send(framed(message, 0), charge);
    }

    fn send(&mut self, bytes: Bytes, charge: Charge) {
        if let Some(stream) = &mut self.stream {
            let _ = stream.send_data(Outgoing::new(bytes, charge, None), false);
        }
    }
}

/// The status of a stream that has failed. It never says "not applied", as that of a single call would.
///
/// gRPC's library for Node.js drops the replies that its program has yet to read when such a status comes. A program
/// that believed those words would sell its open orders again.
fn last_words(why: &Failure) -> Status {
    let text = why.to_string();
    let cause = text.split_once("; not applied").map_or(&*text, |(cause, _)| cause);
    let words = "a write without a reply may have happened, unless `refused_from` has named it";
    Status::new(why.code(), format!("{cause}; {words}"))
}

/// Fills in the prefix of a message, of which `more_len` bytes follow.
fn framed(mut message: Vec<u8>, more_len: usize) -> Bytes {
    let len =
        u32::try_from(message.len() - PREFIX_BYTES + more_len).expect("a reply has at most 32 MiB");
    message[1..PREFIX_BYTES].copy_from_slice(&len.to_be_bytes());
    message.into()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::call::shutting_down;

    #[test]
    fn the_status_of_a_stream_keeps_its_code_and_cause_and_vouches_for_no_request() {
        let cases = [
            (shutting_down(), "shutting down"),
            (Failure::Overloaded, "too many requests"),
            (Failure::Invalid("cut short".to_owned()), "cut short"),
        ];
        for (why, cause) in cases {
            let Status { code, message } = last_words(&why);
            assert!(code == why.code() && message.contains(cause), "{message}");
            assert!(
                !message.contains("not applied") && !message.contains("Try again"),
                "{message}"
            );
        }
    }
}
