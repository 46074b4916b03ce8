//! Streams *old entries*, which the leader no longer has in memory, to one follower that lags.
//!
//! The host reads the log in *pieces*, several at once and ahead of what is being sent. Each piece
//! is cut into appends, which go out while the *window* of unacknowledged bytes has room. So the
//! leader's disk, the link and the follower's disk all work at the same time.
//!
//! raft-rs alone decides which entry a follower needs next. A stream only has that entry at hand.

use std::collections::{BTreeMap, VecDeque};

use tidemark_log::{Entry, Index};

use crate::config::Config;
use crate::ids::DiskId;
use crate::node::action::Action;
use crate::node::consensus::{APPEND_BYTES_MAX, FollowerProgress};
use crate::node::context::Context;
use crate::node::durability::weight;

/// How many pieces may be on their way from the disk, or wait to be sent.
const PIECES_MAX: usize = 4;
/// The window, in pieces. 8 MiB carry 500 MB/s if a round trip and an fsync take up to 16 ms.
const WINDOW_PIECES: usize = 8;
/// The length of the first piece, when nothing is known about the sizes of the entries.
const FIRST_PIECE_ENTRIES: u64 = 64;

/// The size that a piece should have. A full window is at most half of what a follower lets wait for
/// its disk.
fn piece_bytes(config: &Config) -> usize {
    (config.backlog_bytes_max / 2 / WINDOW_PIECES).clamp(128 << 10, 1 << 20)
}

/// A piece that the host has been asked for.
struct Read {
    through: Index,
    /// The tick at which it began, until the disk has done its part.
    awaits_disk_since: Option<u64>,
}

/// The old entries that are on their way to one follower.
pub(crate) struct LogStream {
    /// These two hold pieces by their first index. No two pieces overlap, and none is empty.
    reads: BTreeMap<Index, Read>,
    ready: BTreeMap<Index, VecDeque<Entry>>,
    /// How many entries probably make a piece.
    piece_entries: u64,
    /// Where a read has failed. Nothing is read ahead from there on.
    failed_at: Option<Index>,
    /// The last index and the size of each append in the window.
    unacknowledged: VecDeque<(Index, usize)>,
    /// What the follower had acknowledged when it was last checked for a stall.
    matched_before: Index,
    is_stalled: bool,
}

impl Default for LogStream {
    fn default() -> Self {
        Self {
            reads: BTreeMap::new(),
            ready: BTreeMap::new(),
            piece_entries: FIRST_PIECE_ENTRIES,
            failed_at: None,
            unacknowledged: VecDeque::new(),
            matched_before: Index(0),
            is_stalled: false,
        }
    }
}

impl LogStream {
    /// Sends what the window allows, and reads on. `floor` is the index after which the log is sent.
    pub fn poll(&mut self, cx: &mut Context, follower: DiskId, floor: Index) {
        let old = floor + 1..cx.log().first_recent();
        while let Some(progress) = cx.raft.progress(follower).filter(|it| old.contains(&it.next)) {
            if progress.is_paused {
                return;
            }
            self.follow(progress);
            let Some(entries) = self.take_append(progress, &cx.config) else {
                return self.read_on(cx, progress);
            };
            cx.raft.send_old_entries(follower, entries);
        }
        self.ready.clear();
    }

    /// Forgets what the follower has no more use for, and the appends that are no longer in flight.
    fn follow(&mut self, FollowerProgress { matched, next, .. }: FollowerProgress) {
        self.unacknowledged.retain(|(last, _)| matched < *last && *last < next);
        self.failed_at.take_if(|index| *index < next);
        while let Some(passed) = self.ready.first_entry().filter(|it| *it.key() < next) {
            let mut piece = passed.remove();
            piece.retain(|entry| entry.index >= next);
            self.keep(piece);
        }
    }

    fn keep(&mut self, piece: VecDeque<Entry>) {
        if let Some(first) = piece.front() {
            self.ready.insert(first.index, piece);
        }
    }

    /// The entries of the next append, if they have been read and may be sent.
    fn take_append(&mut self, progress: FollowerProgress, config: &Config) -> Option<Vec<Entry>> {
        let in_flight: usize = self.unacknowledged.iter().map(|(_, bytes)| bytes).sum();
        if in_flight >= WINDOW_PIECES * piece_bytes(config) && !self.is_stalled {
            return None;
        }
        let mut piece = self.ready.remove(&progress.next)?;
        let (mut entries, mut bytes) = (Vec::new(), 0);
        while let Some(entry) =
            piece.pop_front_if(|it| bytes == 0 || bytes + weight(it) <= APPEND_BYTES_MAX as usize)
        {
            bytes += weight(&entry);
            entries.push(entry);
        }
        self.keep(piece);
        self.unacknowledged.push_back((entries.last()?.index, bytes));
        self.is_stalled = false;
        Some(entries)
    }

    /// Asks for the first entries that no piece covers. A read that came back short has left a gap.
    fn read_on(&mut self, cx: &mut Context, progress: FollowerProgress) {
        let last_old = cx.log().first_recent() - 1;
        let mut from = progress.next;
        while from <= last_old {
            if let Some(through) = self.end_of_piece_at(from) {
                from = through + 1;
                continue;
            }
            let later = [self.reads.range(from..).next().map(|it| *it.0), self.next_ready(from)];
            let end = later.into_iter().flatten().fold(from + self.piece_entries, Index::min);
            if from == progress.next {
                if self.is_full() {
                    self.ready.pop_last();
                }
            } else if progress.is_probing
                || self.failed_at.is_some_and(|index| from >= index)
                // Entries leave memory all the time, and would each get a read of their own.
                || end - 1 > last_old
            {
                return;
            }
            if self.is_full() {
                return;
            }
            let through = last_old.min(end - 1);
            self.reads.insert(from, Read { through, awaits_disk_since: Some(cx.now) });
            cx.actions.push(Action::ReadLog {
                from,
                // The host does not throttle the read of a single entry.
                through: through.max(from + 1).min(last_old),
                bytes_max: 2 * piece_bytes(&cx.config),
            });
        }
    }

    fn is_full(&self) -> bool {
        self.reads.len() + self.ready.len() >= PIECES_MAX
    }

    fn next_ready(&self, from: Index) -> Option<Index> {
        self.ready.range(from..).next().map(|(first, _)| *first)
    }

    fn end_of_piece_at(&self, index: Index) -> Option<Index> {
        let read = self.reads.range(..=index).next_back().map(|(_, read)| read.through);
        let ready = self.ready.range(..=index).next_back().and_then(|(_, piece)| piece.back());
        read.max(ready.map(|last| last.index)).filter(|through| *through >= index)
    }

    /// Whether a read from that index is under way.
    pub fn is_reading(&self, from: Index) -> bool {
        self.reads.contains_key(&from)
    }

    /// Whether the disk has yet to answer such a read.
    pub fn awaits_disk(&self, from: Index) -> bool {
        self.reads.get(&from).is_some_and(|read| read.awaits_disk_since.is_some())
    }

    /// The tick at which the oldest read began that the disk has yet to answer.
    pub fn awaits_disk_since(&self) -> Option<u64> {
        self.reads.values().filter_map(|read| read.awaits_disk_since).min()
    }

    /// The last entry of the reads that have awaited the disk since that tick or longer.
    pub fn hung_through(&self, since: u64) -> Option<Index> {
        let is_hung = |read: &&Read| read.awaits_disk_since.is_some_and(|began| began <= since);
        self.reads.values().filter(is_hung).map(|read| read.through).max()
    }

    /// The disk has answered that read, so however long the host holds it back, it does not hang.
    pub fn handle_read_throttled(&mut self, from: Index) {
        self.reads.entry(from).and_modify(|read| read.awaits_disk_since = None);
    }

    /// Takes entries of the leader's present log, or none if they could not be read.
    pub fn handle_read(&mut self, config: &Config, from: Index, mut entries: Vec<Entry>) {
        let read = self.reads.remove(&from).expect("the stream has asked for this read");
        if entries.is_empty() {
            self.failed_at = Some(self.failed_at.map_or(from, |index| index.min(from)));
            return;
        }
        let (asked, got) = (read.through.0 - from.0 + 1, entries.len() as u64);
        let entry_bytes = entries.iter().map(weight).sum::<usize>() / entries.len();
        let fitting = piece_bytes(config).div_ceil(entry_bytes) as u64;
        self.piece_entries = fitting.min(if got < asked { got } else { 2 * self.piece_entries });
        entries.truncate(asked as usize);
        self.keep(entries.into());
    }

    /// Lets one append past the window, if the follower has acknowledged nothing since the last call.
    ///
    /// A whole window may have been lost. raft-rs learns that only when a later append is refused.
    pub fn check_for_stall(&mut self, matched: Index) {
        self.is_stalled = self.matched_before == matched;
        self.matched_before = matched;
    }
}

#[cfg(test)]
mod tests;
