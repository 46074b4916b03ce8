//! Tracks how far the log has got, and so what this node may acknowledge.
//!
//! An entry is *written* when it is in the log's files, *synced* after its own fsync, and *durable*
//! once the log has also recorded on disk that it reaches that far. The log numbers the operations
//! that it is given with consecutive *tickets*, and reports its progress by ticket. This module
//! turns tickets into indexes. A truncation pulls those indexes back at once, because a notice
//! about entries that have since been replaced must vouch for nothing.
//!
//! Every [`Action::Log`] is made here, so that no operation goes uncounted. So is
//! [`Acknowledgeable`], without which nothing can be acknowledged or counted towards a commit.

use std::collections::VecDeque;

use tidemark_log::{Entry, Index, Meta, Op, Position, Term, Ticket};
use tidemark_mutant::mutant;

use crate::config::ELECTION_TICKS;
use crate::node::action::Action;

/// What an entry costs in memory beyond its payload.
pub(crate) const ENTRY_OVERHEAD_BYTES: usize = 64;

/// The memory that an entry takes.
pub(crate) fn weight(entry: &Entry) -> usize {
    entry.payload.len() + ENTRY_OVERHEAD_BYTES
}

/// Proof that the log holds everything up to an index as safely as the durability mode demands.
///
/// If a node acknowledged entry 10 before that, a power loss could take the entry from a majority
/// after a client had been told that it was committed.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Acknowledgeable(Index);

impl Acknowledgeable {
    pub fn index(self) -> Index {
        self.0
    }

    /// The proof for `index`, if this one covers it.
    pub fn narrow_to(self, index: Index) -> Option<Self> {
        (index <= self.0).then_some(Self(index))
    }
}

/// An append or a reset that is not yet durable.
struct Append {
    ticket: Ticket,
    /// The last of its entries that has not been replaced since.
    last: Index,
    bytes: usize,
}

/// The operations that the log has yet to finish, and the indexes that it has reached.
pub(crate) struct Durability {
    /// How many entries past the durable index may be acknowledged. It is zero in strict mode.
    ack_window: u64,
    last_ticket: Ticket,
    written_ticket: Ticket,
    durable_ticket: Ticket,
    /// The end of the log once every operation so far has been carried out.
    submitted: Index,
    written: Index,
    durable: Index,
    /// Oldest first.
    appends: VecDeque<Append>,
    unwritten_bytes: usize,
    /// Indexes that are acknowledged only when they are durable, whatever the mode.
    barriers: VecDeque<Index>,
    /// Truncations and resets that the log has yet to carry out, with the last index that each keeps.
    truncations: VecDeque<(Ticket, Index)>,
    /// The saves that messages must wait for, with the ballot in each.
    binding_saves: VecDeque<(Ticket, (Term, bool))>,
    ballot: (Term, bool),
    stuck_ticks: u64,
}

impl Durability {
    /// For a log that has just been opened, which leaves everything in it durable.
    pub fn new(last: Index, ballot: (Term, bool)) -> Self {
        Self {
            ack_window: 0,
            last_ticket: Ticket(0),
            written_ticket: Ticket(0),
            durable_ticket: Ticket(0),
            submitted: last,
            written: last,
            durable: last,
            appends: VecDeque::new(),
            unwritten_bytes: 0,
            barriers: VecDeque::new(),
            truncations: VecDeque::new(),
            binding_saves: VecDeque::new(),
            ballot,
            stuck_ticks: 0,
        }
    }

    pub fn set_ack_window(&mut self, entries: u64) {
        self.ack_window = entries;
    }

    /// Nothing from `index` on will be acknowledged until that entry is durable.
    pub fn add_barrier(&mut self, index: Index) {
        assert!(index > self.submitted, "a barrier is set before its entry is submitted");
        self.barriers.push_back(index);
    }

    pub fn append(&mut self, entries: Vec<Entry>, actions: &mut Vec<Action>) -> Ticket {
        assert_eq!(entries[0].index, self.submitted + 1, "an append must continue the log");
        let last = entries[entries.len() - 1].index;
        let bytes = entries.iter().map(weight).sum();
        let ticket = self.submit(Op::Append(entries), actions);
        self.appends.push_back(Append { ticket, last, bytes });
        self.unwritten_bytes += bytes;
        self.submitted = last;
        ticket
    }

    /// Removes the entries from `from` on.
    pub fn truncate_suffix(&mut self, from: Index, actions: &mut Vec<Action>) -> Ticket {
        assert!(from <= self.submitted, "a truncation must remove something");
        let ticket = self.submit(Op::TruncateSuffix { from }, actions);
        self.pull_back(ticket, from - 1);
        ticket
    }

    /// Removes entries up to `through`, except for the newest `retain_bytes` of them.
    pub fn truncate_prefix(
        &mut self,
        through: Index,
        retain_bytes: u64,
        actions: &mut Vec<Action>,
    ) {
        assert!(through <= self.durable, "only durable entries leave the front of the log");
        self.submit(Op::TruncatePrefix { through, retain_bytes }, actions);
    }

    /// Empties the log, to go on after `base`. Until that is durable, nothing after `committed` is
    /// acknowledged, because the old log may differ from the leader's there.
    pub fn reset(&mut self, base: Position, committed: Index, actions: &mut Vec<Action>) -> Ticket {
        let ticket = self.submit(Op::Reset(base), actions);
        self.pull_back(ticket, committed);
        self.appends.push_back(Append { ticket, last: base.index, bytes: 0 });
        self.barriers.extend([committed + 1, base.index]);
        self.submitted = base.index;
        ticket
    }

    /// Saves the term, vote and identity. No message waits for this save.
    pub fn save(&mut self, meta: Meta, actions: &mut Vec<Action>) -> Ticket {
        self.submit(Op::Save(meta), actions)
    }

    /// Like [`Self::save`], but [`Self::is_saving`] holds until the save is durable.
    pub fn save_binding(&mut self, meta: Meta, actions: &mut Vec<Action>) -> Ticket {
        let ballot = (meta.term, meta.vote.is_some());
        assert!(ballot >= self.ballot, "a term never falls, and a vote is never withdrawn");
        let ticket = self.save(meta, actions);
        self.binding_saves.push_back((ticket, ballot));
        ticket
    }

    /// Asks the log to make everything so far durable without delay.
    pub fn sync(&mut self, actions: &mut Vec<Action>) -> Ticket {
        self.submit(Op::Sync, actions)
    }

    fn submit(&mut self, op: Op, actions: &mut Vec<Action>) -> Ticket {
        self.last_ticket = Ticket(self.last_ticket.0 + 1);
        actions.push(Action::Log { op, ticket: self.last_ticket });
        self.last_ticket
    }

    fn pull_back(&mut self, ticket: Ticket, kept: Index) {
        self.submitted = self.submitted.min(kept);
        self.written = self.written.min(kept);
        self.durable = self.durable.min(kept);
        for append in &mut self.appends {
            append.last = append.last.min(kept);
        }
        self.barriers.retain(|barrier| *barrier <= kept);
        self.truncations.push_back((ticket, kept));
        self.assert_order();
    }

    pub fn handle_written(&mut self, ticket: Ticket) {
        assert!(ticket <= self.last_ticket, "the log reports an operation that is not ours");
        let before = self.written_ticket;
        let fresh = self.appends.partition_point(|append| append.ticket <= before);
        for append in self.appends.range(fresh..).take_while(|append| append.ticket <= ticket) {
            self.written = append.last;
            self.unwritten_bytes -= append.bytes;
        }
        self.written_ticket = before.max(ticket);
        while self.truncations.pop_front_if(|(truncation, _)| *truncation <= ticket).is_some() {}
        self.assert_order();
    }

    /// An fsync has returned, which shows that the disk works. Its entries are not acknowledged yet.
    ///
    /// A, B and C sync entry 10, the power fails, and the entry is damaged on C. No ack mark covers
    /// it, so C takes it for a torn write, and elects a leader with D and E.
    pub fn handle_synced(&mut self, ticket: Ticket) {
        mutant!(AckBeforeMark => return self.handle_durable(ticket));
        self.handle_written(ticket);
        self.stuck_ticks = 0;
    }

    pub fn handle_durable(&mut self, ticket: Ticket) {
        self.handle_written(ticket);
        self.stuck_ticks = 0;
        while let Some(append) = self.appends.pop_front_if(|append| append.ticket <= ticket) {
            self.durable = append.last;
        }
        while let Some((_, ballot)) = self.binding_saves.pop_front_if(|(save, _)| *save <= ticket) {
            self.ballot = ballot;
        }
        let durable = self.durable;
        while self.barriers.pop_front_if(|barrier| *barrier <= durable).is_some() {}
        self.durable_ticket = self.durable_ticket.max(ticket);
        self.assert_order();
    }

    fn assert_order(&self) {
        assert!(self.durable <= self.written, "an entry is durable but not written");
        assert!(self.written <= self.submitted, "an entry is written but was not submitted");
        assert!(self.durable_ticket <= self.written_ticket);
    }

    pub fn tick(&mut self) {
        let is_waiting = self.durable < self.submitted || self.is_saving();
        self.stuck_ticks = if is_waiting { self.stuck_ticks + 1 } else { 0 };
    }

    /// For how many ticks an fsync has been due without the log finishing one.
    pub fn stuck_ticks(&self) -> u64 {
        self.stuck_ticks
    }

    /// Whether that has lasted for an election timeout.
    pub fn is_stuck(&self) -> bool {
        self.stuck_ticks >= ELECTION_TICKS
    }

    pub fn submitted(&self) -> Index {
        self.submitted
    }

    pub fn written(&self) -> Index {
        self.written
    }

    pub fn durable(&self) -> Index {
        self.durable
    }

    /// How far this node may acknowledge the log to a leader, or count itself as the leader.
    pub fn acknowledgeable(&self) -> Acknowledgeable {
        let limit = self.written.min(Index(self.durable.0.saturating_add(self.ack_window)));
        Acknowledgeable(self.barriers.front().map_or(limit, |barrier| limit.min(*barrier - 1)))
    }

    /// While a truncation is under way: the last index at which a reader of the log's files cannot
    /// meet an entry that has been replaced.
    pub fn readable_limit(&self) -> Option<Index> {
        self.truncations.iter().map(|(_, kept)| *kept).min()
    }

    /// The durable term, and whether there is a durable vote in it.
    pub fn ballot(&self) -> (Term, bool) {
        self.ballot
    }

    /// Whether a term, vote or membership is on its way to the disk.
    pub fn is_saving(&self) -> bool {
        !self.binding_saves.is_empty()
    }

    pub fn is_durable(&self, ticket: Ticket) -> bool {
        ticket <= self.durable_ticket
    }

    pub fn unwritten_bytes(&self) -> usize {
        self.unwritten_bytes
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::testing::{at, entries};

    /// A log that ends at 10.
    fn opened(ack_window: u64) -> Durability {
        let mut durability = Durability::new(Index(10), (Term(1), false));
        durability.set_ack_window(ack_window);
        durability
    }

    fn append(durability: &mut Durability, last: u64) -> Ticket {
        durability.append(entries(1, durability.submitted().0 + 1..=last), &mut Vec::new())
    }

    fn acknowledgeable(durability: &Durability) -> u64 {
        durability.acknowledgeable().index().0
    }

    #[test]
    fn a_strict_entry_is_acknowledged_only_once_it_is_durable() {
        let mut durability = opened(0);
        let (first, second) = (append(&mut durability, 12), append(&mut durability, 15));
        assert_eq!(durability.unwritten_bytes(), 5 * ENTRY_OVERHEAD_BYTES);
        durability.handle_written(second);
        assert_eq!((acknowledgeable(&durability), durability.unwritten_bytes()), (10, 0));
        durability.handle_durable(first);
        assert_eq!((acknowledgeable(&durability), durability.written()), (12, Index(15)));
    }

    #[test]
    fn a_synced_entry_is_not_acknowledged_before_the_ack_mark_covers_it() {
        let mut durability = opened(0);
        let ticket = append(&mut durability, 12);
        durability.handle_synced(ticket);
        assert_eq!(acknowledgeable(&durability), 10);
    }

    #[test]
    fn a_relaxed_entry_is_acknowledged_once_it_is_written_and_within_the_window() {
        let mut durability = opened(4);
        let (first, second) = (append(&mut durability, 12), append(&mut durability, 20));
        assert_eq!(acknowledgeable(&durability), 10);
        durability.handle_written(first);
        assert_eq!(acknowledgeable(&durability), 12);
        durability.handle_written(second);
        assert_eq!(acknowledgeable(&durability), 14);
        durability.handle_durable(first);
        assert_eq!(acknowledgeable(&durability), 16);
    }

    #[test]
    fn nothing_from_a_barrier_on_is_acknowledged_before_it_is_durable() {
        let mut durability = opened(100);
        durability.add_barrier(Index(13));
        let (first, second) = (append(&mut durability, 13), append(&mut durability, 20));
        durability.handle_written(second);
        assert_eq!(acknowledgeable(&durability), 12);
        durability.handle_durable(first);
        assert_eq!(acknowledgeable(&durability), 20);
    }

    #[test]
    fn a_notice_for_entries_that_were_truncated_vouches_for_nothing() {
        let mut durability = opened(0);
        let replaced = append(&mut durability, 20);
        let truncation = durability.truncate_suffix(Index(9), &mut Vec::new());
        let replacement = append(&mut durability, 20);
        durability.handle_durable(replaced);
        assert_eq!(acknowledgeable(&durability), 8);
        assert_eq!(durability.readable_limit(), Some(Index(8)));
        durability.handle_durable(truncation);
        assert_eq!((acknowledgeable(&durability), durability.readable_limit()), (8, None));
        durability.handle_durable(replacement);
        assert_eq!(acknowledgeable(&durability), 20);
    }

    #[test]
    fn a_reset_is_acknowledged_only_once_it_is_durable_even_in_relaxed_mode() {
        let mut durability = opened(100);
        let reset = durability.reset(at(2, 50), Index(7), &mut Vec::new());
        durability.handle_written(reset);
        assert_eq!(acknowledgeable(&durability), 7);
        durability.handle_durable(reset);
        assert_eq!(acknowledgeable(&durability), 50);
    }

    #[test]
    fn a_vote_counts_only_once_its_save_is_durable() {
        let mut durability = opened(100);
        let meta = Meta { term: Term(2), vote: Some(1), host: Bytes::new() };
        let save = durability.save_binding(meta, &mut Vec::new());
        durability.handle_written(save);
        assert_eq!((durability.is_saving(), durability.ballot()), (true, (Term(1), false)));
        durability.handle_durable(save);
        assert_eq!((durability.is_saving(), durability.ballot()), (false, (Term(2), true)));
    }

    #[test]
    #[should_panic(expected = "not ours")]
    fn a_notice_for_an_operation_that_somebody_else_submitted_is_fatal() {
        opened(0).handle_durable(Ticket(1));
    }
}
