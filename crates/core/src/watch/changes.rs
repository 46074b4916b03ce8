//! One read of the log, in which a watcher finds its own events without looking at the others.

use tidemark_kv::{RangeTombstone, Span};
use tidemark_log::Entry;

use super::digest::{Fingerprint, fingerprints_of};
use super::events::Events;

/// The events of the entries from `first` to `last`.
pub struct Changes {
    pub(super) first: u64,
    pub(super) last: u64,
    pub(super) events: Events,
    /// The last of those entries that changes users or roles, or zero.
    pub(super) policy_changed_at: u64,
    /// The events' numbers, in the order of their keys.
    by_key: Vec<u32>,
    /// Those of all the keys, in order.
    pub(super) fingerprints: Vec<Fingerprint>,
    /// The entries that begin range tombstones, in order. `events` lacks the keys that those hide.
    pub(super) range_tombstones: Vec<(Entry, Vec<RangeTombstone>)>,
}

impl Changes {
    pub(super) fn new(first: u64, last: u64, mut events: Events) -> Self {
        events.shrink_to_fit();
        let mut by_key: Vec<u32> = (0..events.len() as u32).collect();
        by_key.sort_unstable_by_key(|number| events.get(*number as usize).key);
        let fingerprints = fingerprints_of((0..events.len()).map(|number| events.get(number).key));
        Self {
            first,
            last,
            events,
            policy_changed_at: 0,
            by_key,
            fingerprints,
            range_tombstones: Vec::new(),
        }
    }

    /// The memory that it holds.
    pub(super) fn bytes(&self) -> usize {
        const BOOKKEEPING_BYTES: usize = 320;
        let sorted_bytes = size_of_val(&self.by_key[..]) + size_of_val(&self.fingerprints[..]);
        let entry_bytes: usize =
            self.range_tombstones.iter().map(|(it, _)| 2 * it.payload.len()).sum();
        BOOKKEEPING_BYTES + self.events.bytes() + sorted_bytes + entry_bytes
    }

    /// The first entry from `first` on that may hide keys in `span`.
    pub(super) fn clearing(&self, span: Span<'_>, first: u64) -> Option<&Entry> {
        let hides = |range_tombstones: &[RangeTombstone]| {
            range_tombstones.iter().any(|it| it.span().overlap(span).is_some())
        };
        let found = self
            .range_tombstones
            .iter()
            .find(|(it, range_tombstones)| it.index.0 >= first && hides(range_tombstones));
        found.map(|(entry, _)| entry)
    }

    fn key(&self, number: u32) -> &[u8] {
        self.events.get(number as usize).key
    }

    /// Each key that has changed, once.
    pub(super) fn keys(&self) -> impl Iterator<Item = &[u8]> {
        self.by_key.chunk_by(|a, b| self.key(*a) == self.key(*b)).map(|same| self.key(same[0]))
    }

    /// The numbers of the events whose keys are in `span`, in the order of those keys.
    pub(super) fn within(&self, span: Span<'_>) -> &[u32] {
        let rest = &self.by_key[self.by_key.partition_point(|it| self.key(*it) < span.start())..];
        &rest[..rest.partition_point(|it| span.contains(self.key(*it)))]
    }
}
