//! Encodes what a stream is sent in one turn.
//!
//! An event is never sent without a previous row that it has and that its watcher wants, since a client would take a
//! change for a creation. The watcher is told "compacted" instead, and lists the keys again.
//!
//! The events of a large delete are one response too, or a client that resumed after the first part would miss the others. Such
//! a turn takes many batches: as fragments, or else as one message that is first measured and then sent. So does one
//! whose revision replaces more values than should be in memory at once.

use std::collections::VecDeque;

use bytes::Bytes;
use prost::Message;
use prost::encoding::{WireType, encode_key, encode_varint, message};
use tidemark_etcd::grpc;
use tidemark_etcd::pb::{ResponseHeader, WatchResponse};
use tidemark_kv::{MemoryState, Meta, View, is_long};
use tidemark_log::{Entry, Index, Reader};

use super::cleared::{Options, Piece, Place};
use super::events::{Events, Replaced};
use super::index::Scope;
use super::previous::{PreviousValues, Unserved};
use super::sweep_search::{Finding, SweepSearch};
use crate::failure::Failure;

/// A turn ends once it has this much to send, so that other streams get theirs.
pub(super) const BATCH_BYTES: usize = 256 << 10;
/// A turn in pieces first asks for so little, since many watchers have only a key or two in a large delete.
pub(super) const FIRST_PIECE_BYTES: usize = 4 << 10;
/// The most that a piece takes beside its events.
const PIECE_HEADERS_BYTES: usize = 256;
/// A fragment has one event, or no more than this. Clients that ask for fragments take as much as they may send.
const FRAGMENT_BYTES_MAX: usize = 1 << 20;
/// The events of a large delete are read in pieces of this size. Tests use a few events only.
const PIECE_BYTES: usize = if cfg!(test) { 100 } else { BATCH_BYTES };
/// No gRPC client takes a larger message.
const MESSAGE_BYTES_MAX: usize = i32::MAX as usize;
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

/// The memory that a turn takes, in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// The turn is one batch of at most this size.
    Batch(usize),
    /// The turn is [in pieces](Turn::is_in_pieces), and keeps this much until the last has been made.
    Pieces(usize),
}

/// One watcher's events up to a revision.
pub(super) struct Response {
    pub watch_id: i64,
    pub through: u64,
    pub source: Source,
    pub may_fragment: bool,
}

/// Where a response's events come from.
pub(super) enum Source {
    /// There is at least one. They have replaced rows only if the watcher wants those.
    Log(Events),
    State(Box<Piecemeal>),
}

/// Where the pieces of one revision come from.
enum Origin {
    /// An entry that begins a range tombstone, and the keys that are watched.
    RangeTombstone(Entry, Scope),
    /// Events that lack only their long previous values.
    Listed(Events),
}

/// One watcher's events at one revision, which are sent in pieces, and how far they have been sent.
pub(super) struct Piecemeal {
    origin: Origin,
    index: Index,
    options: Options,
    place: Place,
    /// The size of the events before `place`, until the message's length has been sent.
    measured: Option<usize>,
    /// It exists once the history has turned out to lack the end of a lease.
    search: Option<SweepSearch>,
}

/// Whether a response has been sent whole.
#[derive(PartialEq)]
enum Sent {
    /// Nothing was done, because the next piece has this many bytes.
    NoRoom(usize),
    Partly,
    Wholly,
}

impl Piecemeal {
    pub fn cleared(entry: &Entry, scope: Scope, options: Options) -> Self {
        // Copied, or it would keep a whole read of the log alive.
        let entry = Entry { payload: Bytes::copy_from_slice(&entry.payload), ..*entry };
        Self::new(entry.index, Origin::RangeTombstone(entry, scope), options)
    }

    pub fn listed(mut events: Events, options: Options) -> Self {
        events.shrink_to_fit();
        Self::new(Index(events.get(0).revision), Origin::Listed(events), options)
    }

    fn new(index: Index, origin: Origin, options: Options) -> Self {
        Self { origin, index, options, place: Place::default(), measured: Some(0), search: None }
    }

    /// Whether the client has a part of the response, so that nothing else can be sent before the rest.
    fn has_begun(&self) -> bool {
        self.measured.is_none()
    }

    /// Measures the next piece, or sends it if it fits in `room_bytes`, which it then uses up.
    fn step(
        &mut self,
        response: &WatchResponse,
        values: &PreviousValues<'_, impl View>,
        (body, frames): (&mut Body, &mut Vec<u8>),
        room_bytes: &mut usize,
    ) -> Result<Sent, Unserved> {
        let piece = match &self.origin {
            Origin::RangeTombstone(entry, scope) => {
                let wanted = (scope.span(), self.options);
                match Piece::read((entry, &self.place), wanted, values.state, PIECE_BYTES) {
                    Err(expired @ Unserved::Before(_)) if self.measured == Some(0) => {
                        self.search = self.search.take().or_else(|| SweepSearch::after(entry));
                        let Some(search) = &mut self.search else { return Err(expired) };
                        return match search.step(scope.span(), values.log, values.state)? {
                            Finding::NoKey => Ok(Sent::Wholly),
                            Finding::MayHaveKey => Err(expired),
                            Finding::Unfinished => Ok(Sent::Partly),
                        };
                    }
                    piece => piece?,
                }
            }
            Origin::Listed(events) => Piece::of(events, &self.place, PIECE_BYTES),
        };
        let sent = if piece.next.is_some() { Sent::Partly } else { Sent::Wholly };
        let is_only_piece = self.place == Place::default() && sent == Sent::Wholly;
        let is_message = self.options.fragment || is_only_piece;
        let measured = self.measured.filter(|_| !is_message);
        let bytes = PIECE_HEADERS_BYTES + measured.map_or_else(|| piece.events.sent_bytes(), |_| 0);
        let Some(left_bytes) = room_bytes.checked_sub(bytes) else {
            return Ok(Sent::NoRoom(bytes));
        };
        *room_bytes = left_bytes;
        let mut long_value = |meta: Meta, replaced_at| match measured {
            Some(_) => Ok(vec![0; meta.value_len].into()),
            None => values.long_value(meta, replaced_at),
        };
        body.fill(&piece.events, &mut long_value).map_err(|(_, why)| why)?;
        self.place = piece.next.unwrap_or_default();
        self.measured = measured.map(|bytes| bytes + body.bytes.len());
        match self.measured {
            None if is_message => {
                let response = WatchResponse { fragment: sent == Sent::Partly, ..response.clone() };
                body.frame(response, self.options.fragment, frames);
            }
            None => frames.extend_from_slice(&body.bytes),
            Some(bytes) if bytes + response.encoded_len() > MESSAGE_BYTES_MAX => {
                return Err(Unserved::Before(self.index + 1));
            }
            Some(bytes) if sent == Sent::Wholly => {
                frames.push(0);
                frames.extend(((response.encoded_len() + bytes) as u32).to_be_bytes());
                response.encode(frames).expect("a vector grows as needed");
                self.measured = None;
                return Ok(Sent::Partly);
            }
            Some(_) => {}
        }
        Ok(sent)
    }
}

/// What a stream is to be sent next.
#[derive(Default)]
pub struct Turn {
    pub(super) header: ResponseHeader,
    pub(super) responses: VecDeque<Response>,
    /// They follow the responses, and have no events.
    pub(super) reports: Vec<WatchResponse>,
    /// The most that it sends, apart from its responses in pieces.
    pub(super) bytes: usize,
    /// The room that each batch has for those, if it has any.
    pub(super) piece_bytes: usize,
}

/// An encoded turn, or a part of one.
pub struct Batch {
    /// The gRPC messages.
    pub frames: Vec<u8>,
    /// The watchers that these tell "compacted". The caller must cancel them before their stream's next turn.
    pub ended: Vec<i64>,
    /// What is left of the turn. `frames` may then end within a message, so the stream must be sent nothing else first.
    pub rest: Option<Box<Turn>>,
}

impl Turn {
    /// The most that its next batch takes.
    pub fn bytes(&self) -> usize {
        self.bytes + self.piece_bytes
    }

    /// Whether it has a response in pieces, and so may take any number of batches.
    pub fn is_in_pieces(&self) -> bool {
        self.piece_bytes > 0
    }

    /// The revision of its first event, or of a large delete that may have one.
    pub fn first_revision(&self) -> Option<u64> {
        self.responses.front().map(|response| match &response.source {
            Source::Log(events) => events.get(0).revision,
            Source::State(pieces) => pieces.index.0,
        })
    }

    /// Whether it has nothing to send.
    pub fn is_empty(&self) -> bool {
        self.responses.is_empty() && self.reports.is_empty()
    }

    /// How many bytes of previous values and of the log it reads for old events, which the caller should throttle.
    pub fn old_bytes(&self, log: &Reader) -> usize {
        let all = self.responses.iter().filter_map(|response| match &response.source {
            Source::Log(events) => Some(events),
            Source::State(_) => None,
        });
        let old = all.filter(|events| log.is_old(Index(events.get(0).revision)));
        let searched = self.responses.front().and_then(|response| match &response.source {
            Source::Log(_) => None,
            Source::State(pieces) => pieces.search.as_ref().map(SweepSearch::old_bytes),
        });
        old.flat_map(|events| (0..events.len()).map(|number| events.replaced(number).value_bytes()))
            .chain(searched)
            .sum()
    }

    /// Encodes it, or gives it back if that takes a read of the disk.
    pub fn encode(self) -> Result<Batch, Self> {
        let needs_state = |response: &Response| match &response.source {
            Source::Log(events) => events.replaces_a_long_value(),
            Source::State(_) => true,
        };
        if self.responses.iter().any(needs_state) {
            return Err(self);
        }
        Ok(self.encode_with::<MemoryState>(None).expect("nothing is read"))
    }

    /// Encodes it, or its first part, with what only the state has. This may block.
    pub fn read_and_encode(self, values: &PreviousValues<'_, impl View>) -> Result<Batch, Failure> {
        self.encode_with(Some(values))
    }

    fn encode_with<V: View>(
        mut self,
        values: Option<&PreviousValues<'_, V>>,
    ) -> Result<Batch, Failure> {
        let values = || values.expect("a turn that needs the state is given it");
        let mut frames = Vec::with_capacity(self.bytes());
        let mut room_bytes = self.piece_bytes;
        let (mut body, mut ended) = (Body::default(), Vec::new());
        while let Some(Response { watch_id, through, source, may_fragment }) =
            self.responses.front_mut()
        {
            let at = |revision| response_at(self.header, *watch_id, revision);
            let outcome = match source {
                _ if ended.contains(watch_id) => Ok(()),
                Source::Log(events) => {
                    let filled = body.fill(events, &mut |meta, at| values().long_value(meta, at));
                    let last = filled.as_ref().map_or_else(|(next, _)| next - 1, |()| *through);
                    body.frame(at(last), *may_fragment, &mut frames);
                    filled
                }
                Source::State(pieces) => {
                    let buffers = (&mut body, &mut frames);
                    match pieces.step(&at(*through), values(), buffers, &mut room_bytes) {
                        Ok(Sent::Wholly) => Ok(()),
                        Ok(Sent::Partly) => break,
                        Ok(Sent::NoRoom(bytes)) => {
                            // With an eighth more, later pieces seldom have to be read twice.
                            self.piece_bytes = self.piece_bytes.max(bytes + bytes / 8);
                            break;
                        }
                        Err(Unserved::Before(_)) if pieces.has_begun() => {
                            let why = "the rows that a large write replaced have left this node's history";
                            return Err(Failure::Unavailable(why.into()));
                        }
                        Err(why) => Err((*through, why)),
                    }
                }
            };
            match outcome {
                Ok(()) => {}
                Err((revision, Unserved::Before(first))) => {
                    grpc::encode_into(&mut frames, &compacted(at(revision - 1), first.0), &[]);
                    ended.push(*watch_id);
                }
                Err((_, Unserved::Failed(why))) => return Err(why),
            }
            self.responses.pop_front();
        }
        self.responses.retain(|it| !ended.contains(&it.watch_id));
        self.reports.retain(|it| !ended.contains(&it.watch_id));
        let is_whole = self.responses.is_empty();
        for report in self.reports.iter().filter(|_| is_whole) {
            grpc::encode_into(&mut frames, report, &[]);
        }
        // It is charged by its length.
        frames.shrink_to_fit();
        let rest = (!is_whole).then(|| Box::new(self));
        Ok(Batch { frames, ended, rest })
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
        let (mut revision, mut whole) = (0, 0);
        for number in 0..events.len() {
            let (event, replaced) = (events.get(number), events.replaced(number));
            if event.revision != revision {
                (revision, whole) = (event.revision, number);
                // Such a revision is not sent in pieces, so its other values must not be read first.
                let mut own =
                    (number..events.len()).take_while(|it| events.get(*it).revision == revision);
                if own.any(|it| matches!(events.replaced(it), Replaced::Unknown)) {
                    return Err((revision, Unserved::Before(Index(revision + 1))));
                }
            }
            let row = |meta: Meta, value| meta.key_value(Bytes::copy_from_slice(event.key), value);
            let previous = match replaced {
                Replaced::Nothing => Ok(None),
                Replaced::Row(meta, value) if !is_long(meta.value_len) => {
                    Ok(Some(row(meta, Bytes::copy_from_slice(value))))
                }
                Replaced::Row(meta, _) => {
                    long_value(meta, Index(revision)).map(|value| Some(row(meta, value)))
                }
                Replaced::Unknown => Err(Unserved::Before(Index(revision + 1))),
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
        let (mut start, mut ends, has_more) = (0, &self.ends[..], response.fragment);
        while !ends.is_empty() {
            let count = ends.partition_point(|end| end - start <= bytes_max).max(1);
            let end = ends[count - 1];
            ends = &ends[count..];
            response.fragment = has_more || !ends.is_empty();
            grpc::encode_into(frames, &response, &self.bytes[start..end]);
            start = end;
        }
    }
}
