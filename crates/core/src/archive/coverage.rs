//! Which revisions and times a manifest can restore. None of this reads an object.

use serde::{Deserialize, Serialize};
use tidemark_log::Index;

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
        self.spans_after(base).last().map_or(base.index, |it| it.last.index)
    }

    /// The base from which the fewest entries lead to `target`, if any do.
    pub fn base_for(&self, target: Index) -> Option<&Base> {
        self.bases.iter().rfind(|it| (it.index..=self.reach_of(it)).contains(&target))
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
        let has_runs = self.bases.iter().nth_back(1).is_none_or(|it| self.next > Some(it.index));
        let marked = self.spans.iter().rev().find_map(|it| it.times).filter(|_| has_runs);
        marked.map(|it| it.last).or_else(|| Some(self.stretches().last()?.last_millis))
    }

    /// All that can be restored, in order.
    pub fn stretches(&self) -> Vec<Stretch> {
        let mut stretches: Vec<Stretch> = Vec::new();
        for base in &self.bases {
            let marked = self.spans_after(base).iter().rev().find_map(|it| it.times);
            let marked = marked.map(|it| it.last);
            let (first, last) = (base.index.max(Index(1)), self.reach_of(base));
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

    /// What lies between the stretches, and after the last if the runs have gone on without a base.
    pub fn gaps(&self) -> Vec<Gap> {
        let stretches = self.stretches();
        let gap_after = |it: &Stretch, next: Option<&Stretch>| Gap {
            first_revision: it.last.0 + 1,
            last_revision: next.map(|it| it.first.0 - 1),
        };
        // The runs will reach a backup that is ahead of them.
        let is_ahead =
            |it: &Stretch| self.next.is_some_and(|next| next <= it.first) && !self.lacks_base();
        let pairs = stretches.windows(2).filter(|it| !is_ahead(&it[1]));
        let between = pairs.map(|it| gap_after(&it[0], Some(&it[1])));
        let is_open = self.lacks_base() || (self.next.is_none() && !self.spans.is_empty());
        between.chain(stretches.last().filter(|_| is_open).map(|it| gap_after(it, None))).collect()
    }

    /// Whether runs are being added that no base leads to.
    pub fn lacks_base(&self) -> bool {
        let leads_on = |base: &Base, next| base.takes_runs() && self.reach_of(base) + 1 >= next;
        self.next.is_some_and(|next| !self.bases.iter().any(|base| leads_on(base, next)))
    }
}
