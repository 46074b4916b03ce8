//! From a `Ready` to the log's operations, and the log as raft-rs reads it.
//!
//! The log carries out operations in order, so a crash leaves a prefix of them. The order is: term,
//! vote and snapshot in one save; the reset; the cut; the entries. That save is the commit point of
//! a snapshot, and the next open makes up for a reset that a crash prevented.

use std::sync::Arc;

use raft::eraftpb::{self, ConfState, EntryType, Snapshot};
use raft::{GetEntriesContext, RaftState, Ready, StorageError};
use tidemark_log::{Config, Disk, Index, Position, Stats, Ticket, Verdict};
use tidemark_log_member::MemberLog;

use crate::record::Record;
use crate::{Error, Result, Start, entry};

/// The storage of a [`Node`](crate::Node), which alone can make and change one.
#[derive(Debug)]
pub struct Store {
    log: MemberLog,
    verdict: Verdict,
    pub(crate) record: Record,
    /// The latest operation.
    pub(crate) submitted: Ticket,
    /// The latest that changed the term or vote.
    pub(crate) voted: Ticket,
}

impl Store {
    /// What this open found, for the host's own log.
    pub fn verdict(&self) -> &Verdict {
        &self.verdict
    }

    /// The log's figures for metrics.
    pub fn stats(&self) -> Stats {
        self.log.stats()
    }

    pub(crate) fn open(
        disk: Arc<dyn Disk>,
        config: Config,
        start: Start,
        founders: ConfState,
        on_durable: impl FnMut(tidemark_log::Result<Ticket>) + Send + 'static,
    ) -> Result<Self> {
        let found = start.examine(disk, config)?;
        let mut record = Record::default();
        record.snapshot.mut_metadata().set_conf_state(founders);
        if !found.fresh {
            let undecodable = || Error::Undecodable { what: "the record beside the vote".into() };
            record = Record::decode(&found.meta).ok_or_else(undecodable)?;
        }
        if start == Start::AcceptLoss {
            record.floor = Position::default();
        } else if let Verdict::PossiblyLost { exact_mark, .. } = found.verdict {
            let whole_term = Position { term: found.meta.term, index: Index(u64::MAX) };
            record.floor = record.floor.max(exact_mark.unwrap_or(whole_term));
        }

        let snapshot = record.snapshot_position();
        let holds_snapshot = found.terms.term(snapshot.index) == Some(snapshot.term);
        let last = if holds_snapshot { found.terms.last() } else { snapshot };
        record.hard_state.commit = record.hard_state.commit.clamp(snapshot.index.0, last.index.0);
        let verdict = found.verdict.clone();
        let mut log = MemberLog::accept(found, record.encode(), on_durable)?;
        let submitted = if holds_snapshot { Ticket(0) } else { log.reset(snapshot)? };
        Ok(Self { log, verdict, record, submitted, voted: Ticket(0) })
    }

    /// Submits what `ready` wants persisted. `commit` is the commit index that goes with it.
    pub(crate) fn persist(&mut self, ready: &Ready, commit: u64) -> Result<()> {
        let saved = &mut self.record.hard_state;
        let vote = ready.hs().filter(|new| (new.term, new.vote) != (saved.term, saved.vote));
        if let Some(new) = vote {
            (saved.term, saved.vote) = (new.term, new.vote);
        }
        let installs = !ready.snapshot().is_empty();
        if installs {
            self.record.snapshot = ready.snapshot().clone();
        }
        if vote.is_some() || installs {
            self.save()?;
            self.voted = self.submitted;
        }
        if installs {
            self.submitted = self.log.reset(self.record.snapshot_position())?;
        }

        let entries = ready.entries();
        if let Some(first) = entries.first().filter(|e| e.index <= self.log.view().last().index.0) {
            self.submitted = self.log.cut(Index(first.index))?;
        }
        for run in entries.chunk_by(|_, next| next.entry_type == EntryType::EntryNormal) {
            // A change of membership takes effect when it is applied. A node that restarted with two
            // in its log and neither known to be committed would campaign two changes behind.
            if run[0].entry_type != EntryType::EntryNormal {
                self.record.hard_state.commit = commit.min(run[0].index - 1);
                self.save()?;
            }
            self.submitted = self.log.append(run.iter().map(entry::encode).collect())?;
        }
        Ok(())
    }

    /// Makes `snapshot`, which is of this log, the latest, and trims all but `kept` entries under it.
    pub(crate) fn compact(&mut self, snapshot: Snapshot, kept: u64) -> Result<()> {
        let record = Record { snapshot, ..self.record.clone() };
        self.log.save(record.encode())?;
        self.record = record;
        let through = self.record.snapshot_position().index.0.saturating_sub(kept);
        self.submitted = self.log.trim(Index(through))?;
        Ok(())
    }

    fn save(&mut self) -> Result<()> {
        self.submitted = self.log.save(self.record.encode())?;
        Ok(())
    }
}

impl raft::Storage for Store {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let conf_state = self.record.snapshot.get_metadata().get_conf_state();
        Ok(RaftState::new(self.record.hard_state.clone(), conf_state.clone()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        if low < self.first_index()? {
            return Err(StorageError::Compacted.into());
        }
        let bytes_max = max_size.into().map_or(usize::MAX, |bytes| bytes as usize);
        let read = || -> Result<_> {
            let entries = self.log.view().entries(Index(low), Index(high - 1), bytes_max)?;
            entries.into_iter().map(entry::decode).collect()
        };
        read().map_err(|error| StorageError::Other(error.into()).into())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match self.log.view().term(Index(index)) {
            Some(term) => Ok(term.0),
            None if index < self.first_index()? => Err(StorageError::Compacted.into()),
            None => Err(StorageError::Unavailable.into()),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.log.view().base().index.0 + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.log.view().last().index.0)
    }

    fn snapshot(&self, request_index: u64, _to: u64) -> raft::Result<Snapshot> {
        if self.record.snapshot_position().index.0 < request_index.max(1) {
            return Err(StorageError::SnapshotTemporarilyUnavailable.into());
        }
        Ok(self.record.snapshot.clone())
    }
}
