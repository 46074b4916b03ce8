//! Values that carry the id of their write, and whose every byte can be checked from that id alone.

use std::sync::LazyLock;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_bench::SizeDistribution;

const NAME_BYTES: usize = 4;
const OFFSETS: usize = 1 << 20;
const VALUE_BYTES_MAX: usize = 64 << 10;

/// Values are slices of this, so that making and checking one is a copy and a comparison.
static NOISE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let mut noise = vec![0; OFFSETS + VALUE_BYTES_MAX];
    fastrand::Rng::with_seed(0).fill(&mut noise);
    noise
});

/// How large values are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Sizes {
    /// 200 B to 64 KB, with a mean near 450 B, so that a long run fits in memory.
    Light,
    /// 200 B to 64 KB, with a mean of 1.7 KB, as in the `harbor` benchmark.
    Harbor,
    /// 2 KB to 32 KB, and nearly all of them are soon replaced, so that garbage is collected.
    Churn,
}

impl Sizes {
    /// About how large the entry of a write is, on average.
    pub fn entry_bytes(self) -> u64 {
        match self {
            Self::Light => 500,
            Self::Harbor => 1_750,
            Self::Churn => 11_000,
        }
    }

    /// The value that the operation with this id writes.
    pub(super) fn value(self, id: u32) -> Bytes {
        [&id.to_be_bytes(), self.body(id)].concat().into()
    }

    /// Returns the id of the operation that wrote this value, if the value is exactly what it sent.
    pub(super) fn writer(self, value: &[u8]) -> Option<u32> {
        let (name, body) = value.split_first_chunk::<NAME_BYTES>()?;
        Some(u32::from_be_bytes(*name)).filter(|&id| body == self.body(id))
    }

    fn body(self, id: u32) -> &'static [u8] {
        let mut rng = fastrand::Rng::with_seed(id.into());
        let distribution = match self {
            Self::Light => SizeDistribution::LIGHT,
            Self::Harbor => SizeDistribution::HARBOR,
            Self::Churn => SizeDistribution::LARGE,
        };
        let length = distribution.draw(&mut rng);
        &NOISE[rng.usize(..OFFSETS)..][..length - NAME_BYTES]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_with_any_bit_flipped_or_byte_missing_has_no_writer() {
        let value = Sizes::Light.value(7);
        assert_eq!(Sizes::Light.writer(&value), Some(7));
        for position in 0..value.len() {
            let mut damaged = value.to_vec();
            damaged[position] ^= 1;
            assert_eq!(Sizes::Light.writer(&damaged), None);
            assert_eq!(Sizes::Light.writer(&value[..position]), None);
        }
    }
}
