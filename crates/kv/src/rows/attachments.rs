//! How requests find a lease's rows, and the keys that are attached to it.

use bytes::Bytes;
use tidemark_log::Index;

use crate::refusal::Refusal;
use crate::rows::effect::Effect;
use crate::rows::keys::{Keys, Meta, Row, ValueId, Visitor, scan_while};
use crate::rows::range_tombstones::{RangeTombstone, RangeTombstones};
use crate::rows::span::Span;
use crate::rows::table::{Table, attachment_key};

/// The effect that attaches a key to its lease, if it has one.
///
/// A put makes this even if the key is attached already. A revocation names only the attachments of its
/// lease, and would not otherwise notice that the key has changed since it was read.
pub(crate) fn attach<'a>(
    key: &[u8],
    lease: i64,
    id: ValueId,
    copy: impl Fn(&[u8]) -> &'a [u8],
) -> Option<Effect<&'a [u8]>> {
    let set = || Effect::set(Table::Attachments, copy(&attachment_key(lease, key)), &[], id);
    (lease != 0).then(set)
}

/// The client's key within a key of `Attachments`.
pub(crate) fn attached_key(attachment: &[u8]) -> &[u8] {
    attachment.get(size_of::<i64>()..).unwrap_or_default()
}

/// Whether an attachment is that of a hidden row, and so is left to the sweep. It may outlast its lease.
///
/// Every put of a key writes its attachment too, so the two are of one age.
pub(crate) fn is_of_hidden_key(attachment: Row<'_>, range_tombstones: &RangeTombstones) -> bool {
    let lease = attachment.key.first_chunk().copied().map_or(0, i64::from_be_bytes);
    range_tombstones
        .hidden_at(attached_key(attachment.key), attachment.meta.value_id().index, lease)
        .is_some()
}

/// Whether a row in `span` is still hidden by the entry `hidden_at`, which ended a lease with this range tombstone.
pub fn has_unswept_key(
    keys: &impl Keys,
    (range_tombstone, hidden_at): (&RangeTombstone, Index),
    span: Span<'_>,
) -> Result<bool, Refusal> {
    let of_lease =
        OfLease { keys, lease: range_tombstone.lease.expect("the clear is that of a lease") };
    let has_none = scan_while(&of_lease, (Table::Keys, span), |row| {
        Ok(row.hidden_at(keys.range_tombstones()) != Some(hidden_at))
    })?;
    Ok(!has_none)
}

/// Those of the clients' rows that have one lease, hidden or not. A scan follows the lease's attachments, so the keys
/// between those cost it nothing.
pub(crate) struct OfLease<'a, K> {
    pub keys: &'a K,
    pub lease: i64,
}

impl<K: Keys> Keys for OfLease<'_, K> {
    fn scan(&self, table: Table, span: Span<'_>, visit: &mut Visitor<'_>) -> Result<(), Refusal> {
        assert_eq!(table, Table::Keys, "only the clients' keys have leases");
        let Self { keys, lease } = *self;
        let mut show = |key: &[u8]| {
            let mut visit =
                |row: Row<'_>| if row.meta.lease == lease { visit(row) } else { Ok(()) };
            keys.scan(Table::Keys, Span::Key(key), &mut visit)
        };
        if let Span::Key(key) = span {
            return show(key);
        }
        let (named, start) = (Named::alone(lease), attachment_key(lease, span.start()));
        let end = span.end().map(|end| attachment_key(lease, end));
        let end = end.as_deref().or(named.attachments().end());
        let attachments = end.map_or(Span::From(&start), |end| Span::Between(&start, end));
        keys.scan(Table::Attachments, attachments, &mut |row| show(attached_key(row.key)))
    }

    fn range_tombstones(&self) -> &RangeTombstones {
        self.keys.range_tombstones()
    }

    fn value(&self, key: &[u8], meta: Meta) -> Result<Bytes, Refusal> {
        self.keys.value(key, meta)
    }
}

/// A lease that a request names. This holds the bytes that its spans point to.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Named {
    id: [u8; 8],
    /// The id after it in the order of bytes, if there is one.
    next: Option<[u8; 8]>,
    /// Whether the request needs its keys too.
    pub with_keys: bool,
}

impl Named {
    pub fn alone(id: i64) -> Self {
        let next = id.cast_unsigned().checked_add(1).map(u64::to_be_bytes);
        Self { id: id.to_be_bytes(), next, with_keys: false }
    }

    pub fn with_keys(id: i64) -> Self {
        Self { with_keys: true, ..Self::alone(id) }
    }

    pub fn spans(&self) -> impl Iterator<Item = (Table, Span<'_>)> {
        let attachments = self.with_keys.then(|| (Table::Attachments, self.attachments()));
        std::iter::once((Table::Leases, Span::Key(&self.id))).chain(attachments)
    }

    pub fn attachments(&self) -> Span<'_> {
        self.next.as_ref().map_or(Span::From(&self.id), |next| Span::Between(&self.id, next))
    }
}
