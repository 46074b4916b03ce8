//! Lets the original of a moved directory find out that its copy has run.
//!
//! B is copied to another machine, where it commits entry 10 with A. The original is then started again, and its own
//! machine still vouches for it. If nothing told it otherwise, it would help C to lead without that entry.
//!
//! So the copy raises the term to a round number, and counts only once every majority has another voter with such a
//! term. The original cannot join a majority without seeing that term, and then counts as rebooted. It cannot tell
//! whose move it has missed.

use crate::generation;

/// This leaves room for 16 million elections between two moves, and for 4,095 moves in a generation.
const STEP: u64 = 1 << 24;

/// The term with which a directory that has reached `term` announces its move.
///
/// There is none for a member that does not know its generation yet, or whose generation has no room.
pub fn announcing_term(term: u64) -> Option<u64> {
    let next = (term / STEP + 1).checked_mul(STEP)?;
    (term > 0 && !generation::is_later(next, term)).then_some(next)
}

/// Whether `term` is one with which a move is announced.
pub fn is_announcing(term: u64) -> bool {
    announcing_term(term.saturating_sub(1)) == Some(term)
}

/// Whether `term` may stem from a copy of the directory that has reached `own_term`.
pub fn may_have_missed_one(own_term: u64, term: u64) -> bool {
    announcing_term(own_term).is_some_and(|announced| term >= announced)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_move_shows_to_its_original_and_none_begins_a_generation() {
        let (mut term, mut count) = (1, 0);
        while let Some(next) = announcing_term(term) {
            assert!(may_have_missed_one(term, next) && !may_have_missed_one(term, next - 1));
            assert!(is_announcing(next) && !generation::is_later(next, 1));
            term = next;
            count += 1;
        }
        assert_eq!(count, 4095);
    }
}
