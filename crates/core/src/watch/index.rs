//! Finds the cursors whose keys a read of the log has changed, without looking at the others.

use std::collections::BTreeSet;

use bytes::Bytes;
use foldhash::HashMap;
use rb_interval_map::{Interval, IntervalMap};
use slab::Slab;
use tidemark_kv::Span;
use tidemark_mutant::mutant;

use super::changes::Changes;
use super::digest::{Digest, Fingerprint, fingerprint_of};

/// The keys that a watcher names, in etcd's convention.
#[derive(Clone)]
pub(super) struct Scope {
    pub key: Bytes,
    pub range_end: Bytes,
}

impl Scope {
    pub fn span(&self) -> Span<'_> {
        Span::new(&self.key, &self.range_end)
    }

    /// It is `None` for a single key.
    fn range(&self) -> Option<Interval<Point>> {
        let end = match self.span() {
            Span::Key(_) => return None,
            Span::Between(..) => Point::before(self.range_end.clone()),
            Span::From(_) => Point { is_after_all: true, ..Point::before(Bytes::new()) },
        };
        Some(Interval::new(Point::before(self.key.clone()), end))
    }
}

/// A place between keys.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Point {
    is_after_all: bool,
    key: Bytes,
    is_after_key: bool,
}

impl Point {
    fn before(key: Bytes) -> Self {
        Self { is_after_all: false, key, is_after_key: false }
    }

    fn around(key: &[u8]) -> Interval<Self> {
        let before = Self::before(Bytes::copy_from_slice(key));
        Interval::new(before.clone(), Self { is_after_key: true, ..before })
    }
}

/// The cursors that have the same scope.
struct Group {
    scope: Scope,
    cursors: BTreeSet<usize>,
}

/// A set of cursors, by their scopes.
#[derive(Default)]
pub(super) struct ScopeIndex {
    groups: Slab<Group>,
    by_key: HashMap<Bytes, usize>,
    by_range: IntervalMap<Point, usize>,
    /// How many groups have each fingerprint.
    fingerprints: HashMap<Fingerprint, u32>,
    len: usize,
}

impl ScopeIndex {
    /// The number of cursors.
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn cursors(&self) -> impl Iterator<Item = usize> {
        self.groups.iter().flat_map(|(_, group)| &group.cursors).copied()
    }

    fn group_of(&self, scope: &Scope) -> Option<usize> {
        scope
            .range()
            .map_or_else(|| self.by_key.get(&scope.key), |it| self.by_range.get(&it))
            .copied()
    }

    pub fn insert(&mut self, scope: &Scope, cursor: usize) {
        let group = self.group_of(scope).unwrap_or_else(|| {
            let group =
                self.groups.insert(Group { scope: scope.clone(), cursors: BTreeSet::new() });
            match scope.range() {
                Some(range) => self.by_range.insert(range, group),
                None => self.by_key.insert(scope.key.clone(), group),
            };
            *self.fingerprints.entry(fingerprint_of(scope.span())).or_default() += 1;
            group
        });
        assert!(self.groups[group].cursors.insert(cursor), "a cursor is indexed once");
        self.len += 1;
    }

    pub fn remove(&mut self, scope: &Scope, cursor: usize) {
        let group = self.group_of(scope).expect("the cursor is indexed");
        assert!(self.groups[group].cursors.remove(&cursor), "the cursor is indexed");
        self.len -= 1;
        if !self.groups[group].cursors.is_empty() {
            return;
        }
        self.groups.remove(group);
        match scope.range() {
            Some(range) => self.by_range.remove(&range),
            None => self.by_key.remove(&scope.key),
        };
        let fingerprint = fingerprint_of(scope.span());
        let count = self.fingerprints.get_mut(&fingerprint).expect("each group is counted");
        *count -= 1;
        if *count == 0 {
            self.fingerprints.remove(&fingerprint);
        }
    }

    /// Takes over all cursors of `other`, in a time that depends on the smaller of the two.
    pub fn absorb(&mut self, mut other: Self) {
        if other.len > self.len {
            std::mem::swap(self, &mut other);
        }
        for (_, Group { scope, cursors }) in other.groups {
            for cursor in cursors {
                self.insert(&scope, cursor);
            }
        }
    }

    /// Each cursor that has an event in `changes`, once.
    pub fn matching(&self, changes: &Changes) -> Vec<usize> {
        let groups = self.look_up_keys(changes).unwrap_or_else(|| {
            let has_event = |group: &Group| {
                let span = group.scope.span();
                !changes.within(span).is_empty() || changes.clearing(span, 0).is_some()
            };
            self.groups.iter().filter(|(_, group)| has_event(group)).map(|(id, _)| id).collect()
        });
        groups.into_iter().flat_map(|group| &self.groups[group].cursors).copied().collect()
    }

    /// Finds the groups of each key. It gives up if to look for the keys of each group is cheaper, as it is if a
    /// thousand ranges each have all of a thousand keys.
    fn look_up_keys(&self, changes: &Changes) -> Option<Vec<usize>> {
        if self.groups.len() <= changes.events.len() || !changes.range_tombstones.is_empty() {
            return None;
        }
        let mut groups = Vec::new();
        for key in changes.keys() {
            groups.extend(self.by_key.get(key));
            if self.groups.len() > self.by_key.len() {
                mutant!(IndexOnlySingleKeys => continue);
                let ranges = self.by_range.find_all_overlap(&Point::around(key));
                groups.extend(ranges.into_iter().map(|(_, group)| *group));
            }
            if groups.len() > self.groups.len() {
                return None;
            }
        }
        groups.sort_unstable();
        groups.dedup();
        Some(groups)
    }

    /// Whether any cursor could have an event in the digest's stretch of the log.
    pub fn may_match(&self, Digest { fingerprints, .. }: &Digest) -> bool {
        if self.fingerprints.capacity() < fingerprints.len() {
            self.fingerprints.keys().any(|it| fingerprints.binary_search(it).is_ok())
        } else {
            fingerprints.iter().any(|it| self.fingerprints.contains_key(it))
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_etcd::pb;

    use super::*;
    use crate::watch::events::Events;

    #[test]
    fn it_finds_what_a_look_at_every_cursor_finds_as_cursors_come_and_go() {
        let mut rng = fastrand::Rng::with_seed(1);
        let (mut index, mut scopes) = (ScopeIndex::default(), Slab::<Scope>::new());
        let key = |number: u16| Bytes::copy_from_slice(&number.to_be_bytes());
        for step in 0..40_000 {
            let (start, cursor) = (rng.u16(..2000), rng.usize(..=step % 1500));
            if let Some(scope) = scopes.try_remove(cursor) {
                index.remove(&scope, cursor);
            } else {
                let ends =
                    [Bytes::new(), key(start + 1), key(start + rng.u16(1..300)), "\0".into()];
                let scope = Scope { key: key(start), range_end: rng.choice(ends).unwrap() };
                index.insert(&scope, scopes.insert(scope.clone()));
            }
            let kv = Some(pb::KeyValue { key: key(rng.u16(..2300)), ..Default::default() });
            let mut events = Events::default();
            events.encode(&pb::Event { kv, ..Default::default() }, None);
            let changes = Changes::new(1, 1, events);
            let mut found = index.matching(&changes);
            found.sort_unstable();
            let all =
                scopes.iter().filter(|(_, scope)| scope.span().contains(changes.events.get(0).key));
            assert!(all.map(|(cursor, _)| cursor).eq(found), "at step {step}");
        }
    }
}
