//! Holds watch events in the form in which they are sent.
//!
//! An entry of under 2 MB can delete 130,000 keys. Decoded, its events would take over 25 MB in the
//! feed, and as much again in each response.

use bytes::Bytes;
use tidemark_etcd::pb::Event;
use tidemark_etcd::pb::event::EventType;
use tidemark_kv::Span;

/// The number of the field `events` in a `WatchResponse`.
const EVENTS_FIELD: u32 = 11;

/// Some events, in order.
#[derive(Default)]
pub(super) struct Events {
    /// Each event's key, and then its encoding.
    bytes: Vec<u8>,
    summaries: Vec<Summary>,
}

struct Summary {
    revision: u64,
    key_bytes: u32,
    encoded_bytes: u32,
    is_put: bool,
    lacks_previous: bool,
}

/// Which events a watcher wants.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Scope {
    pub key: Bytes,
    pub range_end: Bytes,
    pub no_put: bool,
    pub no_delete: bool,
}

impl Scope {
    pub fn has(&self, key: &[u8], is_put: bool) -> bool {
        let filtered = if is_put { self.no_put } else { self.no_delete };
        !filtered && Span::new(&self.key, &self.range_end).contains(key)
    }
}

/// What a watcher needs of one event.
pub(super) struct EncodedEvent<'a> {
    pub revision: u64,
    pub is_put: bool,
    /// Whether it replaces a row, and was encoded without that.
    pub lacks_previous: bool,
    pub key: &'a [u8],
    /// Appended to an encoded `WatchResponse`, these bytes add the event to it.
    pub encoded: &'a [u8],
}

impl Events {
    pub fn len(&self) -> usize {
        self.summaries.len()
    }

    /// The memory that they hold.
    pub fn bytes(&self) -> usize {
        self.bytes.capacity() + self.summaries.capacity() * size_of::<Summary>()
    }

    pub fn iter(&self) -> impl Iterator<Item = EncodedEvent<'_>> {
        let mut rest = &self.bytes[..];
        self.summaries.iter().map(move |summary| {
            let (key, encoded);
            (key, rest) = rest.split_at(summary.key_bytes as usize);
            (encoded, rest) = rest.split_at(summary.encoded_bytes as usize);
            let Summary { revision, is_put, lacks_previous, .. } = *summary;
            EncodedEvent { revision, is_put, lacks_previous, key, encoded }
        })
    }
}

impl FromIterator<Event> for Events {
    fn from_iter<I: IntoIterator<Item = Event>>(events: I) -> Self {
        let Self { mut bytes, mut summaries } = Self::default();
        for event in events {
            let kv = event.kv.as_ref().expect("every event has a key");
            bytes.extend_from_slice(&kv.key);
            let start = bytes.len();
            prost::encoding::message::encode(EVENTS_FIELD, &event, &mut bytes);
            summaries.push(Summary {
                revision: kv.mod_revision.cast_unsigned(),
                key_bytes: kv.key.len() as u32,
                encoded_bytes: (bytes.len() - start) as u32,
                is_put: event.r#type() == EventType::Put,
                lacks_previous: kv.version != 1 && event.prev_kv.is_none(),
            });
        }
        bytes.shrink_to_fit();
        summaries.shrink_to_fit();
        Self { bytes, summaries }
    }
}
