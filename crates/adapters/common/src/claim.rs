//! Settles which cluster goes on once a member has accepted a loss.
//!
//! A and B both accept a loss, and each removes the other. To A, a B that is out of reach looks like a dead one, so both
//! would sell the same slot. So such a member sends its [`Claim`] to the old members, and leads only once each has
//! stopped for good or has been named as *fenced* by the operator.

use crate::generation;

/// A cluster's claim to succeed another. Of two claims, the greater wins, unless both have writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Claim {
    /// Whether the cluster may have taken a write.
    pub has_writes: bool,
    /// The member's present term.
    pub term: u64,
    /// The last term that the member knew of the old cluster.
    pub old_term: u64,
}

/// What a member does about another's claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reaction {
    /// It stops for good, as replaced.
    pub stops: bool,
    /// It answers with its own claim, which stops the other. Otherwise it answers that it has given way.
    pub objects: bool,
}

impl Claim {
    /// The reaction to `other` of a member whose own cluster has this claim.
    ///
    /// A member without a term has nothing to lose, and need not stop. If both clusters have writes, both stop, since
    /// only an operator can choose between them.
    pub fn react_to(self, other: Self) -> Reaction {
        if !generation::is_later(self.term, other.old_term) {
            return Reaction { stops: self.term > 0, objects: false };
        }
        let is_tie = self.has_writes && other.has_writes;
        Reaction { stops: is_tie || self <= other, objects: is_tie || self >= other }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn of_two_rivals_one_stops_and_none_gives_way_without_stopping() {
        for (first, second) in [(false, false), (false, true), (true, false), (true, true)] {
            let claim = |has_writes, nonce| Claim {
                has_writes,
                term: generation::begin(7, nonce).unwrap(),
                old_term: 7,
            };
            let (a, b) = (claim(first, 1), claim(second, 2));
            let (of_a, of_b) = (a.react_to(b), b.react_to(a));
            assert_eq!((of_a.objects, of_b.objects), (of_b.stops, of_a.stops));
            assert_eq!((of_a.stops, of_b.stops), (!first || second, first));
        }
    }
}
