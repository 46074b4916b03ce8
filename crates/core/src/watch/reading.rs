//! Reads the log for watchers. This may block, so the hub only says what it wants.

use std::sync::Arc;

use bytes::Bytes;
use tidemark_kv::{Effects, has_corrupt_effects};
use tidemark_log::{Entry, Error, Index, Reader};

use super::changes::Changes;
use super::events::Events;
use super::memory::Audience;
use crate::failure::Failure;

const READ_BYTES: usize = 1 << 20;
/// Void entries have no bytes, so a read is bounded in entries too.
const READ_ENTRIES_MAX: u64 = 4096;

/// A part of the log that some watchers wait for. It is committed, so it never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Wanted {
    pub(super) from: u64,
    pub(super) through: u64,
    pub(super) audience: Audience,
}

/// What a read of the log found.
pub enum Read {
    /// These changes begin with the entry that was wanted.
    Changes(Arc<Changes>),
    /// That entry is no longer in the log.
    Compacted {
        /// The first entry that can still be read.
        first: u64,
    },
}

impl Wanted {
    pub(super) fn new(from: u64, through: u64, limit: u64, audience: Audience) -> Self {
        assert!(from <= through, "an empty read would be wanted for ever");
        assert!(through <= limit, "the log may hold uncommitted entries beyond the limit");
        let through = through.min(from + READ_ENTRIES_MAX);
        Self { from, through, audience }
    }

    /// Wants no more than `entries`, or one if that is zero.
    #[must_use]
    pub fn at_most(self, entries: u64) -> Self {
        Self { through: self.through.min(self.from + entries.saturating_sub(1)), ..self }
    }

    /// Reads the first of the entries, and perhaps not all the others. If they are old, their size is added to
    /// `old_bytes` for the caller to throttle.
    ///
    /// Recent entries cost the disk nothing. If they were throttled, a watcher that is a moment late could be
    /// given less than the log grows by, and would never catch up.
    pub fn read(self, log: &Reader, old_bytes: &mut usize) -> Result<Read, Failure> {
        let entries = match log.bulk().entries(Index(self.from), Index(self.through), READ_BYTES) {
            Ok(entries) => entries,
            Err(Error::PrefixTruncated { base, .. }) => {
                return Ok(Read::Compacted { first: base.index.0 + 1 });
            }
            Err(why) => return Err(unreadable(why)),
        };
        *old_bytes += if log.is_old(Index(self.from)) { payload_bytes(&entries) } else { 0 };
        self.read_from(&entries)
    }

    /// The first entry that it wants.
    pub fn first(self) -> Index {
        Index(self.from)
    }

    /// Like [`Self::read`], given the first of the entries.
    pub fn read_from(self, entries: &[Entry]) -> Result<Read, Failure> {
        let mut events = Events::with_capacity(payload_bytes(entries) + 64 * entries.len());
        let mut range_tombstones = Vec::new();
        for entry in entries {
            if has_corrupt_effects(entry.kind, &entry.payload) {
                return Err(unreadable(format!("entry {} fails its hashes", entry.index)));
            }
            let mut begun = Vec::new();
            for effect in Effects::of(entry).for_watchers() {
                let effect = effect.map_err(unreadable)?;
                begun.extend(effect.begun_range_tombstone());
                if let Some((event, previous)) = effect.into_event(entry.index) {
                    events.encode(&event, previous.as_ref());
                }
            }
            if !begun.is_empty() {
                // Copied, or it would keep the whole read alive.
                let payload = Bytes::copy_from_slice(&entry.payload);
                range_tombstones.push((Entry { payload, ..*entry }, begun));
            }
        }
        let last = self.from + entries.len() as u64 - 1;
        let mut changes = Changes::new(self.from, last, events);
        changes.range_tombstones = range_tombstones;
        changes.policy_changed_at =
            entries.iter().rfind(|it| tidemark_kv::changes_policy(it)).map_or(0, |it| it.index.0);
        Ok(Read::Changes(Arc::new(changes)))
    }
}

fn payload_bytes(entries: &[Entry]) -> usize {
    entries.iter().map(|entry| entry.payload.len()).sum()
}

/// Clients resume such a watch on another member, from where it had come.
pub(super) fn unreadable(why: impl std::fmt::Display) -> Failure {
    Failure::Unavailable(format!("this node cannot read its log: {why}"))
}

#[cfg(test)]
mod tests {
    use tidemark_kv::testing::{Serial, put};

    use super::*;

    #[test]
    fn no_watcher_is_sent_a_long_value_that_the_memory_has_corrupted() {
        let mut serial = Serial::default();
        serial.run(&put("key", vec![7; 200])).unwrap();
        let mut payload = serial.log[0].payload.to_vec();
        *payload.last_mut().unwrap() ^= 1;
        let wanted = Wanted::new(1, 1, 1, Audience::Live);
        assert!(wanted.read_from(&serial.log).is_ok());
        assert!(wanted.read_from(&[Entry { payload: payload.into(), ..serial.log[0] }]).is_err());
    }
}
