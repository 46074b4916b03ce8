//! The log as raft-rs sees it: every term, and the entries that are still in memory.
//!
//! Nothing here waits for the disk. Older entries are reported as not yet available, and the
//! replica has its host read them for the follower that needs them.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;

use raft::{GetEntriesContext, RaftState, StorageError, eraftpb};
use tidemark_kv::{has_corrupt_effects, link};
use tidemark_log::{Entry, Index, Position, Terms};

use crate::node::durability::weight;
use crate::protocol::entry::raft_entry;
use crate::saved::hashes::Hashes;

/// The term of every entry in the log, and the newest entries themselves.
pub(crate) struct LogView {
    terms: Terms,
    /// Whether raft-rs is given only the first and the last of the recent entries for an append.
    pub shows_ends_only: bool,
    /// The end of the log, without gaps. It always holds what is not yet written.
    recent: VecDeque<Entry>,
    /// For each of those, the weight of all entries that this view has taken up to there. So a run is weighed without a look at it.
    weights: VecDeque<u64>,
    /// The same for the last entry that has been evicted.
    evicted_weight: u64,
    /// The end of the log at the last tick. Entries up to there are checked before they are sent.
    aged_through: Index,
    /// The last recent entry that has failed that check.
    corrupt: Cell<Index>,
    /// Older entries, which are here only for the one call that sends them.
    old: RefCell<Vec<Entry>>,
    pub hashes: Hashes,
}

impl LogView {
    pub fn new(terms: Terms) -> Self {
        Self {
            terms,
            shows_ends_only: false,
            recent: VecDeque::new(),
            weights: VecDeque::new(),
            evicted_weight: 0,
            aged_through: Index(0),
            corrupt: Cell::default(),
            old: RefCell::default(),
            hashes: Hashes::default(),
        }
    }

    pub fn terms(&self) -> &Terms {
        &self.terms
    }

    /// The position after which the log starts. It is committed.
    pub fn base(&self) -> Position {
        self.terms.base()
    }

    pub fn last(&self) -> Position {
        self.terms.last()
    }

    /// Offers raft-rs entries that were read back from the log, in place of any offered before.
    pub fn offer_old_entries(&mut self, entries: Vec<Entry>) {
        *self.old.get_mut() = entries;
    }

    /// Whether the log has this entry, or starts just after it.
    pub fn holds(&self, position: Position) -> bool {
        self.terms.term(position.index) == Some(position.term)
    }

    pub fn position(&self, index: Index) -> Option<Position> {
        Some(Position { term: self.terms.term(index)?, index })
    }

    /// The hash of an entry that the log holds, if it can be known. The error is the entry that must
    /// be read first.
    pub fn hash(&self, index: Index) -> Result<Option<u64>, Index> {
        self.hashes.get(index, self.base().index, self.last().index)
    }

    /// The first index that is still in memory.
    pub fn first_recent(&self) -> Index {
        self.terms.last().index + 1 - self.recent.len() as u64
    }

    /// The entries of that range that are in memory.
    pub fn recent(&self, from: Index, through: Index) -> impl Iterator<Item = &Entry> {
        let offset = |index: Index| index.0.saturating_sub(self.first_recent().0) as usize;
        let end = offset(through + 1).min(self.recent.len());
        self.recent.range(offset(from).min(end)..end)
    }

    /// Like [`Self::recent`], but ends before any entry that the memory has corrupted. That is then
    /// evicted, and so read from the log.
    ///
    /// A follower would store a corrupt short value under a sound checksum, and serve it. An entry can
    /// wait here for days, but nearly all are sent within a tick, and cost no check.
    pub fn sendable(&self, from: Index, through: Index) -> impl Iterator<Item = &Entry> {
        self.recent(from, through).take_while(|entry| {
            let is_corrupt = entry.index <= self.aged_through && self.is_corrupt(entry);
            if is_corrupt && self.corrupt.replace(entry.index) != entry.index {
                tracing::error!("entry {} is corrupt in memory; sending the log's", entry.index);
            }
            !is_corrupt
        })
    }

    /// The first and the last entry of an append from `from` on, if that is recent and needs no check.
    fn fresh_ends(&self, from: Index, through: Index, bytes_max: u64) -> Option<[&Entry; 2]> {
        let first =
            (from > self.aged_through).then(|| (from.0 - self.first_recent().0) as usize)?;
        let first_entry = self.recent.get(first)?;
        let limit = (self.weights[first] - weight(first_entry) as u64).saturating_add(bytes_max);
        let fitting = self.weights.partition_point(|&it| it <= limit).saturating_sub(1);
        Some([
            first_entry,
            &self.recent[fitting.clamp(first, first + (through.0 - from.0) as usize)],
        ])
    }

    fn total_weight(&self) -> u64 {
        self.weights.back().copied().unwrap_or(self.evicted_weight)
    }

    fn is_corrupt(&self, entry: &Entry) -> bool {
        let (next, hash) = (entry.index + 1, self.hash(entry.index).ok().flatten());
        let hash = hash.or_else(|| link::split(&self.recent(next, next).next()?.payload).0);
        hash.is_some_and(|hash| hash != link::hash_of(entry))
            || has_corrupt_effects(entry.kind, &entry.payload)
    }

    pub fn tick(&mut self) {
        self.aged_through = self.last().index;
    }

    pub fn append(&mut self, entry: Entry, hash: u64) {
        self.hashes.append(&entry, hash, self.base() == self.last());
        self.terms.push(entry.position());
        self.weights.push_back(self.total_weight() + weight(&entry) as u64);
        self.recent.push_back(entry);
    }

    pub fn truncate_suffix(&mut self, from: Index) {
        self.hashes.truncate_suffix(from, self.last().index);
        self.terms.truncate_suffix(from);
        if self.corrupt.get() >= from {
            self.corrupt.take();
        }
        while self.recent.pop_back_if(|entry| entry.index >= from).is_some() {}
        self.weights.truncate(self.recent.len());
    }

    pub fn truncate_prefix(&mut self, base: Index) {
        self.terms.truncate_prefix(base);
        self.evict(base, 0);
    }

    /// Forgets the oldest entries, up to `through`, while more than `bytes_max` are held, or a corrupt one.
    pub fn evict(&mut self, through: Index, bytes_max: usize) {
        while (self.total_weight() - self.evicted_weight > bytes_max as u64
            || self.first_recent() <= self.corrupt.get())
            && self.recent.pop_front_if(|entry| entry.index <= through).is_some()
        {
            self.evicted_weight = self.weights.pop_front().expect("each entry has a weight");
        }
    }
}

/// At least one of the entries, and then as many as fit.
fn fitting<'a>(
    entries: impl Iterator<Item = &'a Entry>,
    bytes_max: u64,
) -> impl Iterator<Item = &'a Entry> {
    let mut bytes = 0;
    entries.take_while(move |entry| {
        let first = bytes == 0;
        bytes += weight(entry) as u64;
        first || bytes <= bytes_max
    })
}

pub(crate) fn take_fitting<'a>(
    entries: impl Iterator<Item = &'a Entry>,
    bytes_max: u64,
) -> Vec<eraftpb::Entry> {
    fitting(entries, bytes_max)
        .map(|entry| raft_entry(entry.position(), entry.kind, entry.payload.clone()))
        .collect()
}

impl raft::Storage for LogView {
    /// Empty: the replica sets the term, vote, commit index and members itself.
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(RaftState::default())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        // raft-rs also reads entries, without a bound, to look for membership changes.
        assert!(context.can_async(), "entries are read only to be sent");
        let bytes_max = max_size.into().unwrap_or(u64::MAX);
        if Index(low) >= self.first_recent() {
            if self.shows_ends_only
                && let Some(ends) = self.fresh_ends(Index(low), Index(high - 1), bytes_max)
            {
                let count = if ends[0].index == ends[1].index { 1 } else { 2 };
                return Ok(take_fitting(ends.into_iter().take(count), u64::MAX));
            }
            let mut run = fitting(self.sendable(Index(low), Index(high - 1)), bytes_max).peekable();
            if run.peek().is_none() {
                Err(StorageError::LogTemporarilyUnavailable.into())
            } else if self.shows_ends_only {
                Ok(take_fitting([run.next(), run.last()].into_iter().flatten(), u64::MAX))
            } else {
                Ok(take_fitting(run, u64::MAX))
            }
        } else if self.old.borrow().first().is_some_and(|entry| entry.index.0 == low) {
            // They have been cut to one append. To clone a payload would cost an allocation.
            let old = self.old.take().into_iter();
            Ok(old.map(|entry| raft_entry(entry.position(), entry.kind, entry.payload)).collect())
        } else {
            Err(StorageError::LogTemporarilyUnavailable.into())
        }
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match self.terms.term(Index(index)) {
            Some(term) => Ok(term.0),
            None if Index(index) < self.terms.base().index => Err(StorageError::Compacted.into()),
            None => Err(StorageError::Unavailable.into()),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.terms.base().index.0 + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.terms.last().index.0)
    }

    /// Never: a follower that is behind the log is told so, and pulls a checkpoint itself.
    fn snapshot(&self, _request_index: u64, _to: u64) -> raft::Result<eraftpb::Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}

#[cfg(test)]
mod tests {
    use tidemark_log::Term;

    use super::*;

    /// This deletes one key, which lies in the body and fails its hash.
    fn with_corrupt_body() -> Vec<u8> {
        [&[8, 11, 0, 0, 0, 4, 1, 0][..], &[0; 8], b"k"].concat()
    }

    /// Holds three linked entries, of which `corrupt` has changed the second since its hash was taken.
    fn view_with(kind: u8, second: &[u8], corrupt: fn(&mut [u8])) -> LogView {
        let (mut view, mut hash) = (LogView::new(Terms::default()), None);
        for (index, kind, rest) in [(1, 0, &b"first"[..]), (2, kind, second), (3, 0, b"third")] {
            let mut payload = link::join(hash, rest.to_vec().into()).to_vec();
            hash = Some(link::hash_of_parts(kind, &payload));
            if index == 2 {
                corrupt(&mut payload);
            }
            let entry = Entry { index: Index(index), term: Term(1), kind, payload: payload.into() };
            view.append(entry, hash.unwrap());
        }
        view.tick();
        view
    }

    fn sent_from(view: &LogView, from: u64) -> Option<Vec<u64>> {
        let sent = raft::Storage::entries(view, from, 4, None, GetEntriesContext::empty(true));
        Some(sent.ok()?.iter().map(|it| it.index).collect())
    }

    #[test]
    fn a_leader_does_not_send_an_entry_that_its_memory_has_corrupted() {
        let flip: fn(&mut [u8]) = |payload| *payload.last_mut().unwrap() ^= 1;
        for (shows_ends_only, has_hashes) in [(false, true), (true, true), (false, false)] {
            let long = view_with(tidemark_kv::kind::EFFECTS, &with_corrupt_body(), |_| {});
            for mut view in [long, view_with(0, b"alice", flip)] {
                view.shows_ends_only = shows_ends_only;
                if !has_hashes {
                    view.hashes = Hashes::default();
                }
                assert_eq!((sent_from(&view, 1), sent_from(&view, 2)), (Some(vec![1]), None));
                view.evict(Index(1), usize::MAX);
                assert_eq!(view.first_recent(), Index(2), "the log has yet to write it");
                view.evict(Index(3), usize::MAX);
                assert_eq!((view.first_recent(), sent_from(&view, 3)), (Index(3), Some(vec![3])));
            }
        }
    }

    #[test]
    fn an_append_has_the_same_ends_whether_or_not_its_entries_are_checked() {
        let (mut rng, mut view) = (fastrand::Rng::with_seed(1), LogView::new(Terms::default()));
        view.shows_ends_only = true;
        for _ in 0..2000 {
            let (index, payload) = (view.last().index + 1, vec![0; rng.usize(..300)].into());
            let entry = Entry { index, term: Term(1), kind: 0, payload };
            view.append(entry.clone(), link::hash_of(&entry));
            view.evict(index - 1, rng.usize(500..20_000));
            let low = rng.u64(view.first_recent().0..=index.0);
            let (high, bytes_max) = (rng.u64(low..=index.0) + 1, rng.u64(..3000));
            let [fresh, aged] = [Index(0), index].map(|aged_through| {
                view.aged_through = aged_through;
                let context = GetEntriesContext::empty(true);
                raft::Storage::entries(&view, low, high, bytes_max, context).unwrap()
            });
            assert_eq!(fresh, aged);
            if rng.u8(..8) == 0 {
                view.truncate_suffix(Index(low));
            }
        }
    }

    #[test]
    fn sound_entries_are_sent_and_stay_in_memory() {
        let mut view = view_with(0, b"alice", |_| {});
        assert_eq!(sent_from(&view, 1), Some(vec![1, 2, 3]));
        view.evict(Index(3), usize::MAX);
        assert_eq!(view.first_recent(), Index(1));
    }
}
