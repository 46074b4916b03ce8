//! The comparison of running hashes: a replica whose state differs from a majority's finds out.

use std::collections::BTreeMap;

use tidemark_log::{Index, Term};

use crate::{DiskId, Membership};

/// Enough for a few seconds at the highest rate, or for a peer that is as far ahead.
const INDEXES_MAX: usize = 256;
const TOLD_MAX: usize = 3;

#[derive(Default)]
pub(crate) struct Audit {
    /// This node's hash at the regular indexes, which every replica records.
    regular: BTreeMap<Index, u64>,
    /// And where it stands now, which is where the others stand once the cluster is quiet.
    current: Option<(Index, u64)>,
    /// Each with the term that its peer was in.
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

    pub fn to_tell(&self) -> Vec<(Index, u64)> {
        let regular = self.regular.iter().rev().take(TOLD_MAX).map(|(index, hash)| (*index, *hash));
        regular.chain(self.current).collect()
    }

    pub fn note_claims(&mut self, peer: DiskId, term: Term, hashes: &[(Index, u64)]) {
        for (index, hash) in hashes.iter().take(TOLD_MAX + 1) {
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
    pub fn outvoted_at(
        &self,
        membership: &Membership,
        term_at: impl Fn(Index) -> Term,
    ) -> Option<Index> {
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
