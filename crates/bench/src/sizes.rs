//! The distributions of value sizes that the benchmarks and the fault runner use.

use std::fmt;

use fastrand::Rng;
use serde::Serialize;

/// The sizes of the values that are written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Workload {
    /// 80% 200 B-1 KB, 17.5% 1-8 KB and 2.5% 8-64 KB: 1.7 KB on average.
    #[default]
    Harbor,
    /// 200-300 B.
    Small,
}

impl Workload {
    pub(crate) fn sizes(self) -> SizeDistribution {
        match self {
            Self::Harbor => SizeDistribution::HARBOR,
            Self::Small => SizeDistribution::SMALL,
        }
    }

    /// The mean size of a value, in bytes.
    pub fn mean_bytes(self) -> f64 {
        self.sizes().mean_bytes()
    }
}

impl fmt::Display for Workload {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Harbor => "harbor",
            Self::Small => "small",
        })
    }
}

/// A distribution of sizes, made of bands. Within a band, sizes are log-uniform.
#[derive(Clone, Copy, Debug)]
pub struct SizeDistribution(&'static [Band]);

#[derive(Debug)]
struct Band {
    /// How many of a thousand values fall in this band.
    per_mille: u32,
    smallest: f64,
    largest: f64,
}

const fn band(per_mille: u32, smallest: u32, largest: u32) -> Band {
    Band { per_mille, smallest: smallest as f64, largest: largest as f64 }
}

impl SizeDistribution {
    /// Harborline's bookings, which are 200 B to 64 KB with a mean of 1.7 KB.
    pub const HARBOR: Self =
        Self(&[band(800, 200, 1024), band(175, 1024, 8192), band(25, 8192, 65536)]);
    /// Values of 200 to 300 B.
    pub const SMALL: Self = Self(&[band(1000, 200, 300)]);
    /// Values of 200 B to 64 KB with a mean near 450 B, so that a long fault run fits in memory.
    pub const LIGHT: Self =
        Self(&[band(960, 200, 300), band(38, 1024, 8192), band(2, 8192, 65536)]);
    /// Values of 2 to 32 KB, which soon fill blob files.
    pub const LARGE: Self = Self(&[band(1000, 2048, 32768)]);

    /// The mean size, in bytes.
    pub fn mean_bytes(self) -> f64 {
        let weighted_mean = |&Band { per_mille, smallest, largest }| {
            f64::from(per_mille) / 1000.0 * (largest - smallest) / (largest / smallest).ln()
        };
        self.0.iter().map(weighted_mean).sum()
    }

    /// Draws a size, in bytes.
    pub fn draw(self, rng: &mut Rng) -> usize {
        let mut rank = rng.u32(..1000);
        for &Band { per_mille, smallest, largest } in self.0 {
            if rank < per_mille {
                return (smallest * (largest / smallest).powf(rng.f64())) as usize;
            }
            rank -= per_mille;
        }
        unreachable!("the bands of a distribution add up to a thousand")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn harbor_values_average_1_7_kb() {
        let mut rng = Rng::with_seed(1);
        let sizes: Vec<_> = (0..200_000).map(|_| SizeDistribution::HARBOR.draw(&mut rng)).collect();
        assert!(sizes.iter().all(|bytes| (200..=65536).contains(bytes)));
        assert!((sizes.iter().sum::<usize>() / sizes.len()).abs_diff(1700) < 50);
        assert!((SizeDistribution::HARBOR.mean_bytes() - 1700.0).abs() < 20.0);
    }
}
