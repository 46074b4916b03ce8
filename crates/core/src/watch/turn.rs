//! Encodes what a stream is sent in one turn.
//!
//! An event is never sent without a previous row that it has and that its watcher wants, since a client would take a
//! change for a creation. The watcher is told "compacted" instead, and lists the keys again.

use bytes::Bytes;
use prost::Message;
use prost::encoding::{WireType, encode_key, encode_varint, message};
use tidemark_etcd::grpc;
use tidemark_etcd::pb::{ResponseHeader, WatchResponse};
use tidemark_kv::{Meta, RESPONSE_BYTES_MAX, View, is_long};
use tidemark_log::{Index, Reader};

use super::events::{Events, Replaced};
use super::previous::{PreviousValues, Unserved};
use crate::failure::Failure;

/// A turn ends once it has this much to send, so that other streams get theirs.
pub const BATCH_BYTES: usize = 256 << 10;
/// A fragment has one event, or no more than this. Clients that ask for fragments take as much as they may send.
const FRAGMENT_BYTES_MAX: usize = 1 << 20;
/// The numbers of the fields `WatchResponse.events` and `Event.prev_kv`.
const EVENTS_FIELD: u32 = 11;
const PREV_KV_FIELD: u32 = 3;

/// A response with no events, which says that its watcher has been sent everything up to `revision`.
pub(super) fn response_at(header: ResponseHeader, watch_id: i64, revision: u64) -> WatchResponse {
    let header = Some(ResponseHeader { revision: revision.cast_signed(), ..header });
    WatchResponse { header, watch_id, ..WatchResponse::default() }
}

/// Ends a watcher whose next events are no longer to be had.
pub(super) fn compacted(sent: WatchResponse, first: u64) -> WatchResponse {
    WatchResponse { canceled: true, compact_revision: first.cast_signed(), ..sent }
}

/// One watcher's events up to a revision, of which there is at least one. They have replaced rows only if it wants those.
pub(super) struct Response {
    pub watch_id: i64,
    pub through: u64,
    pub events: Events,
    pub may_fragment: bool,
}

/// What a stream is to be sent next.
#[derive(Default)]
pub struct Turn {
    pub(super) header: ResponseHeader,
    pub(super) responses: Vec<Response>,
    /// They follow the responses, and have no events.
    pub(super) reports: Vec<WatchResponse>,
    pub(super) bytes: usize,
}

/// An encoded turn.
pub struct Batch {
    /// The gRPC messages.
    pub frames: Vec<u8>,
    /// The watchers that these tell "compacted". The caller must cancel them before their stream's next turn.
    pub ended: Vec<i64>,
}

impl Turn {
    /// About how large it is once it is encoded.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// How many bytes of previous values it reads for old events, which the caller should throttle.
    pub fn old_bytes(&self, log: &Reader) -> usize {
        let all = self.responses.iter().map(|response| &response.events);
        let old = all.filter(|events| log.is_old(Index(events.get(0).revision)));
        old.flat_map(|events| (0..events.len()).map(|number| events.replaced(number).value_bytes()))
            .sum()
    }

    /// Encodes it, or gives it back if that takes a read of the disk.
    pub fn encode(self) -> Result<Batch, Self> {
        if self.responses.iter().any(|response| response.events.replaces_a_long_value()) {
            return Err(self);
        }
        Ok(self.encode_with(|_, _| unreachable!("no value is long")).expect("nothing is read"))
    }

    /// Encodes it with the long values that its events replace. This may block.
    pub fn read_and_encode(self, values: &PreviousValues<'_, impl View>) -> Result<Batch, Failure> {
        self.encode_with(|meta, replaced_at| values.long_value(meta, replaced_at))
    }

    fn encode_with(
        self,
        mut long_value: impl FnMut(Meta, Index) -> Result<Bytes, Unserved>,
    ) -> Result<Batch, Failure> {
        let capacity = self.bytes.min(2 * BATCH_BYTES);
        let mut batch = Batch { frames: Vec::with_capacity(capacity), ended: Vec::new() };
        let mut body = Body::default();
        for Response { watch_id, through, events, may_fragment } in self.responses {
            let at = |revision| response_at(self.header, watch_id, revision);
            match body.fill(&events, &mut long_value) {
                Ok(()) => body.frame(at(through), may_fragment, &mut batch.frames),
                Err((revision, Unserved::Before(first))) => {
                    body.frame(at(revision - 1), may_fragment, &mut batch.frames);
                    grpc::encode_into(
                        &mut batch.frames,
                        &compacted(at(revision - 1), first.0),
                        &[],
                    );
                    batch.ended.push(watch_id);
                }
                Err((_, Unserved::Failed(why))) => return Err(why),
            }
        }
        for report in self.reports.iter().filter(|it| !batch.ended.contains(&it.watch_id)) {
            grpc::encode_into(&mut batch.frames, report, &[]);
        }
        // It is charged by its length.
        batch.frames.shrink_to_fit();
        Ok(batch)
    }
}

/// The encoded events of one response.
#[derive(Default)]
struct Body {
    bytes: Vec<u8>,
    /// Where each event ends.
    ends: Vec<usize>,
}

impl Body {
    /// Takes the events of each revision that can be served whole, and fails with the first that cannot.
    fn fill(
        &mut self,
        events: &Events,
        long_value: &mut impl FnMut(Meta, Index) -> Result<Bytes, Unserved>,
    ) -> Result<(), (u64, Unserved)> {
        self.bytes.clear();
        self.ends.clear();
        let (mut revision, mut whole, mut previous_bytes) = (0, 0, 0);
        for number in 0..events.len() {
            let (event, replaced) = (events.get(number), events.replaced(number));
            if event.revision != revision {
                (revision, whole, previous_bytes) = (event.revision, number, 0);
            }
            previous_bytes += replaced.value_bytes();
            let row = |meta: Meta, value| meta.key_value(Bytes::copy_from_slice(event.key), value);
            let previous = match replaced {
                Replaced::Nothing => Ok(None),
                Replaced::Row(meta, value) if !is_long(meta.value_len) => {
                    Ok(Some(row(meta, Bytes::copy_from_slice(value))))
                }
                // The events of one revision are encoded together, so they must fit in memory.
                Replaced::Row(meta, _) if previous_bytes <= RESPONSE_BYTES_MAX => {
                    long_value(meta, Index(revision)).map(|value| Some(row(meta, value)))
                }
                _ => Err(Unserved::Before(Index(revision + 1))),
            };
            match previous {
                Ok(previous) => self.push(event.encoded, previous.as_ref()),
                Err(why) => {
                    self.ends.truncate(whole);
                    return Err((revision, why));
                }
            }
        }
        Ok(())
    }

    fn push(&mut self, event: &[u8], previous: Option<&impl Message>) {
        let previous_bytes = previous.map_or(0, |it| message::encoded_len(PREV_KV_FIELD, it));
        encode_key(EVENTS_FIELD, WireType::LengthDelimited, &mut self.bytes);
        encode_varint((event.len() + previous_bytes) as u64, &mut self.bytes);
        self.bytes.extend_from_slice(event);
        if let Some(previous) = previous {
            message::encode(PREV_KV_FIELD, previous, &mut self.bytes);
        }
        self.ends.push(self.bytes.len());
    }

    /// Appends its events, if it has any, as one message or as fragments. As in etcd, those all have the same header.
    fn frame(&self, mut response: WatchResponse, may_fragment: bool, frames: &mut Vec<u8>) {
        let bytes_max = if may_fragment { FRAGMENT_BYTES_MAX } else { usize::MAX };
        let (mut start, mut ends) = (0, &self.ends[..]);
        while !ends.is_empty() {
            let count = ends.partition_point(|end| end - start <= bytes_max).max(1);
            let end = ends[count - 1];
            ends = &ends[count..];
            response.fragment = !ends.is_empty();
            grpc::encode_into(frames, &response, &self.bytes[start..end]);
            start = end;
        }
    }
}
