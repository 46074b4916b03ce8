//! A delete of many keys first *hides* them all with one small entry. Later entries *sweep* their rows away.
//!
//! That entry writes a *range tombstone*, which is a row of [`Table::RangeTombstones`] with the span of the delete. While the range tombstone exists:
//!
//! > a row in its span that an earlier entry has put counts as absent.
//!
//! The end of a large lease writes a range tombstone too. That one hides only the rows which have the lease.
//!
//! A hidden row is still a row to everything that stores or copies the state, and keeps its value and its attachment. The
//! effect that at last replaces it, in a sweep or a put, says when it was hidden. So its undo record is
//! that of the delete, and it makes no second event.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use tidemark_log::Index;
use tidemark_mutant::mutant;

use crate::rows::span::Span;
use crate::rows::table::Table;

/// The key of each range tombstone's row begins with this.
pub(crate) const NAME_PREFIX: &[u8] = b"clear/";
/// No range tombstone begins while so many are open. Every lookup of a row goes through them.
const OPEN_MAX: usize = 256;

/// One large delete. This is also the value of its row.
#[derive(Clone, PartialEq, Eq, Message)]
pub struct RangeTombstone {
    /// The start of its span.
    #[prost(bytes = "bytes", tag = "1")]
    pub(crate) key: Bytes,
    /// The end of its span, in etcd's convention.
    #[prost(bytes = "bytes", tag = "2")]
    pub(crate) range_end: Bytes,
    /// The delete's entry. In the row which that entry writes, this is 0.
    #[prost(uint64, tag = "3")]
    pub(crate) hidden_at: u64,
    /// It hides no row before this key any more.
    #[prost(bytes = "bytes", tag = "4")]
    pub(crate) swept_to: Bytes,
    /// An entry by which all its rows were swept, or 0 while it is open.
    #[prost(uint64, tag = "5")]
    pub(crate) ended_at: u64,
    /// The lease whose end it is. Since cluster version 11.
    #[prost(sfixed64, optional, tag = "6")]
    pub(crate) lease: Option<i64>,
}

impl RangeTombstone {
    /// The keys of all their rows.
    pub const NAMES: std::ops::Range<&[u8]> = NAME_PREFIX..b"clear0";

    /// The range tombstone that begins if a row of `table` is set to `value`, if one does.
    pub fn begun_by(table: Table, value: &[u8]) -> Option<Self> {
        let range_tombstone = (table == Table::RangeTombstones).then(|| Self::decode(value))?;
        range_tombstone.ok().filter(|it| it.hidden_at == 0)
    }

    /// The span in which it has deleted every key, unless it is that of a lease.
    pub fn emptied(&self) -> Option<Span<'_>> {
        self.lease.is_none().then(|| self.span())
    }

    /// Whether it deletes a key that had this lease when it began.
    pub fn deletes(&self, key: &[u8], lease: i64) -> bool {
        self.takes_keys_of(lease) && self.span().contains(key)
    }

    /// The end of a lease takes no other key.
    ///
    /// A hold is confirmed, and so has no lease any more. That booking would vanish with the holds around it.
    fn takes_keys_of(&self, lease: i64) -> bool {
        self.lease.is_none_or(|it| it == lease)
    }

    /// It has deleted no key outside this span.
    pub fn span(&self) -> Span<'_> {
        Span::new(&self.key, &self.range_end)
    }

    /// The index of the delete's entry, if this is one of a state's [`RangeTombstones`].
    pub fn hidden_at(&self) -> u64 {
        self.hidden_at
    }

    /// The lease whose end it is, if it is one's.
    pub fn ended_lease(&self) -> Option<i64> {
        self.lease
    }

    /// The keys that may still have hidden rows.
    pub fn unswept(&self) -> Span<'_> {
        Span::new((&self.key).max(&self.swept_to), &self.range_end)
    }

    /// A range tombstone hides only rows that are older than itself.
    ///
    /// A voyage is deleted at entry 10, and one of its slots is sold again at 11. That booking would vanish.
    fn hides(&self, key: &[u8], put_at: Index, lease: i64) -> bool {
        let is_named = || self.takes_keys_of(lease) && self.unswept().contains(key);
        mutant!(HideLaterPuts => return is_named());
        put_at.0 < self.hidden_at && is_named()
    }
}

/// The open range tombstones of a state, by the keys of their rows. A state keeps these in memory, so that looking at them costs a
/// read nothing. Clones share them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RangeTombstones(Option<Arc<BTreeMap<Bytes, RangeTombstone>>>);

impl RangeTombstones {
    /// Those of a state in which nothing is hidden.
    pub const NONE: &Self = &Self(None);

    /// Follows the entry at `index`, which sets or removes a row of [`Table::RangeTombstones`]. Fails if that is malformed.
    #[must_use]
    pub fn write(&mut self, index: Index, name: &[u8], value: Option<&[u8]>) -> Option<()> {
        if !name.starts_with(NAME_PREFIX) {
            return Some(());
        }
        let open = Arc::make_mut(self.0.get_or_insert_default());
        if let Some(value) = value {
            let range_tombstone = RangeTombstone::decode(value).ok()?;
            let hidden_at =
                if range_tombstone.hidden_at == 0 { index.0 } else { range_tombstone.hidden_at };
            open.insert(
                Bytes::copy_from_slice(name),
                RangeTombstone { hidden_at, ..range_tombstone },
            );
        } else {
            open.remove(name);
        }
        self.0.take_if(|open| open.is_empty());
        Some(())
    }

    /// Whether no row is hidden.
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// Whether no other may begin.
    pub(crate) fn is_full(&self) -> bool {
        self.iter().count() >= OPEN_MAX
    }

    /// Each range tombstone, after the key of its row.
    pub fn iter(&self) -> impl Iterator<Item = (&Bytes, &RangeTombstone)> {
        self.0.iter().flat_map(|open| open.iter())
    }

    /// The first delete that has hidden the row which the entry `put_at` gave to `key`, if any has.
    pub(crate) fn hidden_at(&self, key: &[u8], put_at: Index, lease: i64) -> Option<Index> {
        let hiding = self
            .0
            .as_ref()?
            .values()
            .filter(|range_tombstone| range_tombstone.hides(key, put_at, lease));
        hiding.map(|range_tombstone| Index(range_tombstone.hidden_at)).min()
    }

    /// Those that are `wanted`.
    pub(crate) fn only(&self, wanted: impl Fn(&RangeTombstone) -> bool) -> Self {
        let kept = self.iter().filter(|(_, range_tombstone)| wanted(range_tombstone));
        let kept: BTreeMap<_, _> = kept.map(|(name, it)| (name.clone(), it.clone())).collect();
        Self((!kept.is_empty()).then(|| kept.into()))
    }

    /// Those that may hide a row in `span`.
    pub(crate) fn within(&self, span: Span<'_>) -> Self {
        self.only(|range_tombstone| range_tombstone.unswept().overlap(span).is_some())
    }
}
