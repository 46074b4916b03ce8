//! The entries of a log benchmark. They do not compress and are new in each run. Each is a function
//! of its index, so that it can be checked when it is read back.

use bytes::Bytes;
use fastrand::Rng;
use tidemark_bench::SizeDistribution;
use tidemark_log::{Entry, Index, Reader, Term};

const POOL_BYTES: usize = 32 << 20;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Sizes {
    #[value(name = "200b")]
    Small,
    #[value(name = "1k")]
    Medium,
    /// 80% 200 B to 1 KB, 17.5% 1 to 8 KB, 2.5% 8 to 64 KB, each band log-uniform.
    Harbor,
    #[value(name = "64k")]
    Large,
}

#[derive(Clone)]
pub struct Traffic {
    sizes: Sizes,
    pool: Bytes,
}

impl Traffic {
    pub fn new(sizes: Sizes) -> Self {
        let mut pool = vec![0; POOL_BYTES];
        fastrand::fill(&mut pool);
        Self { sizes, pool: pool.into() }
    }

    pub fn entry(&self, index: u64) -> Entry {
        let mut rng = Rng::with_seed(index);
        let len = match self.sizes {
            Sizes::Small => 200,
            Sizes::Medium => 1 << 10,
            Sizes::Large => 64 << 10,
            Sizes::Harbor => SizeDistribution::HARBOR.draw(&mut rng),
        };
        let at = rng.usize(..POOL_BYTES - len);
        Entry {
            index: Index(index),
            term: Term(1),
            kind: 0,
            payload: self.pool.slice(at..at + len),
        }
    }

    /// Reads a batch, compares it with what was appended, and returns its entries and bytes.
    pub fn check(&self, reader: &Reader, from: u64, through: u64) -> anyhow::Result<(u64, u64)> {
        let entries = reader.entries(Index(from), Index(through), 1 << 20)?;
        for (entry, index) in entries.iter().zip(from..) {
            anyhow::ensure!(*entry == self.entry(index), "entry {index} came back changed");
        }
        Ok((entries.len() as u64, payload_bytes(&entries)))
    }
}

pub fn payload_bytes(entries: &[Entry]) -> u64 {
    entries.iter().map(|entry| entry.payload.len() as u64).sum()
}
