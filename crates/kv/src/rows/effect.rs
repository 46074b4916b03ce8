//! The *effects* of a write are the changes that it makes, one for each row.
//!
//! Effects are self-contained. Applying them reads nothing, and a watcher needs nothing else.

use bytes::Bytes;
use tidemark_etcd::pb::event::EventType;
use tidemark_etcd::pb::{Event, KeyValue};
use tidemark_log::Index;

use crate::rows::keys::{Meta, Row, ValueId, is_long, revision};
use crate::rows::range_tombstones::RangeTombstone;
use crate::rows::table::{Table, attachment_key};

/// The change to one row. `B` is how it holds bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Effect<B = Bytes> {
    /// The row's table.
    pub table: Table,
    /// Its key.
    pub key: B,
    /// What it holds from now on, or `None` if it is deleted.
    pub content: Option<(Meta, B)>,
    /// What it held before, if it is in [`Table::Keys`] and existed.
    pub previous: Option<Previous<B>>,
}

impl<B: AsRef<[u8]>> Effect<B> {
    /// The range tombstone that it begins, if it is that of a large delete.
    pub fn begun_range_tombstone(&self) -> Option<RangeTombstone> {
        RangeTombstone::begun_by(self.table, self.content.as_ref()?.1.as_ref())
    }

    /// Whether it only removes a row that was hidden already.
    pub fn is_sweep(&self) -> bool {
        self.content.is_none() && self.previous.as_ref().is_some_and(Previous::was_hidden)
    }

    /// Sets a row of another table than [`Table::Keys`]. `id` is this effect's place in the log.
    pub fn set(table: Table, key: B, value: B, id: ValueId) -> Self {
        let meta = Meta::of_value(id, value.as_ref().len());
        Self { content: Some((meta, value)), ..Self::remove(table, key) }
    }

    /// Removes a row of another table than [`Table::Keys`], whether or not it exists.
    pub fn remove(table: Table, key: B) -> Self {
        assert_ne!(table, Table::Keys, "a change to a key must name the row that it replaces");
        Self { table, key, content: None, previous: None }
    }
}

impl Effect {
    /// The same effect, with each key and value as `copy` makes it.
    pub(crate) fn copied<B>(&self, copy: impl Fn(&[u8]) -> B) -> Effect<B> {
        let previous = self.previous.as_ref().map(|previous| match *previous {
            Previous::Whole { meta, ref short_value, hidden_at } => {
                Previous::Whole { meta, short_value: copy(short_value), hidden_at }
            }
            Previous::Abridged(id, len) => Previous::Abridged(id, len),
        });
        let content = self.content.as_ref().map(|(meta, value)| (*meta, copy(value)));
        Effect { table: self.table, key: copy(&self.key), content, previous }
    }

    /// Its event and the row that this replaces, if clients see a change. `index` is that of its entry.
    pub fn into_event(self, index: Index) -> Option<(Event, Option<Previous>)> {
        if self.table != Table::Keys || self.is_sweep() {
            return None;
        }
        let (Self { key, content, previous, .. }, mod_revision) = (self, revision(index));
        let (kind, kv) = match content {
            Some((meta, value)) => (EventType::Put, meta.key_value(key, value)),
            None => (EventType::Delete, KeyValue { key, mod_revision, ..KeyValue::default() }),
        };
        let event = Event { r#type: kind.into(), kv: Some(kv), prev_kv: None };
        Some((event, previous.filter(|it| !it.was_hidden())))
    }
}

/// The effects that delete this row of [`Table::Keys`], and detach it from its lease if it has one.
///
/// Every deletion goes through here. If an attachment stayed behind, the end of that lease would
/// delete a later booking of the same key.
pub fn remove_key(row: Row<'_>, hidden_at: Option<Index>) -> impl Iterator<Item = Effect> + use<> {
    remove_key_with(row, hidden_at, Bytes::copy_from_slice)
}

/// Like [`remove_key`], with each key and value as `copy` makes it.
pub(crate) fn remove_key_with<B: AsRef<[u8]>, F: Fn(&[u8]) -> B>(
    row: Row<'_>,
    hidden_at: Option<Index>,
    copy: F,
) -> impl Iterator<Item = Effect<B>> + use<B, F> {
    let (key, previous) = (copy(row.key), Some(Previous::of(row, hidden_at, &copy)));
    let deletion = Effect { table: Table::Keys, key, content: None, previous };
    std::iter::once(deletion).chain(detach(row.key, row.meta, copy))
}

/// The effect that detaches a key from its lease, if it has one.
pub(crate) fn detach<B: AsRef<[u8]>>(
    key: &[u8],
    Meta { lease, .. }: Meta,
    copy: impl Fn(&[u8]) -> B,
) -> Option<Effect<B>> {
    (lease != 0).then(|| Effect::remove(Table::Attachments, copy(&attachment_key(lease, key))))
}

/// What an effect says about the row that it replaces, so that nobody has to read that row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Previous<B = Bytes> {
    /// All of the row.
    Whole {
        /// Its numbers, as clients saw them.
        meta: Meta,
        /// Its value. This is empty if the value is [long](is_long), and so is found by its id.
        short_value: B,
        /// The entry of the large delete that had hidden it already, if one had.
        hidden_at: Option<Index>,
    },
    /// Only the id and the length of its value. Entries before version 5 say no more, and nor does
    /// one that would otherwise be too large.
    Abridged(ValueId, usize),
}

impl<B> Previous<B> {
    /// As much as `row` shows.
    pub(crate) fn of<'a>(
        Row { meta, value, .. }: Row<'a>,
        hidden_at: Option<Index>,
        copy: impl Fn(&'a [u8]) -> B,
    ) -> Self {
        let short_value = match value {
            _ if is_long(meta.value_len) => copy(&[]),
            Some(value) => copy(value),
            None => {
                assert!(hidden_at.is_none(), "a hidden row is fetched with its short value");
                return Self::Abridged(meta.value_id(), meta.value_len);
            }
        };
        Self::Whole { meta, short_value, hidden_at }
    }

    /// The id and the length of the replaced value.
    pub fn value(&self) -> (ValueId, usize) {
        match *self {
            Self::Whole { meta, .. } => (meta.value_id(), meta.value_len),
            Self::Abridged(id, len) => (id, len),
        }
    }

    /// Whether clients have already been shown the row as deleted.
    pub fn was_hidden(&self) -> bool {
        matches!(self, Self::Whole { hidden_at: Some(_), .. })
    }
}
