//! The queue of operations that were accepted and are not yet written.
//!
//! Each operation is validated on submission, against the log as it will be when its turn comes. An
//! invalid one is therefore refused at once and changes nothing, and an accepted one can fail only
//! if the disk fails.

use std::collections::VecDeque;

use crate::format::record;
use crate::op::Ballot;
use crate::{Config, Entry, Error, Index, Op, Position, Result, Terms, Ticket};

#[derive(Debug)]
pub(super) struct Queue {
    ops: VecDeque<Queued>,
    /// The size of the queued appends, and of those that the writer has taken and not finished.
    pub bytes: u64,
    last_ticket: Ticket,
    /// The log as it will be once the queue is empty.
    pub terms: Terms,
    /// Its term and vote by then.
    ballot: Ballot,
    /// The number of unfinished suffix truncations and resets. No prefix is truncated while there
    /// is one.
    pub pending_rewinds: usize,
}

#[derive(Debug)]
pub(super) struct Queued {
    pub op: Op,
    pub ticket: Ticket,
    pub bytes: u64,
}

impl Queued {
    /// If this is a prefix truncation: through which entry, and how many bytes to retain.
    pub fn prefix_truncation(&self) -> Option<(Index, u64)> {
        match self.op {
            Op::TruncatePrefix { through, retain_bytes } => Some((through, retain_bytes)),
            _ => None,
        }
    }

    pub fn last_entry(&self) -> Option<Position> {
        let Op::Append(entries) = &self.op else { return None };
        entries.last().map(Entry::position)
    }

    fn is_barrier(&self) -> bool {
        matches!(self.op, Op::TruncateSuffix { .. } | Op::Reset(_) | Op::Save(_) | Op::Overrule(_))
    }
}

impl Queue {
    pub fn new(terms: Terms, ballot: Ballot) -> Self {
        Self {
            ops: VecDeque::new(),
            bytes: 0,
            last_ticket: Ticket(0),
            terms,
            ballot,
            pending_rewinds: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.ops.is_empty()
    }

    pub fn push(&mut self, mut op: Op, config: &Config) -> Result<Ticket> {
        let (base, last) = (self.terms.base(), self.terms.last().index);
        let mut bytes = 0;
        match &mut op {
            Op::Append(entries) => {
                bytes = self.check_append(entries, config)?;
                for run in entries.chunk_by(|a, b| a.term == b.term) {
                    self.terms.push(run[run.len() - 1].position());
                }
            }
            &mut Op::TruncateSuffix { from: index } if index <= base.index => {
                return Err(Error::PrefixTruncated { index, base });
            }
            &mut Op::TruncateSuffix { from: index } if index > last + 1 => {
                return Err(Error::NotThere { index, last });
            }
            Op::TruncateSuffix { from } => {
                self.terms.truncate_suffix(*from);
                self.pending_rewinds += 1;
            }
            &mut Op::Reset(base) if base.index > Index::BASE_MAX => {
                return Err(Error::BaseTooHigh { base });
            }
            Op::Reset(base) => {
                self.terms = Terms::new(*base);
                self.pending_rewinds += 1;
            }
            // The request stays in force until the next one, so it must not cover later entries.
            Op::TruncatePrefix { through, .. } => *through = last.min(*through),
            Op::Save(meta) => {
                meta.validate()?;
                self.ballot.check_kept_by(meta)?;
                self.ballot = Ballot::of(meta);
            }
            Op::Overrule(meta) => {
                meta.validate()?;
                self.ballot = Ballot::of(meta);
            }
            Op::Sync => {}
        }
        self.last_ticket.0 += 1;
        self.bytes += bytes;
        self.ops.push_back(Queued { op, ticket: self.last_ticket, bytes });
        Ok(self.last_ticket)
    }

    /// The next batch: one barrier alone, or else operations up to one or to `bytes_max`, or
    /// through the first that `ends_batch`.
    pub fn take(
        &mut self,
        bytes_max: u64,
        ends_batch: impl Fn(&Queued) -> bool,
        batch: &mut Vec<Queued>,
    ) {
        if self.ops.front().is_some_and(Queued::is_barrier) {
            return batch.extend(self.ops.pop_front());
        }
        let mut bytes = 0;
        while bytes < bytes_max
            && !batch.last().is_some_and(&ends_batch)
            && self.ops.front().is_some_and(|next| !next.is_barrier())
            && let Some(next) = self.ops.pop_front()
        {
            bytes += next.bytes;
            batch.push(next);
        }
    }

    /// The latest prefix truncation that has no suffix truncation, reset or save queued before it,
    /// as (through, retain bytes).
    pub fn prefix_truncation_before_any_barrier(&self) -> Option<(Index, u64)> {
        let before_barrier = self.ops.iter().take_while(|queued| !queued.is_barrier());
        before_barrier.filter_map(Queued::prefix_truncation).last()
    }

    fn check_append(&self, entries: &[Entry], config: &Config) -> Result<u64> {
        if self.bytes >= config.queue_bytes_max {
            return Err(Error::Busy { queued_bytes: self.bytes });
        }
        let (mut last, mut total) = (self.terms.last(), 0);
        let bytes_max = config.payload_bytes_max();
        for entry in entries {
            let (index, bytes) = (entry.index, entry.payload.len());
            if index != last.index + 1 {
                return Err(Error::Gap { index, last: last.index });
            } else if entry.term < last.term {
                return Err(Error::TermFell { entry: entry.position(), last });
            } else if bytes > bytes_max {
                return Err(Error::TooLarge { index, bytes, bytes_max });
            }
            last = entry.position();
            total += record::len(entry) as u64;
        }
        Ok(total)
    }
}
