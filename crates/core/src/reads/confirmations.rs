//! On the leader: what waits for a majority to confirm that this node still leads.

use std::collections::VecDeque;

use tidemark_log::Index;
use tidemark_mutant::mutant;
use tidemark_replica::Round;

use crate::call::Call;
use crate::writes::Unchanged;

/// Something that waits for a round of confirmation.
pub(crate) enum Waiter {
    /// A read. Its read index is the commit index at the end of the wait.
    Read(Call),
    /// Writes that changed nothing, such as claims on a slot that is taken.
    NoOpWrites(Unchanged),
}

/// The waiters in the order of their rounds. `R` is a parameter only so that tests can make rounds.
pub(crate) struct Confirmations<R = Round> {
    reads: VecDeque<(R, Waiter)>,
    /// These always wait for a commit, and so for an fsync. No read may be queued behind them.
    no_op_writes: VecDeque<(R, Waiter)>,
}

impl<R: Copy + Ord> Confirmations<R> {
    pub fn new() -> Self {
        Self { reads: VecDeque::new(), no_op_writes: VecDeque::new() }
    }

    pub fn push(&mut self, round: R, waiter: Waiter) {
        match waiter {
            Waiter::Read(..) => self.reads.push_back((round, waiter)),
            Waiter::NoOpWrites(_) => self.no_op_writes.push_back((round, waiter)),
        }
    }

    /// Removes a waiter that may go on, given the last round that a majority confirmed.
    pub fn pop_ready(&mut self, confirmed: R, committed: Index) -> Option<Waiter> {
        let is_ready = |(round, waiter): &mut (R, Waiter)| {
            is_leadership_confirmed(*round, confirmed) && saw_only_committed(waiter, committed)
        };
        let ready = self.reads.pop_front_if(is_ready);
        ready.or_else(|| self.no_op_writes.pop_front_if(is_ready)).map(|(_, waiter)| waiter)
    }

    /// Removes a waiter whose time is up. A round that fails ends the term, but one that waits for a
    /// commit can take as long as a disk hangs.
    pub fn pop_expired(&mut self, now: u64) -> Option<Waiter> {
        let is_expired = |(_, waiter): &mut (R, Waiter)| match waiter {
            Waiter::Read(call) => call.is_expired(now),
            Waiter::NoOpWrites(it) => it.writes.batch.deadline() <= now,
        };
        let expired = self.reads.pop_front_if(is_expired);
        expired.or_else(|| self.no_op_writes.pop_front_if(is_expired)).map(|(_, waiter)| waiter)
    }

    /// Removes every waiter, because the term is over and its rounds with it.
    pub fn take_all(&mut self) -> impl Iterator<Item = Waiter> + use<R> {
        let Self { reads, no_op_writes } = std::mem::replace(self, Self::new());
        reads.into_iter().chain(no_op_writes).map(|(_, waiter)| waiter)
    }
}

/// Nothing is answered from the leader's state until a round that began after the call arrived has
/// been confirmed by a majority.
///
/// A leader that is cut off does not know that it has been replaced. It would report a slot as free
/// after its successor had sold it.
fn is_leadership_confirmed<R: Copy + Ord>(round: R, confirmed: R) -> bool {
    mutant!(SkipLeadershipCheck => return true);
    round <= confirmed
}

/// A write that changed nothing is answered only once every entry that it saw has committed.
///
/// A claim that is refused because of an uncommitted sale would report the slot as taken. If the
/// leader then failed and the sale were lost, no order of writes would explain that answer.
fn saw_only_committed(waiter: &Waiter, committed: Index) -> bool {
    mutant!(AnswerFromUncommitted => return true);
    match waiter {
        Waiter::NoOpWrites(writes) => writes.saw <= committed,
        Waiter::Read(..) => true,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Failure;
    use crate::testing::{DEADLINE, read, write};

    fn no_op_write(saw: u64) -> Waiter {
        Waiter::NoOpWrites(Unchanged::of(write(1), Index(saw), Err(Failure::Overloaded)))
    }

    #[test]
    fn a_read_waits_for_its_own_round() {
        let mut confirmations = Confirmations::new();
        confirmations.push(2, Waiter::Read(read(1)));
        assert!(confirmations.pop_ready(1, Index(9)).is_none());
        assert!(matches!(confirmations.pop_ready(2, Index(5)), Some(Waiter::Read(_))));
    }

    #[test]
    fn a_write_that_changed_nothing_waits_for_its_round_and_for_what_it_saw() {
        let mut confirmations = Confirmations::new();
        confirmations.push(2, no_op_write(7));
        assert!(confirmations.pop_ready(1, Index(7)).is_none());
        assert!(confirmations.pop_ready(2, Index(6)).is_none());
        assert!(confirmations.pop_ready(2, Index(7)).is_some());
    }

    #[test]
    fn a_read_overtakes_a_write_that_waits_for_a_commit() {
        let mut confirmations = Confirmations::new();
        confirmations.push(1, no_op_write(7));
        confirmations.push(2, Waiter::Read(read(1)));
        assert!(matches!(confirmations.pop_ready(2, Index(5)), Some(Waiter::Read(..))));
    }

    #[test]
    fn a_read_or_a_write_whose_entries_never_commit_expires() {
        for waiter in [Waiter::Read(read(1)), no_op_write(7)] {
            let mut confirmations = Confirmations::new();
            confirmations.push(2, waiter);
            assert!(confirmations.pop_expired(DEADLINE - 1).is_none());
            assert!(confirmations.pop_expired(DEADLINE).is_some());
        }
    }
}
