//! What a donor says about one range of its checkpoint's records, to a receiver that has an older state.
//!
//! A row has the revision of its last change, so the donor needs no journal to find those that have changed. It
//! does not know which were deleted. But it sends a hash of the whole range, by which the receiver notices
//! that, and a [sketch](super::sketch) if the receiver asks for one.
//!
//! ```text
//! request = checkpoint since cells start_len end_len start end
//! reply   = 0 unchanged_count hash end_len end (shared_len rest_len value_len rest value)*
//!         | 1 cell*
//! ```
//!
//! A cell has 8 bytes, and other numbers are LEB128. Each key leaves out the bytes that it shares with the one before it.

use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::sync::Arc;

use parking_lot::Mutex;
use rust_rocksdb::DB;
use tidemark_log::Index;
use tidemark_scheduler::{Class, Scheduler};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::sketch::sketch;
use crate::config::StoreConfig;
use crate::error::StoreError;
use crate::rows::rocks::Record;
use crate::rows::rocks::layout::{SHARED_KEYS, decode_row_and_check, split_row_key};
use crate::rows::rocks::scan::{KeyRange, corrupt, scan};
use crate::varint::{numbers, put};

/// One reply covers at most this many records.
pub(super) const RECORDS_MAX: usize = 64 << 10;
/// It ends once its changed records are this large.
const CHANGED_BYTES_MAX: usize = if cfg!(test) { 8 << 10 } else { 1 << 20 };
/// Earlier releases stored any key that fitted a client's request. This also covers the numbers around it.
const KEY_BYTES_MAX: usize = 2 << 20;
/// A donor remembers no reply whose two ends are longer than this.
const RECENT_KEY_BYTES_MAX: usize = 64 << 10;

/// A range of a checkpoint's records.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RowRequest {
    /// The checkpoint. Its random name also seeds the hashes, so no client can choose rows that collide.
    pub(super) checkpoint: u64,
    /// The index of the receiver's state. Rows of later revisions count as changed, and so do all other records.
    pub(super) since: Index,
    pub(super) keys: KeyRange,
    /// The size of the sketch of the unchanged rows that is wanted, or 0 for the [`Changes`].
    pub(super) cells: u64,
}

/// The reply to a [`RowRequest`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RowReply {
    /// The changed records, and a hash of all.
    Changes(Changes),
    /// The cells of a sketch.
    Sketch(Vec<u64>),
}

/// The beginning of the range that was asked for, or all of it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Changes {
    /// The first key that this does not cover.
    pub(super) end: Vec<u8>,
    pub(super) changed: Vec<Record>,
    pub(super) unchanged_count: u64,
    /// The sum of the [hashes](RowRequest::hash) of all records, and of the range's two ends as one more.
    pub(super) hash: u64,
}

/// The rows of a checkpoint.
pub(super) struct RowDonor {
    db: DB,
    /// The hashes of the unchanged rows of the last few replies, with the request for a sketch of each, less its size.
    /// If keys are deleted all over, a sketch follows every reply, and would otherwise read its rows again.
    recent: Mutex<VecDeque<(RowRequest, Arc<Vec<u64>>)>>,
    recent_max: usize,
}

impl RowDonor {
    pub fn new(db: DB, config: &StoreConfig) -> Self {
        let recent_max = config.memory_bytes / 64 / (RECORDS_MAX * size_of::<u64>());
        Self { db, recent: Mutex::default(), recent_max: recent_max.clamp(8, 32) }
    }

    pub fn answer(
        &self,
        request: &RowRequest,
        scheduler: &Scheduler,
    ) -> Result<RowReply, StoreError> {
        if request.cells > 0 {
            let wanted = RowRequest { cells: 0, ..request.clone() };
            let kept = self.recent.lock().iter().find(|it| it.0 == wanted).map(|it| it.1.clone());
            let read = || request.read(&self.db, scheduler).map(|it| Arc::new(it.1));
            return Ok(RowReply::Sketch(sketch(&kept.map_or_else(read, Ok)?, request.cells)));
        }
        let (changes, unchanged) = request.read(&self.db, scheduler)?;
        let keys = request.keys.start.clone()..changes.end.clone();
        if keys.start.len() + keys.end.len() <= RECENT_KEY_BYTES_MAX {
            let mut recent = self.recent.lock();
            recent.push_front((RowRequest { keys, ..*request }, Arc::new(unchanged)));
            recent.truncate(self.recent_max);
        }
        Ok(RowReply::Changes(changes))
    }
}

impl RowRequest {
    /// Both ends may be the longest of all keys.
    pub(super) const BYTES_MAX: usize = 2 * KEY_BYTES_MAX;

    pub(crate) fn checkpoint(&self) -> u64 {
        self.checkpoint
    }

    pub(super) fn hash(&self, key: &[u8], value: &[u8]) -> u64 {
        xxh3_64_with_seed(value, xxh3_64_with_seed(key, self.checkpoint))
    }

    /// Reads the records of the checkpoint. Also returns the hashes of those that are unchanged.
    fn read(&self, db: &DB, scheduler: &Scheduler) -> Result<(Changes, Vec<u64>), StoreError> {
        let (mut changes, mut unchanged) = (Changes::default(), Vec::new());
        let (mut read_bytes, mut changed_bytes) = (0, 0);
        changes.end = scan(db, &self.keys, |key, value| {
            if changed_bytes >= CHANGED_BYTES_MAX
                || unchanged.len() + changes.changed.len() == RECORDS_MAX
            {
                return Ok(ControlFlow::Break(()));
            }
            if !is_shown(key) {
                return Ok(ControlFlow::Continue(()));
            }
            let hash = self.hash(key, value);
            changes.hash = changes.hash.wrapping_add(hash);
            read_bytes += key.len() + value.len();
            if self.is_unchanged(key, value).ok_or_else(|| corrupt(db))? {
                unchanged.push(hash);
            } else {
                changed_bytes += key.len() + value.len();
                changes.changed.push((key.into(), value.into()));
            }
            Ok(ControlFlow::Continue(()))
        })?;
        changes.hash = changes.hash.wrapping_add(self.hash(&self.keys.start, &changes.end));
        changes.unchanged_count = unchanged.len() as u64;
        scheduler.take(Class::Proof, read_bytes);
        Ok((changes, unchanged))
    }

    fn is_unchanged(&self, key: &[u8], value: &[u8]) -> Option<bool> {
        if split_row_key(key).is_none() {
            return Some(false);
        }
        Some(decode_row_and_check(key, value)?.0.meta.value_id().index <= self.since)
    }

    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        let KeyRange { start, end } = &self.keys;
        put(
            out,
            &[self.checkpoint, self.since.0, self.cells, start.len() as u64, end.len() as u64],
        );
        out.extend_from_slice(start);
        out.extend_from_slice(end);
    }

    pub(super) fn decode(mut bytes: &[u8]) -> Option<Self> {
        let [checkpoint, since, cells, start_len, end_len] = numbers(&mut bytes)?;
        let keys = bytes.split_off(..start_len as usize)?.to_vec()..bytes.to_vec();
        let is_sound = bytes.len() as u64 == end_len && !keys.is_empty();
        is_sound.then_some(Self { checkpoint, since: Index(since), keys, cells })
    }
}

/// A donor shows none of the records that are its own.
///
/// Version 0.1 has left records there that it calls waypoints. A receiver of that version which found one would
/// compare only some of its rows, and could come back without acknowledged writes.
fn is_shown(key: &[u8]) -> bool {
    key >= &SHARED_KEYS.start[..]
}

impl RowReply {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        out.push(matches!(self, Self::Sketch(_)).into());
        match self {
            Self::Changes(changes) => changes.encode(out),
            Self::Sketch(cells) => out.extend(cells.iter().flat_map(|cell| cell.to_le_bytes())),
        }
    }

    pub(super) fn decode(bytes: &[u8]) -> Option<Self> {
        let (kind, bytes) = bytes.split_first()?;
        match (kind, bytes.as_chunks()) {
            (0, _) => Changes::decode(bytes).map(Self::Changes),
            (1, (cells, [])) => {
                Some(Self::Sketch(cells.iter().copied().map(u64::from_le_bytes).collect()))
            }
            _ => None,
        }
    }
}

impl Changes {
    /// Whether it can be the answer to a request for these `keys`.
    pub(super) fn fits(&self, keys: &KeyRange) -> bool {
        let is_covered = |(key, _): &Record| (&keys.start[..]..&self.end[..]).contains(&&key[..]);
        (keys.start < self.end && self.end <= keys.end)
            && self.changed.is_sorted_by(|one, next| one.0 < next.0)
            && self.changed.iter().all(is_covered)
    }

    fn encode(&self, out: &mut Vec<u8>) {
        put(out, &[self.unchanged_count, self.hash, self.end.len() as u64]);
        out.extend_from_slice(&self.end);
        let mut before = &[][..];
        for (key, value) in &self.changed {
            let shared = before.iter().zip(key).take_while(|(one, other)| one == other).count();
            put(out, &[shared, key.len() - shared, value.len()].map(|len| len as u64));
            out.extend_from_slice(&key[shared..]);
            out.extend_from_slice(value);
            before = key;
        }
    }

    fn decode(mut bytes: &[u8]) -> Option<Self> {
        let [unchanged_count, hash, end_len] = numbers(&mut bytes)?;
        let end = bytes.split_off(..end_len as usize)?.to_vec();
        let (mut changed, mut changed_bytes) = (Vec::<Record>::new(), 0);
        // Without the limit, a short reply could repeat a long key until the memory is full.
        while !bytes.is_empty() && changed_bytes < CHANGED_BYTES_MAX {
            let [shared, rest_len, value_len] = numbers(&mut bytes)?.map(|len| len as usize);
            let before = changed.last().map_or(&[][..], |(key, _)| key);
            let key = [before.get(..shared)?, bytes.split_off(..rest_len)?].concat();
            changed_bytes += key.len().saturating_add(value_len).clamp(1, CHANGED_BYTES_MAX);
            changed.push((key.into(), bytes.split_off(..value_len)?.into()));
        }
        bytes.is_empty().then_some(Self { end, changed, unchanged_count, hash })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rows::rocks::layout::ROW;

    #[test]
    fn a_sketch_is_the_same_whether_or_not_its_rows_are_remembered() {
        let (dir, scheduler) = (tempfile::tempdir().unwrap(), Scheduler::default());
        let donor = RowDonor::new(DB::open_default(dir.path()).unwrap(), &StoreConfig::small());
        let key = |number: u8| vec![ROW, number];
        for number in 0..100 {
            donor.db.put(key(number), [number, number, 0, 1, 0]).unwrap();
        }
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..500 {
            let request = RowRequest {
                checkpoint: rng.u64(1..3),
                since: Index(50 * rng.u64(1..3)),
                keys: key(rng.u8(..2))..key(rng.u8(90..92)),
                cells: 30 * rng.u64(..3),
            };
            let (changes, unchanged) = request.read(&donor.db, &scheduler).unwrap();
            let expected = match request.cells {
                0 => RowReply::Changes(changes),
                cells => RowReply::Sketch(sketch(&unchanged, cells)),
            };
            assert_eq!(donor.answer(&request, &scheduler), Ok(expected));
        }

        let request =
            RowRequest { checkpoint: 3, since: Index(100), keys: key(0)..key(1), cells: 0 };
        donor.answer(&request, &scheduler).unwrap();
        donor.db.delete(key(0)).unwrap();
        let again = donor.answer(&RowRequest { cells: 30, ..request }, &scheduler);
        assert!(
            matches!(again, Ok(RowReply::Sketch(it)) if it.len() == 1),
            "it has read them again"
        );
    }
}
