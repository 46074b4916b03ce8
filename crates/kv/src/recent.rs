//! Keeps the rows that recent committed entries have changed, so that the store can lag behind.
//!
//! Writing rows to the store in large batches costs far less than writing them at every commit. A
//! read must not wait for the next batch, so it sees the store's rows with the recent ones laid over
//! them. That equals the state at the last recent entry as long as:
//!
//! > the store has applied every entry before the first recent one.
//!
//! A few single keys are looked up in a [hash table](ChangedRows). A wide request gets an [ordered index](Unstored).

use bumpalo::Bump;
use bytes::Bytes;
use tidemark_log::{Entry, Index, Position};
use tidemark_mutant::mutant;

use crate::auth::Policy;
use crate::entry::kind;
use crate::prefetch::Needs;
use crate::request::request_ref::RequestRef;
use crate::state::changed_rows::{Change, ChangedRows, bytes_for, try_changes_in};
use crate::state::layer::{Changes, Latest, Layer, Layered, Shown};
use crate::state::unstored::{Runs, Unstored};
use crate::{
    Cost, History, Keys, Meta, Meter, RangeTombstones, Refusal, Request, Span, Table, View, Visitor,
};

/// An entry that changes more keys than this is left to the store: there is no time for it here.
const ENTRY_KEYS_MAX: usize = 512;
/// Entries that the store has applied stay while all take less than this share of the memory, because
/// a read that finds its keys here needs no other thread.
const KEPT_SHARE: usize = 6;

/// The latest change to each key, for the entries after `floor` and up to `through`.
#[derive(Debug)]
pub struct RecentRows {
    floor: Index,
    through: Position,
    rows: ChangedRows,
    /// Those of the same entries that the store lacks.
    unstored: Unstored,
    /// The last entry that the store has applied.
    stored: Index,
    /// The store's policy at some entry.
    policy: Option<(Index, Policy)>,
    bytes_max: usize,
    /// Those of the last entry. It is kept for its memory.
    changes: Vec<Change>,
}

impl RecentRows {
    /// Starts without rows, above a store that has applied `stored`.
    pub fn new(stored: Index, bytes_max: usize) -> Self {
        Self {
            floor: stored,
            through: Position { index: stored, ..Position::default() },
            rows: ChangedRows::new(),
            unstored: Unstored::default(),
            stored,
            policy: None,
            bytes_max,
            changes: Vec::new(),
        }
    }

    /// The last entry that a read now shows. It never falls.
    pub fn shown(&self) -> Index {
        if self.joins_store() { self.through.index } else { self.stored }
    }

    /// Recent rows are used only if no entry lies between them and the store.
    ///
    /// Entry 10 sells a slot, and is too large to be kept here. If a read laid entry 11 over a store
    /// that ends at 9, it would show the slot as free at revision 11.
    fn joins_store(&self) -> bool {
        mutant!(ShowRowsPastGap => return self.stored <= self.through.index);
        (self.floor..=self.through.index).contains(&self.stored)
    }

    /// Notes that every view of the store that is taken from now on shows `index`.
    pub fn note_stored(&mut self, index: Index) {
        self.stored = self.stored.max(index);
        self.unstored.note_stored(self.stored);
        if let Some(pruned) = self.rows.prune(self.stored, self.bytes_max / KEPT_SHARE) {
            self.floor = pruned;
        }
    }

    /// Notes the policy that the store has at `index`. No read does without the store unless that is known.
    pub fn note_policy(&mut self, index: Index, policy: Policy) {
        self.policy = Some((index, policy));
    }

    /// The policy that was noted last.
    pub fn policy(&self) -> Option<&Policy> {
        self.policy.as_ref().map(|(_, policy)| policy)
    }

    /// Takes consecutive committed entries. Those that do not fit are left out, and so are all later
    /// ones until the store has caught up with the rows that are here.
    pub fn extend(&mut self, entries: &[Entry]) {
        let mut rest = entries;
        while let Some(first) = rest.iter().position(|entry| self.may_start_with(entry)) {
            if rest[first].index != self.through.index + 1 {
                self.restart_before(&rest[first]);
            }
            let added = self.add_while_they_fit(&rest[first..]);
            rest = rest.get(first + added + 1..).unwrap_or_default();
        }
    }

    fn may_start_with(&self, entry: &Entry) -> bool {
        entry.index == self.through.index + 1
            || (self.stored >= self.through.index && entry.index > self.stored)
    }

    fn restart_before(&mut self, entry: &Entry) {
        self.rows.prune(self.through.index, 0);
        self.floor = entry.index - 1;
        self.through.index = self.floor;
    }

    /// Adds all of each entry's effects, or none, and returns how many entries it has added. An entry of
    /// an old version is left to the store. So is one that fails its hash, which the store then reads from the log.
    fn add_while_they_fit(&mut self, entries: &[Entry]) -> usize {
        let Self { changes, through, bytes_max, .. } = self;
        let mut rows = self.rows.add();
        for (added, entry) in entries.iter().enumerate() {
            assert_eq!(entry.index, through.index + 1, "committed entries are consecutive");
            let effects = if entry.kind == kind::EFFECTS { &entry.payload[..] } else { &[] };
            changes.clear();
            let is_whole = kind::is_known(entry.kind)
                && try_changes_in(effects).all(|change| {
                    changes.extend(change);
                    change
                        .is_some_and(|it| may_be_recent(it) && !begins_range_tombstone(it, effects))
                        && changes.len() <= ENTRY_KEYS_MAX
                });
            if !is_whole || rows.bytes() + bytes_for(effects.len(), changes.len()) > *bytes_max {
                return added;
            }
            if !changes.is_empty() {
                rows.push(entry.index, entry.payload.clone(), changes);
            }
            *through = entry.position();
        }
        entries.len()
    }

    /// What the store may lack of the keys that a request names. A [wide](Request::is_wide) request
    /// gets all that the store may lack.
    pub fn patch_for(&mut self, request: &Request) -> Patch {
        if !request.is_wide() {
            let arena = Bump::new();
            let needs = Needs::of(&RequestRef::of(request, &arena));
            return self.patch_of_rows(needs.spans().map(|(table, span)| (table, span.start())));
        }
        if !self.joins_store() {
            return Patch::default();
        }
        Patch { runs: self.unstored.share(&self.rows), through: self.through, ..Patch::default() }
    }

    /// One patch for several requests. It serves only those whose rows are `named`.
    pub fn patch_for_all(&self, named: &NamedRows) -> Patch {
        self.patch_of_rows(named.iter())
    }

    fn patch_of_rows<'a>(&self, rows: impl Iterator<Item = (Table, &'a [u8])>) -> Patch {
        let mut patch = Patch::default();
        if !self.joins_store() {
            return patch;
        }
        patch.through = self.through;
        let mut is_complete = true;
        for (table, key) in rows {
            match self.rows.latest(table, key).map(|found| found.shared()) {
                Some((key, latest)) => patch.rows.insert(table, key, latest),
                None => is_complete = false,
            }
        }
        let known = self.policy.as_ref().filter(|(at, _)| is_complete && *at == self.stored);
        patch.policy_if_complete = known.map(|(_, policy)| policy.clone());
        patch
    }
}

/// The rows that some requests name. They lie side by side, since another thread looks them up.
#[derive(Debug, Default)]
pub struct NamedRows {
    keys: Vec<u8>,
    /// The table of each row, and the length of its key.
    rows: Vec<(Table, usize)>,
}

impl NamedRows {
    /// None of the requests may be [wide](Request::is_wide).
    pub fn of<'a>(requests: impl ExactSizeIterator<Item = &'a Request>) -> Self {
        const USUAL_KEY_BYTES: usize = 48;
        let mut keys = Vec::with_capacity(requests.len() * USUAL_KEY_BYTES);
        let (mut rows, mut arena) = (Vec::with_capacity(requests.len()), Bump::new());
        for request in requests {
            assert!(!request.is_wide(), "a wide request needs rows that it does not name");
            for (table, span) in Needs::of(&RequestRef::of(request, &arena)).spans() {
                keys.extend_from_slice(span.start());
                rows.push((table, span.start().len()));
            }
            arena.reset();
        }
        Self { keys, rows }
    }

    /// How many there are, with those that are named twice.
    pub fn count(&self) -> usize {
        self.rows.len()
    }

    fn iter(&self) -> impl Iterator<Item = (Table, &[u8])> {
        let mut rest = &self.keys[..];
        self.rows
            .iter()
            .map(move |&(table, len)| (table, rest.split_off(..len).expect("each row has its key")))
    }
}

/// A change of the policy is left to the store, so that the store's policy holds for all recent rows.
///
/// Otherwise a read just after an acknowledged revocation would be judged by the policy before it.
fn may_be_recent(change: Change) -> bool {
    mutant!(ReadUnderOldPolicy => return true);
    change.table != Table::Auth
}

/// An entry that begins a range tombstone is left to the store, which alone knows the range tombstones.
///
/// Entry 10 deletes a voyage. A read that laid it over a store at 9 would show the bookings at revision 10.
fn begins_range_tombstone(change: Change, payload: &[u8]) -> bool {
    mutant!(ShowRowsPastRangeTombstone => return false);
    change.table == Table::RangeTombstones
        && change.place.effect_in(Index(0), payload).begun_range_tombstone().is_some()
}

/// The recent rows of one request's keys. It can go to another thread.
#[derive(Debug, Default)]
pub struct Patch {
    /// A wide request has only `runs`, and any other has only `rows`.
    rows: Layer,
    runs: Runs,
    through: Position,
    /// The policy, if every key of the request has a row here.
    policy_if_complete: Option<Policy>,
}

impl Patch {
    /// The last entry that it covers.
    pub fn through(&self) -> Index {
        self.through.index
    }

    /// The state of the request's keys, if that needs no store and its values are intact and within `bytes_max`.
    pub fn alone(&self, bytes_max: usize) -> Option<impl View> {
        let values = self.rows.changes().filter_map(|latest| latest.content.as_ref());
        let is_small = values.map(|(_, value)| value.len()).sum::<usize>() <= bytes_max;
        let are_intact = || self.rows.changes().filter_map(Latest::value).all(|it| it.is_ok());
        (is_small && are_intact()).then_some(Patched {
            policy: self.policy_if_complete.as_ref()?,
            keys: Layered { above: self, below: &NoKeys },
            applied: self.through,
            has_lost_runs: false,
        })
    }

    /// The state of the request's keys, given a view that was taken after this patch was made.
    ///
    /// A view that has overtaken the patch is shown as it is. Otherwise the patch could hide a later
    /// change, at a revision that should show it.
    pub fn over<'a, V: View>(&'a self, view: &'a V) -> impl View {
        static NO_ROWS: std::sync::LazyLock<Patch> = std::sync::LazyLock::new(Patch::default);
        let (above, applied) = if view.applied().index < self.through.index {
            (self, self.through)
        } else {
            mutant!(PatchOverLaterView => return Patched {
                keys: Layered { above: self, below: view },
                applied: view.applied(),
                policy: view.policy(),
                has_lost_runs: !self.runs.hold_above(Index(0)),
            });
            (&*NO_ROWS, view.applied())
        };
        let has_lost_runs = !above.runs.hold_above(view.applied().index);
        Patched {
            keys: Layered { above, below: view },
            applied,
            policy: view.policy(),
            has_lost_runs,
        }
    }
}

impl Changes for Patch {
    fn surely_spares(&self, rows: &[(&[u8], Meta)]) -> bool {
        let keys = rows.iter().map(|(key, _)| *key);
        let Some((low, high)) = keys.clone().min().zip(keys.max()) else { return true };
        let next = self.runs.within(Table::Keys, Span::From(low)).next();
        self.rows.surely_spares(rows) && next.is_none_or(|(key, _)| key[..] > *high)
    }

    fn latest(&self, table: Table, key: &[u8]) -> Option<Shown<'_>> {
        self.rows.latest(table, key).or_else(|| self.runs.latest(table, key).map(Latest::shown))
    }

    fn value(&self, key: &[u8]) -> Option<Result<Bytes, Refusal>> {
        self.rows.value(key).or_else(|| self.runs.latest(Table::Keys, key)?.value())
    }

    fn within(
        &self,
        table: Table,
        span: Span<'_>,
        meter: &Meter<'_>,
    ) -> Result<impl Iterator<Item = (&[u8], Shown<'_>)>, Refusal> {
        let in_runs = self.runs.within(table, span).map(|(key, it)| (&key[..], it.shown()));
        Ok(self.rows.within(table, span, meter)?.chain(in_runs))
    }
}

struct Patched<'a, K> {
    keys: Layered<'a, K, Patch>,
    policy: &'a Policy,
    applied: Position,
    /// Whether the store has overtaken the view just now, so that some entries are in neither.
    has_lost_runs: bool,
}

impl<K: Keys> Keys for Patched<'_, K> {
    fn scan(&self, table: Table, span: Span<'_>, visit: &mut Visitor<'_>) -> Result<(), Refusal> {
        self.scan_charging_skips(table, span, &Meter::new(Cost::UNLIMITED), visit)
    }

    fn scan_charging_skips(
        &self,
        table: Table,
        span: Span<'_>,
        meter: &Meter<'_>,
        visit: &mut Visitor<'_>,
    ) -> Result<(), Refusal> {
        if self.has_lost_runs {
            // The next attempt waits for the store, and needs no recent rows.
            return Err(Refusal::TooCostly);
        }
        self.keys.scan_charging_skips(table, span, meter, visit)
    }

    fn count_charging(&self, span: Span<'_>, meter: &Meter<'_>) -> Result<Option<u64>, Refusal> {
        self.keys.count_charging(span, meter)
    }

    fn range_tombstones(&self) -> &RangeTombstones {
        self.keys.range_tombstones()
    }

    fn value(&self, key: &[u8], meta: Meta) -> Result<Bytes, Refusal> {
        self.keys.value(key, meta)
    }

    fn values(&self, rows: &[(&[u8], Meta)]) -> Result<Vec<Bytes>, Refusal> {
        self.keys.values(rows)
    }
}

impl<K: View> View for Patched<'_, K> {
    fn policy(&self) -> &Policy {
        self.policy
    }

    fn applied(&self) -> Position {
        self.applied
    }

    /// The recent rows have no undo records.
    fn history(&self) -> Option<&dyn History> {
        self.keys.below.history().filter(|_| self.keys.below.applied() == self.applied)
    }

    fn without_waiting<T>(&self, on_miss: crate::OnMiss, reads: impl FnOnce() -> T) -> Option<T> {
        self.keys.below.without_waiting(on_miss, reads)
    }
}

/// What lies beneath a patch that has every key of its request.
struct NoKeys;

impl Keys for NoKeys {
    fn scan(&self, _: Table, _: Span<'_>, _: &mut Visitor<'_>) -> Result<(), Refusal> {
        unreachable!("a complete patch has a row for each key")
    }

    fn range_tombstones(&self) -> &RangeTombstones {
        RangeTombstones::NONE
    }

    fn value(&self, _: &[u8], _: Meta) -> Result<Bytes, Refusal> {
        unreachable!("a complete patch has each value")
    }
}

impl View for NoKeys {
    fn policy(&self) -> &Policy {
        unreachable!("a complete patch has the policy")
    }

    fn applied(&self) -> Position {
        Position::default()
    }
}
