//! Holds watch events in the form in which they are sent.
//!
//! An entry of under 2 MB can delete 130,000 keys. Decoded, its events would take over 25 MB in the
//! node's memory of the log, and as much again in each response.

use prost::Message;
use tidemark_etcd::pb;
use tidemark_etcd::pb::event::EventType;
use tidemark_kv::{Meta, Previous, is_long};

/// Some events, in order.
#[derive(Default)]
pub(super) struct Events {
    /// Each event's key, its encoding, and the value that it replaces if that is short.
    bytes: Vec<u8>,
    summaries: Vec<Summary>,
    /// The rows that are replaced, each with the number of its event.
    replaced: Vec<(usize, Meta)>,
}

#[derive(Clone, Copy)]
struct Summary {
    revision: u64,
    start: u32,
    key_bytes: u32,
    encoded_bytes: u32,
    is_put: bool,
    replaces_a_row: bool,
}

/// One event, without its previous row.
#[derive(Clone, Copy)]
pub(super) struct Event<'a> {
    pub revision: u64,
    pub is_put: bool,
    pub key: &'a [u8],
    /// An encoded [`pb::Event`].
    pub encoded: &'a [u8],
}

impl Event<'_> {
    /// The most that it takes in a response, together with the row that it replaces.
    pub fn sent_bytes(self, replaced: Replaced<'_>) -> usize {
        const FRAMING_BYTES: usize = 5;
        /// A row's revisions, version and lease, and the framing of all its fields.
        const ROW_BYTES: usize = 60;
        let previous_bytes = match replaced {
            Replaced::Row(meta, _) => ROW_BYTES + self.key.len() + meta.value_len,
            Replaced::Nothing | Replaced::Unknown => 0,
        };
        FRAMING_BYTES + self.encoded.len() + previous_bytes
    }
}

/// What an event's entry says of the row that the event replaces.
#[derive(Clone, Copy)]
pub(super) enum Replaced<'a> {
    Nothing,
    /// The row, and its value unless that is long.
    Row(Meta, &'a [u8]),
    /// The entry had no room to describe it.
    Unknown,
}

impl Replaced<'_> {
    pub fn value_bytes(self) -> usize {
        if let Self::Row(meta, _) = self { meta.value_len } else { 0 }
    }
}

impl Events {
    pub fn len(&self) -> usize {
        self.summaries.len()
    }

    /// The memory that they hold.
    pub fn bytes(&self) -> usize {
        self.bytes.capacity()
            + self.summaries.capacity() * size_of::<Summary>()
            + self.replaced.capacity() * size_of::<(usize, Meta)>()
    }

    pub fn get(&self, number: usize) -> Event<'_> {
        let Summary { revision, start, key_bytes, encoded_bytes, is_put, .. } =
            self.summaries[number];
        let (key, rest) = self.bytes[start as usize..].split_at(key_bytes as usize);
        Event { revision, is_put, key, encoded: &rest[..encoded_bytes as usize] }
    }

    pub fn replaced(&self, number: usize) -> Replaced<'_> {
        let summary = &self.summaries[number];
        if !summary.replaces_a_row {
            return Replaced::Nothing;
        }
        let Ok(at) = self.replaced.binary_search_by_key(&number, |(number, _)| *number) else {
            return Replaced::Unknown;
        };
        let meta = self.replaced[at].1;
        let start = (summary.start + summary.key_bytes + summary.encoded_bytes) as usize;
        let len = if is_long(meta.value_len) { 0 } else { meta.value_len };
        Replaced::Row(meta, &self.bytes[start..start + len])
    }

    /// Whether any of them replaces a value that its entry names only by its id.
    pub fn replaces_a_long_value(&self) -> bool {
        self.replaced.iter().any(|(_, meta)| is_long(meta.value_len))
    }

    /// The most that they take in a response.
    pub fn sent_bytes(&self) -> usize {
        (0..self.len()).map(|number| self.get(number).sent_bytes(self.replaced(number))).sum()
    }

    /// Makes room for about this many bytes of keys and values.
    pub fn with_capacity(bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(bytes), ..Self::default() }
    }

    pub fn shrink_to_fit(&mut self) {
        self.bytes.shrink_to_fit();
        self.summaries.shrink_to_fit();
        self.replaced.shrink_to_fit();
    }

    /// Appends an event of an entry.
    pub fn encode(&mut self, event: &pb::Event, previous: Option<&Previous>) {
        let kv = event.kv.as_ref().expect("every event has a key");
        let replaced = match previous {
            None => Replaced::Nothing,
            Some(Previous::Whole { meta, short_value, .. }) => Replaced::Row(*meta, short_value),
            Some(Previous::Abridged(..)) => Replaced::Unknown,
        };
        let (revision, is_put) =
            (kv.mod_revision.cast_unsigned(), event.r#type() == EventType::Put);
        let write = |bytes: &mut Vec<u8>| event.encode(bytes).expect("a vector grows as needed");
        self.append(revision, is_put, &kv.key, write, replaced);
    }

    /// Appends a copy of an event.
    pub fn push(&mut self, event: Event<'_>, replaced: Replaced<'_>) {
        self.bytes.reserve(event.key.len() + event.encoded.len());
        let write = |bytes: &mut Vec<u8>| bytes.extend_from_slice(event.encoded);
        self.append(event.revision, event.is_put, event.key, write, replaced);
    }

    fn append(
        &mut self,
        revision: u64,
        is_put: bool,
        key: &[u8],
        write_event: impl FnOnce(&mut Vec<u8>),
        replaced: Replaced<'_>,
    ) {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(key);
        write_event(&mut self.bytes);
        let encoded_bytes = (self.bytes.len() - start - key.len()) as u32;
        if let Replaced::Row(meta, short_value) = replaced {
            self.bytes.extend_from_slice(short_value);
            self.replaced.push((self.len(), meta));
        }
        self.summaries.push(Summary {
            revision,
            start: u32::try_from(start).expect("reads and responses are far below 4 GiB"),
            key_bytes: key.len() as u32,
            encoded_bytes,
            is_put,
            replaces_a_row: !matches!(replaced, Replaced::Nothing),
        });
    }
}
