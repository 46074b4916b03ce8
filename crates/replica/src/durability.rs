//! How far the log has got, and so what this node may acknowledge.
//!
//! The log reports tickets. This turns them into indexes, which a cut or a reset pulls back at
//! once: a notice for entries that have since been replaced must vouch for nothing.

use std::collections::VecDeque;

use tidemark_log::{Index, Term, Ticket};

struct Append {
    ticket: u64,
    last: Index,
    bytes: usize,
}

pub(crate) struct Durability {
    /// How far past the flush an acknowledgement may go: zero in the strict tier.
    window: u64,
    issued: u64,
    written_ticket: u64,
    durable_ticket: u64,
    written: Index,
    /// An entry is synced one fsync before it is durable.
    synced: Index,
    durable: Index,
    /// Appends and resets that are not yet durable, oldest first.
    appends: VecDeque<Append>,
    unwritten_bytes: usize,
    /// Indexes that are acknowledged only when durable, whatever the tier (rule 5).
    barriers: VecDeque<Index>,
    /// Cuts and resets that the log has yet to carry out, with the last index that each leaves.
    cuts: VecDeque<(u64, Index)>,
    /// The saves that messages must wait for, with the ballot in each.
    saves: VecDeque<(u64, (Term, bool))>,
    ballot: (Term, bool),
}

impl Durability {
    /// For a log that has just been opened, which leaves everything in it durable.
    pub fn new(last: Index, ballot: (Term, bool)) -> Self {
        Self {
            window: 0,
            issued: 0,
            written_ticket: 0,
            durable_ticket: 0,
            written: last,
            synced: last,
            durable: last,
            appends: VecDeque::new(),
            unwritten_bytes: 0,
            barriers: VecDeque::new(),
            cuts: VecDeque::new(),
            saves: VecDeque::new(),
            ballot,
        }
    }

    pub fn set_window(&mut self, window: u64) {
        self.window = window;
    }

    /// Counts one operation, as the log will. The `note_*` calls describe the last one counted.
    pub fn issue(&mut self) -> Ticket {
        self.issued += 1;
        Ticket(self.issued)
    }

    pub fn note_append(&mut self, last: Index, bytes: usize) {
        self.appends.push_back(Append { ticket: self.issued, last, bytes });
        self.unwritten_bytes += bytes;
    }

    pub fn note_barrier(&mut self, index: Index) {
        self.barriers.push_back(index);
    }

    pub fn note_cut(&mut self, kept: Index) {
        self.written = self.written.min(kept);
        self.synced = self.synced.min(kept);
        self.durable = self.durable.min(kept);
        for append in &mut self.appends {
            append.last = append.last.min(kept);
        }
        self.barriers.retain(|barrier| *barrier <= kept);
        self.cuts.push_back((self.issued, kept));
    }

    pub fn note_binding_save(&mut self, ballot: (Term, bool)) {
        self.saves.push_back((self.issued, ballot));
    }

    pub fn handle_written(&mut self, Ticket(ticket): Ticket) {
        let before = self.written_ticket;
        let fresh = self.appends.partition_point(|append| append.ticket <= before);
        for append in self.appends.range(fresh..).take_while(|append| append.ticket <= ticket) {
            self.written = append.last;
            self.unwritten_bytes -= append.bytes;
        }
        self.written_ticket = before.max(ticket);
        while self.cuts.pop_front_if(|(cut, _)| *cut <= ticket).is_some() {}
    }

    pub fn handle_synced(&mut self, Ticket(ticket): Ticket) {
        self.handle_written(Ticket(ticket));
        let covered = self.appends.iter().take_while(|append| append.ticket <= ticket);
        if let Some(append) = covered.last() {
            self.synced = self.synced.max(append.last);
        }
    }

    pub fn handle_durable(&mut self, Ticket(ticket): Ticket) {
        self.handle_synced(Ticket(ticket));
        while let Some(append) = self.appends.pop_front_if(|append| append.ticket <= ticket) {
            self.durable = append.last;
        }
        while let Some((_, ballot)) = self.saves.pop_front_if(|(save, _)| *save <= ticket) {
            self.ballot = ballot;
        }
        let durable = self.durable;
        while self.barriers.pop_front_if(|barrier| *barrier <= durable).is_some() {}
        self.durable_ticket = self.durable_ticket.max(ticket);
    }

    pub fn written(&self) -> Index {
        self.written
    }

    pub fn synced(&self) -> Index {
        self.synced
    }

    pub fn durable(&self) -> Index {
        self.durable
    }

    /// The highest index that this node may acknowledge, to a leader or as one.
    pub fn acknowledgeable(&self) -> Index {
        let limit = self.written.min(Index(self.durable.0.saturating_add(self.window)));
        self.barriers.front().map_or(limit, |barrier| limit.min(*barrier - 1))
    }

    /// The last index at which a reader of the log cannot meet an entry that has been replaced.
    pub fn readable_limit(&self) -> Option<Index> {
        self.cuts.iter().map(|(_, kept)| *kept).min()
    }

    /// The flushed term, and whether it has a flushed vote.
    pub fn ballot(&self) -> (Term, bool) {
        self.ballot
    }

    /// Whether a term, vote or membership is on its way to the disk.
    pub fn is_saving(&self) -> bool {
        !self.saves.is_empty()
    }

    pub fn is_durable(&self, Ticket(ticket): Ticket) -> bool {
        ticket <= self.durable_ticket
    }

    pub fn unwritten_bytes(&self) -> usize {
        self.unwritten_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A log that ends at 10.
    fn opened(window: u64) -> Durability {
        let mut durability = Durability::new(Index(10), (Term(1), false));
        durability.set_window(window);
        durability
    }

    fn append(durability: &mut Durability, last: u64) -> Ticket {
        let ticket = durability.issue();
        durability.note_append(Index(last), 100);
        ticket
    }

    #[test]
    fn a_strict_entry_is_acknowledged_only_once_it_is_durable() {
        let mut durability = opened(0);
        let (first, second) = (append(&mut durability, 12), append(&mut durability, 15));
        assert_eq!(durability.unwritten_bytes(), 200);
        durability.handle_written(second);
        assert_eq!((durability.acknowledgeable(), durability.unwritten_bytes()), (Index(10), 0));
        durability.handle_durable(first);
        assert_eq!((durability.acknowledgeable(), durability.written()), (Index(12), Index(15)));
    }

    #[test]
    fn a_synced_entry_is_not_yet_durable_and_a_cut_takes_it_back() {
        let mut durability = opened(0);
        let (first, second) = (append(&mut durability, 12), append(&mut durability, 15));
        durability.handle_synced(first);
        assert_eq!((durability.synced(), durability.acknowledgeable()), (Index(12), Index(10)));
        durability.issue();
        durability.note_cut(Index(11));
        append(&mut durability, 15);
        durability.handle_synced(second);
        assert_eq!(durability.synced(), Index(11));
    }

    #[test]
    fn a_relaxed_entry_is_acknowledged_once_it_is_written_and_within_the_window() {
        let mut durability = opened(4);
        let (first, second) = (append(&mut durability, 12), append(&mut durability, 20));
        assert_eq!(durability.acknowledgeable(), Index(10));
        durability.handle_written(first);
        assert_eq!(durability.acknowledgeable(), Index(12));
        durability.handle_written(second);
        assert_eq!(durability.acknowledgeable(), Index(14));
        durability.handle_durable(first);
        assert_eq!(durability.acknowledgeable(), Index(16));
    }

    #[test]
    fn nothing_from_a_barrier_on_is_acknowledged_before_it_is_durable() {
        let mut durability = opened(100);
        durability.note_barrier(Index(13));
        let (first, second) = (append(&mut durability, 13), append(&mut durability, 20));
        durability.handle_written(second);
        assert_eq!(durability.acknowledgeable(), Index(12));
        durability.handle_durable(first);
        assert_eq!(durability.acknowledgeable(), Index(20));
    }

    #[test]
    fn a_notice_for_entries_that_were_cut_vouches_for_nothing() {
        let mut durability = opened(0);
        let replaced = append(&mut durability, 20);
        let cut = durability.issue();
        durability.note_cut(Index(8));
        let replacement = append(&mut durability, 20);
        durability.handle_durable(replaced);
        assert_eq!(durability.acknowledgeable(), Index(8));
        assert_eq!(durability.readable_limit(), Some(Index(8)));
        durability.handle_durable(cut);
        assert_eq!((durability.acknowledgeable(), durability.readable_limit()), (Index(8), None));
        durability.handle_durable(replacement);
        assert_eq!(durability.acknowledgeable(), Index(20));
    }

    #[test]
    fn a_vote_counts_as_flushed_only_once_its_save_is_durable() {
        let mut durability = opened(100);
        let save = durability.issue();
        durability.note_binding_save((Term(2), true));
        durability.handle_written(save);
        assert_eq!((durability.is_saving(), durability.ballot()), (true, (Term(1), false)));
        durability.handle_durable(save);
        assert_eq!((durability.is_saving(), durability.ballot()), (false, (Term(2), true)));
    }
}
