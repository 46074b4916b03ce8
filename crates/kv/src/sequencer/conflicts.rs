//! Records what other writes do to the keys of a [`Draft`](crate::Draft) while it is evaluated.
//!
//! A draft may take seconds. If it pinned the sequencer's overlay as a prefetch does, the overlay
//! would fill and every write would wait. So the sequencer keeps, for each draft, only the changes
//! to the keys that it names, and only up to a bound.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidemark_log::Index;

use crate::ops::survey::{Drift, Survey};
use crate::prefetch::Needs;
use crate::prefetch::chunks::SHARED_BYTES_MAX;
use crate::request::request_ref::RequestRef;
use crate::rows::key_set::{Footprint, KeyRanges};
use crate::state::layer::{Latest, Layer};
use crate::{Effect, Previous, Span, Table, lease};

/// Beyond either of these bounds, only the fact of a conflict is kept, and not the changes.
const KEYS_MAX: usize = 1024;
const BYTES_MAX: usize = 4 << 20;

/// The changes that other writes have made to the keys of one draft.
#[derive(Debug)]
pub(crate) struct Conflicts {
    all: Recorded,
    /// If it has a survey: how that has moved, and the changes to the rows which that does not stand in for.
    surveyed: Option<(Drift, Recorded)>,
    /// Whether the last effect has swept a key with a lease. The next then detaches that, which concerns no request.
    awaits_detachment: bool,
    /// The last entry that changed the row of a named lease.
    last_of_lease: Index,
}

impl Conflicts {
    /// Starts to record the entries that follow `after`.
    pub fn new(request: &RequestRef<'_>, after: Index) -> Self {
        let (beside, questions) = Needs::with_survey(request);
        Self {
            all: Recorded::new(&Needs::of(request), request, after),
            surveyed: questions
                .map(|it| (Drift::new(it, after), Recorded::new(&beside, request, after))),
            awaits_detachment: false,
            last_of_lease: after,
        }
    }

    /// Notes one effect of the entry at `index`, whose whole payload is `entry`.
    pub fn record(&mut self, index: Index, entry: &Bytes, effect: &Effect) {
        let had_lease =
            matches!(&effect.previous, Some(Previous::Whole { meta, .. }) if meta.lease != 0);
        if std::mem::replace(&mut self.awaits_detachment, effect.is_sweep() && had_lease) {
            return;
        }
        if !self.all.record(index, entry, effect) {
            return;
        }
        if effect.table == Table::Leases {
            self.last_of_lease = index;
        }
        if let Some((drift, beside)) = &mut self.surveyed {
            beside.record(index, entry, effect);
            if effect.table == Table::Keys {
                drift.record(index, effect);
            }
        }
    }

    /// Notes an entry that changes too many keys to go through them.
    pub fn record_bulk(&mut self, index: Index, keys: &Footprint) {
        let lists = |span| keys.listed.overlaps((Table::Leases, span));
        if self.all.named.get(&Table::Leases).is_some_and(|named| named.spans().any(lists)) {
            self.last_of_lease = index;
        }
        let mut named = self.all.named.iter();
        if named.any(|(&table, named)| named.spans().any(|span| keys.overlaps((table, span)))) {
            self.all.last = index;
            self.all.forget_through(index);
            if let Some((drift, beside)) = &mut self.surveyed {
                drift.forget_through(index);
                beside.forget_through(index);
            }
        }
    }

    /// Whether the named keys are still as a view at `at` shows them.
    pub fn none_since(&self, at: Index) -> bool {
        self.all.last <= at
    }

    /// Whether the rows of the named leases are, whatever has become of their keys.
    pub fn none_to_leases_since(&self, at: Index) -> bool {
        self.last_of_lease <= at
    }

    /// A layer that brings a view at `at` up to date, unless too much has changed.
    pub fn changes_since(&self, at: Index) -> Option<&Layer> {
        self.all.changes_since(at)
    }

    /// Like [`Self::changes_since`], for a survey of that view and the rows beside it.
    pub fn survey_since(&self, survey: &Survey, at: Index) -> Option<(Survey, &Layer)> {
        let (drift, beside) = self.surveyed.as_ref()?;
        drift.applied_to(survey.clone(), at).zip(beside.changes_since(at))
    }
}

/// The changes to some rows.
#[derive(Debug)]
struct Recorded {
    named: BTreeMap<Table, KeyRanges>,
    /// Those of the clients' keys that are named singly. A sweep changes nothing that a range shows.
    single_keys: KeyRanges,
    /// Whether the request keeps the lease of some key, so that the closing of any lease may concern it.
    keeps_leases: bool,
    /// The last entry that changed a named key, or may have.
    last: Index,
    /// The latest change to each named key, of the entries after `forgotten_through`.
    changes: Layer,
    /// The size of the entries that `changes` keeps alive.
    bytes: usize,
    /// The changes of the entries up to this index are not in `changes`.
    forgotten_through: Index,
}

impl Recorded {
    fn new(needs: &Needs<'_>, request: &RequestRef<'_>, after: Index) -> Self {
        let (mut named, mut single_keys) = (BTreeMap::<_, KeyRanges>::new(), KeyRanges::default());
        let is_users = request.principal.name().is_some();
        for (table, span) in needs.spans().chain(needs.attachments().filter(|_| is_users)) {
            named.entry(table).or_default().insert(span);
            if let (Table::Keys, Span::Key(_)) = (table, span) {
                single_keys.insert(span);
            }
        }
        let changes = Layer::default();
        Self {
            named,
            single_keys,
            keeps_leases: needs.keeps_leases(),
            last: after,
            changes,
            bytes: 0,
            forgotten_through: after,
        }
    }

    /// Returns whether the effect concerns these rows.
    fn record(&mut self, index: Index, entry: &Bytes, effect: &Effect) -> bool {
        let named =
            if effect.is_sweep() { Some(&self.single_keys) } else { self.named.get(&effect.table) };
        let is_concerned = named.is_some_and(|named| named.contains(&effect.key))
            || (self.keeps_leases && lease::is_closing(effect));
        if !is_concerned {
            return false;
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
        self.changes.insert(
            effect.table,
            own(&effect.key),
            Latest { index, content, value_hash: None },
        );
        if self.changes.len() > KEYS_MAX || self.bytes > BYTES_MAX {
            self.forget_through(index);
        }
        true
    }

    fn changes_since(&self, at: Index) -> Option<&Layer> {
        (self.forgotten_through <= at).then_some(&self.changes)
    }

    fn forget_through(&mut self, index: Index) {
        self.changes.clear();
        self.bytes = 0;
        self.forgotten_through = index;
    }
}
