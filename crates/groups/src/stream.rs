//! Writes the stream, and keeps its newest records in memory.
//!
//! A batch is its *payload records*, which are entries and pages, and then one control record. Payloads count only once
//! that has arrived, so a batch is atomic. The term of each record is the sequence number at which a replay that ends
//! there must begin.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use tidemark_log::{Bytes, Entry, Handle, Index, Meta, Result, Term, Ticket};

use crate::batch::record_bytes;
use crate::codec::Put;
use crate::group::Stamp;
use crate::places::Seq;

/// The kind of a control record: `session | number of payload records | changes`.
pub(crate) const CONTROL: u8 = 255;
/// The kind of an entry whose own kind is this or the next. Its own comes before its payload.
const ESCAPED: u8 = 254;

/// Turns an entry into a record, which has yet to get its number.
pub(crate) fn make_record(entry: &mut Entry) {
    if entry.kind >= ESCAPED {
        entry.payload = [&[entry.kind], &entry.payload[..]].concat().into();
        entry.kind = ESCAPED;
    }
}

/// The kind and the payload of the entry in a record.
pub(crate) fn from_record(mut record: Entry) -> (u8, Bytes) {
    match record.payload.first() {
        Some(&kind) if record.kind == ESCAPED => (kind, record.payload.split_off(1)),
        _ => (record.kind, record.payload),
    }
}

/// What a log's notices have said, for those who must not take its locks.
#[derive(Debug, Default)]
pub(crate) struct Progress {
    pub written: AtomicU64,
    pub durable: AtomicU64,
    pub has_failed: AtomicBool,
}

#[derive(Debug)]
pub(crate) struct Stream {
    log: Handle,
    pub session: u64,
    /// The number of the next record.
    pub next: Seq,
    /// Every group has a summary, or its creation, from here on.
    pub replay_from: Seq,
    /// The latest append.
    pub ticket: Ticket,
    /// All that this session has appended, and what it has replayed.
    pub bytes: u64,
    /// The last records, each with its ticket. They include all that are not yet written.
    recent: VecDeque<(Ticket, u8, Bytes)>,
    pub recent_bytes: u64,
    cache_bytes: u64,
    progress: Arc<Progress>,
}

impl Stream {
    pub fn new(log: Handle, session: u64, cache_bytes: u64, progress: Arc<Progress>) -> Self {
        let last = log.reader().terms().last();
        Self {
            log,
            session,
            next: last.index + 1,
            replay_from: Index(last.term.0),
            ticket: Ticket(0),
            bytes: 0,
            recent: VecDeque::new(),
            recent_bytes: 0,
            cache_bytes,
            progress,
        }
    }

    /// The start of a control record that follows so many payload records.
    pub fn begin_control(&self, payloads: usize) -> Vec<u8> {
        let mut control = Vec::with_capacity(32);
        control.number(self.session);
        control.number(payloads as u64);
        control
    }

    /// Appends a batch, and returns the stamp of its control record. A refusal changes nothing.
    pub fn append(&mut self, mut records: Vec<Entry>, control: Vec<u8>) -> Result<Stamp> {
        records.reserve_exact(1);
        records.push(Entry { kind: CONTROL, payload: control.into(), ..Entry::default() });
        let (ticket, recent_len) = (Ticket(self.ticket.0 + 1), self.recent.len());
        let (mut next, mut bytes, mut kept_bytes) = (self.next, 0, 0);
        for record in &mut records {
            (record.index, record.term) = (next, Term(self.replay_from.0));
            next = next + 1;
            bytes += record_bytes(record);
            let kept = if record.kind == CONTROL { Bytes::new() } else { record.payload.clone() };
            kept_bytes += weight(&kept);
            self.recent.push_back((ticket, record.kind, kept));
        }
        self.ticket = self.log.append(records).inspect_err(|_| self.recent.truncate(recent_len))?;
        assert_eq!(self.ticket, ticket, "nothing else submits to the stream");
        self.next = next;
        self.bytes += bytes;
        self.recent_bytes += kept_bytes;
        self.evict();
        Ok(Stamp { session: self.session, seq: self.next - 1 })
    }

    /// Forgets the written records that do not fit into the cache.
    pub fn evict(&mut self) {
        let written = Ticket(self.progress.written.load(Ordering::Acquire));
        while self.recent_bytes > self.cache_bytes
            && self.recent.front().is_some_and(|record| record.0 <= written)
            && let Some((_, _, payload)) = self.recent.pop_front()
        {
            self.recent_bytes -= weight(&payload);
        }
    }

    /// As [`evict`](Self::evict), and it gives back the room that a burst of small records has taken.
    pub fn shrink(&mut self) {
        self.evict();
        let usual = (self.cache_bytes / weight(&Bytes::new())) as usize;
        if self.recent.capacity() / 2 > usual.max(self.recent.len()) {
            self.recent.shrink_to_fit();
        }
    }

    /// Saves the stream's own meta record, behind all that has been appended.
    pub fn save(&mut self, meta: Meta) -> Result<()> {
        self.ticket = self.log.save(meta)?;
        Ok(())
    }

    /// Lets the segments up to `through` go, once all that has been appended is synced.
    pub fn truncate_prefix(&mut self, through: Seq) -> Result<()> {
        self.ticket = self.log.truncate_prefix(through, 0)?;
        Ok(())
    }

    /// A payload record, if it is in memory. Otherwise it is written.
    pub fn cached(&self, seq: Seq) -> Option<Entry> {
        let at = self.recent.len().checked_sub(self.next.0.checked_sub(seq.0)? as usize)?;
        let (_, kind, payload) = self.recent.get(at)?;
        Some(Entry { index: seq, term: Term(0), kind: *kind, payload: payload.clone() })
    }
}

fn weight(payload: &Bytes) -> u64 {
    (size_of::<(Ticket, u8, Bytes)>() + payload.len()) as u64
}
