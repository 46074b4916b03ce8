//! Checks each answer, as it arrives, against what the earlier answers imply.
//!
//! - Whatever any answer showed before a request was sent, that request sees, or something newer.
//! - A write's revision is unique, and above every revision that was shown before it was sent.
//! - A slot has one holder, and a refused claim names a different holder.
//! - A value is byte for byte what was written to that key, at the revision that was acknowledged.
//! - A cold key is found by its delete, and by no request that was sent after that was acknowledged.
//! - A write that was reported as not applied is never seen.
//!
//! The checker's memory is bounded. It knows of each key whether it exists, but it knows the
//! revision and the writer only of the newest keys. Forgetting can hide a wrong answer, but it can
//! never make a right answer look wrong.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;
use tidemark_etcd::pb::KeyValue;

use super::backend::Answer;
use super::key::{Class, Key, KeySpace};
use super::request::Request;
use super::value::Write;

const ROWS: usize = 1 << 18;
const EXISTENCE_BITS_MAX: u64 = 1 << 28;

/// Why an answer cannot be right.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum WrongAnswer {
    RevisionWentBack,
    RevisionGivenTwice,
    RevisionDiffersFromAcknowledged,
    ValueNewerThanHeader,
    SlotSoldTwice,
    ClaimRefusedWithoutRival,
    KeyLost,
    DeletedKeyShown,
    StaleValue,
    DamagedValue,
    RefusedWriteApplied,
    KeysNotAskedFor,
    Oversold,
    UnitSoldTwice,
    SoldOutTooSoon,
}

pub(super) struct OnlineChecker {
    keys: Arc<KeySpace>,
    classes: [ClassRecord; Class::ALL.len()],
    revision_shown: AtomicI64,
    /// Recently acknowledged revisions, and the ids of writes reported as not applied. Each is
    /// kept at its own number modulo the length, until another takes its place.
    revisions_given: Vec<AtomicI64>,
    writes_refused: Vec<AtomicU64>,
    /// A bit for each cold key whose delete was acknowledged.
    deleted: Vec<AtomicU64>,
}

struct ClassRecord {
    exists: Vec<AtomicU64>,
    newest: Vec<Mutex<Row>>,
}

/// The newest version shown of one key. Revision 0 means none.
#[derive(Clone, Copy, Default)]
struct Row {
    number: u64,
    revision: i64,
    write_id: u64,
}

/// What was known when a request was sent.
#[derive(Clone, Copy, Debug)]
pub(super) struct Known {
    revision: i64,
    key_exists: bool,
    key_is_deleted: bool,
    key_revision: i64,
}

fn table<T: Default>(rows: usize) -> Vec<T> {
    std::iter::repeat_with(T::default).take(rows).collect()
}

pub(super) fn bit_of(bits: &[AtomicU64], number: u64) -> Option<(&AtomicU64, u64)> {
    Some((bits.get(number as usize / 64)?, 1 << (number % 64)))
}

pub(super) fn bit_table(bits: u64) -> Vec<AtomicU64> {
    table(bits.min(EXISTENCE_BITS_MAX).div_ceil(64) as usize)
}

pub(super) fn require(holds: bool, otherwise: WrongAnswer) -> Result<(), WrongAnswer> {
    if holds { Ok(()) } else { Err(otherwise) }
}

impl OnlineChecker {
    /// Makes a checker that can remember the existence of `writes` keys in each class.
    pub(super) fn new(keys: Arc<KeySpace>, writes: u64) -> Self {
        let class = |class| {
            let bits = if class == Class::Cold { 0 } else { writes.max(keys.count(class)) };
            ClassRecord { exists: bit_table(bits), newest: table(ROWS) }
        };
        Self {
            classes: Class::ALL.map(class),
            deleted: bit_table(writes.min(keys.deletable_cold_keys())),
            keys,
            revision_shown: AtomicI64::new(1),
            revisions_given: table(ROWS),
            writes_refused: table(ROWS),
        }
    }

    pub(super) fn exists(&self, key: Key) -> bool {
        key.class == Class::Cold
            || self.existence_bit(key).is_some_and(|(word, bit)| word.load(SeqCst) & bit != 0)
    }

    pub(super) fn is_deleted(&self, key: Key) -> bool {
        self.deletion_bit(key).is_some_and(|(word, bit)| word.load(SeqCst) & bit != 0)
    }

    /// Returns what is known now. Call this before sending a request for `key`.
    pub(super) fn known(&self, key: Key) -> Known {
        let row = *self.row(key).lock();
        Known {
            revision: self.revision_shown.load(SeqCst),
            key_exists: self.exists(key),
            key_is_deleted: self.is_deleted(key),
            key_revision: if row.number == key.number { row.revision } else { 0 },
        }
    }

    /// Notes that the server said that this write did not happen.
    pub(super) fn refused(&self, write: Write) {
        self.writes_refused[write.id as usize % ROWS].store(write.id, SeqCst);
    }

    /// Checks an answer, and learns from it.
    pub(super) fn check(
        &self,
        request: Request,
        known: Known,
        answer: &Answer,
    ) -> Result<(), WrongAnswer> {
        let (key, revision) = (request.key(), answer.header.revision);
        // Each key has one delete at most, so nothing else can have removed it.
        let is_delete = matches!(request, Request::Delete(_));
        let must_exist = known.key_exists && (is_delete || !self.keys.may_be_released(key));
        let Some(found) = &answer.found else {
            assert!(request.is_write(), "a read's answer has a list of keys");
            let is_sale = key.class == Class::Slot && !is_delete;
            require(!(must_exist && is_sale), WrongAnswer::SlotSoldTwice)?;
            require(revision > known.revision, WrongAnswer::RevisionWentBack)?;
            let before = self.revisions_given[revision as usize % ROWS].swap(revision, SeqCst);
            require(before != revision, WrongAnswer::RevisionGivenTwice)?;
            let Some(write) = request.write() else {
                self.observe_delete(key, revision);
                return Ok(());
            };
            let mut written = request.written_keys(&self.keys);
            return written.try_for_each(|key| self.observe(key, revision, write));
        };

        let name = self.keys.name(key);
        let own = found.first().filter(|first| first.key == name);
        let asked_for = if let Request::Scan(_, limit) = request {
            found.len() <= limit.into()
                && found.first().is_none_or(|first| first.key >= name)
                && found.is_sorted_by(|a, b| a.key < b.key)
        } else {
            found.len() == usize::from(own.is_some())
        };
        require(asked_for, WrongAnswer::KeysNotAskedFor)?;
        require(own.is_some() || !must_exist, WrongAnswer::KeyLost)?;
        require(own.is_none() || !known.key_is_deleted, WrongAnswer::DeletedKeyShown)?;
        require(
            own.is_none_or(|own| own.mod_revision >= known.key_revision),
            WrongAnswer::StaleValue,
        )?;
        // A cluster that was never written to may be at revision 0 or 1.
        require(revision.max(1) >= known.revision, WrongAnswer::RevisionWentBack)?;
        if let Request::Claim(_, write) | Request::Sale(_, write, _) = request {
            require(own.is_some(), WrongAnswer::ClaimRefusedWithoutRival)?;
            self.refused(write);
        }
        found.iter().try_for_each(|pair| self.check_pair(pair, revision))
    }

    fn check_pair(&self, pair: &KeyValue, header_revision: i64) -> Result<(), WrongAnswer> {
        let is_cold = || self.keys.parse(&pair.key).is_some_and(|key| key.class == Class::Cold);
        if self.keys.is_computed() && pair.version == 1 && is_cold() {
            let is_intact = !pair.value.is_empty() && pair.value.iter().all(|byte| *byte == 0);
            return require(is_intact, WrongAnswer::DamagedValue);
        }
        let write = Write::of(&pair.key, &pair.value, self.keys.is_computed())
            .ok_or(WrongAnswer::DamagedValue)?;
        require(pair.mod_revision <= header_revision, WrongAnswer::ValueNewerThanHeader)?;
        let refused = self.writes_refused[write.id as usize % ROWS].load(SeqCst) == write.id;
        require(!refused, WrongAnswer::RefusedWriteApplied)?;
        let Some(key) = self.keys.parse(&pair.key) else { return Ok(()) };
        require(key.class != Class::Slot || pair.version == 1, WrongAnswer::SlotSoldTwice)?;
        self.observe(key, pair.mod_revision, write)
    }

    /// Learns that `key` held this write at this revision.
    fn observe(&self, key: Key, revision: i64, write: Write) -> Result<(), WrongAnswer> {
        let mut row = self.row(key).lock();
        if row.number == key.number && row.revision != 0 {
            if row.write_id == write.id {
                require(row.revision == revision, WrongAnswer::RevisionDiffersFromAcknowledged)?;
            } else {
                let may_change = key.class != Class::Slot || self.keys.may_be_released(key);
                require(may_change, WrongAnswer::SlotSoldTwice)?;
                require(row.revision != revision, WrongAnswer::RevisionGivenTwice)?;
            }
        }
        if (key.number, revision) > (row.number, row.revision) {
            *row = Row { number: key.number, revision, write_id: write.id };
        }
        drop(row);
        // Most reads show nothing new, and a write would take the cache line from all other threads.
        if let Some((word, bit)) = self.existence_bit(key).filter(|_| !self.exists(key)) {
            word.fetch_or(bit, SeqCst);
        }
        if revision > self.revision_shown.load(SeqCst) {
            self.revision_shown.fetch_max(revision, SeqCst);
        }
        Ok(())
    }

    fn observe_delete(&self, key: Key, revision: i64) {
        if let Some((word, bit)) = self.deletion_bit(key) {
            word.fetch_or(bit, SeqCst);
        }
        self.revision_shown.fetch_max(revision, SeqCst);
    }

    fn row(&self, key: Key) -> &Mutex<Row> {
        &self.classes[key.class as usize].newest[key.number as usize % ROWS]
    }

    fn existence_bit(&self, key: Key) -> Option<(&AtomicU64, u64)> {
        bit_of(&self.classes[key.class as usize].exists, key.number)
    }

    fn deletion_bit(&self, key: Key) -> Option<(&AtomicU64, u64)> {
        bit_of(&self.deleted, key.number).filter(|_| key.class == Class::Cold)
    }
}

#[cfg(test)]
mod tests;
