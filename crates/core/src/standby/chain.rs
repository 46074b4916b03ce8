//! A standby's log. **Every entry in it is committed, and links to the one before.** So it is never truncated at its end, all
//! of it may be applied at once, and a lost tail costs only time.

use std::collections::VecDeque;

use tidemark_kv::link;
use tidemark_log::{Entry, Index, Notice, Op, Position, Terms};
use tidemark_mutant::mutant;

use super::message::weight;

/// Why entries were not taken.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Break {
    /// The source has not sent the entry that was due.
    Gap,
    /// The source has another history, at this index or before.
    Fork(Index),
}

pub(super) struct Chain {
    terms: Terms,
    /// The hash of the last entry. It may be unknown if the log is empty.
    hash: Option<u64>,
    /// The operations that the host has yet to submit, and how many it has been given in all.
    ops: Vec<Op>,
    tickets: u64,
    /// The ticket of each operation that is not written yet, the last entry after it, and its weight.
    unwritten: VecDeque<(u64, Index, u64)>,
    unwritten_weight: u64,
    undurable: VecDeque<(u64, Index)>,
    written: Index,
    durable: Index,
}

impl Chain {
    pub fn new(hash: Option<u64>, terms: Terms) -> Self {
        let mut chain = Self {
            written: terms.last().index,
            terms,
            hash,
            ops: Vec::new(),
            tickets: 0,
            unwritten: VecDeque::new(),
            unwritten_weight: 0,
            undurable: VecDeque::new(),
            durable: Index(0),
        };
        chain.submit(Op::Sync);
        chain
    }

    pub fn terms(&self) -> &Terms {
        &self.terms
    }

    pub fn last(&self) -> Position {
        self.terms.last()
    }

    /// The hash of that entry, if it is known.
    pub fn hash(&self) -> Option<u64> {
        self.hash
    }

    /// The last entry that a reader of the log's files finds. It is below the base until a reset is written.
    pub fn written(&self) -> Index {
        self.written
    }

    pub fn durable(&self) -> Index {
        self.durable
    }

    pub fn unwritten_weight(&self) -> u64 {
        self.unwritten_weight
    }

    /// Compares the last entry with a source's at that index. Returns whether their hashes could be compared too.
    ///
    /// Every member is rolled back, and sells Ben the slot that entry 10 had sold to Ada. If a standby took the cluster's read
    /// index of 10 without this comparison, it would show Ada as the buyer.
    pub fn meet(&mut self, position: Position, hash: Option<u64>) -> Result<bool, Break> {
        if position.index != self.last().index {
            return Err(Break::Gap);
        }
        mutant!(MeetByIndexAlone => return Ok(true));
        let hashes = self.hash.zip(hash);
        if position != self.last() || hashes.is_some_and(|(ours, theirs)| ours != theirs) {
            return Err(Break::Fork(position.index));
        }
        self.hash = self.hash.or(hash);
        Ok(hashes.is_some())
    }

    /// Appends all of the entries, or none.
    pub fn append(&mut self, entries: &[Entry]) -> Result<(), Break> {
        let (mut last, mut hash) = (self.last(), self.hash);
        for entry in entries {
            if entry.index != last.index + 1 {
                return Err(Break::Gap);
            }
            let hashes = link::split(&entry.payload).0.zip(hash);
            if entry.term < last.term || hashes.is_some_and(|(link, hash)| link != hash) {
                return Err(Break::Fork(last.index));
            }
            (last, hash) = (entry.position(), Some(link::hash_of(entry)));
        }
        for entry in entries {
            self.terms.push(entry.position());
        }
        self.hash = hash;
        self.submit(Op::Append(entries.to_vec()));
        Ok(())
    }

    /// Empties the log, to go on after a state that ends with this entry.
    pub fn reset(&mut self, base: Position, hash: Option<u64>) {
        (self.terms, self.hash) = (Terms::new(base), hash);
        (self.written, self.durable) = (Index(0), Index(0));
        self.unwritten.iter_mut().for_each(|it| it.1 = Index(0));
        self.undurable.clear();
        self.submit(Op::Reset(base));
    }

    pub fn submit(&mut self, op: Op) {
        let weight = if let Op::Append(entries) = &op { weight(entries) } else { 0 };
        self.tickets += 1;
        self.unwritten.push_back((self.tickets, self.last().index, weight));
        self.undurable.push_back((self.tickets, self.last().index));
        self.unwritten_weight += weight;
        self.ops.push(op);
    }

    pub fn drain_ops(&mut self) -> impl Iterator<Item = Op> {
        self.ops.drain(..)
    }

    pub fn handle_notice(&mut self, notice: &Notice) {
        match *notice {
            Notice::Written { ticket } => {
                while let Some((_, last, weight)) =
                    self.unwritten.pop_front_if(|it| it.0 <= ticket.0)
                {
                    self.written = last;
                    self.unwritten_weight -= weight;
                }
            }
            Notice::Durable { ticket } => {
                while let Some((_, last)) = self.undurable.pop_front_if(|it| it.0 <= ticket.0) {
                    self.durable = last;
                }
            }
            // Until a reset is written, this is about the log before it.
            Notice::PrefixTruncated { base } if self.written >= base.index => {
                self.terms.truncate_prefix(base.index.max(self.terms.base().index));
            }
            _ => {}
        }
    }
}
