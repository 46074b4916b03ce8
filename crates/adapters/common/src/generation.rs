//! Keeps a cluster apart from the one that it replaced when a loss was accepted.
//!
//! The high bits of a Raft term are its cluster's *generation*. Elections never reach them, and an
//! accepted loss raises them. Every Raft message carries a term, so no transport has to help: Raft
//! itself rejects what an earlier generation sends, and [`check`] refuses a later one.

use crate::{Error, Result};

/// These last for 200 years at ten elections a second.
const ELECTION_BITS: u32 = 36;
/// This leaves room for 4,095 accepted losses.
const STEP_MAX: u64 = 1 << 16;

/// The first term of a cluster that replaces the one which has reached `term`.
///
/// With a random `nonce`, two members that both accept a loss are unlikely to share a generation.
pub fn begin(term: u64, nonce: u64) -> Result<u64> {
    let generation = (term >> ELECTION_BITS) + 1 + nonce % STEP_MAX;
    generation.checked_mul(1 << ELECTION_BITS).ok_or(Error::TermsExhausted)
}

/// Whether `term` is one that [`begin`] gives. Its member has yet to campaign in its new cluster.
pub fn is_first_term(term: u64) -> bool {
    term > 0 && term.is_multiple_of(1 << ELECTION_BITS)
}

/// Whether `term` is of a later generation than `other`.
pub fn is_later(term: u64, other: u64) -> bool {
    term >> ELECTION_BITS > other >> ELECTION_BITS
}

/// A member never takes a term of a later generation, unless it has no term yet.
///
/// A and B commit entry 10. B loses it, and accepts the loss. If A followed B, it would overwrite the
/// last copy of that entry, or acknowledge B's entry 10 without storing it.
pub fn check(own_term: u64, term: u64) -> Result<()> {
    if own_term > 0 && is_later(term, own_term) {
        return Err(Error::Replaced);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_generation_fences_off_the_one_before_until_the_terms_run_out() {
        let (mut term, mut count) = (1, 0);
        while let Ok(next) = begin(term, u64::MAX) {
            assert!(check(term, next).is_err() && check(0, next).is_ok());
            term = next + (1 << ELECTION_BITS) / 2;
            assert!(check(next, term).is_ok());
            count += 1;
        }
        assert_eq!(count, 4095);
    }
}
