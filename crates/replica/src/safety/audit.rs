//! Detects that this node's state differs from a majority's.
//!
//! Each state keeps a running hash of everything that it has applied, and each status carries a few
//! recent values of it.

use std::collections::BTreeMap;

use tidemark_log::{Index, Term, Terms};

use crate::{DiskId, Membership};

/// How many indexes are remembered. It is enough for
/// a few seconds at the highest rate, or for a peer that is as far ahead.
const INDEXES_MAX: usize = 256;
const SENT_MAX: usize = 3;

#[derive(Default)]
pub(crate) struct Audit {
    /// This node's hash at the regular indexes, which every replica records.
    regular: BTreeMap<Index, u64>,
    /// Its hash where it stands now, which is where the others stand once the cluster is quiet.
    current: Option<(Index, u64)>,
    /// The peers' hashes, each with the term that its peer was in.
    claims: BTreeMap<Index, BTreeMap<DiskId, (Term, u64)>>,
}

impl Audit {
    pub fn note_regular(&mut self, index: Index, hash: u64) {
        self.regular.insert(index, hash);
        if self.regular.len() > INDEXES_MAX {
            self.regular.pop_first();
        }
    }

    pub fn note_current(&mut self, index: Index, hash: u64) {
        self.current = Some((index, hash));
    }

    /// The state has been replaced, and answers for none of the old one's hashes.
    pub fn forget_own(&mut self) {
        self.regular.clear();
        self.current = None;
    }

    pub fn recent_hashes(&self) -> Vec<(Index, u64)> {
        let regular = self.regular.iter().rev().take(SENT_MAX).map(|(index, hash)| (*index, *hash));
        regular.chain(self.current).collect()
    }

    pub fn note_claims(&mut self, peer: DiskId, term: Term, hashes: &[(Index, u64)]) {
        for (index, hash) in hashes.iter().take(SENT_MAX + 1) {
            self.claims.entry(*index).or_default().insert(peer, (term, *hash));
            if self.claims.len() > INDEXES_MAX {
                self.claims.pop_first();
            }
        }
    }

    /// An index at which a majority of the voters agree on a hash that is not ours. They must
    /// agree: if everybody differed from everybody, nobody's state should be thrown away.
    ///
    /// A claim from before the term of our entry is about another, which a relaxed cluster lost.
    pub fn outvoted_at(&self, membership: &Membership, log: &Terms) -> Option<Index> {
        let term_at = |index: Index| log.term(index).unwrap_or(log.base().term);
        self.claims.iter().find_map(|(index, claims)| {
            let current = self.current.filter(|(at, _)| at == index).map(|(_, hash)| hash);
            let own = self.regular.get(index).copied().or(current)?;
            let backers = |hash: u64| {
                let backs = |it: &&(Term, u64)| it.1 == hash && it.0 >= term_at(*index);
                membership
                    .voters()
                    .filter_map(|voter| claims.get(&voter.disk))
                    .filter(backs)
                    .count()
            };
            let outvotes =
                |&(_, hash): &(Term, u64)| hash != own && backers(hash) >= membership.majority();
            claims.values().any(outvotes).then_some(*index)
        })
    }
}

#[cfg(test)]
mod tests {
    use tidemark_log::Mode;

    use super::*;
    use crate::testing::{context, disk};

    /// This node's hash is 0 at an entry of term 1. Each claim is a peer's term and hash.
    fn is_outvoted(claims: [(u64, u64); 2]) -> bool {
        let (cx, mut audit) = (context(Mode::Relaxed, 3), Audit::default());
        audit.note_current(Index(5), 0);
        for (node, (term, hash)) in (1..).zip(claims) {
            audit.note_claims(disk(node), Term(term), &[(Index(5), hash)]);
        }
        audit.outvoted_at(cx.membership(), cx.log().terms()).is_some()
    }

    #[test]
    fn only_a_majority_that_agrees_about_the_same_entry_outvotes_a_node() {
        assert!(is_outvoted([(1, 7), (1, 7)]));
        assert!(!is_outvoted([(1, 7), (1, 8)]));
        assert!(!is_outvoted([(1, 7), (0, 7)]));
        assert!(!is_outvoted([(1, 0), (1, 0)]));
    }
}
