//! A log of the member's own, as it will be once everything submitted is written.
//!
//! Its end is in memory, and always includes what is not yet written. So whatever lies between the
//! base and that end is on disk, and no waiting suffix truncation or reset touches it.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_log::{Entry, Index, Position, Reader, Result, Term, Terms, Ticket};

/// How much that is written stays in memory, for replication and applying.
const RECENT_BYTES_MAX: usize = 16 << 20;

#[derive(Clone, Debug)]
pub(crate) struct OwnView {
    pub recent: Arc<Mutex<Recent>>,
    pub reader: Reader,
}

#[derive(Debug)]
pub(crate) struct Recent {
    pub terms: Terms,
    /// The end of the log, each entry with the ticket of its append.
    entries: VecDeque<(Ticket, Entry)>,
    bytes: usize,
    /// Rises whenever entries go, so that a read from disk can tell that it was overtaken.
    removals: u64,
}

impl OwnView {
    pub fn base(&self) -> Position {
        self.recent.lock().terms.base()
    }

    pub fn last(&self) -> Position {
        self.recent.lock().terms.last()
    }

    pub fn term(&self, index: Index) -> Option<Term> {
        self.recent.lock().terms.term(index)
    }

    pub fn terms(&self) -> Terms {
        self.recent.lock().terms.clone()
    }

    pub fn in_memory(&self, from: Index, through: Index, bytes_max: usize) -> Option<Vec<Entry>> {
        let recent = self.recent.lock();
        (from.max(recent.terms.base().index + 1) >= recent.first())
            .then(|| fitting(recent.range(from, through), bytes_max))
    }

    pub fn entries(&self, from: Index, through: Index, bytes_max: usize) -> Result<Vec<Entry>> {
        loop {
            let recent = self.recent.lock();
            let from = from.max(recent.terms.base().index + 1);
            let (old_through, removals) = (through.min(recent.first() - 1), recent.removals);
            let new = fitting(recent.range(from, through), bytes_max);
            drop(recent);
            let old = self.read(from, old_through, bytes_max);
            if self.recent.lock().removals == removals {
                return Ok(fitting(old?.iter().chain(&new), bytes_max));
            }
        }
    }

    /// Reads the whole range, or else more than `bytes_max` of it.
    fn read(&self, mut from: Index, through: Index, bytes_max: usize) -> Result<Vec<Entry>> {
        let (mut entries, mut bytes) = (Vec::new(), 0);
        while from <= through && bytes <= bytes_max {
            let count_max = ((bytes_max - bytes) / size_of::<Entry>()) as u64;
            let read =
                self.reader.entries(from, through.min(from + count_max), bytes_max - bytes)?;
            from = from + read.len() as u64;
            bytes += read.iter().map(weight).sum::<usize>();
            entries.extend(read);
        }
        Ok(entries)
    }
}

impl Recent {
    pub fn new(terms: Terms) -> Self {
        Self { terms, entries: VecDeque::new(), bytes: 0, removals: 0 }
    }

    pub fn append(&mut self, ticket: Ticket, entries: Vec<Entry>) {
        for entry in entries {
            self.terms.push(entry.position());
            self.bytes += weight(&entry);
            self.entries.push_back((ticket, entry));
        }
    }

    /// Applies a truncation or a reset, and forgets the entries that it leaves out.
    pub fn remove(&mut self, change: impl FnOnce(&mut Terms)) {
        change(&mut self.terms);
        self.removals += 1;
        let kept = self.terms.base().index + 1..=self.terms.last().index;
        self.entries.retain(|(_, entry)| kept.contains(&entry.index));
        self.bytes = self.entries.iter().map(|(_, entry)| weight(entry)).sum();
    }

    pub fn evict(&mut self, written: Ticket) {
        while self.bytes > RECENT_BYTES_MAX
            && self.entries.front().is_some_and(|(ticket, _)| *ticket <= written)
            && let Some((_, entry)) = self.entries.pop_front()
        {
            self.bytes -= weight(&entry);
        }
    }

    fn first(&self) -> Index {
        self.terms.last().index + 1 - self.entries.len() as u64
    }

    fn range(&self, from: Index, through: Index) -> impl Iterator<Item = &Entry> {
        let skipped = (from.0.saturating_sub(self.first().0) as usize).min(self.entries.len());
        let entries = self.entries.range(skipped..).map(|(_, entry)| entry);
        entries.take_while(move |entry| entry.index <= through)
    }
}

fn weight(entry: &Entry) -> usize {
    size_of::<Entry>() + entry.payload.len()
}

fn fitting<'a>(entries: impl Iterator<Item = &'a Entry>, bytes_max: usize) -> Vec<Entry> {
    let mut bytes = 0;
    let fits = |entry: &&Entry| {
        let first = bytes == 0;
        bytes += weight(entry);
        first || bytes <= bytes_max
    };
    entries.take_while(fits).cloned().collect()
}
