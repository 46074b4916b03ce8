//! Histograms to which any thread can add without a lock.

use std::fmt;
use std::iter::Sum;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use prometheus_client::encoding::{MetricEncoder, NoLabelSet};

const BUCKETS: usize = 36;

/// A histogram of durations, in buckets that grow by about √2 from 20 µs to 3.9 s: 20, 30, 40, 60,
/// 80, 120 and so on. It is aligned so that no two histograms share a cache line.
#[derive(Debug)]
#[repr(align(128))]
pub(super) struct Histogram {
    sum_nanos: AtomicU64,
    /// The last count is for everything above the highest bound.
    counts: [AtomicU64; BUCKETS + 1],
}

impl Default for Histogram {
    fn default() -> Self {
        Self { sum_nanos: AtomicU64::new(0), counts: std::array::from_fn(|_| AtomicU64::new(0)) }
    }
}

impl<'a> Sum<&'a Self> for Histogram {
    fn sum<I: Iterator<Item = &'a Self>>(parts: I) -> Self {
        let mut all = Self::default();
        for part in parts {
            all.sum_nanos.fetch_add(part.sum_nanos.load(Relaxed), Relaxed);
            for (sum, count) in all.counts.iter_mut().zip(&part.counts) {
                *sum.get_mut() += count.load(Relaxed);
            }
        }
        all
    }
}

impl Histogram {
    pub fn is_empty(&self) -> bool {
        self.counts.iter().all(|count| count.load(Relaxed) == 0)
    }

    fn bound_nanos(bucket: usize) -> u64 {
        (10_000 * (2 + bucket as u64 % 2)) << (bucket / 2)
    }

    pub fn observe(&self, took: Duration) {
        let nanos = took.as_nanos() as u64;
        let bucket = (0..BUCKETS).find(|&it| nanos <= Self::bound_nanos(it)).unwrap_or(BUCKETS);
        self.counts[bucket].fetch_add(1, Relaxed);
        self.sum_nanos.fetch_add(nanos, Relaxed);
    }

    pub fn encode(&self, encoder: MetricEncoder<'_>) -> fmt::Result {
        let counts = self.counts.each_ref().map(|count| count.load(Relaxed));
        encode_buckets(encoder, Self::bound_nanos, &counts, self.sum_nanos.load(Relaxed), 1e9)
    }
}

/// Writes one histogram. The last of `counts` has no upper bound. The bounds and the sum are
/// divided by `per_unit`.
pub(super) fn encode_buckets(
    mut encoder: MetricEncoder<'_>,
    bound: fn(usize) -> u64,
    counts: &[u64],
    sum: u64,
    per_unit: f64,
) -> fmt::Result {
    let bounds = (0..counts.len() - 1).map(|bucket| bound(bucket) as f64 / per_unit);
    let buckets: Vec<_> = bounds.chain([f64::INFINITY]).zip(counts.iter().copied()).collect();
    let count = counts.iter().sum();
    encoder.encode_histogram::<NoLabelSet>(sum as f64 / per_unit, count, &buckets, None)
}
