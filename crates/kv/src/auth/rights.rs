//! The keys that a role may use, and those that several roles may use together.

use std::cell::{Cell, OnceCell};

use bytes::Bytes;
use tidemark_etcd::pb::Permission;
use tidemark_etcd::pb::permission::Type;
use tidemark_mutant::mutant;

use super::rows::RoleRow;
use crate::rows::key_set::End;
use crate::rows::span::Span;

/// Merging a range with the others takes about as long as so many searches of a role.
const STEPS_PER_MERGED_RANGE: usize = 8;

/// What a request does with a key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
#[expect(missing_docs, reason = "they are etcd's two kinds of permission")]
pub enum Use {
    Read,
    Write,
}

/// The starts and ends of some ranges, in order. No two overlap or touch.
#[derive(PartialEq)]
struct Ranges<B>(Box<[(B, End<B>)]>);

impl<B: AsRef<[u8]> + Ord> Ranges<B> {
    fn new(mut ranges: Vec<(B, End<B>)>) -> Self {
        ranges.sort();
        ranges.dedup_by(|(start, end), (_, earlier_end)| {
            let is_joined = earlier_end.borrowed() >= End::Before(B::as_ref(start));
            if is_joined && end > earlier_end {
                std::mem::swap(end, earlier_end);
            }
            is_joined
        });
        Self(ranges.into())
    }

    fn range_with(&self, key: &[u8]) -> Option<&(B, End<B>)> {
        let begun = self.0.partition_point(|(start, _)| start.as_ref() <= key);
        self.0[..begun].last().filter(|(_, end)| end.is_after(key))
    }

    fn first_from(&self, key: &[u8]) -> Option<&(B, End<B>)> {
        self.0.get(self.0.partition_point(|(start, _)| start.as_ref() < key))
    }
}

/// The keys that a role may read, and those that it may write.
#[derive(PartialEq)]
pub(super) struct Role([Ranges<Bytes>; 2]);

impl Role {
    pub fn of(row: &RoleRow) -> Self {
        Self([Type::Read, Type::Write].map(|wanted| {
            let gives = |it: &&Permission| {
                Type::try_from(it.perm_type).is_ok_and(|it| it == wanted || it == Type::Readwrite)
            };
            Ranges::new(row.permissions.iter().filter(gives).filter_map(range_of).collect())
        }))
    }
}

/// The range of a permission, unless it is empty.
fn range_of(Permission { key, range_end, .. }: &Permission) -> Option<(Bytes, End<Bytes>)> {
    let end = match Span::new(key, range_end) {
        Span::Key(key) => End::Before([key, &[0]].concat().into()),
        Span::Between(start, end) if start >= end => return None,
        Span::Between(..) => End::Before(range_end.clone()),
        Span::From(_) => End::Open,
    };
    Some((key.clone(), end))
}

/// The keys that some roles together may use in one way. It lasts for the check of one request.
///
/// It searches each role in turn, until that has cost as much as merging them would. A user may have a thousand roles, and
/// a transaction 4,096 keys.
pub(crate) struct Rights<'a> {
    roles: Vec<&'a Ranges<Bytes>>,
    merged: OnceCell<Ranges<&'a [u8]>>,
    steps_to_merge: usize,
    steps: Cell<usize>,
}

impl<'a> Rights<'a> {
    pub(super) fn new(roles: impl Iterator<Item = &'a Role>, used: Use) -> Self {
        let roles: Vec<_> = roles.map(|role| &role.0[used as usize]).collect();
        let ranges: usize = roles.iter().map(|it| it.0.len()).sum();
        let steps_to_merge = STEPS_PER_MERGED_RANGE * ranges;
        Self { roles, merged: OnceCell::new(), steps_to_merge, steps: Cell::new(0) }
    }

    /// A span may be used only if the roles' permissions together cover all of it, whichever keys exist.
    ///
    /// Otherwise the right to one voyage's prefix would allow a delete from there to the last key.
    pub fn cover(&self, span: Span<'_>) -> bool {
        let mut from = span.start();
        while let Some(end) = self.end_of_right(from) {
            mutant!(CheckOnlyFirstKey => return true);
            match (end, span) {
                (End::Open, _) | (_, Span::Key(_)) => return true,
                (End::Before(end), Span::Between(_, wanted)) if wanted <= end => return true,
                (End::Before(end), _) => from = end,
            }
        }
        false
    }

    /// If `key` may be used, an end up to which all later ones may. Another right may begin there.
    pub fn end_of_right(&self, key: &[u8]) -> Option<End<&'a [u8]>> {
        match self.begin_search() {
            Some(merged) => merged.range_with(key).map(|&(_, end)| end),
            None => self.roles.iter().filter_map(|it| Some(it.range_with(key)?.1.borrowed())).max(),
        }
    }

    /// The start of the first right after `key`, which may not be used.
    pub fn start_of_next_right(&self, key: &[u8]) -> Option<&'a [u8]> {
        match self.begin_search() {
            Some(merged) => merged.first_from(key).map(|&(start, _)| start),
            None => self.roles.iter().filter_map(|it| Some(&it.first_from(key)?.0[..])).min(),
        }
    }

    /// The work so far, in searches of one role.
    pub fn steps(&self) -> usize {
        self.steps.get()
    }

    /// Counts a search, and returns the merged ranges if it should use those.
    fn begin_search(&self) -> Option<&Ranges<&'a [u8]>> {
        let merge = || {
            self.steps.update(|steps| steps + self.steps_to_merge);
            let ranges = self.roles.iter().flat_map(|it| &it.0);
            Ranges::new(ranges.map(|(start, end)| (&start[..], end.borrowed())).collect())
        };
        let merged = (self.steps() > self.steps_to_merge).then(|| self.merged.get_or_init(merge));
        self.steps.update(|steps| steps + merged.map_or(self.roles.len(), |_| 1));
        merged
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_and_separate_roles_cover_the_same_spans_as_their_permissions() {
        // Each key that may be named is followed by the next possible one.
        let keys: Vec<_> = (b'a'..b'h').flat_map(|it| [vec![it], vec![it, 0]]).collect();
        let mut rng = fastrand::Rng::with_seed(1);
        let mut permission = || {
            let (key, end) = (vec![rng.u8(b'a'..b'h')].into(), vec![rng.u8(b'a'..b'h')]);
            let range_end = rng.choice([vec![], vec![0], end.clone(), end]).unwrap().into();
            Permission { perm_type: rng.i32(0..4), key, range_end }
        };
        for _ in 0..2000 {
            let rows =
                [(); 3].map(|()| RoleRow { permissions: [(); 3].map(|()| permission()).into() });
            let is_writable = |key: &&Vec<u8>| {
                let mut all = rows.iter().flat_map(|row| &row.permissions);
                all.any(|it| {
                    matches!(it.perm_type, 1 | 2) && Span::new(&it.key, &it.range_end).contains(key)
                })
            };
            let roles = rows.each_ref().map(Role::of);
            for steps_to_merge in [0, usize::MAX] {
                let rights = Rights { steps_to_merge, ..Rights::new(roles.iter(), Use::Write) };
                for Permission { key, range_end, .. } in [(); 8].map(|()| permission()) {
                    let span = Span::new(&key, &range_end);
                    let mut named = keys.iter().filter(|it| span.contains(it) || **it == key);
                    assert_eq!(rights.cover(span), named.all(|it| is_writable(&it)), "{span}");
                }
            }
        }
    }
}
