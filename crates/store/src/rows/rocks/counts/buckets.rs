//! Divides the keys of one snapshot into *buckets*, and says how many each has. It does no I/O.
//!
//! A bucket has about as many keys as there are buckets: at most 3,200 of ten million keys, and 35,000 of 1.2 billion.
//! So neither the scan of one bucket nor the record of them all grows with more than the root of the state.
//!
//! ```text
//! record = progress_len progress mark listed_after (shared suffix_len suffix count_plus_one)*
//! ```
//!
//! A bucket's first key begins with `shared` bytes of the one before it. A count that is not known is 0.

use std::sync::Arc;

use tidemark_log::Index;
use tidemark_mutant::mutant;

use crate::rows::rocks::layout::decode_progress;
use crate::varint::{self, numbers};

/// No bucket is cut smaller than this.
const BUCKET_KEYS_MIN: u64 = if cfg!(test) { 16 } else { 512 };

/// Ends the progress in a record, so that version 0.1 and later ones each count again after the other.
///
/// A node of version 0.1 has missed a sale, and then applies an update of it. It has one key more than it has counted.
const MARK: &[u8] = b"!";

/// The keys from `first` on, and before the next bucket's first.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Bucket {
    pub first: Arc<[u8]>,
    /// It is `None` until they have been counted.
    pub count: Option<u64>,
}

/// What is known of the number of keys in the tables of one snapshot.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Counts {
    /// They are in order, and the first begins at the empty key.
    pub(super) buckets: Vec<Bucket>,
    /// The value of that snapshot's record of its progress.
    pub(super) progress: Vec<u8>,
    /// The lists have every change of presence after this entry, unless it has expired.
    pub(super) listed_after: Index,
}

impl Counts {
    /// The counts of tables with this record of `progress`, which have `applied` that entry and hold this `record` of counts.
    pub fn new(record: Option<&[u8]>, progress: &[u8], applied: Index) -> Self {
        let recorded = record.and_then(Self::decode).filter(|it| it.are_of(progress));
        recorded.unwrap_or_else(|| Self {
            buckets: vec![Bucket { first: [].into(), count: (applied == Index(0)).then_some(0) }],
            progress: progress.to_vec(),
            listed_after: applied,
        })
    }

    /// Counts hold only for the very rows that they were written with.
    ///
    /// A tool or an earlier build applies entries and leaves the record as it is. A page would then report the number of
    /// bookings that there were before.
    fn are_of(&self, progress: &[u8]) -> bool {
        mutant!(BelieveStaleCounts => return true);
        self.progress == progress
    }

    /// Takes each bucket's first key and count on trust.
    #[cfg(feature = "computed")]
    pub fn set_buckets(&mut self, buckets: Vec<(Vec<u8>, u64)>) {
        let bucket =
            |(first, count): (Vec<u8>, u64)| Bucket { first: first.into(), count: Some(count) };
        self.buckets = buckets.into_iter().map(bucket).collect();
    }

    /// The last entry that those tables have applied.
    pub fn applied(&self) -> Index {
        decode_progress(&self.progress).map_or(Index(0), |it| it.position.index)
    }

    /// Whether every bucket has been counted, and the lists reach back to that entry.
    pub fn are_whole(&self, at: Index) -> bool {
        at >= self.listed_after && self.buckets.iter().all(|it| it.count.is_some())
    }

    /// The place of the bucket that `key` belongs to.
    pub(super) fn place_of(&self, key: &[u8]) -> usize {
        self.buckets.partition_point(|bucket| *bucket.first <= *key) - 1
    }

    /// The size to which buckets are cut and joined.
    pub(super) fn bucket_keys(&self) -> u64 {
        let total: u64 = self.buckets.iter().filter_map(|bucket| bucket.count).sum();
        (total.isqrt() / 2).max(BUCKET_KEYS_MIN)
    }

    /// The place of the largest bucket that has to be split, if there is one. One of unknown size comes last.
    pub(crate) fn next_to_split(&self) -> Option<usize> {
        let keys_max = 2 * self.bucket_keys();
        let due = self.buckets.iter().enumerate();
        let due = due.filter(|(_, bucket)| bucket.count.is_none_or(|count| count > keys_max));
        due.max_by_key(|(_, bucket)| bucket.count).map(|(place, _)| place)
    }

    pub(super) fn join_small_buckets(&mut self) {
        let keys_max = self.bucket_keys();
        self.buckets.dedup_by(|next, bucket| {
            let sum = bucket.count.zip(next.count).map(|(one, other)| one + other);
            let sum = sum.filter(|sum| *sum <= keys_max);
            sum.inspect(|sum| bucket.count = Some(*sum)).is_some()
        });
    }

    /// Keys that cut the keys into about this many equal parts, by a `record` of any age.
    pub fn bounds_in(record: &[u8], parts: usize) -> Vec<Arc<[u8]>> {
        let buckets = Self::decode(record).map(|it| it.buckets).unwrap_or_default();
        let step = buckets.len().div_ceil(parts).max(1);
        buckets.into_iter().step_by(step).map(|bucket| bucket.first).collect()
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        let (mut record, mut before) = (Vec::new(), &[][..]);
        put_key(&[&self.progress, MARK].concat(), &[], &mut record);
        varint::put(&mut record, &[self.listed_after.0]);
        for Bucket { first, count } in &self.buckets {
            put_key(first, before, &mut record);
            varint::put(&mut record, &[count.map_or(0, |count| count + 1)]);
            before = first;
        }
        record
    }

    fn decode(mut record: &[u8]) -> Option<Self> {
        let (mut progress, mut first, mut buckets) = (Vec::new(), Vec::new(), Vec::new());
        take_key(&mut record, &mut progress)?;
        let progress = progress.strip_suffix(MARK)?.to_vec();
        let [listed_after] = numbers(&mut record)?;
        while !record.is_empty() {
            take_key(&mut record, &mut first)?;
            let [count] = numbers(&mut record)?;
            buckets.push(Bucket { first: first[..].into(), count: count.checked_sub(1) });
        }
        let is_whole = buckets.first()?.first.is_empty();
        is_whole.then_some(Self { buckets, progress, listed_after: Index(listed_after) })
    }
}

/// How many bytes two keys begin with alike.
pub(super) fn shared_len(one: &[u8], other: &[u8]) -> usize {
    one.iter().zip(other).take_while(|(a, b)| a == b).count()
}

/// Appends what tells `key` from the key `before` it.
pub(super) fn put_key(key: &[u8], before: &[u8], out: &mut Vec<u8>) {
    let shared = shared_len(key, before);
    varint::put(out, &[shared as u64, (key.len() - shared) as u64]);
    out.extend_from_slice(&key[shared..]);
}

/// Turns `key` into the next one in `bytes`.
pub(super) fn take_key(bytes: &mut &[u8], key: &mut Vec<u8>) -> Option<()> {
    let [shared, suffix_len] = numbers(bytes)?;
    key.truncate(shared as usize);
    key.extend_from_slice(bytes.split_off(..suffix_len as usize)?);
    Some(())
}
