//! Which revisions and times a manifest can restore. None of this reads an object.

use serde::{Deserialize, Serialize};
use tidemark_log::Index;

use super::holes::Flaw;
use super::manifest::{Base, Manifest, Span};

/// Revisions of which each can be restored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stretch {
    /// The first.
    pub first: Index,
    /// The last.
    pub last: Index,
    /// The time of its first base, in milliseconds since 1970.
    pub first_millis: u64,
    /// The last time that it knows of.
    pub last_millis: u64,
}

/// Revisions that cannot be restored, although earlier ones can.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    /// The first.
    pub first_revision: u64,
    /// The last. A gap has none until a base after it is whole.
    pub last_revision: Option<u64>,
    /// It lies between the runs and a later backup, and closes if the members go on archiving.
    #[serde(default)]
    pub is_pending: bool,
}

impl Manifest {
    /// The spans that have the entries after `base`, up to the next gap.
    pub fn spans_after(&self, base: &Base) -> &[Span] {
        let spans = &self.spans[self.spans.partition_point(|it| it.last.index <= base.index)..];
        if !base.takes_runs() || spans.first().is_none_or(|it| it.first > base.index + 1) {
            return &[];
        }
        spans.chunk_by(Span::is_followed_by).next().unwrap_or_default()
    }

    fn reach_of(&self, base: &Base) -> Index {
        let last = self.spans_after(base).last().map_or(base.index, |it| it.last.index);
        self.holes.end_after(base.index).map_or(last, |end| end.min(last))
    }

    /// The base from which the fewest entries lead to `target`, if any do. One that lacks values is the last resort.
    pub fn base_for(&self, target: Index) -> Option<&Base> {
        let leads_there = |it: &&Base| (it.index..=self.reach_of(it)).contains(&target);
        let mut bases = self.usable_bases().filter(leads_there);
        let lacks_values = |it: &Base| matches!(self.flaw_of(it), Some(Flaw::LacksValues(_)));
        bases.clone().rfind(|it| !lacks_values(it)).or_else(|| bases.next_back())
    }

    /// The last revision that can be restored, among those up to `index`.
    pub fn last_up_to(&self, index: Index) -> Option<Index> {
        let reaches = self.usable_bases().filter(|it| it.index <= index);
        reaches.map(|it| self.reach_of(it).min(index)).max().filter(|it| it.0 > 0)
    }

    /// Whether it has runs, and not only backups.
    pub fn has_runs(&self) -> bool {
        self.next.is_some() || !self.spans.is_empty()
    }

    /// Whether the runs have ended before the last two bases, as they do if the members no longer archive.
    pub(super) fn have_runs_ended(&self) -> bool {
        self.bases.iter().nth_back(1).is_some_and(|it| self.next <= Some(it.index))
    }

    /// The time of the last mark in its runs.
    pub fn last_mark(&self) -> Option<u64> {
        self.spans.iter().rev().find_map(|it| it.times).map(|it| it.last)
    }

    /// Whether a run has this entry. The leader's marks then date it, and the clock of a base's taker must not.
    ///
    /// The machine that takes the backups is ten minutes slow. A restore to just before a mistaken delete would get
    /// the base that was taken just after.
    pub fn has_entry(&self, index: Index) -> bool {
        self.spans.iter().any(|it| (it.first..=it.last.index).contains(&index))
    }

    /// The archive's last time. It is a leader's, unless the runs have ended before the last two bases.
    pub(super) fn last_time(&self) -> Option<u64> {
        let marked = self.last_mark().filter(|_| !self.have_runs_ended());
        marked.or_else(|| Some(self.stretches().last()?.last_millis))
    }

    /// All that can be restored, in order.
    pub fn stretches(&self) -> Vec<Stretch> {
        let mut stretches: Vec<Stretch> = Vec::new();
        for base in self.usable_bases() {
            let (first, last) = (base.index.max(Index(1)), self.reach_of(base));
            let reached = self.spans_after(base).iter().filter(|it| it.last.index <= last);
            let marked = reached.rev().find_map(|it| it.times).map(|it| it.last);
            match stretches.last_mut() {
                Some(before) if first <= before.last + 1 => {
                    before.last = before.last.max(last);
                    let taken = Some(base.millis).filter(|_| !self.has_entry(base.index));
                    before.last_millis = before.last_millis.max(marked.max(taken).unwrap_or(0));
                }
                _ if last < first => {}
                _ => {
                    let last_millis = marked.unwrap_or(0).max(base.millis);
                    stretches.push(Stretch { first, last, first_millis: base.millis, last_millis });
                }
            }
        }
        stretches
    }

    /// All that lies between the stretches, and after the last if the archive has gone on without a base.
    pub fn gaps(&self) -> Vec<Gap> {
        let (stretches, lacks_base) = (self.stretches(), self.lacks_base());
        let between = stretches.windows(2).map(|it| Gap {
            first_revision: it[0].last.0 + 1,
            last_revision: Some(it[1].first.0 - 1),
            is_pending: self.next.is_some_and(|next| next <= it[1].first) && !lacks_base,
        });
        let last = stretches.last().map(|it| it.last);
        let is_open = lacks_base
            || (self.next.is_none() && !self.spans.is_empty())
            || self.bases.last().is_some_and(|it| it.index > last.unwrap_or_default());
        // Before its first base, an archive has promised nothing.
        let end = last.or(self.bases.first().map(|it| it.index.max(Index(1)) - 1));
        let open = end.filter(|_| is_open).map(|end| Gap {
            first_revision: end.0 + 1,
            last_revision: None,
            is_pending: false,
        });
        between.chain(open).collect()
    }

    /// Whether runs are being added that no base leads to.
    pub fn lacks_base(&self) -> bool {
        let leads_on = |base: &Base, next| base.takes_runs() && self.reach_of(base) + 1 >= next;
        self.next.is_some_and(|next| !self.usable_bases().any(|base| leads_on(base, next)))
    }
}
