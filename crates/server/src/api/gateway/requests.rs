//! Translates the JSON in a request's body to gRPC messages.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::{BoxStream, Fuse};
use http::HeaderMap;
use http::header::CONTENT_LENGTH;
use prost_reflect::{DynamicMessage, FieldDescriptor, Kind, MessageDescriptor};
use serde_json::Value;
use tidemark_core::Failure;
use tidemark_etcd::grpc;
use tidemark_kv::Refusal;
use tokio::time::timeout;

use crate::api::REQUEST_BYTES_MAX;
use crate::api::budget::Charge;
use crate::api::call::Outgoing;

/// Base64 adds a third to the largest request, and the names of its fields add the rest.
const TEXT_BYTES_MAX: usize = 2 * REQUEST_BYTES_MAX;
/// A few bytes of JSON can take hundreds in memory. No transaction that is served has as many values.
const VALUES_MAX: usize = 1 << 16;
/// What a message takes in h2 beside its bytes, until it has crossed the bridge.
const FRAME_BYTES: usize = 256;

/// The bytes of a request's body.
pub(super) type Body = Fuse<BoxStream<'static, Result<Bytes, Failure>>>;

/// Reads and drops what is left of a body. Many clients read no answer until they have sent it all, and would see
/// only a broken connection or a reset stream.
pub(super) async fn discard(body: &mut Body) {
    const BYTES_MAX: usize = 8 * TEXT_BYTES_MAX;
    /// The body of a stream need never end.
    const SILENCE_MAX: Duration = Duration::from_secs(1);
    let mut bytes = 0;
    while bytes < BYTES_MAX
        && let Ok(Some(Ok(chunk))) = timeout(SILENCE_MAX, body.next()).await
    {
        bytes += chunk.len();
    }
}

/// The messages in one body.
pub(super) struct Requests<'a> {
    body: &'a mut Body,
    kind: MessageDescriptor,
    /// What has arrived beyond the message that is being read.
    rest: Bytes,
    /// It is empty. Each message gets another of its kind.
    charge: Charge,
}

impl<'a> Requests<'a> {
    pub fn new(body: &'a mut Body, kind: MessageDescriptor, charge: Charge) -> Self {
        Self { body, kind, rest: Bytes::new(), charge }
    }

    /// The whole body as one message. An empty body is an empty message.
    pub async fn only(&mut self, headers: &HeaderMap) -> Result<Outgoing, Failure> {
        let announced = headers.get(CONTENT_LENGTH).and_then(|it| it.to_str().ok()?.parse().ok());
        if announced > Some(TEXT_BYTES_MAX) {
            return Err(Failure::TooLarge);
        }
        let (text, charge) = self.read_until(|_| None).await?;
        self.translate(if text.trim_ascii().is_empty() { b"{}" } else { &text }, charge)
    }

    /// The next of many messages, as soon as it has arrived, or `None` after the last.
    pub async fn next(&mut self) -> Result<Option<Outgoing>, Failure> {
        let mut object = ObjectEnd::default();
        let (text, charge) = self.read_until(|chunk| object.find(chunk)).await?;
        if text.trim_ascii().is_empty() {
            Ok(None)
        } else {
            self.translate(&text, charge).map(Some)
        }
    }

    /// Reads as far as the end that `find_end` sees in a chunk, or else to the end of the body.
    async fn read_until(
        &mut self,
        mut find_end: impl FnMut(&[u8]) -> Option<usize>,
    ) -> Result<(Vec<u8>, Charge), Failure> {
        let (mut text, mut charge) = (Vec::new(), self.charge.another());
        loop {
            let end = find_end(&self.rest);
            let chunk = self.rest.split_to(end.unwrap_or(self.rest.len()));
            if text.len() + chunk.len() > TEXT_BYTES_MAX {
                return Err(Failure::TooLarge);
            }
            charge.grow(chunk.len())?;
            text.extend_from_slice(&chunk);
            if end.is_some() {
                return Ok((text, charge));
            }
            let Some(next) = charge.receive(self.body.next()).await else {
                return Ok((text, charge));
            };
            self.rest = next?;
        }
    }

    fn translate(&self, text: &[u8], mut charge: Charge) -> Result<Outgoing, Failure> {
        if text.split(|byte| b",{[".contains(byte)).nth(VALUES_MAX).is_some() {
            return Err(Refusal::TooManyOps.into());
        }
        let message = parse(&self.kind, text).map_err(|why| {
            Failure::Invalid(format!("this is not the JSON of a {}: {why}", self.kind.name()))
        })?;
        let frame = grpc::encode(&message);
        charge.release(text.len().saturating_sub(frame.len()));
        charge.grow(FRAME_BYTES)?;
        Ok(Outgoing::new(frame, charge, None))
    }
}

/// As in etcd, an unknown field is ignored, and an unknown value of an enum is refused.
///
/// The library's lenient mode ignores both. It would take a compare with the result "GRATER" for "EQUAL".
fn parse(kind: &MessageDescriptor, text: &[u8]) -> serde_json::Result<DynamicMessage> {
    let mut json = serde_json::from_slice(text)?;
    drop_ignored(kind, &mut json);
    if has_rounded_number(&json) {
        return Err(serde_json::Error::io(io::Error::other(
            "a large number must be written in plain digits",
        )));
    }
    DynamicMessage::deserialize(kind.clone(), json)
}

/// Whether a number has a fraction or an exponent, and is too large to be read exactly. As a lease's id, it would name another lease.
fn has_rounded_number(json: &Value) -> bool {
    /// This is well below 2^53, because the parser may be off in the last bits.
    const EXACT_BELOW: f64 = (1_u64 << 40) as f64;
    match json {
        Value::Array(items) => items.iter().any(has_rounded_number),
        Value::Object(fields) => fields.values().any(has_rounded_number),
        _ => json.is_f64() && json.as_f64().is_some_and(|it| it.abs() >= EXACT_BELOW),
    }
}

/// Drops unknown fields, and the line breaks that the program `base64` writes after every 76 characters.
fn drop_ignored(kind: &MessageDescriptor, json: &mut Value) {
    match json {
        Value::Array(items) => items.iter_mut().for_each(|item| drop_ignored(kind, item)),
        Value::Object(fields) => fields.retain(|name, value| {
            let field = kind.get_field_by_name(name).or_else(|| kind.get_field_by_json_name(name));
            match (field.as_ref().map(FieldDescriptor::kind), value) {
                (Some(Kind::Message(inner)), value) => drop_ignored(&inner, value),
                (Some(Kind::Bytes), Value::String(text)) if text.contains('\n') => {
                    text.retain(|it| !matches!(it, '\n' | '\r'));
                }
                _ => {}
            }
            // An `Add` whose `max` is misspelt would oversell.
            field.is_some() || kind.name() == "AddRequest"
        }),
        _ => {}
    }
}

/// Finds the brace that closes a JSON object. A parser would have to begin again after each chunk.
#[derive(Default)]
struct ObjectEnd {
    depth: usize,
    is_in_string: bool,
    is_escaped: bool,
}

impl ObjectEnd {
    /// Takes the next chunk. If the object ends in it, returns how much of it belongs to the object.
    fn find(&mut self, chunk: &[u8]) -> Option<usize> {
        for (at, byte) in chunk.iter().enumerate() {
            match byte {
                _ if self.is_escaped => self.is_escaped = false,
                b'\\' => self.is_escaped = true,
                b'"' => self.is_in_string = !self.is_in_string,
                _ if self.is_in_string => {}
                b'{' => self.depth += 1,
                b'}' if self.depth > 1 => self.depth -= 1,
                b'}' => return Some(at + 1),
                _ => {}
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use bytes::Buf;
    use futures_util::stream;
    use tidemark_etcd::{method, pb};

    use super::super::routes::describe;
    use super::*;
    use crate::api::budget::{Budget, Pool};

    fn body(text: &str, chunk_bytes: usize) -> Body {
        let chunks: Vec<_> =
            text.as_bytes().chunks(chunk_bytes).map(Bytes::copy_from_slice).collect();
        stream::iter(chunks).map(Ok).boxed().fuse()
    }

    fn requests<'a>(path: &str, body: &'a mut Body) -> Requests<'a> {
        let charge = Budget::new(512 << 20).open_account().empty(Pool::Calls);
        Requests::new(body, describe(path).unwrap().input(), charge)
    }

    #[tokio::test]
    async fn the_messages_of_a_stream_survive_any_chunking() {
        let text = r#" {"ID": 1}{"other": {"a": "}\"}\\"}, "ID": "2"}
            {"ID": -3} "#;
        for chunk_bytes in 1..=text.len() {
            let mut body = body(text, chunk_bytes);
            let mut requests = requests(method::LEASE_KEEP_ALIVE, &mut body);
            for id in [1, 2, -3] {
                let next = requests.next().await.unwrap().unwrap();
                assert_eq!(next.chunk(), grpc::encode(&pb::LeaseKeepAliveRequest { id }));
            }
            assert!(requests.next().await.unwrap().is_none());
        }
    }

    #[test]
    fn a_number_is_read_exactly_or_refused() {
        let kind = describe(method::LEASE_REVOKE).unwrap().input();
        let read = |id: &str| {
            let message = parse(&kind, format!(r#"{{"ID": {id}}}"#).as_bytes()).ok()?;
            Some(message.transcode_to::<pb::LeaseRevokeRequest>().unwrap().id)
        };
        let ids = ["6e1", "7587862054215463001", "7.587862054215463e18", "-7840768577342071.0"];
        assert_eq!(ids.map(read), [Some(60), Some(7_587_862_054_215_463_001), None, None]);
    }

    #[tokio::test]
    async fn a_request_that_would_swell_is_refused_before_it_is_parsed() {
        let text = format!(r#"{{"success": [{}{{}}]}}"#, "{},".repeat(500_000));
        let refusal =
            requests(method::TXN, &mut body(&text, 1 << 16)).only(&HeaderMap::new()).await.err();
        assert_eq!(refusal, Some(Refusal::TooManyOps.into()));
    }
}
