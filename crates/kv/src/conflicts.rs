//! Records what other writes do to the keys of a [`Draft`](crate::Draft) while it is evaluated.
//!
//! A draft may take seconds. If it pinned the sequencer's overlay as a prefetch does, the overlay
//! would fill and every write would wait. So the sequencer keeps, for each draft, only the changes
//! to the keys that it names, and only up to a bound.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidemark_log::Index;

use crate::chunks::SHARED_BYTES_MAX;
use crate::key_set::{KeyRanges, SortedKeys};
use crate::layer::{Latest, Layer};
use crate::prefetch::Needs;
use crate::{Effect, Request, Table};

/// Beyond either of these bounds, only the fact of a conflict is kept, and not the changes.
const KEYS_MAX: usize = 1024;
const BYTES_MAX: usize = 4 << 20;

/// The changes that other writes have made to the keys of one draft.
#[derive(Debug)]
pub(crate) struct Conflicts {
    /// The keys that the draft's request names.
    named: BTreeMap<Table, KeyRanges>,
    /// The last entry that changed a named key, or may have.
    last: Index,
    /// The latest change to each named key, of the entries after `forgotten_through`.
    changes: Layer,
    /// The size of the entries that `changes` keeps alive.
    bytes: usize,
    /// The changes of the entries up to this index are not in `changes`.
    forgotten_through: Index,
}

impl Conflicts {
    /// Starts to record the entries that follow `after`.
    pub fn new(request: &Request, after: Index) -> Self {
        let mut named = BTreeMap::<_, KeyRanges>::new();
        let (needs, is_users) = (Needs::of(request), request.principal().name().is_some());
        for (table, span) in needs.spans().chain(needs.attachments().filter(|_| is_users)) {
            named.entry(table).or_default().insert(span);
        }
        Self { named, last: after, changes: Layer::default(), bytes: 0, forgotten_through: after }
    }

    /// Notes one effect of the entry at `index`, whose whole payload is `entry`.
    pub fn record(&mut self, index: Index, entry: &Bytes, effect: &Effect) {
        if !self.named.get(&effect.table).is_some_and(|named| named.contains(&effect.key)) {
            return;
        }
        if self.last != index {
            self.last = index;
            self.bytes += entry.len();
        }
        // A short entry shares its memory with others, which must not be kept too.
        let own = |it: &Bytes| {
            if entry.len() > SHARED_BYTES_MAX { it.clone() } else { Bytes::copy_from_slice(it) }
        };
        let content = effect.content.as_ref().map(|(meta, value)| (*meta, own(value)));
        self.changes.insert(effect.table, own(&effect.key), Latest { index, content });
        if self.changes.len() > KEYS_MAX || self.bytes > BYTES_MAX {
            self.forget_through(index);
        }
    }

    /// Notes an entry that changes too many keys to go through them.
    pub fn record_bulk(&mut self, index: Index, keys: &SortedKeys) {
        let mut named = self.named.iter();
        if named.any(|(&table, named)| named.spans().any(|span| keys.overlaps((table, span)))) {
            self.last = index;
            self.forget_through(index);
        }
    }

    /// Whether the named keys are still as a view at `at` shows them.
    pub fn none_since(&self, at: Index) -> bool {
        self.last <= at
    }

    /// A layer that brings a view at `at` up to date, unless too much has changed.
    pub fn changes_since(&self, at: Index) -> Option<&Layer> {
        (self.forgotten_through <= at).then_some(&self.changes)
    }

    fn forget_through(&mut self, index: Index) {
        self.changes.clear();
        self.bytes = 0;
        self.forgotten_through = index;
    }
}
