//! Finds out, without the history, whether the end of a large lease has deleted any of a watcher's keys.
//!
//! That entry names only a span, which may hold any number of other keys. But the effect that at last replaces a hidden row
//! says which entry hid it. So:
//!
//! > each key that the lease took is named by a later entry of the log, or is still hidden in the state.
//!
//! A watcher with no such key is owed no event, and goes on. The search reads the log as far as the end of the sweep.

use bytes::Bytes;
use tidemark_kv::{Effects, Previous, RangeTombstone, Span, Table, View, has_unswept_key};
use tidemark_log::{Entry, Error, Index, Reader};

use super::cleared::unread;
use super::previous::{Unserved, failed};

/// One step reads so much of the log at most. Tests use a few entries only.
const STEP_ENTRIES_MAX: u64 = if cfg!(test) { 3 } else { 4096 };
const STEP_BYTES_MAX: usize = 1 << 20;

/// What a step of the search has shown.
pub(super) enum Finding {
    /// The lease had none of the watched keys.
    NoKey,
    /// It had one, or the log is no longer there to tell.
    MayHaveKey,
    Unfinished,
}

/// A search for one watcher.
pub(super) struct SweepSearch {
    /// The entry that ended the lease, the range tombstone that it began, and the key of that range tombstone's row.
    hidden_at: Index,
    range_tombstone: RangeTombstone,
    name: Bytes,
    /// No entry up to this one names a watched key of the lease.
    searched: Index,
    /// Whether the search has ended without finding one. Only the next step says so, or one batch could make a read for each of
    /// hundreds of watchers.
    has_no_key: bool,
    /// What the last step has read of old entries.
    old_bytes: usize,
}

impl SweepSearch {
    /// Returns `None` unless `entry` ends a large lease. Such an entry has no other event.
    pub fn after(entry: &Entry) -> Option<Self> {
        let (range_tombstone, name) = Effects::of(entry)
            .flatten()
            .find_map(|it| Some((it.begun_range_tombstone()?, it.key)))?;
        let is_of_lease = range_tombstone.emptied().is_none();
        is_of_lease.then_some(Self {
            hidden_at: entry.index,
            range_tombstone,
            name,
            searched: entry.index,
            has_no_key: false,
            old_bytes: 0,
        })
    }

    /// The bytes for which the next step should be throttled.
    pub fn old_bytes(&self) -> usize {
        self.old_bytes
    }

    /// Makes one read of the log. Each step may be given another `state`.
    pub fn step(
        &mut self,
        watched: Span<'_>,
        log: &Reader,
        state: &impl View,
    ) -> Result<Finding, Unserved> {
        if self.has_no_key {
            return Ok(Finding::NoKey);
        }
        let applied = state.applied().index;
        if applied < self.hidden_at {
            return Ok(Finding::MayHaveKey);
        }
        if self.searched < applied {
            let (from, through) =
                (self.searched + 1, applied.min(self.searched + STEP_ENTRIES_MAX));
            let entries = match log.bulk().entries(from, through, STEP_BYTES_MAX) {
                Err(Error::PrefixTruncated { .. }) => return Ok(Finding::MayHaveKey),
                entries => entries.map_err(failed)?,
            };
            let bytes = entries.iter().map(|entry| entry.payload.len()).sum();
            self.old_bytes = if log.is_old(from) { bytes } else { 0 };
            for effect in entries.iter().flat_map(Effects::of) {
                let effect = effect.map_err(failed)?;
                if effect.table == Table::RangeTombstones
                    && effect.key == self.name
                    && effect.content.is_none()
                {
                    self.has_no_key = true;
                    return Ok(Finding::Unfinished);
                }
                if let Some(Previous::Whole { hidden_at, .. }) = effect.previous
                    && hidden_at == Some(self.hidden_at)
                    && watched.contains(&effect.key)
                {
                    return Ok(Finding::MayHaveKey);
                }
            }
            self.searched = self.searched + entries.len() as u64;
        }
        if self.searched < applied {
            return Ok(Finding::Unfinished);
        }
        if has_unswept_key(state, (&self.range_tombstone, self.hidden_at), watched)
            .map_err(unread)?
        {
            return Ok(Finding::MayHaveKey);
        }
        self.has_no_key = true;
        Ok(Finding::Unfinished)
    }
}
