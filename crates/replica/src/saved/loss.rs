//! The revisions at which a cluster may have lost acknowledged writes.

use std::fmt;

use serde::{Deserialize, Serialize};
use tidemark_log::Index;

/// The record must fit beside the vote. With more losses than this, the oldest become one range.
const RANGES_MAX: usize = 8;

/// Revisions whose acknowledged writes may be lost: to a relaxed majority's power loss, or because an
/// operator accepted that. No new write is given a revision in this range, but an old one may have survived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Loss {
    /// The first revision that may be gone.
    pub from: Index,
    /// The last one.
    pub through: Index,
}

/// Every loss so far, oldest first. A revision that it covers once stays covered.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Losses(Vec<Loss>);

impl Losses {
    /// The ranges, which do not overlap.
    pub fn iter(&self) -> impl Iterator<Item = Loss> {
        self.0.iter().copied()
    }

    /// The range that `index` lies in, if any.
    pub fn covering(&self, index: Index) -> Option<Loss> {
        self.iter().find(|loss| (loss.from..=loss.through).contains(&index))
    }

    /// Adds the losses of `other`. Returns whether any was new.
    pub(crate) fn merge(&mut self, other: &Self) -> bool {
        let mut ranges: Vec<Loss> = self.iter().chain(other.iter()).collect();
        ranges.sort_unstable();
        ranges.dedup_by(|next, kept| {
            let touches = next.from <= kept.through + 1;
            if touches {
                kept.through = kept.through.max(next.through);
            }
            touches
        });
        while ranges.len() > RANGES_MAX {
            ranges[0].through = ranges.remove(1).through;
        }
        std::mem::replace(&mut self.0, ranges) != self.0
    }
}

impl From<Loss> for Losses {
    fn from(loss: Loss) -> Self {
        Self(vec![loss])
    }
}

impl fmt::Display for Losses {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ranges: Vec<String> =
            self.iter().map(|loss| format!("{} to {}", loss.from, loss.through)).collect();
        write!(
            f,
            "the cluster may have lost writes that were acknowledged with revisions {}",
            ranges.join(", and ")
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn loss(from: u64, through: u64) -> Loss {
        Loss { from: Index(from), through: Index(through) }
    }

    #[test]
    fn a_later_loss_joins_the_earlier_ones_and_a_known_one_is_not_new() {
        let mut losses = Losses::from(loss(10, 19));
        assert!(losses.merge(&loss(30, 39).into()));
        assert!(!losses.merge(&loss(12, 15).into()));
        assert!(losses.merge(&loss(35, 50).into()));
        assert_eq!(losses.0, [loss(10, 19), loss(30, 50)]);
    }

    #[test]
    fn too_many_losses_become_wider_and_none_is_dropped() {
        let mut losses = Losses::default();
        for first in (0..100).step_by(10) {
            losses.merge(&loss(first, first + 1).into());
        }
        assert_eq!((losses.0.len(), losses.0[0]), (RANGES_MAX, loss(0, 21)));
    }
}
