//! The *effects* of a write are the changes that it makes. They are the payload of its log entry.
//!
//! Effects are self-contained. Applying them reads nothing, and a watcher needs nothing else.
//!
//! ```text
//! payload  = link? receipt? effect*
//! effect   = 0x03 key replaced create_revision version value     a put
//!          | 0x04 key replaced                                   a delete
//! replaced = 0 | index ordinal length
//! ```
//!
//! Numbers are LEB128, and a key or a value follows its length. `replaced` names the value that the
//! key held before, if any. A put's `mod_revision` is the entry's index. If a key appears twice, the
//! later effect wins. A forwarded write has a [`Receipt`], which is skipped here, as is the [link](crate::link).

use bytes::{Buf, Bytes};
use prost::encoding::{decode_varint, encode_varint, encoded_len_varint};
use tidemark_etcd::pb::event::EventType;
use tidemark_etcd::pb::{Event, KeyValue};
use tidemark_log::{Entry, Index};

use crate::{Meta, Receipt, ValueId, kind};

const PUT: u8 = 3;
const DELETE: u8 = 4;

/// The change to one key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Effect {
    /// The key.
    pub key: Bytes,
    /// What it holds from now on, or `None` if it is deleted.
    pub content: Option<(Meta, Bytes)>,
    /// The value that it held before, and that value's length. This tells the store what has become
    /// garbage, without a read.
    pub replaced: Option<(ValueId, usize)>,
}

impl Effect {
    fn replaced_numbers(&self) -> impl Iterator<Item = u64> {
        let numbers = self.replaced.map(|(id, len)| [id.index.0, id.ordinal.into(), len as u64]);
        numbers.unwrap_or_default().into_iter().take(if numbers.is_some() { 3 } else { 1 })
    }

    pub(crate) fn encoded_len(&self) -> usize {
        let sized = |bytes: &Bytes| encoded_len_varint(bytes.len() as u64) + bytes.len();
        let content = self.content.as_ref().map_or(0, |(meta, value)| {
            encoded_len_varint(meta.create_revision as u64)
                + encoded_len_varint(meta.version as u64)
                + sized(value)
        });
        1 + sized(&self.key)
            + self.replaced_numbers().map(encoded_len_varint).sum::<usize>()
            + content
    }

    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        out.push(if self.content.is_some() { PUT } else { DELETE });
        encode_varint(self.key.len() as u64, out);
        out.extend_from_slice(&self.key);
        self.replaced_numbers().for_each(|number| encode_varint(number, out));
        if let Some((meta, value)) = &self.content {
            encode_varint(meta.create_revision as u64, out);
            encode_varint(meta.version as u64, out);
            encode_varint(value.len() as u64, out);
            out.extend_from_slice(value);
        }
    }
}

/// An entry that passed its checksum, but whose kind or effects this build does not understand.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "entry {} has a kind or an encoding that is not in this build's entry format. It is not \
     damaged. Another release of Tidemark wrote it: use that release",
    .0.0
)]
pub struct UnreadableEffects(pub Index);

/// The effects of one entry, in order. Keys and values share the entry's memory.
#[derive(Clone, Debug)]
pub struct Effects {
    index: Index,
    /// The place of the next effect within the entry, from 0.
    ordinal: u32,
    rest: Bytes,
    /// The entry's kind is unknown, and that has yet to be reported.
    is_unknown: bool,
}

impl Effects {
    /// The effects of `entry`. Only a [`kind::EFFECTS`] entry has any. An entry of an unknown
    /// kind yields an error, since it may have effects that this build cannot see.
    pub fn of(entry: &Entry) -> Self {
        let payload =
            if entry.kind == kind::EFFECTS { entry.payload.clone() } else { Bytes::new() };
        Self { is_unknown: !kind::is_known(entry.kind), ..Self::new(entry.index, payload) }
    }

    pub(crate) fn new(index: Index, payload: Bytes) -> Self {
        Self { index, ordinal: 0, rest: Receipt::strip(payload), is_unknown: false }
    }

    /// The effects as etcd's Watch shows them. The log holds no previous values.
    pub fn events(self) -> impl Iterator<Item = Result<Event, UnreadableEffects>> {
        let mod_revision = revision(self.index);
        self.map(move |effect| {
            let Effect { key, content, .. } = effect?;
            let (kind, kv) = match content {
                Some((meta, value)) => (EventType::Put, meta.key_value(key, value)),
                None => (EventType::Delete, KeyValue { key, mod_revision, ..KeyValue::default() }),
            };
            Ok(Event { r#type: kind.into(), kv: Some(kv), prev_kv: None })
        })
    }

    fn effect(&mut self, tag: u8) -> Option<Effect> {
        let key = self.sized()?;
        let replaced = match Index(self.number()?) {
            Index(0) => None,
            index => Some((ValueId { index, ordinal: self.number()? }, self.number()?)),
        };
        let content = match tag {
            PUT => {
                let (create_revision, version) = (self.number()?, self.number()?);
                let value = self.sized()?;
                let (mod_revision, ordinal, value_len) =
                    (revision(self.index), self.ordinal, value.len());
                Some((
                    Meta {
                        create_revision,
                        mod_revision,
                        ordinal,
                        version,
                        value_len,
                        renumbered_by: 0,
                    },
                    value,
                ))
            }
            DELETE => None,
            _ => return None,
        };
        self.ordinal += 1;
        Some(Effect { key, content, replaced })
    }

    fn number<T: TryFrom<u64>>(&mut self) -> Option<T> {
        decode_varint(&mut self.rest).ok()?.try_into().ok()
    }

    fn sized(&mut self) -> Option<Bytes> {
        let len = self.number()?;
        (len <= self.rest.len()).then(|| self.rest.split_to(len))
    }
}

impl Iterator for Effects {
    type Item = Result<Effect, UnreadableEffects>;

    fn next(&mut self) -> Option<Self::Item> {
        if std::mem::take(&mut self.is_unknown) {
            return Some(Err(UnreadableEffects(self.index)));
        }
        let tag = self.rest.try_get_u8().ok()?;
        let effect = self.effect(tag);
        if effect.is_none() {
            self.rest.clear();
        }
        Some(effect.ok_or(UnreadableEffects(self.index)))
    }
}

/// A log index as an etcd revision.
pub fn revision(index: Index) -> i64 {
    index.0.cast_signed()
}
